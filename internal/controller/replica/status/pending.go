package status

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
	"weak"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
)

// A pendingVersion is a version with unsatisfied requirements.
type pendingVersion struct {
	version     uint64
	commitTime  time.Time
	unsatisfied []intent.Requirement // In host id order.
}

// A pendingIndex finds the pending versions by the requirements that also answer enforcement queries. A version that
// is enforced on a host stays so unless the host's table becomes unknown, so the index reads each version of the history
// once, and then only the pending ones.
//
// Of the versions whose entries have expired it has those that it saw pending, and the last change of each network.
type pendingIndex struct {
	replica *replica.Replica
	tracker *enforcement.Tracker

	mutex sync.Mutex // Taken before Replica.mutex.
	// state identifies the history that the other fields describe. A snapshot replaces it.
	state       weak.Pointer[intent.State]
	version     uint64 // Of state at the last synchronizeHosts.
	windowStart uint64
	hosts       map[uint64]*hostProgress
	// listed has the pending versions up to listedVersion, and the hosts' oldest ones before the window.
	listed        []*pendingVersion
	listedVersion uint64
	// blocked has the versions up to blockedVersion that machine faults keep pending.
	faults         []intent.MachineFault
	blocked        []*pendingVersion
	blockedVersion uint64
}

type hostProgress struct {
	// No version up to checkedVersion is pending on the host.
	checkedVersion uint64
	// oldest is nil if none is pending. previousOldest is its value before the update in progress.
	oldest, previousOldest *pendingVersion
}

// getOldestByHost returns the oldest pending version of each host that has one.
func (p *pendingIndex) getOldestByHost() map[uint64]*pendingVersion {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateHosts()
	oldest := map[uint64]*pendingVersion{}
	for hostID, host := range p.hosts {
		if host.oldest != nil {
			oldest[hostID] = host.oldest
		}
	}
	return oldest
}

func (p *pendingIndex) updateHosts() {
	p.replica.ReadLocal(p.synchronizeHosts)
	for hostID, host := range p.hosts {
		host.checkedVersion = max(host.checkedVersion, p.tracker.GetAppliedVersion(hostID))
		if host.oldest != nil && (host.oldest.version > p.windowStart || !p.isPendingOn(host.oldest, hostID)) {
			host.previousOldest, host.oldest = host.oldest, nil
		}
	}
	lastChanges := p.listLastChanges(func(host *hostProgress) bool { return host.oldest == nil })
	unresolved := slices.DeleteFunc(slices.Collect(maps.Values(p.hosts)), func(host *hostProgress) bool { return host.oldest != nil })
	slices.SortFunc(unresolved, func(a, b *hostProgress) int { return cmp.Compare(a.checkedVersion, b.checkedVersion) })
	var scannedVersion uint64
	p.scanVersions(func() (uint64, bool) {
		for len(unresolved) > 0 && unresolved[0].oldest != nil {
			unresolved = unresolved[1:]
		}
		if len(unresolved) == 0 {
			return 0, false
		}
		return max(scannedVersion, unresolved[0].checkedVersion), true
	}, func(pending *pendingVersion, _ []intent.Requirement) {
		for ; len(lastChanges) > 0 && lastChanges[0].version < pending.version; lastChanges = lastChanges[1:] {
			p.offerOldest(lastChanges[0])
		}
		scannedVersion = pending.version
		p.offerOldest(pending)
	})
	for _, pending := range lastChanges {
		p.offerOldest(pending)
	}
	for _, host := range p.hosts {
		if host.oldest != nil && host.oldest.commitTime.IsZero() {
			p.replica.ReadLocal(func(state *intent.State) { p.setCommitTime(state, host.oldest) })
		}
	}
	for _, host := range unresolved {
		if host.oldest == nil {
			host.checkedVersion = max(host.checkedVersion, scannedVersion)
		}
	}
}

