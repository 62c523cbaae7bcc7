package datapath

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/fragment"
	"norvale.example/fabric/internal/vswitch/datapath/migration"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

// trackingState is the part of a Datapath that tracks connections and fragments. All workers share it.
type trackingState struct {
	connections *conntrack.Table
	fragments   fragment.Tracker
	// unlocatedFragments has those in packet.StageUnlocated, which may belong to any port of their shared address.
	unlocatedFragments fragment.Tracker
	replicator         *migration.Replicator
	hasAssignedTenants bool
	// limitedPortIDs has the local ports with a limit of concurrent connections. It is guarded by Datapath.mutex.
	limitedPortIDs map[uint64]bool
	// pathsChanged requests exemptUnreachableEntries. A port that reaches its limit does so too.
	pathsChanged chan struct{}
}

// openConnections never fails: a switch with an unusable connection file must still forward.
func (d *Datapath) openConnections() error {
	d.limitedPortIDs, d.pathsChanged = make(map[uint64]bool), make(chan struct{}, 1)
	d.connections = conntrack.Open(conntrack.Config{
		Path: d.config.ConnectionFile, ClusterID: d.config.ClusterID, DiscardFormat1: !d.config.HasStoredTable,
		Capacity: connectionCapacity, PortLimit: portConnectionLimit,
	})
	if err := d.CheckConnectionFile(); err != nil {
		d.config.Logger.Error("connections will not survive a restart", "error", err)
	}
	d.replicator = migration.NewReplicator(migration.Config{
		Connections: d.connections, ClusterID: d.config.ClusterID, Membership: d.config.Membership, StoredTable: d.config.StoredTable,
		TunnelAddress: netio.NewAddress(d.config.TunnelAddress), HasPrivilegedTunnelPort: d.config.HasPrivilegedTunnelPort(),
		GetTime: conntrack.Now, Send: d.sendControlMessage, Probe: d.underlay.ProbePeer,
	})
	return nil
}

// CheckConnectionFile returns an error if connections will not survive a restart although Config.ConnectionFile is set.
func (d *Datapath) CheckConnectionFile() error { return d.connections.CheckFile() }

// HandleGrant takes the answer to migration.Membership.RequestGrant.
func (d *Datapath) HandleGrant(portID uint64, grant pki.Grant) {
	d.replicator.HandleGrant(portID, grant)
}

// ConfirmGrantee takes the answer to migration.Membership.CheckGrantee.
func (d *Datapath) ConfirmGrantee(portID uint64, tunnelAddress netip.AddrPort) {
	d.replicator.ConfirmGrantee(portID, tunnelAddress)
}

func (d *Datapath) closeConnections() error {
	if d.connections == nil {
		return nil
	}
	d.replicator.Close()
	return d.connections.Close()
}

// updateTracking runs in Publish, once table is in force.
func (d *Datapath) updateTracking(table *flowtable.Table, changedPortIDs []uint64) {
	if !d.hasAssignedTenants && len(changedPortIDs) > 0 {
		d.connections.AssignTenants(func(key *conntrack.Key) uint64 { return migration.GetInitiatorTenantID(table, key) })
		d.hasAssignedTenants = true
	}
	for _, portID := range changedPortIDs {
		endpoint, _ := table.GetLocalEndpoint(portID) // A port that left has no limits.
		limits := endpoint.GetLimits()
		delete(d.limitedPortIDs, portID)
		if limits.ConcurrentConnections > 0 {
			d.limitedPortIDs[portID] = true
		}
		d.connections.SetLimits(portID, conntrack.Limits{
			NewConnectionsPerSecond: limits.NewConnectionsPerSecond, ConcurrentConnections: limits.ConcurrentConnections,
		})
	}
	d.replicator.UpdatePorts(table, changedPortIDs)
	if len(d.limitedPortIDs) > 0 {
		daemon.SendSignal(d.pathsChanged)
	}
}

// exemptUnreachableEntries keeps a peer that is deleted, disabled, unbound or unpeered from using up a port's concurrent connections.
// It also exempts the entries of an address that the port no longer has, and those that only the peer has left open.
func (d *Datapath) exemptUnreachableEntries() {
	d.mutex.Lock()
	table, portIDs := d.publisher.getTable(), slices.Collect(maps.Keys(d.limitedPortIDs))
	d.mutex.Unlock()
	for _, portID := range portIDs {
		source, _ := table.GetLocalEndpoint(portID)
		d.connections.MarkOrphanedEntries(portID, conntrack.Now())
		pathExists := make(map[conntrack.Key]bool)
		d.connections.ExemptEntries(portID, func(key *conntrack.Key) bool {
			if flowtable.IsOutsideID(key.DestinationPortID) {
				return table.GetOutsideID(&source, key.SourceIP.ToAddr()) != key.DestinationPortID
			}
			path := conntrack.Key{DestinationPortID: key.DestinationPortID, SourceIP: key.SourceIP, DestinationIP: key.DestinationIP}
			exists, isKnown := pathExists[path]
			if !isKnown {
				exists = table.HasPath(&source, key.SourceIP.ToAddr(), key.DestinationPortID, key.DestinationIP.ToAddr())
				pathExists[path] = exists
			}
			return !exists
		})
	}
}

// addTrackingStatistics adds the counts that no worker holds.
func (d *Datapath) addTrackingStatistics(statistics *Statistics, totals *counterValues) {
	statistics.ConnectionCount = d.connections.Len()
	totals[dropOrphanFragment] += d.fragments.GetDiscardCount(conntrack.Now()) + d.unlocatedFragments.GetDiscardCount(conntrack.Now())
}

// A Connection is an entry of the connection table. Both ports of an ICMP echo are its identifier.
type Connection struct {
	// The port id of an outside end is 0.
	InitiatorPortID, ResponderPortID uint64
	// PublicPort replaces the port of Initiator on a shared address.
	PublicPort           uint16
	Protocol             uint8
	Initiator, Responder netip.AddrPort
	// State is "unreplied", "established", "unconfirmed", "cut" or "closed". TCPState is empty for other protocols.
	State, TCPState string
	ExpiresIn       time.Duration
}

// ListConnections returns at most limit connections of portID, or of all ports if portID is 0.
func (d *Datapath) ListConnections(portID uint64, limit int) []Connection {
	var connections []Connection
	for entry := range d.connections.Scan(portID, conntrack.Now()) {
		if len(connections) >= limit {
			break
		}
		connections = append(connections, Connection{
			InitiatorPortID: omitOutsideID(entry.SourcePortID),
			ResponderPortID: omitOutsideID(entry.DestinationPortID),
			PublicPort:      entry.PublicPort,
			Protocol:        entry.Protocol,
			Initiator:       netip.AddrPortFrom(entry.SourceIP.ToAddr(), entry.SourcePort),
			Responder:       netip.AddrPortFrom(entry.DestinationIP.ToAddr(), entry.DestinationPort),
			State:           entry.GetState(),
			TCPState:        entry.TCPState.String(),
			ExpiresIn:       time.Duration(entry.ExpiresIn) * time.Second,
		})
	}
	return connections
}

func omitOutsideID(id uint64) uint64 {
	if flowtable.IsOutsideID(id) {
		return 0
	}
	return id
}
