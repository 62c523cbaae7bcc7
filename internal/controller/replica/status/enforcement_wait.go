package status

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
)

// One acquisition of Replica.mutex resolves versions until any limit is reached, because the applier waits meanwhile.
const (
	MaxVersionsPerLock     = 64
	maxRequirementsPerLock = 4096
	maxWorkPerLock         = intent.Work(500 * time.Microsecond)
)

// The interval at which a wait without memory reads its requirements again doubles between these bounds.
const MinWaitPollInterval, maxWaitPollInterval = 250 * time.Millisecond, time.Second

// workPerRequirement covers its allocation and collection.
const workPerRequirement intent.Work = 15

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
	costlyVersions map[uint64][]intent.Requirement
	// requirementCount is the capacity of the requirements of the unfinished versions, until the wait starts.
	requirementCount int
	// exceedsMemory means that the meter has refused requirementCount, so that every version is answered at once.
	exceedsMemory bool
}

type awaitedVersion struct {
	VersionResult
	requirements           []intent.Requirement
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
	// A wait ends early if the meter has no memory for its requirements. Its pending versions are then polled.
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
	w.costlyVersions = map[uint64][]intent.Requirement{}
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
		var work intent.Work
		w.reader.replica.ReadLocal(func(state *intent.State) { remaining, work = w.resolvePrefix(state, remaining) })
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

// limitMemory finishes the resolved versions, which frees their requirements, unless the meter reserves memory for those.
func (w *enforcementWait) limitMemory(ctx context.Context) {
	if !w.query.Meter.ReserveRequirements(w.requirementCount) {
		w.finishPendingVersions(ctx)
		w.requirementCount, w.exceedsMemory = 0, true
		clear(w.costlyVersions)
	}
}

func (w *enforcementWait) resolvePrefix(state *intent.State, versions []awaitedVersion) (remaining []awaitedVersion, totalWork intent.Work) {
	query, requirementCount := w.query, 0
	for index := range versions {
		if index == MaxVersionsPerLock || requirementCount >= maxRequirementsPerLock || totalWork >= maxWorkPerLock {
			return versions[index:], totalWork
		}
		if version := &versions[index]; !version.isResolved {
			query.Version = version.Version
			var work intent.Work
			version.requirements, work, version.Err = w.resolveVersion(state, query)
			totalWork += work + intent.Work(len(version.requirements))*workPerRequirement
			version.isResolved = version.Err == nil
			requirementCount += len(version.requirements)
			w.requirementCount += cap(version.requirements)
		}
	}
	return nil, totalWork
}

func (w *enforcementWait) resolveVersion(state *intent.State, query EnforcementQuery) ([]intent.Requirement, intent.Work, error) {
	if requirements, exists := w.costlyVersions[query.Version]; exists {
		return slices.Clone(requirements), 0, nil
	}
	requirements, work, err := listRequirements(state, query)
	if err == nil && work > maxWorkPerLock/MaxVersionsPerLock {
		w.costlyVersions[query.Version] = requirements
	}
	return requirements, work, err
}

// waitUntilEnforced returns when every version is finished and reported, or after query.Wait.
func (w *enforcementWait) waitUntilEnforced(ctx context.Context) {
	requirementLists := make([][]intent.Requirement, len(w.versions))
	for index := range w.versions {
		requirementLists[index] = w.versions[index].requirements
	}
	if meter := w.query.Meter; w.exceedsMemory || meter != nil && !meter.SetRequirementCount(w.requirementCount) {
		return
	}
	satisfiedIndexes, stopWaits := w.reader.tracker.StartWaits(requirementLists...)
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

// finishIfVerified takes a version whose requirements are satisfied.
func (w *enforcementWait) finishIfVerified(version *awaitedVersion, faults *replica.MachineFaultList) (isFinished bool) {
	if !version.isFinished && len(selectMachineFaults(faults, w.query, version.requirements)) == 0 {
		version.Enforcement = client.Enforcement{Enforced: true, Pending: []client.PendingHost{}}
		w.finishVersion(version)
	}
	return version.isFinished
}

// finishPendingVersions finishes every resolved version. A tenant's answer names no host, so one that stays pending decides it.
func (w *enforcementWait) finishPendingVersions(ctx context.Context) {
	if w.query.isFromTenant() {
		w.confirmPendingHosts(ctx, true)
	}
	w.confirmPendingHosts(ctx, false)
}

// confirmPendingHosts confirms the applied versions of the pending hosts with one query to the other replicas. With isSample,
// it considers only the first of each version, and finishes only the versions that stay pending.
func (w *enforcementWait) confirmPendingHosts(ctx context.Context, isSample bool) {
	r := w.reader
	var pendingVersions []*awaitedVersion
	var requirementLists [][]intent.Requirement
	pendingHostIDs := map[uint64]struct{}{}
	for index := range w.versions {
		if version := &w.versions[index]; version.isResolved && !version.isFinished {
			requirements := version.requirements
			if isSample {
				requirements = r.tracker.ListFirstUnsatisfied(requirements)
			}
			pendingVersions, requirementLists = append(pendingVersions, version), append(requirementLists, requirements)
			for _, requirement := range r.tracker.ListUnsatisfied(requirements) {
				pendingHostIDs[requirement.HostID] = struct{}{}
			}
		}
	}
	if len(pendingVersions) == 0 {
		return
	}
	confirmed := r.replica.ConfirmVersions(ctx, slices.Sorted(maps.Keys(pendingHostIDs)))
	for index, version := range pendingVersions {
		if pending := r.listPendingHosts(w.query, requirementLists[index], confirmed); len(pending) > 0 || !isSample {
			version.Enforcement = client.Enforcement{Enforced: len(pending) == 0, Pending: pending}
			w.finishVersion(version)
			w.flushResults() // A result may list thousands of hosts.
		}
	}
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
