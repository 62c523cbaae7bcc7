package enforcement

import (
	"iter"
	"maps"
	"strings"
	"time"
)

// LocalReplica stands for this replica wherever the package returns a replica's name.
const LocalReplica = ""

// A streamSource is a replica whose streams this tracker knows, from its own reports or through the leader.
type streamSource struct {
	replicaName string
	isForwarded bool
}

var localSource = streamSource{replicaName: LocalReplica}

// A streamTable holds the switch streams of one replica.
type streamTable struct {
	byHostID        map[uint64]*Stream
	connectedCount  int // Of byHostID.
	lastReportTime  time.Time
	lastAdvanceTime time.Time // When a report last raised an applied version.
	isSuspended     bool      // The replica is silent, so its streams count as disconnected.
	isComplete      bool      // A whole resend has arrived.
	Condition                 // As in its last broadcast.
	// forwardedStatus is the leader's latest, if the table is forwarded. It may be nil.
	forwardedStatus *ForwardedStatus
}

func newStreamTable() *streamTable {
	return &streamTable{byHostID: map[uint64]*Stream{}}
}

func (table *streamTable) setStream(stream *Stream) {
	if table.byHostID[stream.HostId].IsConnected() {
		table.connectedCount--
	}
	if stream.IsConnected() {
		table.connectedCount++
	}
	if stream.State == StreamState_DISCONNECTED {
		delete(table.byHostID, stream.HostId)
	} else {
		table.byHostID[stream.HostId] = stream
	}
}

// IsConnected reports whether the switch answers on this stream. s may be nil.
func (s *Stream) IsConnected() bool { return s.GetState() >= StreamState_RESTORE_HOLD }

// GetReason returns the API's name for why a version is pending on this stream. s may be nil.
func (s *Stream) GetReason() string {
	if s.GetDiskState() != DiskState_HEALTHY_DISK {
		return strings.ToLower(s.GetDiskState().String())
	}
	return strings.ToLower(s.GetState().String())
}

// SetStream records the state of a switch's stream to this replica.
func (t *Tracker) SetStream(stream *Stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.storeStream(t.streams[localSource], stream)
	t.index.SetLocal(stream.HostId, stream.State == StreamState_APPLYING)
	t.unsent.Streams = append(t.unsent.Streams, stream)
	t.flushAfterDelay()
}

// RemoveStreams deletes the streams of a decommissioned host.
func (t *Tracker) RemoveStreams(hostID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, table := range t.streams {
		table.setStream(&Stream{HostId: hostID})
	}
}

// GetStream returns the stream of a host and the replica that holds it. The stream is nil if no
// replica reports one.
func (t *Tracker) GetStream(hostID uint64) (stream *Stream, replicaName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, table := range t.iterateActiveTables() {
		if candidate := table.byHostID[hostID]; candidate.GetState() > stream.GetState() {
			stream, replicaName = candidate, name
		}
	}
	return stream, replicaName
}

// minCopiedLookupCount lookups take longer than a copy of all stream tables.
const minCopiedLookupCount = 256

// NewStreamLookup returns a function like GetStream for about lookupCount calls. For many, it reads a copy without the lock, which
// the reports of the other replicas wait for.
func (t *Tracker) NewStreamLookup(lookupCount int) func(hostID uint64) (stream *Stream, replicaName string) {
	if lookupCount < minCopiedLookupCount {
		return t.GetStream
	}
	t.mutex.Lock()
	copies := map[string]map[uint64]*Stream{}
	for name, table := range t.iterateActiveTables() {
		copies[name] = maps.Clone(table.byHostID)
	}
	t.mutex.Unlock()
	// One merged map makes a lookup independent of the number of replicas.
	type heldStream struct {
		stream      *Stream
		replicaName string
	}
	merged := make(map[uint64]heldStream, lookupCount)
	for name, streams := range copies {
		for hostID, stream := range streams {
			if stream.State > merged[hostID].stream.GetState() {
				merged[hostID] = heldStream{stream, name}
			}
		}
	}
	return func(hostID uint64) (*Stream, string) {
		held := merged[hostID]
		return held.stream, held.replicaName
	}
}

