// Package migration makes a port's connection entries follow it to another host.
//
// During a live migration the two hosts mirror the entries: each sends all of them, and then every new entry and
// state change. A host that gets a port also pulls the entries from the port's previous host, which then removes
// them. Messages travel as Geneve control packets and are retransmitted until acknowledged, so either host may
// apply a change first.
//
// A host imports only entries of a port that it has or has just had, and only from that port's other or previous
// host, unless that host is fenced. An entry is never a verdict, so it cannot admit traffic that the receiver's
// table denies in both directions.
//
// A host sends entries only to an unfenced host to which its table binds the port. If the port has left and the table does not
// say where it went, or if the controller is unreachable, it also answers a request that is signed with a certificate of the cluster.
package migration

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// gracePeriod lets a transfer finish after its cause has ended.
	gracePeriod = 30 * time.Second
	// relayPeriod lets a pull finish after the port has moved on. The table then no longer says whether the peer is fenced.
	relayPeriod = 2 * time.Second
	// pullTimeout is about as long as a guest's TCP retransmits.
	pullTimeout = 15 * time.Minute
)

// Config configures a Replicator.
type Config struct {
	Connections *conntrack.Table
	ClusterID   uint64
	// TunnelAddress is where this host receives.
	TunnelAddress netio.Address
	// If Membership is nil, this host signs no request, and answers only the requesters that its table confirms.
	Membership *Membership
	// HasPrivilegedTunnelPort makes this host require such a source port of the requesters that its table does not confirm.
	HasPrivilegedTunnelPort bool
	GetTime                 func() conntrack.Seconds
	// Send sends a control message about portID. It must be safe for concurrent use.
	Send func(peer netio.Address, portID uint64, message []byte)
}

// A Replicator runs one session per port and peer. It is safe for concurrent use.
type Replicator struct {
	config  Config
	running sync.WaitGroup
	closed  chan struct{}

	// mutex may be locked while a shard of the connection table is, and never the other way around.
	mutex    sync.Mutex
	table    *flowtable.Table
	sessions map[uint64][]*session
	// previousHosts has every local port, with the tunnel address of its previous host, if any.
	previousHosts map[uint64]netip.AddrPort
	// departureTimes has the ports that left, and whose entries no host has taken yet.
	departureTimes map[uint64]time.Time
	prunedAt       time.Time
	// retainedEntryCount is the number of entries in handovers.
	handovers          map[uint64]*handover
	retainedEntryCount int
	// verifyRequests runs while unverifiedRequests is not empty.
	unverifiedRequests []request
	isClosed           bool
}

// NewReplicator returns a Replicator with no sessions.
func NewReplicator(config Config) *Replicator {
	return &Replicator{
		config: config, sessions: make(map[uint64][]*session), handovers: make(map[uint64]*handover), closed: make(chan struct{}),
		previousHosts: make(map[uint64]netip.AddrPort), departureTimes: make(map[uint64]time.Time),
	}
}

// Close ends all sessions and waits for them. UpdatePorts must not be called afterwards.
func (r *Replicator) Close() {
	r.mutex.Lock()
	if !r.isClosed {
		close(r.closed)
	}
	r.isClosed = true
	for _, current := range slices.Concat(slices.Collect(maps.Values(r.sessions))...) {
		current.end()
	}
	r.mutex.Unlock()
	r.running.Wait()
}

// UpdatePorts starts and ends sessions according to table, which is already in force.
func (r *Replicator) UpdatePorts(table *flowtable.Table, changedPortIDs []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table = table
	for _, portID := range changedPortIDs {
		if endpoint, isLocal := table.GetLocalEndpoint(portID); isLocal {
			r.updateLocalPort(&endpoint)
		} else {
			r.recordDeparture(portID)
		}
	}
}

