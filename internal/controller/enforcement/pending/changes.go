package pending

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/intent/span"
)

const (
	// These estimate the memory of a change in the logs.
	changeSize, dependencySize = 96, 16
	// ExactChangeCount is the number of oldest pending versions of each host and network that a thinned log keeps.
	ExactChangeCount = 100
)

// A Change is one committed version.
type Change struct {
	span.Scope
	// IsPartial means that the version may await more than Scope.
	IsPartial bool
	// CommitTime is on the monotonic clock. IsMeasured selects Config.OnEnforced.
	CommitTime time.Time
	IsMeasured bool
	// Spans and Hosts have what the version changed.
	Spans []span.Change
	Hosts []Host
}

// A change is an element of the change log.
type change struct {
	networkIDs []uint64
	// earlier has the rest of the scope. It is nil for most changes.
	earlier    *earlierScope
	commitTime time.Duration // Since Index.startTime.
	// pendingCount is the number of networks whose log has the change, plus 1 while earlier is pending.
	pendingCount          int32
	isMeasured, isPartial bool
}

type earlierScope struct {
	versions         []span.NetworkVersion
	departureVersion uint64
}

func (c *change) getScope(version uint64) span.Scope {
	scope := span.Scope{Version: version, NetworkIDs: c.networkIDs}
	if c.earlier != nil {
		scope.EarlierVersions, scope.DepartureVersion = c.earlier.versions, c.earlier.departureVersion
	}
	return scope
}

func (c *change) getSize() int {
	scope := c.getScope(0)
	return changeSize + dependencySize*scope.CountDependencies()
}

// AddChanges passes the next versions of the state to the index. It takes over their slices, and costs constant time.
func (x *Index) AddChanges(changes ...Change) {
	x.enqueueUpdate(func() {
		for index := range changes {
			x.applyChange(&changes[index])
		}
	})
}

func (x *Index) applyChange(added *Change) {
	x.version = added.Version
	for _, change := range added.Spans {
		x.updateSpan(change, added.Version)
	}
	for _, registration := range added.Hosts {
		x.updateHost(registration, added.Version)
	}
	for _, n := range x.logChange(added, nil) {
		x.requestVersion(&n.localScan, added.Version)
		if x.logSize > x.config.MaxLogSize && len(n.versions) > 2*(n.retainedCount+ExactChangeCount) {
			x.thinLog(n)
		}
	}
}

// logChange appends added to the logs that lack it. It appends their networks to networks, and returns that.
func (x *Index) logChange(added *Change, networks []*network) []*network {
	version := added.Version
	c, exists := x.changes.Get(version)
	if !exists {
		c = &change{commitTime: added.CommitTime.Sub(x.startTime), isMeasured: added.IsMeasured, isPartial: true}
	} else if !c.isPartial {
		return networks
	} else {
		x.logSize -= c.getSize()
	}
	for _, networkID := range added.NetworkIDs {
		n := x.networks[networkID]
		if n != nil && version > n.scan.completedVersion && !slices.Contains(c.networkIDs, networkID) {
			n.versions = append(n.versions, version)
			x.raiseLastVersion(n, version)
			c.pendingCount, networks = c.pendingCount+1, append(networks, n)
			x.requestVersion(&n.scan, version)
		}
	}
	c.networkIDs, c.isPartial = added.NetworkIDs, added.IsPartial
	if len(added.EarlierVersions) > 0 || added.DepartureVersion != 0 {
		x.awaitEarlierVersions(c, added.Scope)
	}
	if c.isPartial {
		x.completeAfter = max(x.completeAfter, version)
	}
	if c.pendingCount > 0 {
		x.changes.Load(version, c)
		x.logSize += c.getSize()
	}
	return networks
}

func (x *Index) awaitEarlierVersions(c *change, scope span.Scope) {
	if x.logSize > x.config.MaxLogSize { // No thinning removes a waiter.
		c.isPartial = true
		return
	}
	c.earlier = &earlierScope{scope.EarlierVersions, scope.DepartureVersion}
	w := &waiter{query: Query{Scope: span.Scope{EarlierVersions: scope.EarlierVersions, DepartureVersion: scope.DepartureVersion}}}
	w.finish = func() { x.releaseChange(scope.Version, true) }
	if !x.startWaiter(w) {
		c.pendingCount++
		if scope.DepartureVersion != 0 {
			x.departures.Set(scope.Version, scope.DepartureVersion)
		}
	}
}

// releaseChanges removes the completed versions from the log of n.
func (x *Index) releaseChanges(n *network) {
	count, _ := slices.BinarySearch(n.versions, n.scan.completedVersion+1)
	for _, version := range n.versions[:count] {
		x.releaseChange(version, len(n.intervals) > 0)
	}
	if n.versions = n.versions[count:]; len(n.versions) == 0 {
		n.versions, n.retainedCount = nil, 0
	}
	if n.lastVersion <= n.scan.completedVersion {
		delete(x.unfinished, n)
	}
}

// releaseChange ends one part of a change's pendingCount. isApplied is false if no acknowledgment has caused that.
func (x *Index) releaseChange(version uint64, isApplied bool) {
	c, _ := x.changes.Get(version)
	c.isMeasured = c.isMeasured && isApplied
	if c.pendingCount--; c.pendingCount > 0 {
		return
	}
	x.changes.Delete(version)
	x.departures.Delete(version)
	x.logSize -= c.getSize()
	if c.isMeasured {
		x.config.OnEnforced(time.Since(x.startTime) - c.commitTime)
	}
}

// thinLog keeps the newest ExactChangeCount versions of n, and as many of the oldest that each host lacks.
func (x *Index) thinLog(n *network) {
	starts := []int{len(n.versions) - ExactChangeCount}
	for _, i := range n.intervals {
		start, _ := slices.BinarySearch(n.versions, max(i.host.appliedVersion.Load()+1, i.joinedAt))
		starts = append(starts, start)
	}
	x.visitCount += len(n.intervals)
	slices.Sort(starts)
	var retained []uint64
	retainedEnd := 0
	for index, version := range n.versions {
		for ; len(starts) > 0 && starts[0] <= index; starts = starts[1:] {
			retainedEnd = starts[0] + ExactChangeCount
		}
		if index < retainedEnd {
			retained = append(retained, version)
		} else {
			x.releaseChange(version, false)
			x.completeAfter, x.isThinned = max(x.completeAfter, version), true
		}
	}
	n.versions, n.retainedCount = retained, len(retained)
}
