// Package migration makes a port's connection entries follow it to another host.
//
// During a live migration the two hosts mirror the entries: each sends all of them, and then every new entry and
// state change. A host that gets a port also pulls the entries from the port's previous host, which then removes
// them, and from any earlier host from which nobody has pulled them. Messages travel as Geneve control packets and are retransmitted until acknowledged, so either host may
// apply a change first.
//
// A host imports only entries of a port that it has or has just had, and only from that port's other or former
// hosts, unless they are fenced. An entry is never a verdict, so it cannot admit traffic that the receiver's
// table denies in both directions.
//
// A host sends entries only to an unfenced host to which its table binds the port. If the port has left and the table does not
// say where it went, or if the controller is unreachable, it also answers a request with the controller's grant of a later
// version than it knows.
package migration

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// gracePeriod lets a transfer finish after its cause has ended.
	gracePeriod = 30 * time.Second
	// relayPeriod lets a pull finish after the port has moved on. The table then no longer says whether the peer is fenced.
	relayPeriod = 2 * time.Second
	// pullTimeout is about as long as a guest's TCP retransmits.
	pullTimeout = 15 * time.Minute
	// maxImportDelay is the longest silence of a peer after which its TCP entries are still taken as current.
	maxImportDelay = 2 * time.Second
)

// Config configures a Replicator.
type Config struct {
	Connections *conntrack.Table
	ClusterID   uint64
	// StoredTable is the previous process's last table. It is nil or has version 0 if that is unknown.
	StoredTable *flowtable.Table
	// TunnelAddress is where this host receives.
	TunnelAddress netio.Address
	// If Membership is nil, this host obtains no grant, and answers only the requesters that its table confirms.
	Membership *Membership
	// HasPrivilegedTunnelPort makes this host require such a source port of the requesters that its table does not confirm.
	HasPrivilegedTunnelPort bool
	GetTime                 func() conntrack.Seconds
	// Send sends a control message about portID. It must be safe for concurrent use.
	Send func(peer netio.Address, portID uint64, message []byte)
	// Probe finds the device on which the packets of peer arrive. It must be safe for concurrent use, and must not block.
	Probe func(peer netio.Address)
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
	// arrivals has every local port.
	arrivals map[uint64]arrival
	// departures has the ports that left within pullTimeout. watchDepartures runs if isWatching.
	departures map[uint64]*departure
	isWatching bool
	// deliveries has the local and departed ports whose entries another host has pulled.
	deliveries map[uint64]delivery
	// storedPairs has, as sources, the ends for which the connection file's entries were held, until the first table.
	storedPairs map[conntrack.Key]bool
	// retainedEntryCount is the number of entries in handovers.
	handovers          map[uint64]*handover
	retainedEntryCount int
	// tombstoneCount is the number of connections in tombstones.
	tombstones     map[uint64]*portTombstones
	tombstoneCount int
	// verifyRequests runs while unverifiedRequests is not empty.
	unverifiedRequests []request
	// unconfirmedRequests await ConfirmGrantee, the oldest first.
	unconfirmedRequests []request
	isClosed            bool
}

// An arrival identifies one stay of a port on this host.
type arrival struct {
	networkID, moveCount uint64
	previousHost         netip.AddrPort
}

