package conntrack

import (
	"sync"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// maxClosedDirectionCount bounds portHistory.closedDirections.
const maxClosedDirectionCount = 1 << 13

// portHistories has the local ports.
type portHistories struct {
	// mutex may be locked while a shard is locked.
	mutex    sync.RWMutex
	byPortID map[uint64]portHistory
}

type portHistory struct {
	// From completeAt, the table has all of the port's live entries of other protocols than TCP. CompleteHistory sets both times to 0.
	arrivedAt, completeAt Seconds
	// closedDirections has the directions of TCP connections without an entry that a FIN or reset has ended since arrivedAt.
	// The value is kindFIN or kindRST.
	closedDirections map[Key]segmentKind
	// isTarget means that the port is migrating to this host, so that its packets may bypass the table.
	isTarget bool
}

func (h portHistory) awaitsEntries() bool { return h.completeAt != 0 && h.closedDirections != nil }

// BeginHistory records that portID has arrived without its entries. They are missing until CompleteHistory, or until they have expired.
// If isTarget, they are missing until the next call.
func (t *Table) BeginHistory(portID uint64, isTarget bool, now Seconds) {
	t.histories.mutex.Lock()
	defer t.histories.mutex.Unlock()
	history := portHistory{now, now + answeredTimeout, make(map[Key]segmentKind), isTarget}
	if previous := t.histories.byPortID[portID]; previous.awaitsEntries() {
		for key := range previous.closedDirections { // A FIN must close no entry now: another host may have reused its key.
			history.closedDirections[key], history.closedDirections[key.Reverse()] = kindRST, kindRST
		}
	}
	t.histories.byPortID[portID] = history
}

// CompleteHistory records that the table has all entries of portID.
func (t *Table) CompleteHistory(portID uint64) {
	t.histories.mutex.Lock()
	defer t.histories.mutex.Unlock()
	// A former host can still retransmit its entries.
	t.histories.byPortID[portID] = portHistory{closedDirections: t.histories.byPortID[portID].closedDirections}
}

// ForgetUntrackedCloses records that no former host sends entries of portID before the next BeginHistory.
func (t *Table) ForgetUntrackedCloses(portID uint64) {
	t.histories.mutex.Lock()
	defer t.histories.mutex.Unlock()
	if history, found := t.histories.byPortID[portID]; found {
		history.closedDirections = nil
		t.histories.byPortID[portID] = history
	}
}

// EndHistory records that packets of portID may bypass the table.
func (t *Table) EndHistory(portID uint64) {
	t.histories.mutex.Lock()
	defer t.histories.mutex.Unlock()
	delete(t.histories.byPortID, portID)
}

// knowsAllEntriesOfSource reports whether a local guest sent p, and the table has all live entries of its port.
// A tunnel packet does not show that its destination's guest still runs on this host.
func (t *Table) knowsAllEntriesOfSource(p *Packet, now Seconds) bool {
	if !p.IsSourceLocal {
		return false
	}
	t.histories.mutex.RLock()
	defer t.histories.mutex.RUnlock()
	history, found := t.histories.byPortID[p.SourcePortID]
	return found && !history.isTarget && history.completeAt <= now
}

// awaitsCopy reports whether a former host of either port of key may still send a connection that began at createdAt.
func (h *portHistories) awaitsCopy(key *Key, createdAt Seconds) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	source, destination := h.byPortID[key.SourcePortID], h.byPortID[key.DestinationPortID]
	return source.awaitsEntries() && createdAt <= source.arrivedAt || destination.awaitsEntries() && createdAt <= destination.arrivedAt
}

// recordUntrackedClose takes a packet that has no entry, and ignores all but an allowed FIN or reset, and a local port's dropped reset.
func (h *portHistories) recordUntrackedClose(p *Packet) {
	kind := getSegmentKind(p.TCP.Flags)
	isRecorded := p.IsAllowed && kind >= kindFIN || p.IsSourceLocal && kind == kindRST
	if !isRecorded || p.Protocol != packet.ProtocolTCP || !h.awaitsCopy(&p.Key, 0) {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, portID := range [...]uint64{p.SourcePortID, p.DestinationPortID} {
		if history := h.byPortID[portID]; history.awaitsEntries() && len(history.closedDirections) < maxClosedDirectionCount {
			history.closedDirections[p.Key] = max(kind, history.closedDirections[p.Key])
			// A FIN on a target must close no entry: the source may open a later connection with the same key.
			if kind == kindRST || history.isTarget {
				history.closedDirections[p.Key], history.closedDirections[p.Reverse()] = kindRST, kindRST
			}
		}
	}
}

// getUntrackedClose reports how segments that found no entry have closed the connection of which entry is an open copy.
// No window has evaluated such a reset, so its receiver may have ignored it.
func (h *portHistories) getUntrackedClose(entry *Entry) (mayBeReset, hasBothFINs bool) {
	if entry.IsClosed() {
		return false, false
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	source, destination := h.byPortID[entry.SourcePortID].closedDirections, h.byPortID[entry.DestinationPortID].closedDirections
	initiatorKind, responderKind := max(source[entry.Key], destination[entry.Key]), max(source[entry.Reverse()], destination[entry.Reverse()])
	hasBothFINs = initiatorKind == kindFIN && (responderKind == kindFIN || entry.HasFIN[responder]) ||
		responderKind == kindFIN && entry.HasFIN[initiator]
	return initiatorKind == kindRST || max(len(source), len(destination)) >= maxClosedDirectionCount, hasBothFINs
}
