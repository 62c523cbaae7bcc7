package conntrack

import "norvale.example/fabric/internal/vswitch/datapath/packet"

// TrackUndeliverableSegment takes a TCP segment of a local port that has no path. key.DestinationPortID is 0 if the flow table
// lacks the destination. If the segment resets a connection that the port initiated, the entry is stored in *changed.
func (t *Table) TrackUndeliverableSegment(key Key, segment *packet.TCPSegment, now Seconds, changed *Entry) (isReset bool) {
	if key.DestinationPortID == 0 {
		key.DestinationPortID = t.findExemptPortID(key.SourcePortID, key.DestinationIP)
	}
	s, hash := t.findShard(&key)
	s.accessRecords(func() {
		index, sender := s.find(&key, hash, now)
		if index == noRecord {
			t.histories.recordUntrackedClose(&Packet{Key: key, TCP: *segment, IsSourceLocal: true})
		}
		isReset = index != noRecord && sender == initiator && s.trackDroppedSegment(index, segment, now)
		if isReset {
			*changed = s.records[index].export(now)
		}
	})
	return isReset
}

// trackDroppedSegment lets the reset of a local initiator close its entry although this switch drops it: no guest retransmits a reset.
// Of another segment it records only the end, which is the sequence number of a later reset.
func (s *shard) trackDroppedSegment(index recordIndex, segment *packet.TCPSegment, now Seconds) (isReset bool) {
	current := &s.records[index]
	switch getSegmentKind(segment.Flags) {
	case kindACK, kindFIN:
		current.extendSide(initiator, segment.GetEnd())
	case kindRST:
		isReset = !current.tcpState.isClosed() && current.trackSegment(initiator, segment) == accepted && current.tcpState.isClosed()
	}
	if isReset {
		s.refresh(index, now)
	}
	return isReset
}
