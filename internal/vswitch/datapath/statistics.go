package datapath

import (
	"fmt"
	"slices"
	"sync"

	"norvale.example/fabric/internal/wire/flowtable"
)

// A counter is an index of counterValues.
type counter uint8

const (
	receivedPackets counter = iota
	deliveredPackets
	tunneledPackets
	localReplies
	cacheHits
	cacheMisses
	unansweredProbes
	flowLogRecords
	unloggedPackets
	// firstDrop starts one counter per flowtable.DropReason. Those of newDropCounter follow.
	firstDrop

	maxCounterCount = 64
)

type counterValues [maxCounterCount]uint64

var counterNames = listFixedCounterNames()

var (
	dropMalformedFrame = newDropCounter("malformed_frame")
	dropInvalidOffload = newDropCounter("invalid_offload")
	dropIPv6           = newDropCounter("unsupported_ipv6")
	dropVLAN           = newDropCounter("unsupported_vlan")
	dropEtherType      = newDropCounter("unsupported_ethertype")
	dropUnansweredARP  = newDropCounter("unanswered_arp")
	dropPortDetached   = newDropCounter("port_detached")
	dropSendFailed     = newDropCounter("send_failed")
	dropOverload       = newDropCounter("overload")
	dropQdisc          = newDropCounter("qdisc")
	dropSocketQueue    = newDropCounter("socket_queue")
)

func listFixedCounterNames() []string {
	names := []string{
		receivedPackets:  "received_packets",
		deliveredPackets: "delivered_packets",
		tunneledPackets:  "tunneled_packets",
		localReplies:     "local_replies",
		cacheHits:        "cache_hits",
		unansweredProbes: "unanswered_probes",
		cacheMisses:      "cache_misses",
		flowLogRecords:   "flow_log_records",
		unloggedPackets:  "unlogged_packets",
	}
	for reason := range flowtable.DropReasonCount {
		names = append(names, reason.String())
	}
	return names
}

// newDropCounter registers a drop reason. Only the initializer of a package variable may call it.
func newDropCounter(reason string) counter {
	if len(counterNames) == maxCounterCount || slices.Contains(counterNames, reason) {
		panic(fmt.Sprintf("drop reason %q is a duplicate or exceeds maxCounterCount=%d", reason, maxCounterCount))
	}
	counterNames = append(counterNames, reason)
	return counter(len(counterNames) - 1)
}

// counters belong to one worker, which updates them without synchronization and publishes a copy per batch.
type counters struct {
	current counterValues

	mutex           sync.Mutex
	published       counterValues
	cachedFlowCount int
}

func (c *counters) add(index counter, amount int) { c.current[index] += uint64(amount) }

func (c *counters) addTableDrop(reason flowtable.DropReason) {
	c.add(firstDrop+counter(reason), 1)
}

func (c *counters) publish(cachedFlowCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.published, c.cachedFlowCount = c.current, cachedFlowCount
}

// addPublished adds the published counters to totals.
func (c *counters) addPublished(totals *counterValues) (cachedFlowCount int) {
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
	// PendingDeviceVersion is tap.Manager.GetPendingVersion.
	PendingDeviceVersion uint64
}

// GetStatistics returns the totals of all completed batches.
func (d *Datapath) GetStatistics() Statistics {
	statistics := Statistics{Counters: make(map[string]uint64), Drops: make(map[string]uint64)}
	var totals counterValues
	totals[dropSocketQueue], totals[dropQdisc] = d.countSocketDrops(), d.underlay.CountQdiscDrops()
	totals[unansweredProbes] = d.underlay.Prober.CountUnansweredProbes()
	if d.gatewayManager != nil {
		totals[dropGatewayQueue] = d.gatewayManager.CountQueueDrops()
	}
	logged := d.flowLog.GetStatistics()
	totals[flowLogRecords], totals[unloggedPackets] = logged.RecordCount, logged.LostPacketCount
	if d.taps != nil && d.publisher.hasTable() {
		statistics.PendingDeviceVersion = d.taps.GetPendingVersion()
		statistics.Counters["opened_devices"] = d.taps.CountOpenedDevices()
	}
	d.services.AddCounters(statistics.Counters)
	d.addTrackingStatistics(&statistics, &totals)
	for _, current := range d.workers {
		statistics.CachedFlowCount += current.counters.addPublished(&totals)
	}
	for index, name := range counterNames {
		if counter(index) < firstDrop {
			statistics.Counters[name] = totals[index]
		} else if totals[index] > 0 {
			statistics.Drops[name] = totals[index]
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
	for _, socket := range slices.Concat(d.underlay.ReceiveSockets, d.syntheticSockets) {
		dropCount += uint64(socket.GetQueueState().DropCount)
	}
	return dropCount
}
