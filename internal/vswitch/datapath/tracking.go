package datapath

import (
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/fragment"
	"norvale.example/fabric/internal/vswitch/datapath/migration"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

var (
	dropUnexpectedControl = newDropCounter("unexpected_control")
	dropOrphanFragment    = newDropCounter("orphan_fragment")
)

// trackingState is the part of a Datapath that tracks connections and fragments. All workers share it.
type trackingState struct {
	connections *conntrack.Table
	fragments   fragment.Tracker
	replicator  *migration.Replicator
}

// workerTracking is the part of a worker that tracking uses.
type workerTracking struct {
	now conntrack.Seconds
}

func (d *Datapath) openConnections() (err error) {
	config := conntrack.Config{Path: d.config.ConnectionFile, Capacity: connectionCapacity, PortLimit: portConnectionLimit}
	d.connections, err = conntrack.Open(config)
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EFBIG) {
		// A switch with a full disk must still forward.
		d.config.Logger.Error("connections will not survive a restart", "error", err)
		config.Path = ""
		d.connections, err = conntrack.Open(config)
	}
	d.replicator = migration.NewReplicator(d.connections, conntrack.Now, d.sendControlMessage)
	return err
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
	for _, portID := range changedPortIDs {
		d.replicator.UpdatePort(table, portID)
	}
}

// addTrackingStatistics adds the counts that no worker holds.
func (d *Datapath) addTrackingStatistics(statistics *Statistics, totals *counterValues) {
	statistics.ConnectionCount = d.connections.Len()
	totals[dropOrphanFragment] += d.fragments.GetDiscardCount(conntrack.Now())
}

// beginTracking runs at the start of each batch.
func (w *worker) beginTracking() {
	w.now = conntrack.Now()
}

// handleControlMessage handles a message about portID from the switch at source.
func (w *worker) handleControlMessage(source netio.Address, portID uint64, message []byte) {
	if !w.datapath.replicator.HandleMessage(source.IP, portID, message) {
		w.counters.add(dropUnexpectedControl, 1)
	}
}

// trackFrame is the policy stage of a frame that has a path. It calls applyActions for each frame that passes.
func (w *worker) trackFrame(f *frame, result *flowcache.Result) {
	if f.header.IsFragment() {
		w.processFragment(f, result)
	} else {
		w.applyPolicy(f, result)
	}
}

// processFragment handles a fragment whose source identity is verified, so that it uses only its own port's quota.
func (w *worker) processFragment(f *frame, result *flowcache.Result) {
	tracker := &w.datapath.fragments
	if f.header.FragmentOffset > 0 {
		if tracker.AddLater(f.origin, &f.header, f.data, w.now) {
			w.applyPolicy(f, w.lookUpFlow(f, &f.header.Tuple))
		}
		return
	}
	w.applyPolicy(f, result)
	for _, held := range tracker.AddFirst(f.origin, &f.header, w.now) {
		w.processFrame(&frame{data: held, origin: f.origin})
	}
}

// applyPolicy combines the stateless verdicts with connection state, and forwards or drops f.
func (w *worker) applyPolicy(f *frame, result *flowcache.Result) {
	tracked := conntrack.Packet{
		Key:      conntrack.Key{SourcePortID: f.origin.SourcePortID, DestinationPortID: result.DestinationPortID, Tuple: f.header.Tuple},
		TCPFlags: f.header.TCPFlags, ICMPType: f.header.ICMPType,
		IsAllowed: result.Drop == flowtable.DropNone, IsReverseAllowed: result.IsReverseAllowed,
	}
	var entry conntrack.Entry
	passes, isChanged := w.datapath.connections.Track(&tracked, w.now, &entry)
	if isChanged && result.IsMigrating {
		w.datapath.replicator.Replicate(&entry)
	}
	if !passes && f.header.IsICMPError() {
		saved := *result // The next lookup may evict the entry.
		result, passes = &saved, w.isRelatedError(f)
	}
	if passes {
		w.applyActions(f, result)
	} else {
		w.counters.addTableDrop(result.Drop)
	}
}

// isRelatedError reports whether f quotes a packet that its destination sent to
// its source on a tracked connection that the current table allows.
func (w *worker) isRelatedError(f *frame) bool {
	quoted, ok := f.header.ParseQuoted(f.data)
	if !ok || quoted.SourceIP != f.header.DestinationIP || quoted.DestinationIP != f.header.SourceIP {
		return false
	}
	tuple := quoted.Reverse()
	result := w.lookUpFlow(f, &tuple)
	key := conntrack.Key{SourcePortID: f.origin.SourcePortID, DestinationPortID: result.DestinationPortID, Tuple: tuple}
	return result.IsReverseAllowed && w.datapath.connections.Contains(key.Reverse(), w.now) ||
		result.Drop == flowtable.DropNone && w.datapath.connections.Contains(key, w.now)
}

// A Connection is an entry of the connection table. Both ports of an ICMP echo are its identifier.
type Connection struct {
	InitiatorPortID, ResponderPortID uint64
	Protocol                         uint8
	Initiator, Responder             netip.AddrPort
	// State is "unreplied", "established" or "closed".
	State     string
	ExpiresIn time.Duration
}

// ListConnections returns at most limit connections of portID, or of all ports if portID is 0.
func (d *Datapath) ListConnections(portID uint64, limit int) []Connection {
	var connections []Connection
	for entry := range d.connections.Scan(portID, conntrack.Now()) {
		if len(connections) >= limit {
			break
		}
		connections = append(connections, Connection{
			InitiatorPortID: entry.SourcePortID,
			ResponderPortID: entry.DestinationPortID,
			Protocol:        entry.Protocol,
			Initiator:       netip.AddrPortFrom(netip.AddrFrom4(entry.SourceIP), entry.SourcePort),
			Responder:       netip.AddrPortFrom(netip.AddrFrom4(entry.DestinationIP), entry.DestinationPort),
			State:           entry.State.String(),
			ExpiresIn:       time.Duration(entry.ExpiresIn) * time.Second,
		})
	}
	return connections
}
