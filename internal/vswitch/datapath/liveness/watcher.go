package liveness

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const (
	// Notifications report a change at once. The checks renew the subscription, and bound the delay after its loss.
	watchInterval        = time.Second
	watchIntervalPerPeer = 250 * time.Microsecond
)

// A Source is a port, and a switch that may publish a value about it.
type Source struct {
	PortID  uint64
	Address netio.Address
}

// A Value is what a Source last answered. It is 0 if the switch publishes none, or failed its last check.
type Value struct {
	PortID uint64
	Value  uint32
	// IsKnown is false until the first check has ended.
	IsKnown bool
}

type watch struct {
	key     packet.ItemKey
	peer    *peer
	value   uint32
	isKnown bool
}

// watcher is the part of a Monitor that fetches the values of other switches.
type watcher struct {
	// watches is indexed by subject id.
	watches           map[uint64][]*watch
	watchedPeerCount  int
	changedSubjectIDs []uint64
}

// SetSources replaces the sources of a subject's values. No sources end the watch. It does not call Config.OnChange.
func (m *Monitor) SetSources(subjectID uint64, sources []Source) {
	m.mutex.Lock()
	defer m.unlock()
	unused := m.watches[subjectID]
	var watches []*watch
	for _, source := range sources {
		p, key := m.getPeer(source.Address), packet.ItemKey{SubjectID: subjectID, PortID: source.PortID}
		if index := slices.IndexFunc(unused, func(w *watch) bool { return w.peer == p && w.key == key }); index >= 0 {
			watches = append(watches, unused[index])
			unused = slices.Delete(unused, index, index+1)
			continue
		}
		if len(p.watches) == 0 {
			m.watchedPeerCount++
		}
		added := &watch{key: key, peer: p}
		watches, p.watches = append(watches, added), append(p.watches, added)
		m.requestCheck(p)
	}
	for _, removed := range unused {
		p := removed.peer
		if p.watches = slices.DeleteFunc(p.watches, func(w *watch) bool { return w == removed }); len(p.watches) == 0 {
			m.watchedPeerCount--
		}
	}
	if m.watches[subjectID] = watches; len(watches) == 0 {
		delete(m.watches, subjectID)
	}
}

// ListValues returns one value for each source of a subject.
func (m *Monitor) ListValues(subjectID uint64) (values []Value) {
	m.mutex.Lock()
	defer m.unlock()
	for _, w := range m.watches[subjectID] {
		values = append(values, Value{w.key.PortID, w.value, w.isKnown})
	}
	return values
}

// refreshValues checks the other sources that have a value for a subject, so that the value of a failed switch expires in 0.3 s.
func (m *Monitor) refreshValues(subjectID uint64, excluded *peer) {
	for _, w := range m.watches[subjectID] {
		if w.peer != excluded && w.value != 0 && w.peer.sentAttemptCount == 0 {
			m.requestCheck(w.peer)
		}
	}
}

func (m *Monitor) storeValues(p *peer, items []packet.ProbeItem) {
	for _, item := range items {
		for _, w := range m.watches[item.SubjectID] {
			if w.peer != p || w.key != item.ItemKey {
				continue
			}
			if w.value != item.Value {
				m.refreshValues(item.SubjectID, p) // One source often changes because another has failed.
			}
			m.storeValue(w, item.Value)
		}
	}
}

func (m *Monitor) expireValues(p *peer) {
	for _, w := range p.watches {
		m.storeValue(w, 0)
	}
}

func (m *Monitor) storeValue(w *watch, value uint32) {
	if w.value != value || !w.isKnown {
		w.value, w.isKnown = value, true
		m.changedSubjectIDs = append(m.changedSubjectIDs, w.key.SubjectID)
	}
}
