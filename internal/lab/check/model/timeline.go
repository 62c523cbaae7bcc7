package model

import "sort"

// A timeline is a variable that remembers its value at every version. Its versions are strictly increasing.
type timeline[T any] []versionedValue[T]

type versionedValue[T any] struct {
	version uint64
	value   T
}

// setValue sets the value from version on. The version is at least that of any earlier call.
func (t *timeline[T]) setValue(version uint64, value T) {
	if last := len(*t) - 1; last >= 0 && (*t)[last].version == version {
		(*t)[last].value = value
		return
	}
	*t = append(*t, versionedValue[T]{version, value})
}

// getValue returns the value at version, or the zero value if none was set yet.
func (t timeline[T]) getValue(version uint64) (value T) {
	count := len(t)
	if count > 0 && t[count-1].version > version {
		count = sort.Search(count, func(index int) bool { return t[index].version > version })
	}
	if count > 0 {
		return t[count-1].value
	}
	return value
}

// maxScannedKeyCount is the size up to which a timelineMap has no index. Most tenants of a region stay below it.
const maxScannedKeyCount = 16

// A timelineMap is a map that remembers its contents at every version. A zero value means absent.
type timelineMap[K, V comparable] struct {
	entries []keyedTimeline[K, V] // In the order of first insertion.
	indexes map[K]int
}

type keyedTimeline[K, V comparable] struct {
	key    K
	values timeline[V]
}

func (m *timelineMap[K, V]) findIndex(key K) (index int, exists bool) {
	if m.indexes != nil {
		index, exists = m.indexes[key]
		return index, exists
	}
	for index := range m.entries {
		if m.entries[index].key == key {
			return index, true
		}
	}
	return 0, false
}

func (m *timelineMap[K, V]) setValue(version uint64, key K, value V) {
	index, exists := m.findIndex(key)
	if !exists {
		index, m.entries = len(m.entries), append(m.entries, keyedTimeline[K, V]{key: key})
		if index == maxScannedKeyCount {
			m.indexes = make(map[K]int, 2*maxScannedKeyCount)
		}
		for next := len(m.indexes); m.indexes != nil && next <= index; next++ {
			m.indexes[m.entries[next].key] = next
		}
	}
	m.entries[index].values.setValue(version, value)
}

func (m *timelineMap[K, V]) getValue(version uint64, key K) (value V) {
	if index, exists := m.findIndex(key); exists {
		return m.entries[index].values.getValue(version)
	}
	return value
}

func (m *timelineMap[K, V]) listValues(version uint64) []V {
	var values []V
	var absent V
	for index := range m.entries {
		if value := m.entries[index].values.getValue(version); value != absent {
			values = append(values, value)
		}
	}
	return values
}
