package enforcement

import "cmp"

type streamHistory struct {
	unclosedStream   *Stream
	hasStreamHistory bool // unclosedStream has been set.
	// refutation is the latest, or nil. A restored cluster needs it with a stream of the former one, because its state lacks the enrollment.
	refutation *Refutation
}

// GetUnclosedStream returns the latest stream of a host on any replica, unless it was closed deliberately. Its process
// may still forward. The result is nil if this tracker has seen none, or knows that an enrollment followed its last contact.
func (t *Tracker) GetUnclosedStream(hostID uint64) *Stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h := t.unclosedStreams[hostID]
	if h.refutation.GetProcessId() == h.unclosedStream.GetProcessId() && h.unclosedStream.GetContactVersion() < h.refutation.GetVersion() {
		return nil
	}
	return h.unclosedStream
}

// RecordEnrollment refutes the unclosed stream of a host that has enrolled again with version.
func (t *Tracker) RecordEnrollment(hostID, version uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stream := t.unclosedStreams[hostID].unclosedStream; stream != nil {
		t.adoptRefutations(&Refutation{HostId: hostID, ProcessId: stream.ProcessId, Version: version})
	}
}

func (t *Tracker) adoptRefutations(refutations ...*Refutation) {
	for _, refutation := range refutations {
		if h := t.unclosedStreams[refutation.HostId]; refutation.Version > h.refutation.GetVersion() {
			h.refutation = refutation
			t.unclosedStreams[refutation.HostId] = h
			t.unsent.Refutations = append(t.unsent.Refutations, refutation)
		}
	}
}

// updateUnclosedStream follows each change of the stream tables.
func (t *Tracker) updateUnclosedStream(stream *Stream) {
	h := t.unclosedStreams[stream.HostId]
	switch {
	case stream.IsConnected() && stream.IsUnverified: // It must not displace the stream which proves that it is a copy.
		if h.unclosedStream == nil || h.unclosedStream.IsUnverified {
			h.unclosedStream = stream
		}
	case stream.IsConnected():
		h.unclosedStream, h.hasStreamHistory = stream, true
	case h.unclosedStream == nil || h.unclosedStream.ProcessId != stream.ProcessId:
	case stream.IsClosed:
		h.unclosedStream = t.findConnectedStream(stream.HostId)
	case stream.ContactVersion >= h.unclosedStream.ContactVersion:
		h.unclosedStream = cmp.Or(t.findConnectedStream(stream.HostId), stream)
	}
	t.unclosedStreams[stream.HostId] = h
}

func (t *Tracker) findConnectedStream(hostID uint64) *Stream {
	for _, table := range t.iterateActiveTables() {
		if stream := table.byHostID[hostID]; stream.IsConnected() && !stream.IsUnverified {
			return stream
		}
	}
	return nil
}

// addUnclosedStreams omits, on a relay, the streams that their own replicas report. A restarted voter would get them from every relay.
func (t *Tracker) addUnclosedStreams(report *Report, hostIDs []uint64) {
	isRelay := t.IsRelay(LocalReplica)
	for _, hostID := range hostIDs {
		h := t.unclosedStreams[hostID]
		if h.unclosedStream != nil && (!isRelay || h.unclosedStream != t.findConnectedStream(hostID)) {
			report.UnclosedStreams = append(report.UnclosedStreams, h.unclosedStream)
		}
		if h.refutation != nil {
			report.Refutations = append(report.Refutations, h.refutation)
		}
	}
}

// adoptUnclosedStreams tells a new or restarted tracker what another one saw before.
func (t *Tracker) adoptUnclosedStreams(streams []*Stream) {
	for _, stream := range streams {
		if h := t.unclosedStreams[stream.HostId]; !h.hasStreamHistory {
			t.unclosedStreams[stream.HostId] = streamHistory{stream, !stream.IsUnverified, h.refutation}
		}
	}
}

// HasCompleteReport reports whether this tracker has received the unclosed streams that a replica knows.
func (t *Tracker) HasCompleteReport(replicaName string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table := t.streams[streamSource{replicaName: replicaName}]
	return replicaName == t.replicaName || table != nil && table.isComplete
}
