package pending

import (
	"context"
	"slices"

	"norvale.example/fabric/internal/controller/intent/span"
)

// From minSweptHostCount hosts, one pass over the spans that have a pending version is faster than a search in each host's networks.
const minSweptHostCount = 256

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
//
// It ignores span.Scope.EarlierVersions, because an earlier version is pending wherever those are.
func (x *Index) ListOldestVersions(ctx context.Context, hostIDs []uint64) ([]Version, error) {
	lock := x.startLongRead()
	defer lock.release()
	findOldest := x.searchHostNetworks
	if len(hostIDs) >= minSweptHostCount {
		oldestBySlot := x.sweepSpans(ctx, lock)
		findOldest = func(h *host) uint64 { return *oldestBySlot.getElement(h) }
	}
	versions := make([]Version, len(hostIDs))
	for index := 0; index < len(hostIDs) && ctx.Err() == nil; index++ {
		lock.yield()
		x.visitCount++
		if h := x.hosts.findHost(hostIDs[index]); h != nil {
			versions[index] = x.getVersion(x.findOlderDeparture(h, findOldest(h)))
		}
	}
	return versions, ctx.Err()
}

// A versionList has a version for each host.slot. A map would be most of a sweep's time.
type versionList []uint64

// getElement returns a pointer that is valid until the next call.
func (l *versionList) getElement(h *host) *uint64 {
	if missingCount := h.slot + 1 - len(*l); missingCount > 0 {
		*l = append(*l, make([]uint64, missingCount)...)
	}
	return &(*l)[h.slot]
}

func (x *Index) sweepSpans(ctx context.Context, lock *longRead) (oldestBySlot versionList) {
	for n := range x.unfinished {
		if lock.yield(); ctx.Err() != nil {
			break
		}
		x.visitCount += visitsPerNetwork + len(n.intervals)
		for _, i := range n.intervals {
			if i.host.appliedVersion.Load() < n.lastVersion {
				oldest := oldestBySlot.getElement(i.host)
				*oldest = selectOlder(*oldest, x.findOldestVersion(n, i))
			}
		}
	}
	return oldestBySlot
}

func (x *Index) searchHostNetworks(h *host) (oldest uint64) {
	x.visitCount += len(h.networkIDs)
	for _, networkID := range h.networkIDs {
		if n := x.networks[networkID]; n.lastVersion > max(h.appliedVersion.Load(), n.scan.completedVersion) {
			for _, i := range n.getIntervals(h) {
				oldest = selectOlder(oldest, x.findOldestVersion(n, i))
			}
		}
	}
	return oldest
}

// findOlderDeparture returns oldest, unless the span.Scope.DepartureVersion of an older version is pending on h.
func (x *Index) findOlderDeparture(h *host, oldest uint64) uint64 {
	x.departures.Ascend(h.appliedVersion.Load()+1, func(version, departureVersion uint64) bool {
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
