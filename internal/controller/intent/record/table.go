package record

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/wire/packed"
)

// A Table holds encoded records by name. Each read decodes a new record, so two results are never the same pointer. Its zero value is empty.
type Table[R any] struct {
	items packed.Map // Each value is one byte of flags, and the record's message.
}

// A flaggedRecord has fields that its message lacks.
type flaggedRecord interface {
	getFlags() byte
	setFlags(flags byte)
}

func (c *Codec[R]) decodeValue(value []byte) *R {
	return addFlags(c.decodeStored(value[1:]), value[0])
}

func addFlags[R any](record *R, flags byte) *R {
	if flags != 0 {
		any(record).(flaggedRecord).setFlags(flags)
	}
	return record
}

// Len returns the number of records.
func (t *Table[R]) Len() int { return t.items.Len() }

// Copy is packed.Map.Copy.
func (t *Table[R]) Copy() Table[R] { return Table[R]{t.items.Copy()} }

// Contains decodes nothing.
func (t *Table[R]) Contains(name string) bool {
	_, exists := t.items.Get(name)
	return exists
}

// Find returns nil if no record has the name.
func (t *Table[R]) Find(name string) *R {
	if encoded, exists := t.items.Get(name); exists {
		return getCodec[R]().decodeValue(encoded)
	}
	return nil
}

// Get is Find that also reports whether the name exists.
func (t *Table[R]) Get(name string) (*R, bool) {
	record := t.Find(name)
	return record, record != nil
}

// Ascend yields the records from the name first on. yield must not write t.
func (t *Table[R]) Ascend(first string, yield func(name string, record *R) bool) {
	decode := getCodec[R]().decodeValue
	t.items.Ascend(first, func(name, encoded []byte) bool { return yield(string(name), decode(encoded)) })
}

// Iterate yields all records in name order. yield must not write t.
func (t *Table[R]) Iterate(yield func(*R) bool) {
	decode := getCodec[R]().decodeValue
	t.items.Scan(func(_, encoded []byte) bool { return yield(decode(encoded)) })
}

// ScanNamed yields the records whose names are the values of names. Each record may be overwritten by the next, but not what it refers to.
func (t *Table[R]) ScanNamed(names *packed.Map, yield func(*R) bool) {
	if names.Len() == 0 {
		return
	}
	scanners := getCodec[R]().scanners
	decode := scanners.Get().(func([]byte) (*R, error))
	defer scanners.Put(decode)
	names.Scan(func(_, name []byte) bool {
		value, _ := t.items.Get(string(name))
		record, err := decode(value[1:])
		if err != nil {
			panic(fmt.Errorf("the stored %T %q is corrupt: %w", record, name, err))
		}
		return yield(addFlags(record, value[0]))
	})
}

// IterateMessages is Iterate without decoding. Each message is overwritten by the next.
func (t *Table[R]) IterateMessages(yield func(Message) bool) {
	message := new(EncodedMessage)
	t.items.Scan(func(_, encoded []byte) bool {
		*message = encoded[1:]
		return yield(message)
	})
}

// Values returns all records in name order.
func (t *Table[R]) Values() []*R { return slices.AppendSeq(make([]*R, 0, t.Len()), t.Iterate) }

// Equals reports whether both tables have equal records.
func (t *Table[R]) Equals(other *Table[R]) bool {
	for name, encoded := range t.items.Scan {
		if otherEncoded, _ := other.items.Get(string(name)); !bytes.Equal(encoded, otherEncoded) {
			return false
		}
	}
	return t.Len() == other.Len()
}

// Set stores record, whose message is encoded.
func (t *Table[R]) Set(name string, record *R, encoded []byte) {
	value := append(make([]byte, 1, 256), encoded...)
	if flagged, hasFlags := any(record).(flaggedRecord); hasFlags {
		value[0] = flagged.getFlags()
	}
	t.items.Set(name, value)
}

// Delete removes name.
func (t *Table[R]) Delete(name string) { t.items.Delete(name) }

// ReplaceWrittenNumbers changes each of fields from previous to next, in the records that were set since the last Copy. The
// other records must not have previous there. It requires 0 < next <= previous.
func (t *Table[R]) ReplaceWrittenNumbers(fields []protowire.Number, previous, next uint64) {
	t.items.ShortenWrittenValues(func(stored []byte) int {
		shortened, encoded := stored[:1], stored[1:]
		for len(encoded) > 0 {
			number, wireType, tagSize := protowire.ConsumeTag(encoded)
			size := tagSize + protowire.ConsumeFieldValue(number, wireType, encoded[tagSize:])
			if value, _ := protowire.ConsumeVarint(encoded[tagSize:]); value == previous && slices.Contains(fields, number) {
				shortened = protowire.AppendVarint(append(shortened, encoded[:tagSize]...), next)
			} else {
				shortened = append(shortened, encoded[:size]...)
			}
			encoded = encoded[size:]
		}
		return len(shortened)
	})
}

// A NameIndex holds the names of some records of a Table, by id. Its zero value is empty.
type NameIndex[R any] struct{ names packed.Map }

// Len returns the number of ids.
func (n *NameIndex[R]) Len() int { return n.names.Len() }

// Copy is packed.Map.Copy.
func (n *NameIndex[R]) Copy() NameIndex[R] { return NameIndex[R]{n.names.Copy()} }

// Find returns nil if the index lacks id.
func (n *NameIndex[R]) Find(table *Table[R], id uint64) *R {
	key := packed.NewNumberKey(id)
	if name, exists := n.names.Get(string(key[:])); exists {
		return table.Find(string(name))
	}
	return nil
}

// Iterate yields the records in id order.
func (n *NameIndex[R]) Iterate(table *Table[R]) iter.Seq[*R] {
	return func(yield func(*R) bool) {
		n.names.Scan(func(_, name []byte) bool { return yield(table.Find(string(name))) })
	}
}

// Scan is Iterate by Table.ScanNamed.
func (n *NameIndex[R]) Scan(table *Table[R], yield func(*R) bool) { table.ScanNamed(&n.names, yield) }

// Set stores the name of id.
func (n *NameIndex[R]) Set(id uint64, name string) {
	key := packed.NewNumberKey(id)
	n.names.Set(string(key[:]), []byte(name))
}

// Delete removes id.
func (n *NameIndex[R]) Delete(id uint64) {
	key := packed.NewNumberKey(id)
	n.names.Delete(string(key[:]))
}
