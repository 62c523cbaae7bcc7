package enforcement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// maxBacklogLength bounds the changes remembered for a host that does not acknowledge. Backlogs
// feed monitoring and the timing of reports; they never decide whether a version is enforced.
const maxBacklogLength = 1024

// A change is a version that some host has yet to acknowledge.
type change struct {
	version    uint64
	commitTime time.Time
	latency    time.Duration // Until the latest acknowledgment of an awaited host.
	// The hosts that are awaited: reachable ever since the commit. Of those, the local ones.
	awaitedCount, localCount int
}

type backlogEntry struct {
	change             *change
	isAwaited, isLocal bool
}

// A PendingChange is a version and hosts that have not acknowledged it.
type PendingChange struct {
	Version uint64
	Age     time.Duration
	HostIDs []uint64
}

// TrackChange adds a version that has just been committed to the backlog of each host that it
// affects. Versions must ascend. hostIDs may have duplicates.
func (t *Tracker) TrackChange(version uint64, hostIDs []uint64) {
	c := &change{version: version, commitTime: time.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hostID := range hostIDs {
		h := t.getHost(hostID)
		length := len(h.backlog)
		if h.appliedVersion >= version || h.isRemoved || length == maxBacklogLength || length > 0 && h.backlog[length-1].change == c {
			continue
		}
		h.backlog = append(h.backlog, backlogEntry{change: c, isAwaited: h.isReachable, isLocal: h.isLocal})
		if h.isReachable {
			c.awaitedCount++
		}
		if h.isLocal {
			c.localCount++
		}
	}
}

// trimBacklog removes the entries that h has applied. It reports whether one of them was the last
// that a change awaited from this replica's switches.
func (t *Tracker) trimBacklog(h *host) (isLocalShareComplete bool) {
	appliedCount := 0
	for ; appliedCount < len(h.backlog) && h.backlog[appliedCount].change.version <= h.appliedVersion; appliedCount++ {
		if entry := &h.backlog[appliedCount]; entry.isAwaited {
			entry.change.latency = time.Since(entry.change.commitTime)
			isLocalShareComplete = t.releaseEntry(entry) || isLocalShareComplete
		}
	}
	h.backlog = slices.Delete(h.backlog, 0, appliedCount)
	return isLocalShareComplete
}

// stopAwaiting excludes an unreachable host from the latency of the changes in its backlog.
func (t *Tracker) stopAwaiting(h *host) {
	for i := range h.backlog {
		if h.backlog[i].isAwaited {
			t.releaseEntry(&h.backlog[i])
		}
	}
}

func (t *Tracker) releaseEntry(entry *backlogEntry) (isLocalShareComplete bool) {
	c := entry.change
	entry.isAwaited = false
	if c.awaitedCount--; c.awaitedCount == 0 && c.latency > 0 {
		t.latency.record(c.latency)
	}
	if entry.isLocal {
		c.localCount--
	}
	return entry.isLocal && c.localCount == 0
}

// GetOldestPending returns the oldest version that a host has not acknowledged, and its age.
// The version is 0 if there is none.
func (t *Tracker) GetOldestPending(hostID uint64) (version uint64, age time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getHost(hostID).getOldestPending()
}

func (h *host) getOldestPending() (version uint64, age time.Duration) {
	if len(h.backlog) == 0 {
		return 0, 0
	}
	return h.backlog[0].change.version, time.Since(h.backlog[0].change.commitTime)
}

// ListPendingChanges returns the oldest pending changes, at most limit of them.
func (t *Tracker) ListPendingChanges(limit int) (pending []PendingChange) {
	hostIDs := map[*change][]uint64{}
	t.mutex.Lock()
	for hostID, h := range t.hosts {
		for _, entry := range h.backlog[:min(len(h.backlog), limit)] {
			hostIDs[entry.change] = append(hostIDs[entry.change], hostID)
		}
	}
	t.mutex.Unlock()
	changes := slices.SortedFunc(maps.Keys(hostIDs), func(a, b *change) int { return cmp.Compare(a.version, b.version) })
	for _, c := range changes[:min(len(changes), limit)] {
		slices.Sort(hostIDs[c])
		pending = append(pending, PendingChange{Version: c.version, Age: time.Since(c.commitTime), HostIDs: hostIDs[c]})
	}
	return pending
}

func (t *Tracker) summarizeBacklogs() (hostCount int, maxAge time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, h := range t.hosts {
		if version, age := h.getOldestPending(); version != 0 {
			hostCount++
			maxAge = max(maxAge, age)
		}
	}
	return hostCount, maxAge
}

func (t *Tracker) registerBacklogMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_pending_hosts", Help: "Hosts that have not acknowledged a version that affects them.",
	}, func() float64 {
		hostCount, _ := t.summarizeBacklogs()
		return float64(hostCount)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_oldest_pending_seconds", Help: "Age of the oldest version that an affected host has not acknowledged.",
	}, func() float64 {
		_, maxAge := t.summarizeBacklogs()
		return maxAge.Seconds()
	})
}
