package status

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/replica"
)

// One acquisition of Replica.mutex resolves versions until any limit is reached, because the applier waits meanwhile.
const (
	MaxVersionsPerLock     = 64
	maxDependenciesPerLock = 4096
	maxWorkPerLock         = intent.Work(500 * time.Microsecond)
)

// The interval at which a wait without memory reads its scopes again doubles between these bounds.
const MinWaitPollInterval, maxWaitPollInterval = 250 * time.Millisecond, time.Second

// These cover the allocation and collection of a dependency, and reading one interval of a span.
const workPerDependency, workPerInterval intent.Work = 15, 5

// maxAbandonedVisitCount intervals are read and described in a few milliseconds.
const maxAbandonedVisitCount = 1 << 16

// A VersionResult has either the enforcement of one version or an error.
type VersionResult struct {
	Version     uint64
	Enforcement client.Enforcement
	Err         error
}

// An enforcementWait follows many versions on one goroutine.
type enforcementWait struct {
	reader        *Reader
	query         EnforcementQuery
	reportResults func([]VersionResult)
	versions      []awaitedVersion
	finishedCount int
	unreported    []VersionResult
	// costlyVersions holds the resolved versions that are too expensive to resolve again for a duplicate.
	costlyVersions map[uint64]pending.Query
	// dependencyCount sums the scopes of the unfinished versions, until the wait starts.
	dependencyCount int
	// exceedsMemory means that the meter has refused dependencyCount, so that every version is answered at once.
	exceedsMemory bool
	visitCount    int // Of the intervals that listPendingHosts has read.
}

type awaitedVersion struct {
	VersionResult
	resolved               pending.Query
	isResolved, isFinished bool
}

// WaitForEnforcement returns the affected hosts that are not known to have applied a version, and the machines
// whose machine faults keep it pending. For a version that this replica has applied it needs no quorum. A future version is
// an intent.Error with CodeNotFound, and one that a restore discarded has CodeGone.
func (r *Reader) WaitForEnforcement(ctx context.Context, query EnforcementQuery) (enforcement client.Enforcement, err error) {
	r.WaitForVersions(ctx, query, []uint64{query.Version}, func(results []VersionResult) {
		enforcement, err = results[0].Enforcement, results[0].Err
	})
	return enforcement, err
}

// WaitForVersions is WaitForEnforcement for each of versions instead of query.Version. It passes every result to reportResults
// as soon as it is known, and then returns. reportResults may modify and retain its argument.
func (r *Reader) WaitForVersions(ctx context.Context, query EnforcementQuery, versions []uint64, reportResults func([]VersionResult)) {
	deadline := time.Now().Add(query.Wait)
	// A wait ends early if the meter has no memory for its scopes. Its pending versions are then polled.
	for interval := MinWaitPollInterval; ; interval = min(2*interval, maxWaitPollInterval) {
		var pendingVersions []uint64
		r.runEnforcementWait(ctx, query, versions, func(results []VersionResult) {
			results = slices.DeleteFunc(results, func(result VersionResult) bool {
				isEarly := result.Err == nil && !result.Enforcement.Enforced && ctx.Err() == nil && time.Now().Before(deadline)
				if isEarly {
					pendingVersions = append(pendingVersions, result.Version)
				}
				return isEarly
			})
			if len(results) > 0 {
				reportResults(results)
			}
		})
		if len(pendingVersions) == 0 {
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(min(interval, time.Until(deadline))):
		}
		versions, query.Wait = pendingVersions, time.Until(deadline)
	}
}

func (r *Reader) runEnforcementWait(ctx context.Context, query EnforcementQuery, versions []uint64, reportResults func([]VersionResult)) {
	w := enforcementWait{reader: r, query: query, reportResults: reportResults, versions: make([]awaitedVersion, len(versions))}
	for index, version := range versions {
		w.versions[index].Version = version
	}
	w.costlyVersions = map[uint64]pending.Query{}
	w.resolveRequirements(ctx)
	w.waitUntilEnforced(ctx)
	if w.finishedCount < len(w.versions) {
		w.finishPendingVersions(ctx)
	}
	w.flushResults()
}

