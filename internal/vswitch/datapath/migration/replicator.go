// Package migration replicates a port's connections between the two hosts that
// it is bound to during a live migration.
//
// Each host sends all of the port's entries when the migration begins, and then
// every new entry and state change. Messages travel as Geneve control packets
// and are retransmitted until acknowledged, so either host may apply the
// migration first. A host accepts only entries of the migrating port, and only
// from that port's other host. An entry is never a verdict, so it cannot admit
// traffic that the receiver's table denies in both directions.
package migration

import (
	"context"
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

// gracePeriod lets a transfer finish after the migration has completed or was aborted.
const gracePeriod = 30 * time.Second

// A SendFunc sends a control message about portID. It must be safe for concurrent use.
type SendFunc func(peer netio.Address, portID uint64, message []byte)

// A Replicator runs one session per migrating local port. It is safe for concurrent use.
type Replicator struct {
	connections *conntrack.Table
	getTime     func() conntrack.Seconds
	send        SendFunc
	running     sync.WaitGroup

	mutex    sync.Mutex
	sessions map[uint64]*session
}

// NewReplicator returns a Replicator with no sessions.
func NewReplicator(connections *conntrack.Table, getTime func() conntrack.Seconds, send SendFunc) *Replicator {
	return &Replicator{connections: connections, getTime: getTime, send: send, sessions: make(map[uint64]*session)}
}

// Close ends all sessions and waits for them. UpdatePort must not be called afterwards.
func (r *Replicator) Close() {
	r.mutex.Lock()
	for _, current := range r.sessions {
		current.cancel()
	}
	r.mutex.Unlock()
	r.running.Wait()
}

// UpdatePort starts or ends the session of portID according to table, which is already in force.
func (r *Replicator) UpdatePort(table *flowtable.Table, portID uint64) {
	peer, isMigrating := findPeer(table, portID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.sessions[portID]
	switch {
	case current == nil:
	case !isMigrating:
		current.isEnding = true
		time.AfterFunc(gracePeriod, current.cancel)
	case current.isEnding || peer.Fenced || current.peer != netio.NewAddress(peer.TunnelAddress):
		current.cancel()
		delete(r.sessions, portID)
	default:
		return
	}
	if isMigrating && !peer.Fenced {
		r.startSession(portID, netio.NewAddress(peer.TunnelAddress))
	}
}

// Replicate queues a new or changed entry for the sessions of both of its ports. It does not block.
func (r *Replicator) Replicate(entry *conntrack.Entry) {
	for _, portID := range [...]uint64{entry.SourcePortID, entry.DestinationPortID} {
		if current := r.getSession(portID); current != nil {
			select {
			case current.changes <- *entry:
			default: // The next full transfer includes the entry.
			}
		}
	}
}

// HandleMessage processes a control message about portID, and reports whether it was valid and authorized.
func (r *Replicator) HandleMessage(sourceIP [4]byte, portID uint64, message []byte) bool {
	current := r.getSession(portID)
	if current == nil || current.peer.IP != sourceIP {
		return false
	}
	sequence, entries, ok := parseMessage(message)
	if !ok {
		return false
	}
	if len(entries) == 0 {
		select {
		case current.acknowledgments <- sequence:
		default: // The session retransmits and gets another one.
		}
		return true
	}
	for _, entry := range entries {
		if !entry.HasPort(portID) {
			return false
		}
		r.connections.Import(entry, r.getTime())
	}
	r.send(current.peer, portID, appendMessage(nil, sequence, nil))
	return true
}

func (r *Replicator) getSession(portID uint64) *session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sessions[portID]
}

func (r *Replicator) startSession(portID uint64, peer netio.Address) {
	ctx, cancel := context.WithCancel(context.Background())
	started := newSession(r, portID, peer, cancel)
	r.sessions[portID] = started
	r.running.Go(func() {
		started.run(ctx)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.sessions[portID] == started {
			delete(r.sessions, portID)
		}
	})
}

// findPeer returns the binding of a local port to another host.
func findPeer(table *flowtable.Table, portID uint64) (flowtable.Binding, bool) {
	endpoint, _ := table.GetLocalEndpoint(portID)
	for _, binding := range endpoint.Bindings[:endpoint.BindingCount] {
		if binding.HostID != table.HostID() && binding.TunnelAddress.IsValid() {
			return binding, true
		}
	}
	return flowtable.Binding{}, false
}
