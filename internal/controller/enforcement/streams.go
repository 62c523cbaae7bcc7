package enforcement

import (
	"strings"
	"time"
)

// LocalReplica stands for this replica wherever the package returns a replica's name.
const LocalReplica = ""

// A streamTable holds the switch streams of one replica.
type streamTable struct {
	byHostID       map[uint64]*Stream
	lastReportTime time.Time
	isSuspended    bool // The replica is silent, so its streams count as disconnected.
}

func newStreamTable() *streamTable {
	return &streamTable{byHostID: map[uint64]*Stream{}}
}

// IsConnected reports whether the switch answers on this stream. s may be nil.
func (s *Stream) IsConnected() bool { return s.GetState() >= StreamState_RESTORE_HOLD }

// GetReason returns the API's name for why a version is pending on this stream. s may be nil.
func (s *Stream) GetReason() string { return strings.ToLower(s.GetState().String()) }

// SetStream records the state of a switch's stream to this replica.
func (t *Tracker) SetStream(stream *Stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.storeStream(t.streams[LocalReplica], stream)
	t.unsent.Streams = append(t.unsent.Streams, stream)
	t.flushAfterDelay()
}

// GetStream returns the stream of a host and the replica that holds it. The stream is nil if no
// replica reports one.
func (t *Tracker) GetStream(hostID uint64) (stream *Stream, replicaName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findStream(hostID)
}

// CountStreams returns the number of connected switches of each replica that is reporting.
func (t *Tracker) CountStreams() map[string]int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts := map[string]int{}
	for name, table := range t.streams {
		if table.isSuspended {
			continue
		}
		count := 0
		for _, stream := range table.byHostID {
			if stream.IsConnected() {
				count++
			}
		}
		counts[name] = count
	}
	return counts
}

func (t *Tracker) findStream(hostID uint64) (best *Stream, replicaName string) {
	for name, table := range t.streams {
		if stream := table.byHostID[hostID]; !table.isSuspended && stream.GetState() > best.GetState() {
			best, replicaName = stream, name
		}
	}
	return best, replicaName
}

func (t *Tracker) storeStream(table *streamTable, stream *Stream) {
	if stream.IsConnected() {
		for _, other := range t.streams { // A working stream supersedes earlier rejections.
			if other.byHostID[stream.HostId].GetState() == StreamState_REJECTED {
				delete(other.byHostID, stream.HostId)
			}
		}
	}
	if stream.State == StreamState_DISCONNECTED {
		delete(table.byHostID, stream.HostId)
	} else {
		table.byHostID[stream.HostId] = stream
	}
	t.updateReachability(stream.HostId)
}

func (t *Tracker) updateReachability(hostID uint64) {
	h := t.getHost(hostID)
	stream, _ := t.findStream(hostID)
	h.isReachable = stream.GetState() == StreamState_APPLYING
	h.isLocal = h.isReachable && t.streams[LocalReplica].byHostID[hostID].IsConnected()
	if !h.isReachable {
		t.stopAwaiting(h)
	}
}

// mergeStreams applies the stream states of another replica's report.
func (t *Tracker) mergeStreams(replicaName string, report *Report) {
	table := t.streams[replicaName]
	if table == nil {
		table = newStreamTable()
		t.streams[replicaName] = table
	}
	var replaced map[uint64]*Stream
	if report.Complete {
		replaced, table.byHostID = table.byHostID, map[uint64]*Stream{}
	}
	for _, stream := range report.Streams {
		t.storeStream(table, stream)
	}
	for hostID := range replaced {
		t.updateReachability(hostID)
	}
	table.lastReportTime = time.Now()
	t.setSuspended(table, false)
}

// SuspendReplica disregards a replica's streams until its next report.
func (t *Tracker) SuspendReplica(replicaName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if table := t.streams[replicaName]; table != nil {
		t.setSuspended(table, true)
	}
}

func (t *Tracker) suspendSilentReplicas() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, table := range t.streams {
		if name != LocalReplica && time.Since(table.lastReportTime) > reportTimeout {
			t.setSuspended(table, true)
		}
	}
}

func (t *Tracker) setSuspended(table *streamTable, isSuspended bool) {
	if table.isSuspended == isSuspended {
		return
	}
	table.isSuspended = isSuspended
	for hostID := range table.byHostID {
		t.updateReachability(hostID)
	}
}
