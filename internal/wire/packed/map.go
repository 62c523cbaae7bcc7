// Package packed has ordered copy-on-write maps whose keys and values are bytes in pages of about 1 kB. A page has no pointers, so
// the garbage collector marks one object where a tree of records has dozens. A small map is a single page.
//
// Reads may run concurrently with each other and with one call of Copy. See journal/record-storage.md.
package packed

// A Map is ordered by the bytes of its keys. Its zero value is empty. The keys and values that it returns must not be modified, and
// are valid until its next write.
type Map struct{ root node }

// Len returns the number of keys.
func (m *Map) Len() int { return m.root.countItems() }

// Copy takes constant time. Later writes to either map copy the pages that they change.
func (m *Map) Copy() Map {
	m.root.isShared = true
	return *m
}

// CopyImmutable is Copy for a map that is never written again. It only reads m.
func (m *Map) CopyImmutable() Map { return Map{m.root.copyAsShared()} }

// Get returns the value of key.
func (m *Map) Get(key string) (value []byte, exists bool) {
	items := m.root.findLeaf(key).getItems()
	floor := items.findFloor(key)
	if floor.isEqual {
		_, value, _ = items.readItem(floor.start)
	}
	return value, floor.isEqual
}

// GetFloor returns the item with the highest key that is at most key.
func (m *Map) GetFloor(key string) (floorKey, value []byte, exists bool) { return m.root.getFloor(key) }

// Ascend yields the items whose keys are at least first, in order. yield must not write m.
func (m *Map) Ascend(first string, yield func(key, value []byte) bool) { m.root.ascend(first, yield) }

// Scan yields all items in order. yield must not write m.
func (m *Map) Scan(yield func(key, value []byte) bool) { m.root.ascend("", yield) }

// Set stores a copy of value, which must not be a result of m.
func (m *Map) Set(key string, value []byte) { m.set(key, value, nil) }

// Swap is Set that returns a copy of the previous value, or "".
func (m *Map) Swap(key string, value []byte) (previous string) {
	m.set(key, value, &previous)
	return previous
}

func (m *Map) set(key string, value []byte, previous *string) {
	if sibling, siblingKey := m.root.set(key, value, true, previous); siblingKey != nil {
		m.root = newBranchNode(newBranch(page(nil).appendItem(siblingKey, nil), m.root, sibling))
	}
}

// Delete removes key.
func (m *Map) Delete(key string) (existed bool) { return m.delete(key, nil) }

// Take is Delete that returns a copy of the value, or "".
func (m *Map) Take(key string) (previous string) {
	m.delete(key, &previous)
	return previous
}

func (m *Map) delete(key string, previous *string) (existed bool) {
	if !m.root.delete(key, previous) {
		return false
	}
	for !m.root.isLeaf() && m.root.getBranch().childCount == 1 {
		isShared := m.root.isShared
		m.root = m.root.getBranch().children[0]
		m.root.isShared = m.root.isShared || isShared
	}
	if m.Len() == 0 {
		m.root = node{}
	}
	return true
}

// ShortenWrittenValues calls shorten for each value that was set since the last Copy, and for the others in its page. shorten may
// modify the value, and returns the length to keep.
func (m *Map) ShortenWrittenValues(shorten func(value []byte) int) {
	m.root.shortenWrittenValues(shorten)
}
