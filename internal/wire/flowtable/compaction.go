package flowtable

import "slices"

// CompactUpdates returns one update with the effect of a sequence that has led to s. It writes each key once, and its
// DigestChange is zero. The sequence must be well-formed, and may only put and delete entries of s.
func (s *EntrySet) CompactUpdates(updates ...[]byte) Update {
	var keys []Key
	for _, encoded := range updates {
		for input := (decoder{input: string(encoded)}); input.input != ""; {
			switch next := input.readInstruction(); next.opcode {
			case opcodePutEntry:
				keys = append(keys, next.entry.Key())
			case opcodeDeleteEntry:
				keys = append(keys, next.key)
			}
		}
	}
	slices.SortFunc(keys, Key.compare)
	encoder := updateEncoder{networkID: s.networkID}
	for _, key := range slices.Compact(keys) {
		if entry, exists := s.Get(key); exists {
			encoder.addPut(entry)
		} else {
			encoder.addDelete(key)
		}
	}
	return encoder.finish(Digest{})
}
