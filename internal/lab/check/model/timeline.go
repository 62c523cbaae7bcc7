package model

import "sort"

// A timeline is a variable that remembers its value at every version.
type timeline[T any] struct {
	versions []uint64 // Strictly increasing.
	values   []T
}

// setValue sets the value from version on. The version is at least that of any earlier call.
func (t *timeline[T]) setValue(version uint64, value T) {
	if last := len(t.versions) - 1; last >= 0 && t.versions[last] == version {
		t.values[last] = value
		return
	}
	t.versions, t.values = append(t.versions, version), append(t.values, value)
}

// getValue returns the value at version, or the zero value if none was set yet or t is nil.
func (t *timeline[T]) getValue(version uint64) (value T) {
	if t == nil || len(t.values) == 0 {
		return value
	}
	if version == Latest {
		return t.values[len(t.values)-1]
	}
	if count := sort.Search(len(t.versions), func(index int) bool { return t.versions[index] > version }); count > 0 {
		return t.values[count-1]
	}
	return value
}

// A timelineMap is a map that remembers its contents at every version. A zero value means absent.
type timelineMap[K, V comparable] struct {
	timelines map[K]*timeline[V]
	ordered   []*timeline[V] // In the order of first insertion.
}

func (m *timelineMap[K, V]) setValue(version uint64, key K, value V) {
	if m.timelines == nil {
		m.timelines = map[K]*timeline[V]{}
	}
	if m.timelines[key] == nil {
		m.timelines[key] = &timeline[V]{}
		m.ordered = append(m.ordered, m.timelines[key])
	}
	m.timelines[key].setValue(version, value)
}

func (m *timelineMap[K, V]) getValue(version uint64, key K) V {
	return m.timelines[key].getValue(version)
}

func (m *timelineMap[K, V]) listValues(version uint64) []V {
	var values []V
	var absent V
	for _, t := range m.ordered {
		if value := t.getValue(version); value != absent {
			values = append(values, value)
		}
	}
	return values
}
