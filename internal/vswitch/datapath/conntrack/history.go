package conntrack

import "sync"

// portHistories has, for each port whose guest runs on this host, the time from which the table has all of its live entries.
type portHistories struct {
	// mutex may be locked while a shard is locked.
	mutex      sync.RWMutex
	completeAt map[uint64]Seconds
}

// BeginHistory records that portID has arrived without its entries. They are missing until CompleteHistory, or until they have expired.
func (t *Table) BeginHistory(portID uint64, now Seconds) {
	t.histories.setTime(portID, now+answeredTimeout)
}

// CompleteHistory records that the table has all entries of portID.
func (t *Table) CompleteHistory(portID uint64) { t.histories.setTime(portID, 0) }

// EndHistory records that packets of portID may bypass the table.
func (t *Table) EndHistory(portID uint64) {
	t.histories.mutex.Lock()
	defer t.histories.mutex.Unlock()
	delete(t.histories.completeAt, portID)
}

func (h *portHistories) setTime(portID uint64, completeAt Seconds) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.completeAt[portID] = completeAt
}

// isComplete reports whether the table has all live entries of either end of key.
func (h *portHistories) isComplete(key *Key, now Seconds) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, portID := range [...]uint64{key.SourcePortID, key.DestinationPortID} {
		if completeAt, found := h.completeAt[portID]; found && completeAt <= now {
			return true
		}
	}
	return false
}
