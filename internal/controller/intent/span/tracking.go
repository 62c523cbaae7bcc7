package span

import "norvale.example/fabric/internal/controller/intent/collection"

// maxLoggedIntervalCount is several times what the changes of a usual increment log.
const maxLoggedIntervalCount = 1 << 15

// A changeTracker logs each interval that a Set loses or gains. Repeated changes of wide spans would fill that log without bound. So
// beyond maxLoggedIntervalCount it keeps each written span as it was then, which costs one copy of the span.
type changeTracker struct {
	log           collection.ChangeLog[Interval]
	previousSpans map[uint64]Span // Nil until the log is full.
}

func (c *changeTracker) recordRemoval(interval Interval) {
	if c.previousSpans == nil {
		c.log.RecordRemoval(interval)
	}
}

func (c *changeTracker) recordAddition(interval Interval) {
	if c.previousSpans == nil {
		c.log.RecordAddition(interval)
	}
}

// beginWrite must precede a change of the network's intervals.
func (s *Set) beginWrite(networkID uint64) {
	if s.changes.log.Len() < maxLoggedIntervalCount {
		return
	}
	if _, isKept := s.changes.previousSpans[networkID]; !isKept {
		collection.SetMapValue(&s.changes.previousSpans, networkID, s.Share(networkID))
	}
}

// recordReplacement is beginWrite for a span that replaces its network's, and logs their difference.
func (s *Set) recordReplacement(next Span) {
	if s.beginWrite(next.NetworkID); s.changes.previousSpans == nil {
		previous := s.Get(next.NetworkID)
		visitMissingIntervals(previous, next, s.changes.recordRemoval)
		visitMissingIntervals(next, previous, s.changes.recordAddition)
	}
}

// TakeChanges returns a function, for one call, that lists the intervals that s has lost and gained since the previous TakeChanges. That
// function may run concurrently with later writes, and may list an interval in both results. The first call only starts the tracking.
func (s *Set) TakeChanges() (listChanges func() (removed, added []Interval)) {
	removed, added := s.changes.log.Take()
	pairs := make([][2]Span, 0, len(s.changes.previousSpans))
	for networkID, previous := range s.changes.previousSpans {
		pairs = append(pairs, [2]Span{previous, s.Share(networkID)})
	}
	s.changes.previousSpans = nil
	return func() ([]Interval, []Interval) {
		for _, pair := range pairs {
			visitMissingIntervals(pair[0], pair[1], func(interval Interval) { removed = append(removed, interval) })
			visitMissingIntervals(pair[1], pair[0], func(interval Interval) { added = append(added, interval) })
		}
		return removed, added
	}
}

func (m Member) toInterval(networkID uint64) Interval {
	return Interval{networkID, m.HostID, m.JoinedAt, OpenEnd}
}

// visitMissingIntervals visits the open intervals of span that other lacks, and all closed ones.
func visitMissingIntervals(span, other Span, visit func(Interval)) {
	remaining := other.Members
	for _, member := range span.Members {
		for len(remaining) > 0 && remaining[0].HostID < member.HostID {
			remaining = remaining[1:]
		}
		if len(remaining) == 0 || remaining[0].HostID != member.HostID || remaining[0].JoinedAt != member.JoinedAt {
			visit(member.toInterval(span.NetworkID))
		}
	}
	for _, interval := range span.Closed {
		visit(interval)
	}
}
