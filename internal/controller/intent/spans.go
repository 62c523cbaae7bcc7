package intent

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

const (
	// openIntervalEnd is the LeftAt of a host that is still in the span.
	openIntervalEnd = math.MaxUint64
	// restoreNetworkID is a pseudo-network that every version names. A restore makes every host leave its
	// span, which stands for the unknown segments that the host received in discarded versions.
	restoreNetworkID = 0
)

// A spanInterval states that a host's table holds a network's segment in the versions from JoinedAt up
// to, but excluding, LeftAt.
type spanInterval struct {
	NetworkID, HostID uint64
	JoinedAt, LeftAt  uint64
}

// A spanMember is an open interval.
type spanMember struct {
	hostID, joinedAt uint64
	portCount        int32 // Of the network's ports on the host.
	referenceCount   int32 // How many of the network and its peers have a port on the host.
}

func compareMembers(a, b spanMember) int { return cmp.Compare(a.hostID, b.hostID) }

// A span holds the committed intervals of one network, in arrays without pointers.
type span struct {
	networkID uint64
	members   []spanMember   // Ordered by compareMembers.
	closed    []spanInterval // Ordered by compareClosedIntervals.
	isShared  bool           // A snapshot or a fork may refer to the arrays.
}

// share returns a copy that later writes do not change.
func (s *span) share() span {
	s.isShared = true
	return *s
}

// cloneForWrite must precede a write to the arrays.
func (s *span) cloneForWrite() {
	if s.isShared {
		s.members, s.closed, s.isShared = slices.Clone(s.members), slices.Clone(s.closed), false
	}
}

// findMember returns nil if the host is not a member.
func findMember(members []spanMember, hostID uint64) *spanMember {
	if index, exists := slices.BinarySearchFunc(members, spanMember{hostID: hostID}, compareMembers); exists {
		return &members[index]
	}
	return nil
}

// A spanSet holds the committed spans. A closed interval stays until a Prune command states that its
// host has applied LeftAt, because until then the host may still forward by the segment.
type spanSet struct {
	byNetwork map[uint64]*span // Of the spans that have an interval.

	withClosedIntervals map[uint64]*span
	networksByHost      map[uint64][]uint64 // The sorted networks that have a port on each host.
	departuresByHost    map[uint64]uint64   // The highest LeftAt of each host's closed intervals.
}

func newSpanSet() spanSet {
	return spanSet{map[uint64]*span{}, map[uint64]*span{}, map[uint64][]uint64{}, map[uint64]uint64{}}
}

func (s *spanSet) getMembers(networkID uint64) []spanMember {
	if span := s.byNetwork[networkID]; span != nil {
		return span.members
	}
	return nil
}

func (s *spanSet) getWritableSpan(networkID uint64) *span {
	writable := s.byNetwork[networkID]
	if writable == nil {
		writable = &span{networkID: networkID}
		s.byNetwork[networkID] = writable
	}
	writable.cloneForWrite()
	return writable
}

func (s *spanSet) deleteIfEmpty(span *span) {
	if len(span.members) == 0 && len(span.closed) == 0 {
		delete(s.byNetwork, span.networkID)
	}
}

// addPorts applies the change of a binding after that of the reference counts.
func (s *spanSet) addPorts(change countChange) {
	member := findMember(s.getWritableSpan(change.networkID).members, change.targetID)
	if member != nil {
		member.portCount += change.increment
	}
	networkIDs := s.networksByHost[change.targetID]
	index, wasBound := slices.BinarySearch(networkIDs, change.networkID)
	switch isBound := member != nil && member.portCount > 0; {
	case isBound == wasBound:
	case isBound:
		s.networksByHost[change.targetID] = slices.Insert(networkIDs, index, change.networkID)
	case len(networkIDs) == 1:
		delete(s.networksByHost, change.targetID)
	default:
		s.networksByHost[change.targetID] = slices.Delete(networkIDs, index, index+1)
	}
}

// addInterval leaves the counts of a new member to updateSpans.
func (s *spanSet) addInterval(interval spanInterval) {
	span := s.getWritableSpan(interval.NetworkID)
	if interval.LeftAt != openIntervalEnd {
		s.addClosedIntervals(span, interval)
	} else if findMember(span.members, interval.HostID) == nil {
		span.members = insertSorted(span.members, []spanMember{{hostID: interval.HostID, joinedAt: interval.JoinedAt}}, compareMembers)
	}
}

// captureIntervals returns the current intervals, ordered by network, host and LeftAt. Later writes do not change them.
func (s *spanSet) captureIntervals() (open, closed iter.Seq[spanInterval]) {
	spans := make([]span, 0, len(s.byNetwork))
	for _, span := range s.byNetwork {
		spans = append(spans, span.share())
	}
	sorted := sortLater(slices.Values(spans), func(s span) uint64 { return s.networkID })
	iterateOpen := func(s span) iter.Seq[spanInterval] {
		return mapSequence(slices.Values(s.members), func(member spanMember) spanInterval {
			return spanInterval{s.networkID, member.hostID, member.joinedAt, openIntervalEnd}
		})
	}
	iterateClosed := func(s span) iter.Seq[spanInterval] { return slices.Values(s.closed) }
	return flattenSequence(sorted, iterateOpen), flattenSequence(sorted, iterateClosed)
}

// SpanHosts iterates, in id order, over the hosts with a port in the network or in one of its peers.
func (s *State) SpanHosts(networkID uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, member := range s.spans.getMembers(networkID) {
			if !yield(member.hostID) {
				return
			}
		}
	}
}

// GetSpanSize returns the number of hosts that SpanHosts yields.
func (s *State) GetSpanSize(networkID uint64) int { return len(s.spans.getMembers(networkID)) }

// HasPortOnHost reports whether any port is bound to the host, in constant time.
func (s *State) HasPortOnHost(hostID uint64) bool { return len(s.spans.networksByHost[hostID]) > 0 }

// HostNetworks iterates, in id order, over the networks whose span contains the host.
func (s *State) HostNetworks(hostID uint64) iter.Seq[uint64] {
	networkIDs := slices.Clone(s.spans.networksByHost[hostID])
	for _, networkID := range networkIDs {
		networkIDs = slices.AppendSeq(networkIDs, s.PeerIDs(networkID))
	}
	return slices.Values(sortUnique(networkIDs))
}
