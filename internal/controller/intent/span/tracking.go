package span

// recordWrite must precede a change of the network's intervals.
func (s *Set) recordWrite(networkID uint64) {
	if s.previousSpans == nil {
		return
	}
	if _, isRecorded := s.previousSpans[networkID]; !isRecorded {
		s.previousSpans[networkID] = s.Share(networkID)
	}
}

// TakeChanges returns a function that lists the intervals that s has lost and gained since the previous call. That function may run
// concurrently with later writes, and may list an interval in both results. The first call only starts the tracking.
func (s *Set) TakeChanges() (listChanges func() (removed, added []Interval)) {
	pairs := make([][2]Span, 0, len(s.previousSpans))
	for networkID, previous := range s.previousSpans {
		pairs = append(pairs, [2]Span{previous, s.Share(networkID)})
	}
	s.previousSpans = make(map[uint64]Span, len(pairs))
	return func() (removed, added []Interval) {
		for _, pair := range pairs {
			removed, added = appendMissingIntervals(removed, pair[0], pair[1]), appendMissingIntervals(added, pair[1], pair[0])
		}
		return removed, added
	}
}

// appendMissingIntervals appends the open intervals of span that other lacks, and all closed ones.
func appendMissingIntervals(intervals []Interval, span, other Span) []Interval {
	remaining := other.Members
	for _, member := range span.Members {
		for len(remaining) > 0 && remaining[0].HostID < member.HostID {
			remaining = remaining[1:]
		}
		if len(remaining) == 0 || remaining[0].HostID != member.HostID || remaining[0].JoinedAt != member.JoinedAt {
			intervals = append(intervals, Interval{span.NetworkID, member.HostID, member.JoinedAt, OpenEnd})
		}
	}
	return append(intervals, span.Closed...)
}
