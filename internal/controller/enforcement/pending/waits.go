package pending

import (
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
)

// A Query selects the hosts that must apply a scope.
type Query struct {
	span.Scope
	// HostID, if not 0, restricts the query to one host.
	HostID uint64
}

// A dependency requires that the span of network has applied version.
type dependency struct {
	network *network
	version uint64
}

// listDependencies omits those that a scan has completed, unless includesCompleted is set.
func (x *Index) listDependencies(scope span.Scope, includesCompleted bool) (dependencies []dependency) {
	addDependency := func(n *network, version uint64) {
		if version = min(version, x.version); n != nil && len(n.intervals) > 0 && (includesCompleted || version > n.scan.completedVersion) {
			dependencies = append(dependencies, dependency{n, version})
		}
	}
	addDependency(x.unknownTables, scope.Version)
	for _, networkID := range scope.NetworkIDs {
		addDependency(x.networks[networkID], scope.Version)
	}
	for _, earlier := range scope.EarlierVersions {
		addDependency(x.networks[earlier.NetworkID], earlier.Version)
	}
	if scope.DepartureVersion != 0 {
		addDependency(x.allHolders, scope.DepartureVersion)
	}
	if scope.IsUnknown {
		addDependency(x.allHosts, scope.Version)
	}
	return dependencies
}

// getHostRequirement returns the version that h must apply for dependencies, or 0.
func (x *Index) getHostRequirement(dependencies []dependency, h *host) (version uint64) {
	for _, d := range dependencies {
		for _, i := range d.network.getIntervals(h) {
			version = max(version, x.getRequiredVersion(d.network, i, d.version))
		}
	}
	return version
}

// resolveQuery returns the dependencies of query that may be pending. Those of one host have a network of their own.
func (x *Index) resolveQuery(query Query) []dependency {
	dependencies := x.listDependencies(query.Scope, false)
	if query.HostID == 0 {
		return dependencies
	}
	h := x.hosts.getOrAddHost(query.HostID)
	version := x.getHostRequirement(dependencies, h)
	if version == 0 {
		return nil
	}
	n := newNetwork(0)
	n.intervals = []interval{{h, 1, span.OpenEnd}}
	return []dependency{{n, version}}
}

// A waiter is registered with the network of its first pending dependency only.
type waiter struct {
	query        Query
	dependencies []dependency
	finish       func()
}

// startWaiter reports whether w is done at once. Otherwise w.finish is called later.
func (x *Index) startWaiter(w *waiter) (isDone bool) {
	w.dependencies = x.resolveQuery(w.query)
	return x.advanceWaiter(w)
}

func (x *Index) advanceWaiter(w *waiter) (isDone bool) {
	for ; len(w.dependencies) > 0; w.dependencies = w.dependencies[1:] {
		if next := w.dependencies[0]; next.version > next.network.scan.completedVersion {
			collection.SetMapValue(&next.network.waiters, w, struct{}{})
			x.requestVersion(&next.network.scan, next.version)
			return false
		}
	}
	return true
}

func (x *Index) releaseWaiters(n *network) {
	for w := range n.waiters {
		if w.dependencies[0].version <= n.scan.completedVersion {
			delete(n.waiters, w)
			if x.advanceWaiter(w) {
				w.finish()
			}
		}
	}
	if len(n.waiters) == 0 {
		n.waiters = nil
	}
}

// StartWaits sends the index of each query to satisfied, as soon as none of its hosts is pending. Nothing is sent after stopWaits
// returns, which the caller must call.
func (x *Index) StartWaits(queries ...Query) (satisfied <-chan int, stopWaits func()) {
	indexes, waiters := make(chan int, len(queries)), make([]waiter, len(queries))
	defer x.lockCurrent()()
	for index, query := range queries {
		w := &waiters[index]
		w.query, w.finish = query, func() {
			delete(x.waiters, w)
			indexes <- index
		}
		if x.startWaiter(w) {
			indexes <- index
		} else {
			x.waiters[w] = struct{}{}
		}
	}
	x.runReadyScans()
	return indexes, func() { x.removeWaiters(waiters) }
}

func (x *Index) removeWaiters(waiters []waiter) {
	defer x.lockCurrent()()
	for index := range waiters {
		if w := &waiters[index]; len(w.dependencies) > 0 {
			n := w.dependencies[0].network
			delete(x.waiters, w)
			delete(n.waiters, w)
			if len(n.waiters)+len(n.versions) == 0 {
				n.scan.setBlocker(nil)
			}
		}
	}
}
