package flowtable

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// A storedKey has the order of its Key. Its first byte holds the kind and the length of the id, whose significant bytes follow.
type storedKey [9]byte

const _ = byte(len(storedKey{}) * int(kindCount))

func (k Key) store(buffer *storedKey) []byte {
	idSize := (bits.Len64(k.ID) + 7) / 8
	binary.BigEndian.PutUint64(buffer[1:], k.ID)
	buffer[8-idSize] = byte(len(buffer)*int(k.Kind) + idSize)
	return buffer[8-idSize:]
}

func loadKey(stored []byte) Key {
	key := Key{Kind: Kind(int(stored[0]) / len(storedKey{}))}
	for _, idByte := range stored[1:] {
		key.ID = key.ID<<8 | uint64(idByte)
	}
	return key
}

// loadEntry shares the page of value. Only an unpublished set modifies its pages, and it retains no such entry across a write.
func loadEntry(value []byte) Entry { return Entry(unsafe.String(unsafe.SliceData(value), len(value))) }