func (r *Replicator) updateLocalPort(endpoint *flowtable.Endpoint) {
	portID := endpoint.PortID
	previous, hasPrevious := endpoint.GetPreviousBinding()
	isTarget := endpoint.Bindings[0].HostID != r.table.HostID()
	other := endpoint.Bindings[1] // It is zero unless the port is migrating.
	if isTarget {
		other = endpoint.Bindings[0]
	}
	knownPrevious, wasLocal := r.previousHosts[portID]
	r.previousHosts[portID] = previous.TunnelAddress
	delete(r.departureTimes, portID)
	r.removeHandover(portID)
	// Every port of the first table counts: it may have left and returned while the switch was stopped.
	hasArrived := !wasLocal || knownPrevious != previous.TunnelAddress

	var mirrored *session
	for _, current := range slices.Clone(r.sessions[portID]) {
		if current.isMirroring {
			mirrored = current
		}
		current.updatePeer(other, previous)
	}
	// The guest may have sent through the other host before a migration was aborted.
	isAborted := mirrored != nil && !mirrored.isMirroring && !mirrored.isPeerEarlier
	if isAborted || hasArrived && mirrored == nil && (hasPrevious || isTarget) {
		r.forgetWindows(portID)
	}
	if isUsable(other) {
		r.getSession(portID, other).startMirroring(isTarget)
	}
	if hasArrived && !isTarget && isUsable(previous) {
		pulling := r.getSession(portID, previous)
		pulling.startPull(pulling != mirrored || pulling.isPeerEarlier) // The target of an aborted migration is not earlier.
	}
}

func (r *Replicator) forgetWindows(portID uint64) {
	r.running.Go(func() { r.config.Connections.ForgetWindows(portID) })
}

func isUsable(binding flowtable.Binding) bool {
	return binding.TunnelAddress.IsValid() && !binding.Fenced
}

func (r *Replicator) recordDeparture(portID uint64) {
	now := time.Now()
	if now.Sub(r.prunedAt) > pullTimeout {
		maps.DeleteFunc(r.departureTimes, func(_ uint64, departedAt time.Time) bool { return now.Sub(departedAt) > pullTimeout })
		r.prunedAt = now
	}
	if previousHost := r.previousHosts[portID]; previousHost.IsValid() {
		r.running.Go(func() { r.announceDeparture(portID, netio.NewAddress(previousHost), now) })
	}
	delete(r.previousHosts, portID)
	r.departureTimes[portID] = now
	for _, current := range r.sessions[portID] {
		current.handleDeparture()
	}
}

// Replicate queues a new or changed entry for the other hosts of both of its ports. guestPortID is
// the local port that sent the packet which changed it, or 0. Replicate does not block.
func (r *Replicator) Replicate(entry *conntrack.Entry, guestPortID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, portID := range [...]uint64{entry.SourcePortID, entry.DestinationPortID} {
		for _, current := range r.sessions[portID] {
			if current.isMirroring {
				current.queueUpdate(update{*entry, portID == guestPortID})
			}
		}
	}
}

func (r *Replicator) findSession(portID uint64, peerIP [4]byte) *session {
	for _, current := range r.sessions[portID] {
		if current.peer.IP == peerIP {
			return current
		}
	}
	return nil
}

// getSession finds or starts the session with the host of binding.
func (r *Replicator) getSession(portID uint64, binding flowtable.Binding) *session {
	peer := netio.NewAddress(binding.TunnelAddress)
	current := r.findSession(portID, peer.IP)
	if current != nil && current.peer != peer {
		current.end()
		current = nil
	}
	if current == nil {
		current = startSession(r, portID, peer)
	}
	current.isPeerPrivileged = binding.HasPrivilegedTunnelPort
	return current
}

func (r *Replicator) isLocal(portID uint64) bool {
	_, found := r.previousHosts[portID]
	return found
}

// releaseEntries removes the entries of a port that left, which would be stale if it returned.
// It keeps those that the port at their other end needs.
func (r *Replicator) releaseEntries(portID uint64) {
	r.mutex.Lock()
	delete(r.departureTimes, portID)
	r.mutex.Unlock()
	r.config.Connections.RemoveEntries(portID, func(key *conntrack.Key) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return !r.needsEntries(key.SourcePortID) && !r.needsEntries(key.DestinationPortID)
	})
}

func (r *Replicator) needsEntries(portID uint64) bool {
	_, awaitsPull := r.departureTimes[portID]
	return awaitsPull || r.isLocal(portID)
}

// GetInitiatorTenantID returns the tenant that table gives for the source of key, or conntrack.UnknownTenantID.
func GetInitiatorTenantID(table *flowtable.Table, key *conntrack.Key) uint64 {
	source, found := table.GetLocalEndpoint(key.SourcePortID)
	if !found {
		destination, _ := table.GetLocalEndpoint(key.DestinationPortID)
		source, _ = table.FindEndpoint(destination.NetworkID, key.SourceIP.ToAddr())
	}
	if source.PortID != key.SourcePortID {
		return conntrack.UnknownTenantID
	}
	return table.GetTenantID(source.NetworkID)
}