func (w *enforcementWait) resolveRequirements(ctx context.Context) {
	r, query := w.reader, w.query
	mayUseLocalState := query.Tenant == "" || query.Version != 0 && query.Version <= r.replica.Version()
	if mayUseLocalState && w.resolveLocally(ctx) {
		return
	}
	// The local state may be too old to have the version, the tenant or the host.
	quorumErr := r.replica.Consensus().WaitCurrent(ctx)
	if quorumErr == nil {
		w.resolveLocally(ctx)
	}
	for index := range w.versions {
		version := &w.versions[index]
		if version.isResolved {
			continue
		}
		if quorumErr != nil {
			version.Err = quorumErr
		}
		w.finishVersion(version)
	}
}

func (w *enforcementWait) resolveLocally(ctx context.Context) (areAllResolved bool) {
	for remaining := w.versions; len(remaining) > 0; {
		query, logged := w.query, make([]loggedScope, min(len(remaining), MaxVersionsPerLock))
		for index := range logged {
			query.Version = remaining[index].Version
			logged[index] = w.reader.findLoggedScope(query)
		}
		var work intent.Work
		w.reader.replica.ReadLocal(func(state *intent.State) { remaining, work = w.resolvePrefix(state, remaining, logged) })
		if w.query.Meter != nil {
			w.query.Meter.ChargeWork(ctx, time.Duration(work))
			w.limitMemory(ctx)
		}
		if ctx.Err() != nil { // The meter no longer delays the query.
			for index := range remaining {
				remaining[index].isResolved, remaining[index].Err = remaining[index].isFinished, ctx.Err()
			}
			break
		}
	}
	return !slices.ContainsFunc(w.versions, func(version awaitedVersion) bool { return !version.isResolved })
}

// limitMemory finishes the resolved versions, which frees their scopes, unless the meter reserves memory for those.
func (w *enforcementWait) limitMemory(ctx context.Context) {
	if !w.query.Meter.ReserveDependencies(w.dependencyCount) {
		w.finishPendingVersions(ctx)
		w.dependencyCount, w.exceedsMemory = 0, true
		clear(w.costlyVersions)
	}
}

// resolvePrefix resolves at most the versions that logged describes.
func (w *enforcementWait) resolvePrefix(state *intent.State, versions []awaitedVersion, logged []loggedScope) (
	remaining []awaitedVersion, totalWork intent.Work,
) {
	query, dependencyCount := w.query, 0
	for index := range versions {
		if index == len(logged) || dependencyCount >= maxDependenciesPerLock || totalWork >= maxWorkPerLock {
			return versions[index:], totalWork
		}
		if version := &versions[index]; !version.isResolved {
			query.Version = version.Version
			var work intent.Work
			version.resolved, work, version.Err = w.resolveVersion(state, query, logged[index])
			count := version.resolved.CountDependencies()
			totalWork += work + intent.Work(count)*workPerDependency
			version.isResolved = version.Err == nil
			dependencyCount, w.dependencyCount = dependencyCount+count, w.dependencyCount+count
		}
	}
	return nil, totalWork
}

func (w *enforcementWait) resolveVersion(state *intent.State, query EnforcementQuery, logged loggedScope) (pending.Query, intent.Work, error) {
	if resolved, exists := w.costlyVersions[query.Version]; exists {
		return resolved, 0, nil
	}
	resolved, work, err := resolveQuery(state, query, logged)
	if err == nil && work > maxWorkPerLock/MaxVersionsPerLock {
		w.costlyVersions[query.Version] = resolved
	}
	return resolved, work, err
}

