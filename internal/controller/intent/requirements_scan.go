package intent

import (
	"iter"
	"time"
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
	for record := range s.history.ascendWindow(after) {
		return record.version
	}
	return 0
}

// IterateRequirements yields, in ascending order, each version above after that the history retains, with the result of
// ListRequirements. That is nil if the retained part does not determine it. The start takes time in proportion to the tenants.
// If listUnknown is not nil, it supplies those requirements, and the expired versions are yielded too.
func (s *State) IterateRequirements(
	after uint64, cache *NarrowingCache, listUnknown func(version uint64) []Requirement,
) iter.Seq2[uint64, []Requirement] {
	return func(yield func(uint64, []Requirement) bool) {
		next := s.getNextCommittedVersion(after)
		for record := range s.history.iterateRecords(HistoryQuery{After: after}, 0) {
			for ; listUnknown != nil && next < record.version && next <= s.history.archive.expiredVersion; next = s.getNextCommittedVersion(next) {
				if !yield(next, listUnknown(next)) {
					return
				}
			}
			next = s.getNextCommittedVersion(record.version)
			var requirements []Requirement
			reader := requirementReader{State: s, cache: cache}
			if scope, departureVersion := reader.readScope(record, record.version, 0); scope != nil {
				requirements = reader.listScopeRequirements(scope, record.version, departureVersion)
			} else if listUnknown != nil {
				requirements = listUnknown(record.version)
			}
			if !yield(record.version, requirements) {
				return
			}
		}
	}
}

// getNextCommittedVersion skips the versions that a restore discarded.
func (s *State) getNextCommittedVersion(after uint64) uint64 {
	for _, restore := range s.metadata.Restores {
		if restore.BackupVersion <= after && after < restore.Version {
			return restore.Version
		}
	}
	return after + 1
}

// GetExpiredVersions returns the last version of which any part has expired, and the last of which the provider's part has.
// ListLastChangeRequirements does not cover such a part, for example a fence.
func (s *State) GetExpiredVersions() (anyVersion, providerVersion uint64) {
	return s.history.archive.expiredVersion, s.history.archive.getExpiredVersion(providerOwner)
}

// GetCommitTime returns when version was proposed. If its entry has expired, it returns the later time of the first entry after
// GetWindowStart. The result is zero if it is unknown.
func (s *State) GetCommitTime(version uint64) time.Time {
	record, exists := s.history.findRecord(version, 0)
	if first := s.GetNextVersion(version); !exists && first != 0 {
		record, exists = s.history.findRecord(first, 0)
	}
	if exists {
		if milliseconds := s.history.decodeRecord(record).UnixMilliseconds; milliseconds > 0 {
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
			requirements = append(requirements, Requirement{hostID, version})
		}
	}
	for last := range s.lastChanges.networks.Scan {
		for _, member := range s.spans.getMembers(last.networkID) {
			addRequirement(member.hostID, member.joinedAt)
			addRequirement(member.hostID, max(member.joinedAt, last.version))
		}
	}
	for _, span := range s.spans.withClosedIntervals {
		for _, interval := range span.closed {
			addRequirement(interval.HostID, interval.LeftAt)
		}
	}
	return requirements
}
