package pending

import (
	"cmp"
	"slices"
	"sort"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
)

// An interval is a span.Interval of one network.
type interval struct {
	host             *host
	joinedAt, leftAt uint64
}

func compareIntervals(a, b interval) int {
	return cmp.Or(cmp.Compare(a.host.id, b.host.id), cmp.Compare(a.leftAt, b.leftAt))
}

type network struct {
	id        uint64
	intervals []interval // Ordered by compareIntervals.
	// versions has, in ascending order, the changes of the network above scan.completedVersion.
	versions []uint64
	// lastVersion is that of the last change, join or departure.
	lastVersion uint64
	// retainedCount is the number of versions that the last thinning has kept.
	retainedCount   int
	waiters         map[*waiter]struct{}
	scan, localScan scan
}

func newNetwork(networkID uint64) *network {
	n := &network{id: networkID}
	n.scan.network, n.localScan.network = n, n
	return n
}

// findIntervals returns the range of a host's intervals in n.intervals, or the empty range at which they belong.
func (n *network) findIntervals(h *host) (start, end int) {
	start = sort.Search(len(n.intervals), func(index int) bool { return n.intervals[index].host.id >= h.id })
	for end = start; end < len(n.intervals) && n.intervals[end].host.id == h.id; {
		end++
	}
	return start, end
}

func (n *network) getIntervals(h *host) []interval {
	start, end := n.findIntervals(h)
	return n.intervals[start:end]
}

// A spanTable is a copy of the state's span.Set, without the intervals of decommissioned hosts.
type spanTable struct {
	networks            map[uint64]*network
	withClosedIntervals map[*network]struct{}
	// unfinished has the networks whose lastVersion is above their scan.completedVersion.
	unfinished    map[*network]struct{}
	unknownTables *network
	// Both have one interval for each host. They stand for span.Scope.IsUnknown and for span.Scope.DepartureVersion.
	allHosts, allHolders *network
}

func newSpanTable() spanTable {
	unknownTables := newNetwork(span.UnknownTableNetworkID)
	return spanTable{
		networks: map[uint64]*network{unknownTables.id: unknownTables}, withClosedIntervals: map[*network]struct{}{},
		unfinished: map[*network]struct{}{}, unknownTables: unknownTables, allHosts: newNetwork(0), allHolders: newNetwork(0),
	}
}

func (t *spanTable) getOrAddNetwork(networkID uint64) *network {
	n := t.networks[networkID]
	if n == nil {
		n = newNetwork(networkID)
		t.networks[networkID] = n
	}
	return n
}

func (t *spanTable) raiseLastVersion(n *network, version uint64) {
	if n.lastVersion <= n.scan.completedVersion && version > n.scan.completedVersion {
		t.unfinished[n] = struct{}{}
	}
	n.lastVersion = max(n.lastVersion, version)
}

// getRequiredVersion returns what the host of i must apply for the span of n to have applied version, or 0.
func (x *Index) getRequiredVersion(n *network, i interval, version uint64) (requiredVersion uint64) {
	if i.joinedAt > version || i.host.isRemoved.Load() {
		return 0
	}
	if n != x.allHolders {
		return min(version, i.leftAt)
	}
	for _, networkID := range i.host.networkIDs {
		x.visitCount++
		for _, i := range x.networks[networkID].getIntervals(i.host) {
			if i.joinedAt < version {
				requiredVersion = max(requiredVersion, min(version, i.leftAt))
			}
		}
		if requiredVersion == version {
			break
		}
	}
	return requiredVersion
}

// isPending reports whether the host of i keeps the span of n from having applied version.
func (x *Index) isPending(n *network, i interval, version uint64) bool {
	x.visitCount++
	appliedVersion := i.host.appliedVersion.Load()
	return appliedVersion < version && appliedVersion < x.getRequiredVersion(n, i, version)
}

// addIntervals takes over intervals, which must be sorted.
func (t *spanTable) addIntervals(n *network, intervals ...interval) {
	for index, i := range intervals {
		if (index == 0 || intervals[index-1].host != i.host) && len(n.getIntervals(i.host)) == 0 {
			i.host.networkIDs = append(i.host.networkIDs, n.id)
		}
		t.raiseLastVersion(n, i.joinedAt)
		if i.leftAt != span.OpenEnd {
			t.withClosedIntervals[n] = struct{}{}
			t.raiseLastVersion(n, i.leftAt)
		}
	}
	if len(n.intervals) == 0 {
		n.intervals = intervals
	} else {
		n.intervals = collection.InsertSorted(n.intervals, intervals, compareIntervals)
	}
}

