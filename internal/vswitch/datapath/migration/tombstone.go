package migration

import (
	"maps"
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
)

// maxTombstoneCount bounds the tombstones of all ports together.
const maxTombstoneCount = 1 << 18

// A connectionID tells apart successive TCP connections between the same ports.
type connectionID struct {
	key    conntrack.Key
	synEnd uint32
	hasSYN bool
}

func getConnectionID(entry *conntrack.Entry) connectionID {
	return connectionID{entry.Key, entry.SYNEnd, entry.HasSYN}
}

// A tombstone has the times of a closed entry. It outlasts that entry while another host may still send an open copy.
type tombstone struct {
	createdAt, expiresAt conntrack.Seconds
}

type portTombstones struct {
	byConnection map[connectionID]tombstone
	prunedAt     conntrack.Seconds
}

// recordTombstone ignores an entry that is open or refused. It requires r.mutex, like the other methods in this file.
func (r *Replicator) recordTombstone(portID uint64, entry *conntrack.Entry) {
	if !entry.IsClosed() || entry.IsRefused() || r.tombstoneCount == maxTombstoneCount ||
		!slices.ContainsFunc(r.sessions[portID], func(s *session) bool { return s.isMirroring || s.isPulling }) {
		return
	}
	if r.tombstones[portID] == nil {
		r.tombstones[portID] = &portTombstones{byConnection: make(map[connectionID]tombstone)}
	}
	recorded, now := r.tombstones[portID].byConnection, r.config.GetTime()
	r.tombstoneCount -= len(recorded)
	recorded[getConnectionID(entry)] = tombstone{now - entry.Age, now + entry.ExpiresIn}
	r.tombstoneCount += len(recorded)
}

// applyTombstones removes the open copies of closed connections from received. A mirroring peer gets each closed entry instead,
// so its complete transfer ends the need for tombstones.
func (r *Replicator) applyTombstones(current *session, received *message) {
	for index := range received.updates {
		r.recordTombstone(current.portID, &received.updates[index].Entry)
	}
	switch recorded, now := r.tombstones[current.portID], r.config.GetTime(); {
	case recorded == nil:
	case !current.isMirroring:
		received.updates = slices.DeleteFunc(received.updates, func(u update) bool {
			_, hasTombstone := recorded.byConnection[getConnectionID(&u.Entry)]
			return hasTombstone && !u.IsClosed()
		})
	case received.kind == kindLastEntries && recorded.prunedAt != now && !r.isPulling(current.portID):
		recorded.prunedAt = now
		r.tombstoneCount -= len(recorded.byConnection)
		maps.DeleteFunc(recorded.byConnection, func(_ connectionID, closed tombstone) bool { return closed.expiresAt <= now })
		r.tombstoneCount += len(recorded.byConnection)
	}
}

// listTombstones returns those that the connection table no longer has, for the port's next host, as closed entries with ExpiresIn 0.
func (r *Replicator) listTombstones(portID uint64) (updates []update) {
	recorded, now := r.tombstones[portID], r.config.GetTime()
	if recorded == nil {
		return nil
	}
	for id, closed := range recorded.byConnection {
		if closed.expiresAt <= now {
			entry := conntrack.Entry{
				Key: id.key, SYNEnd: id.synEnd, HasSYN: id.hasSYN, TCPState: conntrack.TCPClosed, IsReplied: true, Age: now - closed.createdAt,
			}
			updates = append(updates, update{Entry: entry, agedAt: now})
		}
	}
	return updates
}

// removeUnusedTombstones keeps those of a port that has a session, or that has left without its entries.
func (r *Replicator) removeUnusedTombstones(portID uint64) {
	if recorded := r.tombstones[portID]; recorded != nil && len(r.sessions[portID]) == 0 && (r.isLocal(portID) || !r.needsEntries(portID)) {
		r.tombstoneCount -= len(recorded.byConnection)
		delete(r.tombstones, portID)
	}
}
