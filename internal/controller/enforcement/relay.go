package enforcement

import (
	"maps"
	"slices"
)

// SetRelaying selects whether this tracker repeats what the others report. The leader does, because every
// replica that has a quorum hears the leader, but need not hear the other followers.
func (t *Tracker) SetRelaying(isRelaying bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isRelaying && !t.isRelaying {
		t.unsent.Complete = true
		t.flushNow()
	}
	t.isRelaying = isRelaying
}

func (t *Tracker) relayVersion(hostID, version uint64) {
	if t.isRelaying {
		t.unsent.addVersion(hostID, version)
		t.flushAfterDelay()
	}
}

func (t *Tracker) relayStreams(relayed *RelayedStreams) {
	if !t.isRelaying {
		return
	}
	t.unsent.Relayed = append(t.unsent.Relayed, relayed)
	t.flushAfterDelay()
}

// appendRelayedTables lists the replicas that report directly, with all their streams if isComplete.
func (t *Tracker) appendRelayedTables(list []*RelayedStreams, isComplete bool) []*RelayedStreams {
	for source, table := range t.streams {
		if source == localSource || source.isRelayed || table.isSuspended {
			continue
		}
		relayed := &RelayedStreams{ReplicaName: source.replicaName, Complete: isComplete}
		if isComplete {
			relayed.Streams = slices.Collect(maps.Values(table.byHostID))
		}
		list = append(list, relayed)
	}
	return list
}

func (t *Tracker) mergeRelayedStreams(relayed *RelayedStreams) {
	source := streamSource{replicaName: relayed.ReplicaName, isRelayed: true}
	switch {
	case relayed.ReplicaName == t.replicaName:
	case relayed.Suspended:
		t.suspendSource(source)
	default:
		t.mergeStreams(source, relayed.Streams, relayed.Complete)
	}
}