func (p *pendingIndex) synchronizeHosts(state *intent.State) {
	if p.state.Value() != state {
		p.state, p.hosts, p.listed, p.listedVersion = weak.Make(state), nil, nil, 0
		p.faults, p.blocked, p.version = nil, nil, 0
	}
	hosts := make(map[uint64]*hostProgress, len(p.hosts))
	for host := range state.Hosts() {
		hosts[host.ID] = cmp.Or(p.hosts[host.ID], &hostProgress{checkedVersion: max(host.CreatedVersion, 1) - 1})
	}
	for hostID, firstVersion := range state.IterateUnknownTables(p.version) {
		if host := hosts[hostID]; host != nil {
			host.checkedVersion, p.listedVersion = min(host.checkedVersion, firstVersion-1), min(p.listedVersion, firstVersion-1)
			host.previousOldest, host.oldest = host.oldest, nil
			p.faults, p.blocked = nil, nil
		}
	}
	p.hosts, p.version, p.windowStart = hosts, state.Version(), state.GetWindowStart()
}

func (p *pendingIndex) isPendingOn(pending *pendingVersion, hostID uint64) bool {
	return slices.ContainsFunc(pending.unsatisfied, func(requirement intent.Requirement) bool {
		return requirement.HostID == hostID && p.tracker.GetAppliedVersion(hostID) < requirement.Version
	})
}

// offerOldest makes pending the oldest version of each of its hosts that has none yet.
func (p *pendingIndex) offerOldest(pending *pendingVersion) {
	for _, requirement := range pending.unsatisfied {
		if host := p.hosts[requirement.HostID]; host != nil && host.oldest == nil {
			host.oldest, host.checkedVersion = pending, pending.version-1
			if previous := host.previousOldest; previous != nil && previous.version == pending.version {
				pending.commitTime = previous.commitTime
			}
		}
	}
}

// listLastChanges returns, in ascending order and without times, the networks' last changes before the window that are pending on
// the selected hosts.
func (p *pendingIndex) listLastChanges(isSelected func(*hostProgress) bool) (versions []*pendingVersion) {
	hostIDs := map[uint64]bool{}
	for hostID, host := range p.hosts {
		if host.checkedVersion < p.windowStart && isSelected(host) {
			hostIDs[hostID] = true
		}
	}
	if len(hostIDs) == 0 {
		return nil
	}
	var requirements []intent.Requirement
	p.replica.ReadLocal(func(state *intent.State) { requirements = state.ListLastChangeRequirements(hostIDs) })
	for _, requirement := range p.tracker.ListUnsatisfied(requirements) {
		versions = append(versions, &pendingVersion{version: requirement.Version, unsatisfied: []intent.Requirement{requirement}})
	}
	return mergeVersions(versions)
}

// listOldest returns the oldest pending versions, at most MaxPendingChangeCount.
func (p *pendingIndex) listOldest(list *replica.MachineFaultList) []*pendingVersion {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateHosts()
	p.updateListed()
	p.updateBlocked(list)
	versions := mergeVersions(slices.Concat(p.listed, p.blocked, p.listLastChanges(func(*hostProgress) bool { return true })))
	versions = versions[:min(len(versions), MaxPendingChangeCount)]
	for _, pending := range versions {
		p.replica.ReadLocal(func(state *intent.State) { p.setCommitTime(state, pending) })
	}
	return versions
}

// mergeVersions returns copies in ascending order. Of equal versions it keeps the first time and all hosts.
func mergeVersions(versions []*pendingVersion) (merged []*pendingVersion) {
	slices.SortStableFunc(versions, func(a, b *pendingVersion) int { return cmp.Compare(a.version, b.version) })
	for _, pending := range versions {
		if len(merged) == 0 || merged[len(merged)-1].version != pending.version {
			merged = append(merged, &pendingVersion{version: pending.version, commitTime: pending.commitTime})
		}
		last := merged[len(merged)-1]
		last.unsatisfied = append(last.unsatisfied, pending.unsatisfied...)
	}
	for _, pending := range merged {
		slices.SortFunc(pending.unsatisfied, func(a, b intent.Requirement) int { return cmp.Compare(a.HostID, b.HostID) })
		pending.unsatisfied = slices.CompactFunc(pending.unsatisfied, func(a, b intent.Requirement) bool { return a.HostID == b.HostID })
	}
	return merged
}

