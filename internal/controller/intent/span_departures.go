package intent

import (
	"cmp"
	"maps"
	"slices"
)

// maxClosedIntervalCount bounds the closed intervals of one network and host, from Level2.
const maxClosedIntervalCount = 4

func compareClosedIntervals(a, b spanInterval) int {
	if a.HostID != b.HostID {
		return cmp.Compare(a.HostID, b.HostID)
	}
	return cmp.Compare(a.LeftAt, b.LeftAt)
}

func (s *spanSet) countClosedIntervals() (count int) {
	for _, span := range s.withClosedIntervals {
		count += len(span.closed)
	}
	return count
}

func (s *span) hasClosedInterval(hostID uint64) bool {
	index, _ := slices.BinarySearchFunc(s.closed, spanInterval{HostID: hostID}, compareClosedIntervals)
	return index < len(s.closed) && s.closed[index].HostID == hostID
}

// addClosedIntervals requires that intervals are sorted.
func (s *spanSet) addClosedIntervals(span *span, intervals ...spanInterval) {
	span.closed = insertSorted(span.closed, intervals, compareClosedIntervals)
	s.withClosedIntervals[span.networkID] = span
	for _, interval := range intervals {
		s.recordDeparture(interval.HostID, interval.LeftAt)
	}
}

func (s *spanSet) recordDeparture(hostID, version uint64) {
	if s.departuresByHost[hostID] < version {
		s.departuresByHost[hostID] = version
	}
}

// mergeExcessIntervals joins the newest closed intervals of each host that has too many. That only raises the requirement
// of the versions between them, to a version below one that the host must apply anyway.
func (s *span) mergeExcessIntervals() {
	merged := s.closed[:0]
	for _, interval := range s.closed {
		if count := len(merged); count >= maxClosedIntervalCount && merged[count-maxClosedIntervalCount].HostID == interval.HostID {
			merged[count-1].LeftAt = interval.LeftAt
		} else {
			merged = append(merged, interval)
		}
	}
	s.closed = merged
}

// ListDepartures returns, for each host with closed intervals, the last version at which it left a span.
func (s *State) ListDepartures() []Requirement {
	var departures []Requirement
	for hostID, version := range s.spans.departuresByHost {
		if s.hostsByID[hostID] != nil {
			departures = append(departures, Requirement{hostID, version})
		}
	}
	return mergeRequirements(departures)
}

// A Prune reports applied versions, so that the state can delete acknowledged closed intervals.
type Prune struct {
	// FloorVersion has been applied by every host that is not in LaggingHosts.
	FloorVersion uint64 `json:"floor_version"`
	// LaggingHosts maps a host id to its applied version, which is 0 if unknown.
	LaggingHosts map[uint64]uint64 `json:"lagging_hosts"`
}

func (s *State) pruneIntervals(prune *Prune) {
	appliedVersions := map[uint64]uint64{} // Of the hosts that keep an interval.
	maps.DeleteFunc(s.spans.departuresByHost, func(hostID, departureVersion uint64) bool {
		appliedVersion, isLagging := prune.LaggingHosts[hostID]
		if !isLagging {
			appliedVersion = prune.FloorVersion
		}
		if appliedVersion >= departureVersion || s.hostsByID[hostID] == nil {
			return true
		}
		appliedVersions[hostID] = appliedVersion
		return false
	})
	for networkID, span := range s.spans.withClosedIntervals {
		span.cloneForWrite()
		span.closed = shrinkSlice(slices.DeleteFunc(span.closed, func(interval spanInterval) bool {
			appliedVersion, keepsInterval := appliedVersions[interval.HostID]
			return !keepsInterval || appliedVersion >= interval.LeftAt
		}))
		if len(span.closed) == 0 {
			delete(s.spans.withClosedIntervals, networkID)
			s.spans.deleteIfEmpty(span)
			s.pruneDeletedNetwork(networkID)
		}
	}
}
