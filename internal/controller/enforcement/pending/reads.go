package pending

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/intent/span"
)

// FindScope returns the part of the scope of version that may be pending. isKnown is false if the index cannot tell.
// Its EarlierVersions are as the history stores them. The caller must not modify the result.
func (x *Index) FindScope(version uint64) (scope span.Scope, isKnown bool) {
	defer x.lockCurrent()()
	if c, exists := x.changes.Get(version); exists {
		return c.getScope(version), !c.isPartial
	}
	return span.Scope{Version: version}, x.completeAfter < version && version <= x.version
}

// A Coverage changes whenever FindScope may stop knowing a version, or versions may belong to another history.
type Coverage struct{ baselineCount, completeAfter uint64 }

// GetCoverage lets a caller cache what it has derived for the versions that FindScope does not know.
func (x *Index) GetCoverage() Coverage {
	defer x.lockCurrent()()
	return Coverage{x.baselineCount, x.completeAfter}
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
	lock, isListed := x.startLongRead(), map[*host]bool{}
	defer lock.release()
	dependencies := x.resolveQuery(query)
	for _, d := range dependencies {
		lock.yield()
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

// SelectSpanMembers keeps, in place, the hosts that are in any span, which means that they have a port.
func (x *Index) SelectSpanMembers(hostIDs []uint64) []uint64 {
	lock := x.startLongRead()
	defer lock.release()
	return slices.DeleteFunc(hostIDs, func(hostID uint64) bool {
		lock.yield()
		h := x.hosts.findHost(hostID)
		return h == nil || !slices.ContainsFunc(h.networkIDs, func(networkID uint64) bool {
			n := x.networks[networkID]
			x.visitCount += visitsPerNetwork
			intervals := n.getIntervals(h)
			return intervals[len(intervals)-1].leftAt == span.OpenEnd
		})
	})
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
