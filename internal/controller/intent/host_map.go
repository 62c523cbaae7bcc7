package intent

import "github.com/tidwall/btree"

// A hostMap holds one value per host id. A copy is unaffected by later writes to the original. The zero value is empty.
type hostMap[V any] struct {
	values *btree.Map[uint64, V]
	// checkedRemovalCount is 1 more than State.hostRemovalCount when setValues last deleted the values of removed hosts, or 0.
	checkedRemovalCount int
}

func (m hostMap[V]) getValue(hostID uint64) (value V, exists bool) {
	if m.values == nil {
		return value, false
	}
	return m.values.Get(hostID)
}

// iterateValues yields in the order of host ids.
func (m hostMap[V]) iterateValues(yield func(hostID uint64, value V) bool) {
	if m.values != nil {
		m.values.Scan(yield)
	}
}

// loadValue is for a map that has no copy yet.
func (m *hostMap[V]) loadValue(hostID uint64, value V) {
	if m.values == nil {
		m.values = new(btree.Map[uint64, V])
	}
	m.values.Set(hostID, value)
}

// setValues stores values, and then deletes those of all hosts that s lacks. It reads the whole map only after a host's removal.
func (m *hostMap[V]) setValues(s *State, values map[uint64]V) {
	previous := *m
	if m.values != nil {
		m.values = m.values.Copy()
	}
	if m.checkedRemovalCount != s.hostRemovalCount+1 {
		m.checkedRemovalCount = s.hostRemovalCount + 1
		for hostID := range previous.iterateValues {
			if !s.hasHost(hostID) {
				m.values.Delete(hostID)
			}
		}
	}
	for hostID, value := range values {
		if s.hasHost(hostID) {
			m.loadValue(hostID, value)
		}
	}
}
