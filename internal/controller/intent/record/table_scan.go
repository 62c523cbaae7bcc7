package record

// AscendEncoded is Ascend without decoding. yield must not retain its arguments.
func (t *Table[R]) AscendEncoded(first string, yield func(name, message []byte) bool) {
	t.items.Ascend(first, func(name, value []byte) bool { return yield(name, value[1:]) })
}
