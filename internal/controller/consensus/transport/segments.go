package transport

import "slices"

// smallSegmentSize gives IPv4 packets of 576 bytes.
const smallSegmentSize = 536

// prioritySegmentSize gives packets that fit IPv6's minimum MTU of 1,280 bytes, so that the loss of large packets does not
// block the Raft messages behind a large message.
const prioritySegmentSize = 1200

// SetRelays names the peers whose later priority streams have segments of the full size. They decide no election, and the leader
// sends each of them every change of a switch's stream (journal/relay-overload.md). relayNames is retained.
func (t *Transport) SetRelays(relayNames []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.relayNames = relayNames
}

func (t *Transport) isRelay(name string) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Contains(t.relayNames, name)
}

// LimitSegmentSize makes later connections of the bulk stream to name use small TCP segments, until name acknowledges padding.
// They cross a link that loses large packets. A connection that is stalled on such a link ends by its own timeout.
func (t *Transport) LimitSegmentSize(name string) {
	if s := t.getSender(streamKey{name, bulkStream}); s != nil {
		s.maxSegmentSize.Store(smallSegmentSize)
	}
}

// restoreSegmentSize undoes LimitSegmentSize, and ends a connection with small segments if it is idle.
func (t *Transport) restoreSegmentSize(name string) {
	s := t.getSender(streamKey{name, bulkStream})
	if s == nil {
		return
	}
	s.maxSegmentSize.Store(0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if info := s.getTCPInfo(); info != nil && s.connection.hasSmallSegments && !s.isBusy && info.Unacked == 0 && info.Notsent_bytes == 0 {
		s.abortConnection()
	}
}
