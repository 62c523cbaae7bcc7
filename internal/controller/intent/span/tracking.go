package span

// TakeChanges returns the intervals that s has lost and gained since the previous call. An interval may be in both results. The first call
// only starts the tracking.
func (s *Set) TakeChanges() (removed, added []Interval) { return s.changes.Take() }

func (m Member) toInterval(networkID uint64) Interval {
	return Interval{networkID, m.HostID, m.JoinedAt, OpenEnd}
}

// recordReplacement logs the difference between two states of one span.
func (s *Set) recordReplacement(previous, next Span) {
	visitMissingIntervals(previous, next, s.changes.RecordRemoval)
	visitMissingIntervals(next, previous, s.changes.RecordAddition)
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
