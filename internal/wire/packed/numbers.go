package packed

import "encoding/binary"

// A NumberKey is a key whose order is that of a number.
type NumberKey [8]byte

// NewNumberKey returns the key of number.
func NewNumberKey(number uint64) (key NumberKey) {
	binary.BigEndian.PutUint64(key[:], number)
	return key
}

// A NumberMap is a Map of numbers. Its zero value is empty.
type NumberMap struct{ items Map }

func decodeNumber(value []byte) uint64 {
	number, _ := binary.Uvarint(value)
	return number
}

// Len returns the number of keys.
func (m *NumberMap) Len() int { return m.items.Len() }

// Copy is Map.Copy.
func (m *NumberMap) Copy() NumberMap { return NumberMap{m.items.Copy()} }

// Get returns the value of key, or 0.
func (m *NumberMap) Get(key uint64) (value uint64, exists bool) {
	encodedKey := NewNumberKey(key)
	encoded, exists := m.items.Get(string(encodedKey[:]))
	return decodeNumber(encoded), exists
}

// GetFloor returns the item with the highest key that is at most key, or zeros.
func (m *NumberMap) GetFloor(key uint64) (floorKey, value uint64, exists bool) {
	encodedKey := NewNumberKey(key)
	encodedFloor, encoded, exists := m.items.GetFloor(string(encodedKey[:]))
	return getPrefix(encodedFloor), decodeNumber(encoded), exists
}

// Scan yields all items in order. yield must not write m.
func (m *NumberMap) Scan(yield func(key, value uint64) bool) {
	m.items.Scan(func(key, value []byte) bool { return yield(getPrefix(key), decodeNumber(value)) })
}

// Set stores value.
func (m *NumberMap) Set(key, value uint64) {
	var buffer [binary.MaxVarintLen64]byte
	encodedKey := NewNumberKey(key)
	m.items.Set(string(encodedKey[:]), binary.AppendUvarint(buffer[:0], value))
}

// Delete removes key.
func (m *NumberMap) Delete(key uint64) (existed bool) {
	encodedKey := NewNumberKey(key)
	return m.items.Delete(string(encodedKey[:]))
}
