package enforcement

import (
	"cmp"
	"slices"
	"time"
)

// maxBacklogLength bounds the changes remembered for a host that does not acknowledge. Backlogs
// supply only times and latencies; they never decide whether a version is pending.
const maxBacklogLength = 1024

// maxOmittedCount bounds the latency observations for one backlog entry.
const maxOmittedCount = 1024

// A change is a version that some host has yet to acknowledge.
type change struct {
	version    uint64
	commitTime time.Time
	latency    time.Duration // Until the latest acknowledgment.
	// isMeasured is false for a replayed version, and once an entry's omittedCount includes the change.
	isMeasured bool
	// The backlogs that hold the change, and those of them whose entry is local.
	pendingCount, localCount int
}

type backlogEntry struct {
	change *change
	// omittedCount is the number of measured changes before this one that thinBacklog removed.
	omittedCount int32
	// isLocal means that the host has been local ever since the commit.
	isLocal bool
}

// TrackChange adds a version that has just been committed to the backlog of each host that it
// affects. Versions must ascend. hostIDs may have duplicates.
func (t *Tracker) TrackChange(version uint64, hostIDs []uint64) {
	c := &change{version: version, commitTime: time.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.isMeasured = t.floor != nil
	for _, hostID := range hostIDs {
		h := t.getOrAddHost(hostID)
		length := len(h.backlog)
		if h.appliedVersion >= version || h.isRemoved || length > 0 && h.backlog[length-1].change == c {
			continue
		}
		if length == maxBacklogLength {
			t.thinBacklog(h)
		}
		h.backlog = append(h.backlog, backlogEntry{change: c, isLocal: h.isLocal})
		c.pendingCount++
		if h.isLocal {
			c.localCount++
		}
	}
}

// thinBacklog removes every second entry of the newer half of a full backlog. The oldest entries stay complete
// and the newest stays, so the host is pending until it has applied every change.
func (t *Tracker) thinBacklog(h *host) {
	kept := h.backlog[:maxBacklogLength/2]
	for pair := range slices.Chunk(h.backlog[maxBacklogLength/2:], 2) {
		omitted, successor := pair[0], pair[1]
		if omitted.change.isMeasured {
			omitted.change.isMeasured = false
			omitted.omittedCount++
		}
		t.releaseEntry(&omitted)
		successor.omittedCount = min(successor.omittedCount+omitted.omittedCount, maxOmittedCount)
		kept = append(kept, successor)
	}
	clear(h.backlog[len(kept):])
	h.backlog = kept
}

// trimBacklog removes the entries that h has applied. It reports whether one of them was the last
// that a change awaited from this replica's switches.
func (t *Tracker) trimBacklog(h *host) (isLocalShareComplete bool) {
	appliedCount := 0
	for ; appliedCount < len(h.backlog) && h.backlog[appliedCount].change.version <= h.appliedVersion; appliedCount++ {
		entry := &h.backlog[appliedCount]
		entry.change.latency = time.Since(entry.change.commitTime)
		for range entry.omittedCount {
			t.latency.record(entry.change.latency)
		}
		isLocalShareComplete = t.releaseEntry(entry) || isLocalShareComplete
	}
	h.backlog = slices.Delete(h.backlog, 0, appliedCount)
	return isLocalShareComplete
}

func (t *Tracker) clearBacklog(h *host) {
	for i := range h.backlog {
		t.releaseEntry(&h.backlog[i])
	}
	h.backlog = nil
}

// releaseEntry records the latency of a change when it leaves the last backlog.
func (t *Tracker) releaseEntry(entry *backlogEntry) (isLocalShareComplete bool) {
	c := entry.change
	c.pendingCount--
	if c.pendingCount == 0 && c.isMeasured && c.latency > 0 {
		t.latency.record(c.latency)
	}
	return entry.leaveLocalShare()
}

func (e *backlogEntry) leaveLocalShare() (isLocalShareComplete bool) {
	if !e.isLocal {
		return false
	}
	e.isLocal = false
	e.change.localCount--
	return e.change.localCount == 0
}

// setLocal keeps a host that is no longer local from delaying the report of the other hosts' acknowledgments.
func (h *host) setLocal(isLocal bool) {
	h.isLocal = isLocal
	if !isLocal {
		for i := range h.backlog {
			h.backlog[i].leaveLocalShare()
		}
	}
}

// GetCommitTime returns when this replica applied version. It is zero unless version is in the host's backlog and was not replayed.
func (t *Tracker) GetCommitTime(hostID, version uint64) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	backlog := t.getOrAddHost(hostID).backlog
	compareVersion := func(entry backlogEntry, version uint64) int { return cmp.Compare(entry.change.version, version) }
	if index, isFound := slices.BinarySearchFunc(backlog, version, compareVersion); isFound && backlog[index].change.isMeasured {
		return backlog[index].change.commitTime
	}
	return time.Time{}
}

// getOldestPending returns the oldest version of the backlog, or 0, and its age.
func (h *host) getOldestPending() (version uint64, age time.Duration) {
	if len(h.backlog) == 0 {
		return 0, 0
	}
	return h.backlog[0].change.version, time.Since(h.backlog[0].change.commitTime)
}

// GetBacklogLength returns the number of changes that were published for a host, and that it has not acknowledged.
func (t *Tracker) GetBacklogLength(hostID uint64) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.getOrAddHost(hostID).backlog)
}