// NewReplicator returns a Replicator with no sessions.
func NewReplicator(config Config) *Replicator {
	return &Replicator{
		config: config, sessions: make(map[uint64][]*session), handovers: make(map[uint64]*handover), closed: make(chan struct{}),
		arrivals: make(map[uint64]arrival), departures: make(map[uint64]*departure), deliveries: make(map[uint64]delivery),
		storedPairs: config.Connections.ListHeldEnds(config.GetTime()), tombstones: make(map[uint64]*portTombstones),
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

// UpdatePorts starts and ends sessions according to table, which is already in force. Calls must not be concurrent.
func (r *Replicator) UpdatePorts(table *flowtable.Table, changedPortIDs []uint64) {
	r.markOutdatedEntries(table, changedPortIDs)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousTable := r.table
	r.table = table
	for _, portID := range changedPortIDs {
		if endpoint, isLocal := table.GetLocalEndpoint(portID); isLocal {
			r.updateLocalPort(&endpoint)
		} else {
			r.recordDeparture(portID, previousTable.Version())
		}
	}
	r.restoreDepartures()
}

// markOutdatedEntries handles the entries that stayed here while their port was on another host. It precedes the port's first import.
func (r *Replicator) markOutdatedEntries(table *flowtable.Table, changedPortIDs []uint64) {
	r.mutex.Lock()
	previousTable := cmp.Or(r.table, r.config.StoredTable)
	hasReturned, hasMissedDeparture := make(map[uint64]bool), make(map[uint64]bool)
	// Only the guest's host tracks a reset that is dropped. A stopped target misses the mirrored close too.
	mayHaveUnseenResets := make(map[uint64]bool)
	for _, portID := range changedPortIDs {
		endpoint, isLocal := table.GetLocalEndpoint(portID)
		_, hasPrevious := endpoint.GetPreviousBinding()
		moveCount, _ := endpoint.GetMoves()
		isSource := endpoint.Bindings[0].HostID == table.HostID()
		hasMissedMoves := r.hasMissedMoves(portID, moveCount) // The table omits a previous host that is decommissioned.
		if previousTable == nil || !isLocal || !hasPrevious && !hasMissedMoves && isSource {
			continue
		}
		known, wasLocal := previousTable.GetLocalEndpoint(portID)
		knownMoveCount, _ := known.GetMoves()
		wasSource := wasLocal && known.Bindings[0].HostID == table.HostID()
		if wasSource && moveCount != knownMoveCount {
			hasMissedDeparture[portID] = true
		} else if !wasLocal && (r.table == nil || r.needsEntries(portID)) {
			hasReturned[portID] = true
		}
		// A target cannot tell that it missed an abort and a new migration, so the pull at the completion must confirm its copies.
		if !wasLocal || hasMissedMoves || !wasSource && (r.table == nil || isSource) {
			mayHaveUnseenResets[portID] = true
			r.config.Connections.SetPortHeld(portID, true) // A responder's copy that arrives during MarkUnverified must confirm no entry.
		}
	}
	r.mutex.Unlock()
	if len(mayHaveUnseenResets)+len(hasMissedDeparture) == 0 {
		return
	}
	// This host saw the segments of a connection whose other end stayed, unless it dropped them by an outdated table.
	hasUnseenSegments := func(portID, otherPortID uint64) bool {
		if !hasReturned[portID] {
			return hasMissedDeparture[portID]
		}
		_, hasOtherStayed := previousTable.GetLocalEndpoint(otherPortID)
		return !hasOtherStayed
	}
	r.config.Connections.MarkUnverified(func(key *conntrack.Key) bool {
		if key.Protocol != packet.ProtocolTCP {
			return hasMissedDeparture[key.SourcePortID] // This host took the guest's reply for a request.
		}
		return mayHaveUnseenResets[key.SourcePortID] ||
			hasUnseenSegments(key.SourcePortID, key.DestinationPortID) || hasUnseenSegments(key.DestinationPortID, key.SourcePortID)
	})
}

// mayHaveRunBeforeRestart reports whether the first table is being applied, and the previous process may have had portID.
func (r *Replicator) mayHaveRunBeforeRestart(portID uint64) bool {
	if r.storedPairs == nil || r.config.StoredTable == nil {
		return false
	}
	_, wasLocal := r.config.StoredTable.GetLocalEndpoint(portID)
	return wasLocal || r.config.StoredTable.Version() == 0
}

func (r *Replicator) updateLocalPort(endpoint *flowtable.Endpoint) {
	portID := endpoint.ID
	previous, hasPrevious := endpoint.GetPreviousBinding()
	isTarget := endpoint.Bindings[0].HostID != r.table.HostID()
	other := endpoint.Bindings[1] // It is zero unless the port is migrating.
	if isTarget {
		other = endpoint.Bindings[0]
	}
	moveCount, earlier := endpoint.GetMoves()
	known, wasLocal := r.arrivals[portID]
	r.arrivals[portID] = arrival{endpoint.NetworkID, moveCount, previous.TunnelAddress}
	r.updateHeldPort(portID)
	// Only a port that has been bound before can have entries. restoreDepartures covers the ports of the first table.
	if !wasLocal && r.storedPairs == nil && (hasPrevious || isTarget || moveCount > 0 || r.departures[portID] != nil) {
		r.storeHeldEnds(portID)
	}
	delete(r.departures, portID)
	if !hasPrevious {
		r.reclaimHandover(portID) // Its recipient never had the port, or is decommissioned.
	}
	r.removeHandover(portID)
	// Every port of the first table counts: it may have left and returned while the switch was stopped.
	hasArrived := !wasLocal || known != r.arrivals[portID]
	if hasArrived || isUsable(other) {
		delete(r.deliveries, portID)
	}

	var mirrored *session
	for _, current := range slices.Clone(r.sessions[portID]) {
		if current.isMirroring {
			mirrored = current
		}
		current.updatePeer(other, current.selectFormerBinding(previous, earlier))
	}
	// During a migration, the guest may have sent through the other host.
	hasMigrationEnded := mirrored != nil && !mirrored.isMirroring
	if hasMigrationEnded || hasArrived && (hasPrevious || isTarget || len(earlier) > 0) {
		r.forgetWindows(portID)
	}
	if isUsable(other) {
		r.getSession(portID, other).startMirroring(isTarget)
	}
	if hasArrived && !isTarget && isUsable(previous) {
		pulling := r.getSession(portID, previous)
		// The target of an aborted migration is not earlier, unless the port has left this host meanwhile.
		pulling.startPull(pulling != mirrored || pulling.isPeerEarlier || known.moveCount != moveCount)
		if pulling != mirrored || !pulling.lateTime.IsZero() {
			pulling.lateTime = time.Now().Add(maxImportDelay)
		}
	}
	if hasArrived && !isTarget {
		r.pullFromEarlierHosts(portID, earlier)
	}
	if r.mayHaveRunBeforeRestart(portID) {
		for _, current := range r.sessions[portID] {
			current.lateTime = time.Time{} // The tombstones are lost.
		}
	}
	if isTarget || hasArrived || hasMigrationEnded {
		r.config.Connections.BeginHistory(portID, isTarget, r.config.GetTime())
		r.completeHistory(portID)
	}
}

// completeHistory tells the connection table if every former host of a local port has sent its entries.
func (r *Replicator) completeHistory(portID uint64) {
	endpoint, isLocal := r.table.GetLocalEndpoint(portID)
	if !isLocal || endpoint.Bindings[0].HostID != r.table.HostID() {
		return
	}
	previous, hasPrevious := endpoint.GetPreviousBinding()
	moveCount, former := endpoint.GetMoves()
	if hasPrevious || moveCount > 0 {
		former = append(former, previous) // It is zero if that host is decommissioned.
	}
	if !slices.ContainsFunc(former, func(binding flowtable.Binding) bool { return !isUsable(binding) }) && !r.isPulling(portID) {
		r.config.Connections.CompleteHistory(portID)
	}
}

func (r *Replicator) isPulling(portID uint64) bool {
	return slices.ContainsFunc(r.sessions[portID], func(s *session) bool { return s.isPulling })
}

// pullFromEarlierHosts asks for the entries that stayed behind because the port moved on before a pull.
func (r *Replicator) pullFromEarlierHosts(portID uint64, earlier []flowtable.Binding) {
	for _, binding := range earlier {
		if !isUsable(binding) {
			continue
		}
		if pulling := r.getSession(portID, binding); !pulling.isMirroring {
			pulling.startPull(true)
			pulling.isFallback, pulling.lateTime = true, time.Time{}
		}
	}
}

func (r *Replicator) forgetWindows(portID uint64) {
	r.running.Go(func() { r.config.Connections.ForgetWindows(portID) })
}

func isUsable(binding flowtable.Binding) bool {
	return binding.TunnelAddress.IsValid() && !binding.Fenced
}

// Replicate queues a new or changed entry for the other hosts of both of its ports. guestPortID is
// the local port that sent the packet which changed it, or 0. Replicate does not block.
func (r *Replicator) Replicate(entry *conntrack.Entry, guestPortID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, portID := range [...]uint64{entry.SourcePortID, entry.DestinationPortID} {
		r.recordTombstone(portID, entry)
		for _, current := range r.sessions[portID] {
			if current.isMirroring {
				current.queueUpdate(update{*entry, portID == guestPortID, r.config.GetTime()})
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
	_, found := r.arrivals[portID]
	return found
}

// GetInitiatorTenantID returns the tenant that table gives for the source of key, or conntrack.UnknownTenantID.
// A connection from outside is charged to the tenant of its destination.
func GetInitiatorTenantID(table *flowtable.Table, key *conntrack.Key) uint64 {
	source, found := table.GetLocalEndpoint(key.SourcePortID)
	if !found {
		destination, _ := table.GetLocalEndpoint(key.DestinationPortID)
		if flowtable.IsOutsideID(key.SourcePortID) {
			return table.GetTenantID(destination.NetworkID)
		}
		source, _ = table.FindSender(key.DestinationPortID, key.SourcePortID, key.SourceIP.ToAddr())
	}
	if source.ID != key.SourcePortID {
		return conntrack.UnknownTenantID
	}
	return table.GetTenantID(source.NetworkID)
}
