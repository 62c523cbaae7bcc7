package status

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/replica"
)

const (
	// MaxPendingChangeCount bounds the result of ListPendingChanges.
	MaxPendingChangeCount = pending.ExactChangeCount
	maxPendingHostNames   = 10
)

// A pendingList is one call of ListPendingChanges. Its candidates are the versions in the index's log, and otherVersions.
type pendingList struct {
	*Reader
	hosts     *intent.HostSet
	faults    *replica.MachineFaultList
	times     *timeEstimator
	narrowing intent.NarrowingCache
	// otherVersions ascend. hostsByOldest and duplicateScopes describe some of them.
	otherVersions   []uint64
	hostsByOldest   map[uint64][]uint64
	duplicateScopes map[uint64]span.Scope
	// firstMissedVersion is the lowest version that a host with a pending one may lack, or 0.
	firstMissedVersion uint64
}

// ListPendingChanges returns the oldest versions that are pending on some machine. A machine fault also adds its own version.
// It fails only if ctx ends.
func (r *Reader) ListPendingChanges(ctx context.Context) ([]client.PendingChange, error) {
	l := pendingList{Reader: r, hosts: r.replica.CaptureHosts(), faults: r.replica.GetMachineFaults(), times: r.newTimeEstimator()}
	if err := l.findOtherVersions(ctx); err != nil {
		return nil, err
	}
	changes := []client.PendingChange{}
	for version := l.findNextVersion(0); version != 0 && len(changes) < MaxPendingChangeCount; version = l.findNextVersion(version) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if change := l.describeChange(version); change.PendingHostCount > 0 {
			changes = append(changes, change)
		}
	}
	return l.addExpiredChanges(ctx, changes)
}

func (l *pendingList) findOtherVersions(ctx context.Context) (err error) {
	hostIDs := listHostIDs(l.hosts.ListByName())
	oldest, err := l.index.ListOldestVersions(ctx, hostIDs)
	if err != nil {
		return err
	}
	for index, version := range oldest {
		if missed := version.Version; missed != 0 {
			if applied := l.index.GetAppliedVersion(hostIDs[index]); applied != 0 {
				missed = min(missed, applied+1)
			}
			l.firstMissedVersion = min(missed, cmp.Or(l.firstMissedVersion, missed))
		}
		if version.Version != 0 && version.CommitTime.IsZero() { // The log lacks it.
			collection.SetMapValue(&l.hostsByOldest, version.Version, append(l.hostsByOldest[version.Version], hostIDs[index]))
		}
	}
	if l.duplicateScopes, err = l.listDuplicateScopes(ctx, l.faults); err != nil {
		return err
	}
	versions := slices.AppendSeq(slices.Collect(maps.Keys(l.hostsByOldest)), maps.Keys(l.duplicateScopes))
	firstOfAll := l.index.FindUnknownTableVersion() // Every version from this one on is pending.
	for _, fault := range l.faults.Faults {
		versions = append(versions, fault.Version)
		if !isDuplicate(fault) {
			firstOfAll = 1
		}
	}
	if firstOfAll != 0 {
		l.replica.ReadLocal(func(state *intent.State) {
			versions = append(versions, state.ListCommittedVersions(firstOfAll, MaxPendingChangeCount)...)
		})
	}
	l.otherVersions = collection.SortUnique(versions)
	return nil
}

// findNextVersion returns the lowest candidate above after, or 0. It omits later versions than the call, whose hosts it lacks.
func (l *pendingList) findNextVersion(after uint64) uint64 {
	version := l.index.FindLoggedVersion(after)
	if version > l.hosts.Version {
		version = 0
	}
	if index, _ := slices.BinarySearch(l.otherVersions, after+1); index < len(l.otherVersions) {
		return min(l.otherVersions[index], cmp.Or(version, l.otherVersions[index]))
	}
	return version
}

func (l *pendingList) describeChange(version uint64) client.PendingChange {
	scope, exists := l.duplicateScopes[version]
	if !exists {
		scope, _ = l.index.FindScope(version)
	}
	if len(scope.EarlierVersions) > 0 {
		l.replica.ReadLocal(func(state *intent.State) { scope, _ = state.NarrowScope(scope, &l.narrowing) })
	}
	return l.describeScope(version, scope)
}

func (l *pendingList) describeScope(version uint64, scope span.Scope) client.PendingChange {
	faults, commitTime := l.selectMachineFaults(l.faults, EnforcementQuery{}, scope), l.times.getCommitTime(l.index.GetVersion(version))
	for _, fault := range l.faults.Faults {
		if fault.Version == version {
			faults = append(faults, fault)
			if faultTime := l.faults.CommitTimes[fault]; faultTime.Before(commitTime) {
				commitTime = faultTime
			}
		}
	}
	names, faultyHostIDs := listFaultyMachines(faults)
	change := client.PendingChange{Version: version, AgeMilliseconds: time.Since(commitTime).Milliseconds(), PendingHostCount: len(names)}
	hostIDs, _ := l.index.ListPendingHosts(pending.Query{Scope: scope}, false)
	for _, hostID := range collection.SortUnique(append(hostIDs, l.hostsByOldest[version]...)) {
		if faultyHostIDs[hostID] {
			continue
		}
		change.PendingHostCount++
		if len(names) < maxPendingHostNames {
			if host := l.hosts.GetByID(hostID); host != nil {
				names = append(names, host.Name)
			}
		}
	}
	change.PendingHosts = names[:min(len(names), maxPendingHostNames)]
	return change
}

// A duplicateScan finds the oldest versions that affect a host with intent.ReasonDuplicate. The host has acknowledged many of
// them, so only the history has them. The scan reads each entry once, from a copy of the history.
type duplicateScan struct {
	faults         *replica.MachineFaultList
	scannedVersion uint64
	scopes         map[uint64]span.Scope
}

func (r *Reader) listDuplicateScopes(ctx context.Context, list *replica.MachineFaultList) (map[uint64]span.Scope, error) {
	duplicates := slices.DeleteFunc(slices.Clone(list.Faults), func(fault intent.MachineFault) bool { return !isDuplicate(fault) })
	if len(duplicates) == 0 {
		return nil, nil
	}
	var scan *duplicateScan
	select {
	case scan = <-r.duplicateScans:
		defer func() { r.duplicateScans <- scan }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if scan.faults != list {
		*scan = duplicateScan{faults: list, scopes: map[uint64]span.Scope{}}
	}
	var scopes iter.Seq[intent.StoredScope]
	if len(scan.scopes) < MaxPendingChangeCount {
		r.replica.ReadLocal(func(state *intent.State) { scopes = state.CaptureScopes(scan.scannedVersion) })
		scopes(func(stored intent.StoredScope) bool {
			scan.scannedVersion = stored.Version
			if slices.ContainsFunc(duplicates, func(fault intent.MachineFault) bool { return r.index.AffectsHost(stored.Scope, fault.HostID) }) {
				scan.scopes[stored.Version] = stored.Scope
			}
			return len(scan.scopes) < MaxPendingChangeCount && ctx.Err() == nil
		})
	}
	return maps.Clone(scan.scopes), ctx.Err()
}
