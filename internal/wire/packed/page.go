package packed

import (
	"encoding/binary"
	"math"
	"slices"
)

// A page is a sequence of items in ascending key order. An item is the varint lengths of its key and value, and then both.
type page []byte

// readItem returns the item at offset, and the offset of the next one.
func (p page) readItem(offset int) (key, value []byte, end int) {
	keyLength, valueLength, start := int(p[offset]), int(p[offset+1]), offset+2
	if keyLength|valueLength >= 0x80 {
		keyLength, valueLength, start = p.readLongHeader(offset)
	}
	middle := start + keyLength
	end = middle + valueLength
	return p[start:middle:middle], p[middle:end:end], end
}

func (p page) readLongHeader(offset int) (keyLength, valueLength, end int) {
	first, firstSize := binary.Uvarint(p[offset:])
	second, secondSize := binary.Uvarint(p[offset+firstSize:])
	return int(first), int(second), offset + firstSize + secondSize
}

// A position is an item of a page, which occupies the bytes from start to end.
type position struct {
	index, start, end int
	isEqual           bool // The item has the key that was searched.
}

// findFloor returns the last item whose key is at most key. If there is none, its index is -1 and it is empty.
func (p page) findFloor(key string) position {
	floor, prefix := position{index: -1}, getPrefix(key)
	for offset := 0; offset < len(p); {
		keyLength, valueLength, start := int(p[offset]), int(p[offset+1]), offset+2
		if keyLength|valueLength >= 0x80 {
			keyLength, valueLength, start = p.readLongHeader(offset)
		}
		current := p[start : start+keyLength]
		var currentPrefix uint64
		if start+8 <= len(p) {
			currentPrefix = binary.BigEndian.Uint64(p[start:]) &^ (math.MaxUint64 >> (8 * uint(keyLength)))
		} else {
			currentPrefix = getPrefix(current)
		}
		if currentPrefix >= prefix {
			if currentPrefix > prefix || string(current) > key {
				break
			}
			floor.isEqual = string(current) == key
		}
		floor.index, floor.start, floor.end = floor.index+1, offset, start+keyLength+valueLength
		if offset = floor.end; floor.isEqual {
			break
		}
	}
	return floor
}

// getPrefix returns the first 8 bytes of key, padded with zeros. Comparing those is several times faster than comparing strings.
func getPrefix[Key string | ~[]byte](key Key) (prefix uint64) {
	if len(key) >= 8 {
		return uint64(key[7]) | uint64(key[6])<<8 | uint64(key[5])<<16 | uint64(key[4])<<24 |
			uint64(key[3])<<32 | uint64(key[2])<<40 | uint64(key[1])<<48 | uint64(key[0])<<56
	}
	for index := range len(key) {
		prefix |= uint64(key[index]) << (56 - 8*index)
	}
	return prefix
}

// copyValue stores the value of an equal floor in destination, unless that is nil.
func (p page) copyValue(floor position, destination *string) {
	if floor.isEqual && destination != nil {
		_, value, _ := p.readItem(floor.start)
		*destination = string(value)
	}
}

// isFull reports whether a leaf with itemCount items has no room for another.
func (p page) isFull(itemCount int, key string, value []byte) bool {
	return itemCount == maxItemCount || itemCount > 0 && len(p)+2+len(key)+len(value) > maxPageSize
}

// getOffset returns the start of the item at index.
func (p page) getOffset(index int) (offset int) {
	for range index {
		_, _, offset = p.readItem(offset)
	}
	return offset
}

// resizeRange returns p with the bytes from start to end replaced by size undefined ones. It modifies p unless isShared is set.
func (p page) resizeRange(start, end, size int, isShared bool) page {
	length := len(p) - (end - start) + size
	if !isShared && length <= cap(p) && length > cap(p)/3 {
		resized := p[:length]
		copy(resized[start+size:], p[end:])
		return resized
	}
	capacity := length
	if !isShared && length > cap(p) && len(p) > 0 {
		capacity = max(length, min(length*3/2, maxPageSize))
	}
	resized := slices.Grow(page(nil), capacity)[:length]
	copy(resized, p[:start])
	copy(resized[start+size:], p[end:])
	return resized
}

// putItem is resizeRange that fills the range with an item.
func (p page) putItem(start, end int, key string, value []byte, isShared bool) page {
	var buffer [2 * binary.MaxVarintLen64]byte
	header := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], uint64(len(key))), uint64(len(value)))
	p = p.resizeRange(start, end, len(header)+len(key)+len(value), isShared)
	start += copy(p[start:], header)
	start += copy(p[start:], key)
	copy(p[start:], value)
	return p
}

// appendItem permits key and value to be in the spare capacity of p, as the next item or a later one.
func (p page) appendItem(key, value []byte) page {
	p = binary.AppendUvarint(binary.AppendUvarint(p, uint64(len(key))), uint64(len(value)))
	return append(append(p, key...), value...)
}
