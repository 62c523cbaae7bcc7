package enforcement

// GetUnclosedStream returns the latest stream of a host on any replica, unless it was closed deliberately. Its process
// may still forward. The result is nil if this tracker has seen none.
func (t *Tracker) GetUnclosedStream(hostID uint64) *Stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if h := t.hosts[hostID]; h != nil {
		return h.unclosedStream
	}
	return nil
}

// updateUnclosedStream follows each change of the stream tables.
func (t *Tracker) updateUnclosedStream(stream *Stream) {
	switch h := t.getOrAddHost(stream.HostId); {
	case stream.IsConnected():
		h.unclosedStream = stream
	case h.unclosedStream == nil || h.unclosedStream.ProcessId != stream.ProcessId:
	case stream.IsClosed:
		h.unclosedStream = nil
		for _, table := range t.iterateActiveTables() {
			if other := table.byHostID[stream.HostId]; other.IsConnected() {
				h.unclosedStream = other
			}
		}
	case stream.ContactVersion > h.unclosedStream.ContactVersion:
		h.unclosedStream = stream
	}
}
