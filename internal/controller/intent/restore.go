package intent

import (
	"slices"
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// restoreOperationType appears only in the history.
const restoreOperationType = "snapshot_restore"

// epochRangeSize is the number of versions and ids that another restored cluster is assumed to have used at most: about 69 billion.
const epochRangeSize = 1 << 36

// AdvanceForRestore is AdvanceForRestoreAfter for a backup that was created at now.
func (s *State) AdvanceForRestore(now time.Time) { s.AdvanceForRestoreAfter(now, 0, 0) }

// AdvanceForRestoreAfter turns a decoded backup of age backupAge into the first state of a restored cluster.
//
// The version and the id counter jump to the number of microseconds since the Unix epoch. Both grow by
// less than one per microsecond, so neither the lost cluster nor an earlier restore of the same backup
// has used the new range, provided that now is later than the time of every restore that the backup lacks.
// A counter that an earlier restore has put ahead of the clock advances by backupAge instead, and keeps its first lead.
// If highestEpoch, the version of a known restore, was ahead of both the backup and its clock, the counters skip that restore's
// range. That does not depend on now, so a later restore of one backup always gets a higher version.
func (s *State) AdvanceForRestoreAfter(now time.Time, backupAge time.Duration, highestEpoch uint64) {
	floor := uint64(max(now.UnixMicro(), 0))
	if int64(s.Version()) > now.Add(-backupAge).UnixMicro() {
		floor += s.findClockLead()
	}
	minIncrease := uint64(max(backupAge.Microseconds(), 1))
	if highestEpoch > s.Version() && int64(highestEpoch) >= now.Add(-backupAge).UnixMicro() {
		floor = max(floor, highestEpoch+epochRangeSize+minIncrease)
	}
	restore := Restore{BackupVersion: s.Version(), Version: max(floor, s.Version()+minIncrease)}
	s.retainBackupEvidence()
	s.metadata.Version = restore.Version
	s.hashChain = hashchain.New(restore.Version)
	// A session of the backup lacks the later sequence numbers, so it would apply a delayed batch again.
	s.sessions = idempotency.NewSessionStore()
	s.reservedIDs.Clear() // The lost cluster may have used them.
	s.metadata.LastID = max(floor, s.metadata.LastID+minIncrease)
	s.metadata.Restores = append(slices.Clone(s.metadata.Restores), restore)
	s.metadata.Machines.affectedHostIDs, s.metadata.ConfirmedAddresses = nil, nil
	// Every host must acknowledge the restore, which replaces a diverged table.
	s.metadata.Machines.deleteMachineFaults(func(v MachineFault) bool { return v.Reason == ReasonDiverged })
	for host := range s.Hosts() {
		s.awaitRestoreOnHost(host.ID)
	}
	if s.HasLevel(Level4) { // A restore writes no record.
		s.valueHistory.AppendToTail(restore.Version, maxTailSize, func(data []byte) []byte { return data })
	}
	summaries := []history.Summary{{OperationType: restoreOperationType}}
	s.appendHistoryEntry(&history.Entry{
		Version: restore.Version, Time: now, Actor: SystemActor,
		OperationCount: 1, Summaries: summaries,
	}, history.NewEntryBuilder(summaries))
}

// findClockLead returns the microseconds by which the first retained commit that was ahead of the clock, since the last
// restore, exceeded it. Backups that share that commit have the same lead, so the later restore gets the higher version.
func (s *State) findClockLead() uint64 {
	restore, _ := s.GetLastRestore()
	for record := range s.getScopeHistory().AscendWindow(restore.Version) {
		if commitTime := 1000 * s.getScopeHistory().DecodeRecord(record).UnixMilliseconds; commitTime > 0 && uint64(commitTime) < record.Version {
			return record.Version - uint64(commitTime)
		}
	}
	return 0
}

// awaitRestoreOnHost makes every version from the last restore on await the host, whose table is unknown.
// The interval ends at the current version, because a Prune that was proposed before it does not list the host.
func (s *State) awaitRestoreOnHost(hostID uint64) {
	if restore, _ := s.GetLastRestore(); s.GetHostByID(hostID) != nil {
		s.spans.AddInterval(span.Interval{NetworkID: span.UnknownTableNetworkID, HostID: hostID, JoinedAt: max(restore.Version, 1), LeftAt: s.Version()})
	}
}

// FindUnknownTableVersion returns the first version that awaits a host whose table became unknown in the last version, or else 0.
func (s *State) FindUnknownTableVersion(hostID uint64) uint64 {
	if intervals := s.GetSpan(span.UnknownTableNetworkID).GetClosedIntervals(hostID); len(intervals) > 0 {
		if last := intervals[len(intervals)-1]; last.LeftAt == s.Version() {
			return last.JoinedAt
		}
	}
	return 0
}

// GetLastRestore returns the most recent restore, if there was one.
func (s *State) GetLastRestore() (Restore, bool) {
	if count := len(s.metadata.Restores); count > 0 {
		return s.metadata.Restores[count-1], true
	}
	return Restore{}, false
}

// IsRestoreHeld reports whether a restore awaits its release.
func (s *State) IsRestoreHeld() bool {
	restore, exists := s.GetLastRestore()
	return exists && !restore.Released
}

func (s *State) checkVersionExists(version uint64) *Error {
	if version > s.Version() {
		return newVersionNotFoundError(version)
	}
	for _, restore := range s.metadata.Restores {
		if restore.BackupVersion < version && version < restore.Version {
			return syntax.NewError(CodeGone, "", "version %d was discarded when the backup of version %d was restored as version %d",
				version, restore.BackupVersion, restore.Version)
		}
	}
	return nil
}

func newVersionNotFoundError(version uint64) *Error {
	return syntax.NewError(CodeNotFound, "", "version %d does not exist", version)
}

func (t *transaction) releaseRestore(*apitypes.Operation) *Error {
	if !t.IsRestoreHeld() {
		return syntax.NewError(CodeStateConflict, "", "no restore is waiting for confirmation")
	}
	t.metadata.Restores = slices.Clone(t.metadata.Restores)
	t.metadata.Restores[len(t.metadata.Restores)-1].Released = true
	t.metadata.Machines.backupChains, t.metadata.Machines.divergedCommitProofChecksums = nil, nil
	t.disableUnconfirmedAddresses()
	return nil
}

// A Restore records that the state was restored from a backup. The versions strictly between
// BackupVersion and Version are discarded.
type Restore struct {
	BackupVersion, Version uint64
	Released               bool // Switches must not be reconciled until an operator releases the restore.
}