// waitUntilEnforced returns when every version is finished and reported, or after query.Wait.
func (w *enforcementWait) waitUntilEnforced(ctx context.Context) {
	queries := collection.MapSlice(w.versions, func(version awaitedVersion) pending.Query { return version.resolved })
	if meter := w.query.Meter; w.exceedsMemory || meter != nil && !meter.SetDependencyCount(w.dependencyCount) {
		return
	}
	satisfiedIndexes, stopWaits := w.reader.index.StartWaits(queries...)
	defer stopWaits()
	ctx, cancel := context.WithTimeout(ctx, w.query.Wait)
	defer cancel()
	var satisfied []*awaitedVersion
	for {
		for len(satisfiedIndexes) > 0 {
			satisfied = append(satisfied, &w.versions[<-satisfiedIndexes])
		}
		faults := w.reader.replica.GetMachineFaults()
		satisfied = slices.DeleteFunc(satisfied, func(version *awaitedVersion) bool { return w.finishIfVerified(version, faults) })
		w.flushResults()
		if w.finishedCount == len(w.versions) {
			return
		}
		select {
		case index := <-satisfiedIndexes:
			satisfied = append(satisfied, &w.versions[index])
		case <-faults.Replaced:
		case <-ctx.Done():
			return
		}
	}
}

// finishIfVerified takes a version that none of its hosts lacks.
func (w *enforcementWait) finishIfVerified(version *awaitedVersion, faults *replica.MachineFaultList) (isFinished bool) {
	if !version.isFinished && len(w.reader.selectMachineFaults(faults, w.query, version.resolved.Scope)) == 0 {
		version.Enforcement = client.Enforcement{Enforced: true, Pending: []client.PendingHost{}}
		w.finishVersion(version)
	}
	return version.isFinished
}

// finishPendingVersions finishes every resolved version. It confirms the applied versions of their pending hosts with one query to the
// other replicas.
func (w *enforcementWait) finishPendingVersions(ctx context.Context) {
	var versions []*awaitedVersion
	pendingHostIDs := map[uint64]struct{}{}
	for index := range w.versions {
		if version := &w.versions[index]; version.isResolved && !version.isFinished {
			versions = append(versions, version)
			for _, hostID := range w.listPendingHosts(ctx, version) {
				pendingHostIDs[hostID] = struct{}{}
			}
		}
	}
	if len(versions) == 0 {
		return
	}
	confirmed := w.reader.replica.ConfirmVersions(ctx, slices.Sorted(maps.Keys(pendingHostIDs)))
	// The set of hosts precedes the lists below, so it lacks only hosts that those lack too.
	hosts := hostDetails{w.reader.replica.CaptureHosts(), confirmed, w.reader.tracker.NewStreamLookup(len(pendingHostIDs))}
	for _, version := range versions {
		hostIDs := w.listPendingHosts(ctx, version)
		if w.isAbandoned(ctx) {
			version.Err = ctx.Err()
			w.finishVersion(version)
			continue
		}
		described := w.reader.describePendingHosts(w.query, version.resolved.Scope, hostIDs, hosts)
		version.Enforcement = client.Enforcement{Enforced: len(hostIDs)+len(described) == 0, Pending: described}
		w.finishVersion(version)
		w.flushResults() // A result may list thousands of hosts.
	}
}

// isAbandoned reports whether ctx has ended, and the answer is too large to complete for a client that may have left.
func (w *enforcementWait) isAbandoned(ctx context.Context) bool {
	return w.visitCount > maxAbandonedVisitCount && ctx.Err() != nil
}

// listPendingHosts returns at most one host for a tenant, whose answer names none. The result is not valid once isAbandoned is true.
func (w *enforcementWait) listPendingHosts(ctx context.Context, version *awaitedVersion) []uint64 {
	if w.isAbandoned(ctx) {
		return nil
	}
	hostIDs, visitCount := w.reader.index.ListPendingHosts(version.resolved, w.query.isFromTenant())
	w.visitCount += visitCount
	if w.query.Meter != nil {
		w.query.Meter.ChargeWork(ctx, time.Duration(intent.Work(visitCount)*workPerInterval))
	}
	return hostIDs
}

func (w *enforcementWait) finishVersion(version *awaitedVersion) {
	if err := cmp.Or(w.reader.replica.Consensus().CheckSupersession(), w.reader.replica.CheckAgreement()); err != nil {
		version.VersionResult = VersionResult{Version: version.Version, Err: err}
	}
	w.unreported = append(w.unreported, version.VersionResult)
	*version = awaitedVersion{isResolved: true, isFinished: true}
	w.finishedCount++
}

func (w *enforcementWait) flushResults() {
	if len(w.unreported) > 0 {
		w.reportResults(w.unreported)
		w.unreported = nil
	}
}