func (x *Index) updateSpan(change span.Change, version uint64) {
	n := x.getOrAddNetwork(change.NetworkID)
	x.addIntervals(n, collection.MapSlice(change.JoinedHostIDs, func(hostID uint64) interval {
		return interval{x.hosts.getOrAddHost(hostID), version, span.OpenEnd}
	})...)
	for _, hostID := range change.LeftHostIDs {
		start, end := n.findIntervals(x.hosts.getOrAddHost(hostID))
		if end-start > span.MaxClosedIntervalCount { // The state merges the newest two as well.
			n.intervals, end = slices.Delete(n.intervals, end-1, end), end-1
		}
		n.intervals[end-1].leftAt = version
		x.withClosedIntervals[n] = struct{}{}
		x.raiseLastVersion(n, version)
	}
}

// A Host is the registration of a host after a change.
type Host struct {
	ID, CreatedVersion uint64
	IsRemoved          bool
	// UnknownTableVersion, if not 0, is the JoinedAt of an interval that the change has added to span.UnknownTableNetworkID.
	UnknownTableVersion uint64
}

func (x *Index) updateHost(registration Host, version uint64) {
	h := x.hosts.getOrAddHost(registration.ID)
	if registration.IsRemoved {
		x.removeHost(h)
		return
	}
	if !h.isRegistered {
		h.isRegistered = true
		h.isRemoved.Store(false)
		for n, joinedAt := range map[*network]uint64{x.allHosts: max(registration.CreatedVersion, 1), x.allHolders: 1} {
			n.intervals = collection.InsertSorted(n.intervals, []interval{{h, joinedAt, span.OpenEnd}}, compareIntervals)
		}
	}
	if joinedAt := registration.UnknownTableVersion; joinedAt != 0 {
		x.addIntervals(x.unknownTables, interval{h, joinedAt, version})
		for _, n := range []*network{x.unknownTables, x.allHolders, x.allHosts} { // The interval begins at a completed version.
			x.restartScan(&n.scan)
		}
		x.unfinished[x.unknownTables] = struct{}{}
	}
}

func (x *Index) removeHost(h *host) {
	h.isRegistered = false
	h.isRemoved.Store(true)
	networks := collection.MapSlice(h.networkIDs, func(networkID uint64) *network { return x.networks[networkID] })
	for _, n := range append(networks, x.allHosts, x.allHolders) {
		start, end := n.findIntervals(h)
		n.intervals = slices.Delete(n.intervals, start, end)
	}
	h.networkIDs = nil
	x.resumeScans(h)
}

// Prune deletes the closed intervals whose host has applied their end, according to getAppliedVersion. The state has done the same.
func (x *Index) Prune(getAppliedVersion func(hostID uint64) uint64) {
	x.enqueueUpdate(func() {
		leftNetworkIDs := map[*host][]uint64{}
		for n := range x.withClosedIntervals {
			for _, h := range x.pruneNetwork(n, getAppliedVersion) {
				x.resumeScans(h)
				if len(n.getIntervals(h)) == 0 {
					leftNetworkIDs[h] = append(leftNetworkIDs[h], n.id)
				}
			}
		}
		for h, networkIDs := range leftNetworkIDs {
			slices.Sort(networkIDs)
			h.networkIDs = collection.ShrinkSlice(slices.DeleteFunc(h.networkIDs, func(networkID uint64) bool {
				_, hasLeft := slices.BinarySearch(networkIDs, networkID)
				return hasLeft
			}))
		}
	})
}

// pruneNetwork returns the host of each interval that it deletes.
func (x *Index) pruneNetwork(n *network, getAppliedVersion func(hostID uint64) uint64) (prunedHosts []*host) {
	hasClosedInterval := false
	x.visitCount += len(n.intervals)
	n.intervals = collection.ShrinkSlice(slices.DeleteFunc(n.intervals, func(i interval) bool {
		if i.leftAt == span.OpenEnd {
			return false
		}
		isPruned := getAppliedVersion(i.host.id) >= i.leftAt
		if isPruned {
			prunedHosts = append(prunedHosts, i.host)
		}
		hasClosedInterval = hasClosedInterval || !isPruned
		return isPruned
	}))
	if !hasClosedInterval {
		delete(x.withClosedIntervals, n)
	}
	if len(n.intervals) == 0 && n != x.unknownTables {
		delete(x.networks, n.id)
		delete(x.unfinished, n)
	}
	return prunedHosts
}
