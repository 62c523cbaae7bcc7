package pending

import (
	"slices"
)

// A scan finds the highest version that a network's span has applied. It passes over the intervals in host order, and stops at the
// first host that lacks targetVersion until that host acknowledges. A finished pass completes every version that all hosts had when it
// read them, so a busy network needs far fewer passes than it has changes, and a host that is down causes none.
type scan struct {
	network          *network
	completedVersion uint64
	// The pass in progress has stopped at blocker. The hosts before it have applied minVersion, which is at least targetVersion.
	targetVersion, minVersion    uint64
	blocker                      *host
	previousBlocked, nextBlocked *scan // In the list of blocker.
	isReady                      bool  // It is in Index.readyScans.
}

// isLocal reports whether the scan reads only the hosts of Index.SetLocal.
func (s *scan) isLocal() bool { return s == &s.network.localScan }

// getTarget returns the lowest version that a change or a waiter awaits, or 0.
func (s *scan) getTarget() (version uint64) {
	n := s.network
	if index, _ := slices.BinarySearch(n.versions, s.completedVersion+1); index < len(n.versions) {
		version = n.versions[index]
	}
	if !s.isLocal() {
		for w := range n.waiters {
			if awaited := w.dependencies[0].version; version == 0 || awaited < version {
				version = awaited
			}
		}
	}
	return version
}

// requestVersion makes s complete version. A host that blocks a lower target blocks version too.
func (x *Index) requestVersion(s *scan, version uint64) {
	if s.blocker == nil || version < s.targetVersion {
		x.markReady(s)
	}
}

func (x *Index) markReady(s *scan) {
	if !s.isReady {
		s.isReady, x.readyScans = true, append(x.readyScans, s)
	}
}

func (x *Index) resumeScans(h *host) {
	for s := h.firstBlockedScan; s != nil; s = s.nextBlocked {
		x.markReady(s)
	}
}

func (x *Index) restartScan(s *scan) {
	s.setBlocker(nil)
	s.completedVersion = 0
	x.markReady(s)
}

func (s *scan) setBlocker(h *host) {
	if s.previousBlocked != nil {
		s.previousBlocked.nextBlocked = s.nextBlocked
	} else if s.blocker != nil {
		s.blocker.firstBlockedScan = s.nextBlocked
	}
	if s.nextBlocked != nil {
		s.nextBlocked.previousBlocked = s.previousBlocked
	}
	if s.blocker, s.previousBlocked, s.nextBlocked = h, nil, nil; h == nil {
		return
	}
	if s.nextBlocked, h.firstBlockedScan = h.firstBlockedScan, s; s.nextBlocked != nil {
		s.nextBlocked.previousBlocked = s
	}
	h.isWatched.Store(true)
}

func (x *Index) runReadyScans() {
	for len(x.readyScans) > 0 {
		last := len(x.readyScans) - 1
		s := x.readyScans[last]
		s.isReady, x.readyScans = false, slices.Delete(x.readyScans, last, last+1)
		for x.runPass(s) {
		}
	}
}

// runPass starts or continues a pass, and reports whether it has completed a version.
func (x *Index) runPass(s *scan) (hasCompleted bool) {
	n := s.network
	if !s.isLocal() {
		x.releaseChanges(n)
		x.releaseWaiters(n)
	}
	target, start := s.getTarget(), 0
	switch {
	case target == 0:
		s.setBlocker(nil)
		if s.isLocal() { // The scan of all hosts may have completed its target.
			x.config.OnLocalHostsDone()
		}
		return false
	case s.blocker != nil && target == s.targetVersion:
		start, _ = n.findIntervals(s.blocker)
	default:
		s.targetVersion, s.minVersion = target, x.version
	}
	isBlocking := func(i interval) bool { return (!s.isLocal() || i.host.isLocal.Load()) && x.isPending(n, i, target) }
	for _, i := range n.intervals[start:] {
		if isBlocking(i) {
			// An acknowledgment that precedes setBlocker wakes nobody, so the second check must follow it.
			if s.setBlocker(i.host); isBlocking(i) {
				return false
			}
		}
		if appliedVersion := i.host.appliedVersion.Load(); appliedVersion < i.leftAt && (!s.isLocal() || i.host.isLocal.Load()) {
			s.minVersion = min(s.minVersion, max(appliedVersion, i.joinedAt-1, target))
		}
	}
	s.setBlocker(nil)
	s.completedVersion = s.minVersion
	if s.isLocal() {
		x.config.OnLocalHostsDone()
	}
	return true
}
