package conntrack

import (
	"sync"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// heldPorts has the ports for which this host holds entries: the local ones, and those that left without their entries.
type heldPorts struct {
	// mutex may be locked while a shard is locked.
	mutex   sync.RWMutex
	portIDs map[uint64]bool
}

// SetPortHeld says whether this host holds entries for portID. New entries store that, and existing ones at StoreHeldEnds.
func (t *Table) SetPortHeld(portID uint64, isHeld bool) {
	t.heldPorts.mutex.Lock()
	defer t.heldPorts.mutex.Unlock()
	if isHeld {
		t.heldPorts.portIDs[portID] = true
	} else {
		delete(t.heldPorts.portIDs, portID)
	}
}

// StoreHeldEnds updates the entries of portID, or all if portID is 0, after SetPortHeld.
func (t *Table) StoreHeldEnds(portID uint64) {
	t.visitAll(portID, func(s *shard, index recordIndex) { t.heldPorts.markRemoteEnd(&s.records[index]) })
}

func (h *heldPorts) containsPort(portID uint64) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.portIDs[portID]
}

// markRemoteEnd leaves an entry unchanged if neither end is held, as before the first flow table.
func (h *heldPorts) markRemoteEnd(r *record) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	switch isInitiatorHeld, isResponderHeld := h.portIDs[r.key.SourcePortID], h.portIDs[r.key.DestinationPortID]; {
	case isInitiatorHeld && isResponderHeld:
		r.flags &^= isInitiatorRemote | isResponderRemote
	case isInitiatorHeld:
		r.flags = r.flags&^isInitiatorRemote | isResponderRemote
	case isResponderHeld:
		r.flags = r.flags&^isResponderRemote | isInitiatorRemote
	}
}

// ListHeldEnds returns each direction of a live entry for whose source the entry was held, without protocol and transport ports.
// An outside end is never a source, and has no address.
func (t *Table) ListHeldEnds(now Seconds) map[Key]bool {
	pairs := make(map[Key]bool)
	t.visitAll(0, func(s *shard, index recordIndex) {
		current := &s.records[index]
		if current.getExpiry() <= now {
			return
		}
		pair := current.key
		pair.Protocol, pair.SourcePort, pair.DestinationPort = 0, 0, 0
		if !current.flags.has(isInitiatorRemote) {
			addHeldEnd(pairs, pair)
		}
		if !current.flags.has(isResponderRemote) {
			addHeldEnd(pairs, pair.Reverse())
		}
	})
	return pairs
}

func addHeldEnd(pairs map[Key]bool, pair Key) {
	if flowtable.IsOutsideID(pair.DestinationPortID) {
		pair.DestinationIP = packet.Address{}
	}
	if !flowtable.IsOutsideID(pair.SourcePortID) {
		pairs[pair] = true
	}
}
