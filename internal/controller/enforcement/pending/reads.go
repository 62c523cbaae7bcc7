package pending

import (
	"context"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/intent/span"
)

// One acquisition of the mutex reads about this many intervals or networks, so that it delays no wait by more than about 0.1 ms.
const maxVisitsPerLock = 4096

// FindScope returns the part of the scope of version that may be pending. isKnown is false if the index cannot tell.
// Its EarlierVersions are as the history stores them. The caller must not modify the result.
func (x *Index) FindScope(version uint64) (scope span.Scope, isKnown bool) {
	defer x.lockCurrent()()
	if c, exists := x.changes.Get(version); exists {
		return c.getScope(version), !c.isPartial
	}
	return span.Scope{Version: version}, x.completeAfter < version && version <= x.version
}

// AffectsHost reports whether scope requires a version of a host, whether or not the host has applied that.
func (x *Index) AffectsHost(scope span.Scope, hostID uint64) bool {
	defer x.lockCurrent()()
	h := x.hosts.findHost(hostID)
	return h != nil && x.getHostRequirement(x.listDependencies(scope, true), h) != 0
}

// ListPendingHosts returns, in id order, the hosts of query that are not known to have applied their requirement. With isSample,
// it returns at most one. visitCount is the number of intervals that it has read.
func (x *Index) ListPendingHosts(query Query, isSample bool) (hostIDs []uint64, visitCount int) {
	unlock := x.lockCurrent()
	defer func() { unlock() }()
	isListed, lockedCount := map[*host]bool{}, 0
	dependencies := x.resolveQuery(query)
	for _, d := range dependencies {
		if visitCount-lockedCount > maxVisitsPerLock {
			unlock()
			unlock, lockedCount = x.lockCurrent(), visitCount
		}
		n, start, previousCount := d.network, 0, x.visitCount
		if isSample && n.scan.blocker != nil {
			start, _ = n.findIntervals(n.scan.blocker)
		}
		for offset := 0; offset < len(n.intervals) && (!isSample || len(hostIDs) == 0); offset++ {
			i := n.intervals[(start+offset)%len(n.intervals)]
			if x.isPending(n, i, d.version) && !isListed[i.host] {
				hostIDs = append(hostIDs, i.host.id)
				if len(dependencies) > 1 {
					isListed[i.host] = true
				}
			}
		}
		visitCount += x.visitCount - previousCount
	}
	slices.Sort(hostIDs)
	return slices.Compact(hostIDs), visitCount
}

// HasOpenInterval reports whether a host is in any span, which means that it has a port.
func (x *Index) HasOpenInterval(hostID uint64) bool {
	defer x.lockCurrent()()
	if h := x.hosts.findHost(hostID); h != nil {
		for n := range h.networks {
			if intervals := n.getIntervals(h); intervals[len(intervals)-1].leftAt == span.OpenEnd {
				return true
			}
		}
	}
	return false
}

// A Version is a pending version. CommitTime is zero if the index does not know it.
type Version struct {
	Version    uint64
	CommitTime time.Time
}

// GetVersion adds the commit time to version.
func (x *Index) GetVersion(version uint64) Version {
	defer x.lockCurrent()()
	return x.getVersion(version)
}

func (x *Index) getVersion(version uint64) Version {
	if c, exists := x.changes.Get(version); exists {
		return Version{version, x.startTime.Add(c.commitTime)}
	}
	return Version{Version: version}
}

// FindLoggedVersion returns the first version above after that the change log has, or 0. It may have been enforced since.
func (x *Index) FindLoggedVersion(after uint64) (version uint64) {
	defer x.lockCurrent()()
	x.changes.Ascend(after+1, func(logged uint64, _ *change) bool {
		version = logged
		return false
	})
	return version
}

// FindUnknownTableVersion returns the first version that is pending because a host's table is unknown, or 0. So is every later one.
func (x *Index) FindUnknownTableVersion() (version uint64) {
	defer x.lockCurrent()()
	for _, i := range x.unknownTables.intervals {
		version = selectOlder(version, x.findOldestVersion(x.unknownTables, i))
	}
	return version
}

// selectOlder returns the lower of two versions, where 0 stands for none.
func selectOlder(a, b uint64) uint64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// ListOldestVersions returns the oldest pending version of each host, which is 0 if it has none. It fails only if ctx ends.
func (x *Index) ListOldestVersions(ctx context.Context, hostIDs []uint64) ([]Version, error) {
	versions := make([]Version, len(hostIDs))
	for index := 0; index < len(hostIDs) && ctx.Err() == nil; {
		unlock := x.lockCurrent()
		for maxCount := x.visitCount + maxVisitsPerLock; index < len(hostIDs) && x.visitCount < maxCount; index++ {
			x.visitCount++
			if h := x.hosts.findHost(hostIDs[index]); h != nil {
				versions[index] = x.getVersion(x.findOldestHostVersion(h))
			}
		}
		unlock()
	}
	return versions, ctx.Err()
}

// findOldestHostVersion ignores span.Scope.EarlierVersions, because an earlier version is pending wherever those are.
func (x *Index) findOldestHostVersion(h *host) (oldest uint64) {
	appliedVersion := h.appliedVersion.Load()
	x.visitCount += len(h.networks)
	for n := range h.networks {
		if n.lastVersion > max(appliedVersion, n.scan.completedVersion) {
			for _, i := range n.getIntervals(h) {
				oldest = selectOlder(oldest, x.findOldestVersion(n, i))
			}
		}
	}
	x.departures.Ascend(appliedVersion+1, func(version, departureVersion uint64) bool {
		if selectOlder(oldest, version) == version && x.isPending(x.allHolders, interval{host: h}, departureVersion) {
			oldest = version
		}
		return oldest == 0 || version < oldest
	})
	return oldest
}

// findOldestVersion returns the first version of n that the host of i lacks, or 0. The ends of i are such versions too.
func (x *Index) findOldestVersion(n *network, i interval) uint64 {
	next := max(i.host.appliedVersion.Load()+1, i.joinedAt)
	if next > i.leftAt {
		return 0
	}
	if next == i.joinedAt || n == x.unknownTables {
		return next
	}
	if index, _ := slices.BinarySearch(n.versions, next); index < len(n.versions) {
		return min(n.versions[index], i.leftAt)
	}
	if i.leftAt == span.OpenEnd {
		return 0
	}
	return i.leftAt
}