// ListStreams returns every stream of a host, by the name of the replica that holds it.
func (t *Tracker) ListStreams(hostID uint64) map[string]*Stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	streams := map[string]*Stream{}
	for name, table := range t.iterateActiveTables() {
		if stream := table.byHostID[hostID]; stream != nil {
			streams[name] = stream
		}
	}
	return streams
}

// CountStreams returns the number of connected switches of each replica that is reporting.
func (t *Tracker) CountStreams() map[string]int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts := map[string]int{}
	for name, table := range t.iterateActiveTables() {
		counts[name] = table.connectedCount
	}
	return counts
}

// iterateActiveTables yields one table for each replica that is reporting. Its own reports precede forwarded ones.
func (t *Tracker) iterateActiveTables() iter.Seq2[string, *streamTable] {
	return func(yield func(string, *streamTable) bool) {
		for source, table := range t.streams {
			isRedundant := source.isForwarded && t.isActive(streamSource{replicaName: source.replicaName})
			if !table.isSuspended && !isRedundant && !yield(source.replicaName, table) {
				return
			}
		}
	}
}

func (t *Tracker) isActive(source streamSource) bool {
	table := t.streams[source]
	return table != nil && !table.isSuspended
}

func (t *Tracker) storeStream(table *streamTable, stream *Stream) {
	if stream.IsConnected() {
		for _, other := range t.streams { // A working stream supersedes earlier rejections.
			if other.byHostID[stream.HostId].GetState() == StreamState_REJECTED {
				delete(other.byHostID, stream.HostId)
			}
		}
	}
	table.setStream(stream)
	t.updateUnclosedStream(stream)
}

func (t *Tracker) mergeDirectStreams(replicaName string, report *Report) {
	source := streamSource{replicaName: replicaName}
	wasActive := t.isActive(source)
	t.mergeStreams(source, report.Streams, report.Complete)
	if isBroadcast := report.QueryId == 0 && report.ReplyId == 0 && report.MissingVersion == 0 && report.Page == nil; isBroadcast {
		t.streams[source].Condition = decodeCondition(report, report.CongestedNetworkIds)
		t.streams[source].AreRelaysLagging = report.AreRelaysLagging
	}
	if report.Complete || report.EndsResend {
		t.streams[source].isComplete = !report.BeginsResend || report.EndsResend
	}
	if report.Complete && t.isForwarding {
		t.forwardStreams(t.newForwardedTable(source))
	} else if len(report.Streams) > 0 || !wasActive {
		t.forwardStreams(&ForwardedStreams{ReplicaName: replicaName, Streams: report.Streams, Status: t.getForwardedStatus(t.streams[source])})
	}
}

// mergeStreams applies the stream states of another replica. If isComplete, they replace its earlier ones.
func (t *Tracker) mergeStreams(source streamSource, streams []*Stream, isComplete bool) {
	table := t.streams[source]
	if table == nil || isComplete {
		table = newStreamTable()
		t.streams[source] = table
	}
	for _, stream := range streams {
		t.storeStream(table, stream)
	}
	table.lastReportTime = time.Now()
	table.isSuspended = false
}

// SuspendReplica disregards a replica's own reports of its streams until the next one.
func (t *Tracker) SuspendReplica(replicaName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.suspendSource(streamSource{replicaName: replicaName})
}

func (t *Tracker) suspendSilentSources() {
	for source, table := range t.streams {
		if source != localSource && time.Since(table.lastReportTime) > reportTimeout {
			t.suspendSource(source)
		}
	}
}

func (t *Tracker) suspendSource(source streamSource) {
	if !t.isActive(source) {
		return
	}
	t.streams[source].isSuspended = true
	if !source.isForwarded {
		t.forwardStreams(&ForwardedStreams{ReplicaName: source.replicaName, Suspended: true})
	}
}

// IsHostConnected reports whether a host's switch answers any replica.
func (t *Tracker) IsHostConnected(hostID uint64) bool {
	stream, _ := t.GetStream(hostID)
	return stream.IsConnected()
}
