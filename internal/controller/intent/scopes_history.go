package intent

import (
	"iter"
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/storedpb"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/span"
)

// These reads let a replica find the pending versions without asking for every version that ever existed.

// GetWindowStart returns the version after which the history has the whole entry of every version.
func (s *State) GetWindowStart() uint64 {
	if first := s.getNextWindowVersion(0); first != 0 {
		return first - 1
	}
	return s.Version()
}

// getNextWindowVersion returns the lowest version above both after and GetWindowStart, or 0. It skips those that a restore discarded.
func (s *State) getNextWindowVersion(after uint64) uint64 {
	for record := range s.getScopeHistory().AscendWindow(after) {
		return record.Version
	}
	return 0
}

// GetCommitTime returns when version was proposed. If its entry has expired, it returns the later time of the first entry after
// GetWindowStart. The result is zero if it is unknown.
func (s *State) GetCommitTime(version uint64) time.Time {
	record, exists := s.getScopeHistory().FindRecord(version, 0)
	if first := s.getNextWindowVersion(version); !exists && first != 0 {
		record, exists = s.getScopeHistory().FindRecord(first, 0)
	}
	if exists {
		return getProposalTime(s.getScopeHistory().DecodeRecord(record))
	}
	return time.Time{}
}

func getProposalTime(entry *storedpb.HistoryEntry) time.Time {
	if entry.UnixMilliseconds <= 0 {
		return time.Time{}
	}
	return time.UnixMilli(entry.UnixMilliseconds)
}

// ListCommittedVersions returns the first maxCount versions from first on. It skips those that a restore discarded.
func (s *State) ListCommittedVersions(first uint64, maxCount int) (versions []uint64) {
	for version := first; len(versions) < maxCount; version++ {
		for _, restore := range s.metadata.Restores {
			if restore.BackupVersion < version && version < restore.Version {
				version = restore.Version
			}
		}
		if version > s.Version() {
			break
		}
		versions = append(versions, version)
	}
	return versions
}

// A StoredScope is the scope of a version as the history has it, before NarrowScope.
type StoredScope struct {
	span.Scope
	// IsPartial means that only ResolveVersionScope tells what else the version awaits.
	IsPartial bool
	// Time is when the version was proposed, or zero.
	Time time.Time
}

func readStoredScope(source *history.History, record history.Record) StoredScope {
	entry := source.DecodeRecord(record.SelectScopeFields(0))
	stored := history.GetWholeScope(entry)
	mayLackPeeringDeletion := !entry.HasPeeringRequestScopes && (entry.IsPartial || record.MayHaveOperation(apitypes.OperationPeeringDelete))
	return StoredScope{convertScope(stored, record.Version, entry.DepartureVersion), stored == nil || mayLackPeeringDeletion, getProposalTime(entry)}
}

// ReadLastScope returns the scope of the version that Apply has just committed.
func (s *State) ReadLastScope() StoredScope {
	record, exists := s.getScopeHistory().FindRecord(s.Version(), 0)
	if !exists {
		return StoredScope{Scope: span.Scope{Version: s.Version()}, IsPartial: true}
	}
	return readStoredScope(s.getScopeHistory(), record)
}

// CaptureScopes returns the scopes of the retained versions above after, in ascending order. The sequence does not read s.
func (s *State) CaptureScopes(after uint64) iter.Seq[StoredScope] {
	copied := s.getScopeHistory().CopyAfter(after)
	return collection.MapSequence(copied.IterateRecords(history.Range{After: after}, 0), func(record history.Record) StoredScope {
		return readStoredScope(&copied, record)
	})
}

// ListExpiredScopes returns the last version of which the history lacks anything. It also returns, in ascending order, the partial scope
// of each version up to that one which is still the last change of a network.
func (s *State) ListExpiredScopes() (expiredVersion uint64, scopes []StoredScope) {
	expiredVersion, networkIDs := s.getScopeHistory().GetExpiredVersion(), map[uint64][]uint64{}
	for last := range s.lastChanges.networks.Scan {
		if last.version <= expiredVersion {
			networkIDs[last.version] = append(networkIDs[last.version], last.networkID)
		}
	}
	windowTime := s.GetCommitTime(s.GetWindowStart() + 1)
	for _, version := range slices.Sorted(maps.Keys(networkIDs)) {
		scopes = append(scopes, StoredScope{span.Scope{Version: version, NetworkIDs: networkIDs[version]}, true, windowTime})
	}
	return expiredVersion, scopes
}
