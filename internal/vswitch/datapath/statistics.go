package datapath

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/wire/flowtable"
)

type counter int

const (
	receivedPackets counter = iota
	deliveredPackets
	tunneledPackets
	localReplies
	cacheHits
	cacheMisses

	dropMalformedFrame
	dropMalformedTunnel
	dropMalformedSynthetic
	dropUnknownSyntheticPeer
	dropUnexpectedControl
	dropInvalidOffload
	dropIPv6
	dropVLAN
	dropEtherType
	dropUnansweredARP
	dropExceedsMTU
	dropPortDetached
	dropSendFailed
	dropOverload
	dropSocketQueue
	dropOrphanFragment
	// firstTableDrop is followed by one counter per flowtable.DropReason.
	firstTableDrop

	firstDrop    = dropMalformedFrame
	counterCount = firstTableDrop + counter(flowtable.DropReasonCount)
)

var counterNames = [firstTableDrop]string{
	receivedPackets:          "received_packets",
	deliveredPackets:         "delivered_packets",
	tunneledPackets:          "tunneled_packets",
	localReplies:             "local_replies",
	cacheHits:                "cache_hits",
	cacheMisses:              "cache_misses",
	dropMalformedFrame:       "malformed_frame",
	dropMalformedTunnel:      "malformed_tunnel",
	dropMalformedSynthetic:   "malformed_synthetic",
	dropUnknownSyntheticPeer: "unknown_synthetic_peer",
	dropUnexpectedControl:    "unexpected_control",
	dropInvalidOffload:       "invalid_offload",
	dropIPv6:                 "unsupported_ipv6",
	dropVLAN:                 "unsupported_vlan",
	dropEtherType:            "unsupported_ethertype",
	dropUnansweredARP:        "unanswered_arp",
	dropExceedsMTU:           "exceeds_mtu",
	dropPortDetached:         "port_detached",
	dropSendFailed:           "send_failed",
	dropOverload:             "overload",
	dropSocketQueue:          "socket_queue",
	dropOrphanFragment:       "orphan_fragment",
}

func (c counter) String() string {
	if c >= firstTableDrop {
		return flowtable.DropReason(c - firstTableDrop).String()
	}
	return counterNames[c]
}

// counters belong to one worker, which updates them without synchronization and publishes a copy per batch.
type counters struct {
	current [counterCount]uint64

	mutex           sync.Mutex
	published       [counterCount]uint64
	cachedFlowCount int
}

func (c *counters) add(index counter, amount int) { c.current[index] += uint64(amount) }

func (c *counters) addTableDrop(reason flowtable.DropReason) {
	c.add(firstTableDrop+counter(reason), 1)
}

func (c *counters) publish(cachedFlowCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.published, c.cachedFlowCount = c.current, cachedFlowCount
}

// addPublished adds the published counters to totals.
func (c *counters) addPublished(totals *[counterCount]uint64) (cachedFlowCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, value := range c.published {
		totals[index] += value
	}
	return c.cachedFlowCount
}

// Statistics has the totals since New.
type Statistics struct {
	Counters map[string]uint64
	// Drops counts dropped packets by reason. It omits zeros.
	Drops                            map[string]uint64
	CachedFlowCount, ConnectionCount int
}

// GetStatistics returns the totals of all completed batches.
func (d *Datapath) GetStatistics() Statistics {
	statistics := Statistics{Counters: make(map[string]uint64), Drops: make(map[string]uint64), ConnectionCount: d.connections.Len()}
	totals := [counterCount]uint64{
		dropSocketQueue:    d.countSocketDrops(),
		dropOrphanFragment: d.fragments.GetDiscardCount(conntrack.Now()),
	}
	for _, current := range d.workers {
		statistics.CachedFlowCount += current.counters.addPublished(&totals)
	}
	for index := range counterCount {
		if index < firstDrop {
			statistics.Counters[index.String()] = totals[index]
		} else if totals[index] > 0 {
			statistics.Drops[index.String()] = totals[index]
		}
	}
	return statistics
}

func (d *Datapath) countSocketDrops() (dropCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return 0
	}
	for _, socket := range slices.Concat(d.tunnelSockets, d.syntheticSockets) {
		dropCount += uint64(socket.GetQueueState().DropCount)
	}
	return dropCount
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