func (p *pendingIndex) updateListed() {
	known, checkedVersion := p.listed, uint64(math.MaxUint64)
	for _, host := range p.hosts {
		checkedVersion = min(checkedVersion, host.checkedVersion)
		if host.oldest != nil && host.oldest.version <= p.windowStart && !slices.Contains(known, host.oldest) {
			known = append(known, host.oldest)
		}
	}
	p.listed = nil
	if len(p.hosts) == 0 {
		return
	}
	p.listedVersion = max(p.listedVersion, checkedVersion)
	for _, previous := range mergeVersions(known) {
		pending := &pendingVersion{previous.version, previous.commitTime, p.tracker.ListUnsatisfied(previous.unsatisfied)}
		if pending.version > p.windowStart {
			p.replica.ReadLocal(func(state *intent.State) { pending.unsatisfied = p.readVersion(state, pending.version).unsatisfied })
		}
		pending.unsatisfied = slices.DeleteFunc(pending.unsatisfied, func(r intent.Requirement) bool { return p.hosts[r.HostID] == nil })
		p.appendIfPending(pending)
	}
	// The oldest version of a host can be above listedVersion, and must not displace a lower one.
	unscannedCount := 0
	for _, pending := range p.listed {
		if pending.version > p.listedVersion {
			unscannedCount++
		}
	}
	p.scanVersions(func() (uint64, bool) {
		return p.listedVersion, len(p.listed)-unscannedCount < MaxPendingChangeCount
	}, func(pending *pendingVersion, _ []intent.Requirement) {
		p.listedVersion = pending.version
		p.appendIfPending(pending)
	})
}

func (p *pendingIndex) updateBlocked(list *replica.MachineFaultList) {
	if !slices.Equal(p.faults, list.Faults) {
		p.faults, p.blocked, p.blockedVersion = list.Faults, nil, 0
	}
	p.scanVersions(func() (uint64, bool) {
		return p.blockedVersion, len(p.faults) > 0 && len(p.blocked) < MaxPendingChangeCount
	}, func(pending *pendingVersion, requirements []intent.Requirement) {
		p.blockedVersion = pending.version
		if len(selectMachineFaults(list, EnforcementQuery{}, requirements)) > 0 {
			p.blocked = append(p.blocked, &pendingVersion{version: pending.version})
		}
	})
}

func (p *pendingIndex) appendIfPending(pending *pendingVersion) {
	if len(pending.unsatisfied) > 0 {
		p.listed = append(p.listed, pending)
	}
}

// scanVersions visits the first retained version after the result of getCursor, for as long as that needs more. It lets the
// applier run in between.
func (p *pendingIndex) scanVersions(
	getCursor func() (after uint64, needsMore bool), visitVersion func(*pendingVersion, []intent.Requirement),
) {
	var cache intent.NarrowingCache
	for after, needsMore := getCursor(); needsMore; {
		p.replica.ReadLocal(func(state *intent.State) {
			startTime, deadline := time.Now(), time.Time{}
			for version, requirements := range state.IterateRequirements(after, &cache) {
				if deadline.IsZero() { // The start of the iteration must not take most of each step.
					deadline = time.Now().Add(max(time.Duration(maxWorkPerLock), time.Since(startTime)))
				}
				visitVersion(&pendingVersion{version: version, unsatisfied: p.tracker.ListUnsatisfied(requirements)}, requirements)
				after, needsMore = getCursor()
				if !needsMore || after != version || time.Now().After(deadline) {
					return
				}
			}
			needsMore = false
		})
	}
}

func (p *pendingIndex) readVersion(state *intent.State, version uint64) *pendingVersion {
	requirements, _ := state.ListRequirements(version) // It fails only for another state, which resets the index.
	return &pendingVersion{version: version, unsatisfied: p.tracker.ListUnsatisfied(requirements)}
}

// setCommitTime prefers the time at which this process saw the commit, which does not depend on another replica's clock.
func (p *pendingIndex) setCommitTime(state *intent.State, pending *pendingVersion) {
	if pending.commitTime.IsZero() && len(pending.unsatisfied) > 0 {
		pending.commitTime = p.tracker.GetCommitTime(pending.unsatisfied[0].HostID, pending.version)
	}
	if pending.commitTime.IsZero() {
		pending.commitTime = replica.EstimateCommitTime(state, pending.version)
	}
}
