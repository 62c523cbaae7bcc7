package transport

// smallSegmentSize gives IPv4 packets of 576 bytes.
const smallSegmentSize = 536

// prioritySegmentSize gives packets that fit IPv6's minimum MTU of 1,280 bytes, so that the loss of large packets does not
// block the Raft messages behind a large message.
const prioritySegmentSize = 1200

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
