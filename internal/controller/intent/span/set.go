package span

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// A Set holds the spans of all networks. Its methods that return a Span or a slice do not copy the arrays.
type Set struct {
	byNetwork           map[uint64]*Span // Of the spans that have an interval.
	withClosedIntervals map[uint64]*Span
	networksByHost      map[uint64][]uint64 // The sorted networks that have a port on each host.
	departuresByHost    map[uint64]uint64   // The highest LeftAt of each host's closed intervals.
	changes             changeTracker
	// captureCount is the number of calls of CaptureIntervals. A Span of an earlier count is replaced instead of written.
	captureCount uint32
}

// NewSet returns a set without intervals.
func NewSet() Set {
	return Set{
		byNetwork: map[uint64]*Span{}, withClosedIntervals: map[uint64]*Span{},
		networksByHost: map[uint64][]uint64{}, departuresByHost: map[uint64]uint64{},
	}
}

// Get returns the span of a network, which is valid until the next write. It is the zero value if it has no interval.
func (s *Set) Get(networkID uint64) Span {
	if span := s.byNetwork[networkID]; span != nil {
		return *span
	}
	return Span{}
}

// Share is Get for a result that later writes do not change. It must not run concurrently with another call of Share.
func (s *Set) Share(networkID uint64) Span {
	if span := s.byNetwork[networkID]; span != nil {
		span.isShared = true
	}
	return s.Get(networkID)
}

// AddShared adds a result of Share on another set. It updates none of the indexes by host.
func (s *Set) AddShared(shared Span) {
	if shared.CountIntervals() > 0 {
		s.byNetwork[shared.NetworkID] = &shared
	}
}

// IterateSpans yields every span that has an interval, in no particular order.
func (s *Set) IterateSpans() iter.Seq[*Span] { return maps.Values(s.byNetwork) }

// IterateSpansWithClosedIntervals yields its spans in no particular order.
func (s *Set) IterateSpansWithClosedIntervals() iter.Seq[*Span] {
	return maps.Values(s.withClosedIntervals)
}

// CountClosedIntervals returns the number of closed intervals in all spans.
func (s *Set) CountClosedIntervals() (count int) {
	for _, span := range s.withClosedIntervals {
		count += len(span.Closed)
	}
	return count
}

// GetBoundNetworkIDs returns, in order, the networks that have a port on the host.
func (s *Set) GetBoundNetworkIDs(hostID uint64) []uint64 { return s.networksByHost[hostID] }

// CopyDepartures returns, by host id, the last version at which each host with closed intervals left a span.
func (s *Set) CopyDepartures() map[uint64]uint64 { return maps.Clone(s.departuresByHost) }

// ShareAll returns the result of Share for every span, in no particular order.
func (s *Set) ShareAll() []Span {
	spans := make([]Span, 0, len(s.byNetwork))
	for _, span := range s.byNetwork {
		span.isShared = true
		spans = append(spans, *span)
	}
	return spans
}

// CaptureIntervals returns the current intervals, ordered by network, host and LeftAt. Later writes do not change them.
func (s *Set) CaptureIntervals() (open, closed iter.Seq[Interval]) {
	s.captureCount++
	captured := slices.AppendSeq(make([]*Span, 0, len(s.byNetwork)), maps.Values(s.byNetwork)) // Reading each span would take ten times as long.
	sortSpans := sync.OnceValue(func() []Span {
		spans := collection.MapSlice(captured, func(s *Span) Span { return Span{NetworkID: s.NetworkID, Members: s.Members, Closed: s.Closed} })
		slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.NetworkID, b.NetworkID) })
		return spans
	})
	sorted := func(yield func(Span) bool) { slices.Values(sortSpans())(yield) }
	iterateOpen := func(s Span) iter.Seq[Interval] {
		return collection.MapSequence(slices.Values(s.Members), func(member Member) Interval { return member.toInterval(s.NetworkID) })
	}
	iterateClosed := func(s Span) iter.Seq[Interval] { return slices.Values(s.Closed) }
	return collection.FlattenSequence(sorted, iterateOpen), collection.FlattenSequence(sorted, iterateClosed)
}

func (s *Set) getWritableSpan(networkID uint64) *Span {
	s.beginWrite(networkID)
	writable := s.byNetwork[networkID]
	if writable == nil {
		writable = &Span{NetworkID: networkID, captureCount: s.captureCount}
		s.byNetwork[networkID] = writable
	} else if writable.captureCount != s.captureCount {
		writable = &Span{NetworkID: networkID, Members: writable.Members, Closed: writable.Closed, isShared: true, captureCount: s.captureCount}
		s.byNetwork[networkID] = writable
		if s.withClosedIntervals[networkID] != nil {
			s.withClosedIntervals[networkID] = writable
		}
	}
	writable.cloneForWrite()
	return writable
}

// AddInterval leaves the counts of a new member to UpdateMembers and AddPorts.
func (s *Set) AddInterval(interval Interval) {
	span := s.getWritableSpan(interval.NetworkID)
	if interval.LeftAt != OpenEnd {
		s.addClosedIntervals(span, interval)
	} else if span.FindMember(interval.HostID) == nil {
		span.Members = collection.InsertSorted(span.Members, []Member{{HostID: interval.HostID, JoinedAt: interval.JoinedAt}}, compareMembers)
		s.changes.recordAddition(interval)
	}
}

// addClosedIntervals requires that intervals are sorted.
func (s *Set) addClosedIntervals(span *Span, intervals ...Interval) {
	span.Closed = collection.InsertSorted(span.Closed, intervals, compareClosedIntervals)
	s.withClosedIntervals[span.NetworkID] = span
	for _, interval := range intervals {
		s.recordDeparture(interval.HostID, interval.LeftAt)
		s.changes.recordAddition(interval)
	}
}

func (s *Set) recordDeparture(hostID, version uint64) {
	if s.departuresByHost[hostID] < version {
		s.departuresByHost[hostID] = version
	}
}

// Prune deletes each closed interval whose host has applied its LeftAt. It returns the networks that have lost their last one.
func (s *Set) Prune(getAppliedVersion func(hostID uint64) uint64) (networkIDs []uint64) {
	appliedVersions := map[uint64]uint64{} // Of the hosts that keep an interval.
	maps.DeleteFunc(s.departuresByHost, func(hostID, departureVersion uint64) bool {
		appliedVersion := getAppliedVersion(hostID)
		if appliedVersion < departureVersion {
			appliedVersions[hostID] = appliedVersion
		}
		return appliedVersion >= departureVersion
	})
	for networkID := range s.withClosedIntervals {
		span := s.getWritableSpan(networkID)
		span.Closed = collection.ShrinkSlice(slices.DeleteFunc(span.Closed, func(interval Interval) bool {
			appliedVersion, keepsInterval := appliedVersions[interval.HostID]
			isPruned := !keepsInterval || appliedVersion >= interval.LeftAt
			if isPruned {
				s.changes.recordRemoval(interval)
			}
			return isPruned
		}))
		if len(span.Closed) == 0 {
			delete(s.withClosedIntervals, networkID)
			networkIDs = append(networkIDs, networkID)
		}
		if span.CountIntervals() == 0 {
			delete(s.byNetwork, networkID)
		}
	}
	return networkIDs
}
