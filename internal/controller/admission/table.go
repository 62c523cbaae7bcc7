package admission

import (
	"iter"
	"time"
)

// A recentTable is a map that drops a value which has not been used for one to two periods. It never scans its entries, so no
// call takes longer with 100,000 tenants. It is not safe for concurrent use.
type recentTable[Key comparable, Value any] struct {
	current, previous map[Key]*Value
	rotationTime      time.Time
}

// getOrAdd returns a zero Value for a new key. period must be the same in each call.
func (t *recentTable[Key, Value]) getOrAdd(key Key, period time.Duration, now time.Time) *Value {
	if now.After(t.rotationTime) {
		if now.Sub(t.rotationTime) > period {
			t.current = nil
		}
		t.current, t.previous, t.rotationTime = map[Key]*Value{}, t.current, now.Add(period)
	}
	value := t.current[key]
	if value == nil {
		if value = t.previous[key]; value == nil {
			value = new(Value)
		}
		delete(t.previous, key)
		t.current[key] = value
	}
	return value
}

// find returns nil if key is absent. It does not count as a use.
func (t *recentTable[Key, Value]) find(key Key) *Value {
	if value := t.current[key]; value != nil {
		return value
	}
	return t.previous[key]
}

// iterate yields each value at least once, even if the table is used between two steps.
func (t *recentTable[Key, Value]) iterate() iter.Seq2[Key, *Value] {
	tables := []map[Key]*Value{t.previous, t.current}
	return func(yield func(Key, *Value) bool) {
		for _, table := range tables {
			for key, value := range table {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}
