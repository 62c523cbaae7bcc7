package intent

import (
	"iter"
	"time"

	"norvale.example/fabric/internal/controller/intent/history"
)

// These reads let a replica find the pending versions without asking for every version that ever existed.

// GetWindowStart returns the version after which the history has the whole entry of every version.
func (s *State) GetWindowStart() uint64 {
	if first := s.GetNextVersion(0); first != 0 {
		return first - 1
	}
	return s.Version()
}

// GetNextVersion returns the lowest version above both after and GetWindowStart, or 0. It skips those that a restore discarded.
func (s *State) GetNextVersion(after uint64) uint64 {
	for record := range s.history.AscendWindow(after) {
		return record.Version
	}
	return 0
}

// IterateRequirements yields, in ascending order, each version above after that the history retains, with the result of
// ListRequirements. That is nil if the retained part does not determine it. The start takes time in proportion to the tenants.
func (s *State) IterateRequirements(after uint64, cache *NarrowingCache) iter.Seq2[uint64, []Requirement] {
	return func(yield func(uint64, []Requirement) bool) {
		for record := range s.history.IterateRecords(history.Range{After: after}, 0) {
			var requirements []Requirement
			reader := requirementReader{State: s, cache: cache}
			if scope, departureVersion := reader.readScope(record, record.Version, 0); scope != nil {
				requirements = reader.listScopeRequirements(scope, record.Version, departureVersion)
			}
			if !yield(record.Version, requirements) {
				return
			}
		}
	}
}

// GetCommitTime returns when version was proposed. If its entry has expired, it returns the later time of the first entry after
// GetWindowStart. The result is zero if it is unknown.
func (s *State) GetCommitTime(version uint64) time.Time {
	record, exists := s.history.FindRecord(version, 0)
	if first := s.GetNextVersion(version); !exists && first != 0 {
		record, exists = s.history.FindRecord(first, 0)
	}
	if exists {
		if milliseconds := s.history.DecodeRecord(record).UnixMilliseconds; milliseconds > 0 {
			return time.UnixMilli(milliseconds)
		}
	}
	return time.Time{}
}

// ListLastChangeRequirements returns what the selected hosts must apply for the last change of each network, if that is
// at most GetWindowStart. It does not depend on the history.
func (s *State) ListLastChangeRequirements(isSelected map[uint64]bool) (requirements []Requirement) {
	windowStart := s.GetWindowStart()
	addRequirement := func(hostID, version uint64) {
		if isSelected[hostID] && version <= windowStart {
			requirements = append(requirements, Requirement{HostID: hostID, Version: version})
		}
	}
	for last := range s.lastChanges.networks.Scan {
		for _, member := range s.spans.Get(last.networkID).Members {
			addRequirement(member.HostID, member.JoinedAt)
			addRequirement(member.HostID, max(member.JoinedAt, last.version))
		}
	}
	for intervals := range s.spans.IterateSpansWithClosedIntervals() {
		for _, interval := range intervals.Closed {
			addRequirement(interval.HostID, interval.LeftAt)
		}
	}
	return requirements
}
