package status

import (
	"cmp"
	"context"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/replica"
)

const (
	// MaxExpiredVersionCount bounds the versions by which one call of ListPendingChanges advances its scan of the history.
	MaxExpiredVersionCount = 10_000
	expiredBatchSize       = MaxPendingChangeCount
)

// An expiredScan looks up, in the stored history, the versions that the index lacks, as after a restart of all replicas. Each call
// continues it, because a version that it has found to be enforced stays so while faults and coverage are unchanged.
type expiredScan struct {
	faults   *replica.MachineFaultList
	coverage pending.Coverage
	// pendingVersions has those from firstVersion and below nextVersion that were pending when last read. It ascends.
	firstVersion, nextVersion uint64
	pendingVersions           []uint64
}

// addExpiredChanges fills the rest of the list from the oldest versions that the index lacks. They displace no version that the
// index knows to be pending. A version that the scan has yet to reach is uncertain, so a list that is not full omits none.
func (l *pendingList) addExpiredChanges(ctx context.Context, changes []client.PendingChange) ([]client.PendingChange, error) {
	if l.firstMissedVersion == 0 || len(changes) == MaxPendingChangeCount {
		return changes, nil
	}
	var scan *expiredScan
	select {
	case scan = <-l.expiredScans:
		defer func() { l.expiredScans <- scan }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if coverage := l.index.GetCoverage(); scan.faults != l.faults || scan.coverage != coverage || l.firstMissedVersion < scan.firstVersion {
		*scan = expiredScan{faults: l.faults, coverage: coverage}
	}
	scan.firstVersion, scan.nextVersion = l.firstMissedVersion, max(scan.nextVersion, l.firstMissedVersion)
	versions := scan.pendingVersions
	scan.pendingVersions = nil
	appendChanges := func(added []client.PendingChange) {
		for _, change := range added {
			isListed := slices.ContainsFunc(changes, func(listed client.PendingChange) bool { return listed.Version == change.Version })
			if !isListed && len(changes) < MaxPendingChangeCount {
				changes = append(changes, change)
			}
		}
	}
	for scannedCount := 0; ; scannedCount += expiredBatchSize {
		found := l.describeStoredVersions(versions)
		for _, change := range found {
			scan.pendingVersions = append(scan.pendingVersions, change.Version)
		}
		appendChanges(found)
		if len(changes) == MaxPendingChangeCount || scan.nextVersion > l.hosts.Version || scannedCount == MaxExpiredVersionCount || ctx.Err() != nil {
			break
		}
		versions, scan.nextVersion = l.listUnknownVersions(scan.nextVersion)
	}
	if len(changes) < MaxPendingChangeCount {
		versions, _ = l.listUnknownVersions(scan.nextVersion)
		appendChanges(l.describeVersions(versions, func(version uint64) span.Scope { return span.Scope{Version: version, IsUnknown: true} }))
	}
	slices.SortFunc(changes, func(a, b client.PendingChange) int { return cmp.Compare(a.Version, b.Version) })
	return changes, ctx.Err()
}

// listUnknownVersions returns those of expiredBatchSize versions from firstVersion whose scope the index lacks, and the version after them.
func (l *pendingList) listUnknownVersions(firstVersion uint64) (versions []uint64, nextVersion uint64) {
	l.replica.ReadLocal(func(state *intent.State) { versions = state.ListCommittedVersions(firstVersion, expiredBatchSize) })
	versions = slices.DeleteFunc(versions, func(version uint64) bool { return version > l.hosts.Version })
	nextVersion = l.hosts.Version + 1
	if len(versions) == expiredBatchSize {
		nextVersion = versions[len(versions)-1] + 1
	}
	return slices.DeleteFunc(versions, func(version uint64) bool {
		_, isKnown := l.index.FindScope(version)
		return isKnown
	}), nextVersion
}

// describeStoredVersions returns those of versions that are pending by their scope in the history.
func (l *pendingList) describeStoredVersions(versions []uint64) []client.PendingChange {
	stored, _ := l.replica.LoadStoredEntries(intent.SystemActor, versions) // Without them, the versions are uncertain.
	return l.describeVersions(versions, func(version uint64) (scope span.Scope) {
		l.replica.ReadLocal(func(state *intent.State) {
			scope, _, _ = state.ResolveVersionScope(intent.SystemActor, version, stored) // The version exists.
		})
		return scope
	})
}

func (l *pendingList) describeVersions(versions []uint64, resolveScope func(version uint64) span.Scope) (changes []client.PendingChange) {
	for _, version := range versions {
		scope := resolveScope(version)
		if change := l.describeScope(version, scope); change.PendingHostCount > 0 {
			change.Uncertain = scope.IsUnknown
			changes = append(changes, change)
		}
	}
	return changes
}
