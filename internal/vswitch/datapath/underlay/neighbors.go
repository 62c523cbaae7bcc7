package underlay

import (
	"maps"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const (
	// A backlog of a quarter of the limit that lasts for standingBacklogTime may consist of packets that wait for ARP.
	standingBacklogTime = 5 * time.Millisecond
	// maxCheckCount bounds the neighbor checks of one measurement.
	maxCheckCount = 32
	// An unresolved peer is checked again after recheckSize bytes or recheckInterval, because its packets bypass the budget.
	recheckSize     = 32 << 10
	recheckInterval = 100 * time.Millisecond
	// unresolvedPeerLifetime applies after the last packet to the peer.
	unresolvedPeerLifetime = 10 * time.Minute
)

// A destination includes the source port, because ECMP may select the next hop by it.
type destination struct {
	peer            netio.Address
	sourcePortIndex uint8
}

type unresolvedPeer struct {
	checkedAt time.Duration
	// sentSize is what was sent since checkedAt.
	sentSize int
}

// neighborState keeps the packets for hosts that are down out of an Uplink's backlog. The kernel charges
// them to their socket while they wait for ARP, which takes 3 s, and they would stop all other packets.
type neighborState struct {
	// recentDestinations has those since the last measurement, and uncheckedDestinations the earlier ones that may have packets in the backlog.
	recentDestinations    []destination
	uncheckedDestinations map[destination]bool
	unresolvedPeers       map[netio.Address]*unresolvedPeer
	// checkTime is when a standing backlog causes checks, and pruneTime when unresolvedPeers is next pruned.
	checkTime, pruneTime time.Duration
}

// neighborCheck is the reply to no request, which the peer ignores.
var neighborCheck = packet.Probe{IsReply: true, Length: packet.MinProbeLength}.Encode()

func newNeighborState() neighborState {
	return neighborState{uncheckedDestinations: make(map[destination]bool), unresolvedPeers: make(map[netio.Address]*unresolvedPeer)}
}

func (l *Uplink) awaitsNeighbor(checked destination) bool {
	return l.sourcePorts[checked.sourcePortIndex].AwaitsNeighbor(neighborCheck, checked.peer)
}

// isUnresolved reports whether a frame of frameSize bytes is expected to wait for ARP.
func (l *Uplink) isUnresolved(target destination, frameSize int, now time.Duration) bool {
	state := l.unresolvedPeers[target.peer]
	if state == nil {
		return false
	}
	if state.sentSize += frameSize + messageOverhead; state.sentSize < recheckSize && now-state.checkedAt < recheckInterval {
		return true
	}
	*state = unresolvedPeer{checkedAt: now}
	isUnresolved := l.awaitsNeighbor(target)
	if !isUnresolved {
		delete(l.unresolvedPeers, target.peer)
	}
	return isUnresolved
}

// releaseUnresolvedPackets follows each measurement. If a standing backlog has packets that wait for ARP, it replaces their sockets and returns true.
func (l *Uplink) releaseUnresolvedPackets(backlog int, now time.Duration) (isReleased bool) {
	if backlog < minBacklogLimit/4 {
		clear(l.uncheckedDestinations)
	} else {
		for _, recent := range l.recentDestinations {
			l.uncheckedDestinations[recent] = true
		}
	}
	l.recentDestinations = l.recentDestinations[:0]
	if now >= l.pruneTime {
		maps.DeleteFunc(l.unresolvedPeers, func(_ netio.Address, state *unresolvedPeer) bool { return now-state.checkedAt > unresolvedPeerLifetime })
		l.pruneTime = now + unresolvedPeerLifetime
	}
	if backlog < l.backlogLimit/4 {
		l.checkTime = now + standingBacklogTime
	}
	if now < l.checkTime {
		return false
	}
	isReleased = l.checkDestinations(now)
	if len(l.uncheckedDestinations) == 0 {
		l.checkTime = now + standingBacklogTime
	}
	return isReleased
}

func (l *Uplink) checkDestinations(now time.Duration) (isAnyUnresolved bool) {
	checkCount := 0
	for checked := range l.uncheckedDestinations {
		if checkCount++; checkCount > maxCheckCount {
			break
		}
		delete(l.uncheckedDestinations, checked)
		if l.awaitsNeighbor(checked) {
			l.unresolvedPeers[checked.peer], isAnyUnresolved = &unresolvedPeer{checkedAt: now}, true
		}
	}
	// Any socket may also have the packets of destinations that were dropped while the backlog was small.
	for index := range l.sockets {
		if isAnyUnresolved && l.mayHaveBacklog[index] {
			_ = l.replaceSocket(index) // Without a free descriptor, the packets count until ARP fails.
		}
	}
	return isAnyUnresolved
}
