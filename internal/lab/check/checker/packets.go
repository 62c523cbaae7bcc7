package checker

import (
	"fmt"
	"net/netip"
	"sync"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// A packetOutcome is what happened to an injected packet.
type packetOutcome uint8

const (
	outcomeDenied packetOutcome = iota // Some version that its switches may have had does not allow it.
	outcomeDelivered
	outcomeLostToFault    // It was allowed, but one of its switches was down, paused or without tunnels.
	outcomeLostToOverflow // It was allowed, but the kernel dropped packets on one of its sockets.
	outcomeLostToOverload // It was allowed, but one of its switches dropped packets from a full queue.
	outcomeLost           // It was allowed, and nothing explains its loss.
	outcomeToEmulatedHost // It was allowed, but its destination had moved to a host without a data path.
	outcomeCount
)

var outcomeNames = [outcomeCount]string{
	"denied", "delivered", "lost_to_fault", "lost_to_socket_overflow", "lost_to_overload", "lost", "to_emulated_host",
}

// A connectionKey identifies one direction of a connection.
type connectionKey struct {
	sourcePortID, destinationPortID uint64
	protocol                        uint8
	sourcePort, destinationPort     uint16
}

// A packetChecker holds the indexes of the packet checks.
type packetChecker struct {
	*checker
	outcomes []packetOutcome // By injection.
	sources  []*model.Port   // By flow; nil for an unknown port id.
	// firstDeliveries holds the earliest delivery in each direction of each connection.
	firstDeliveries map[connectionKey]*history.Delivery
	// getFirstInjections returns the time of the first packet with each header. It is rarely needed.
	getFirstInjections func() map[history.Header]time.Duration
	// enforced gives, for each network, the highest version that the API had called enforced at a time.
	enforced      map[*model.Network]progress
	overflows     map[int][]*overflow // By host, or history.AllHosts.
	overflowMutex sync.Mutex
	// overloadDropCounts holds, by host, the counted drops that have not explained a loss yet.
	overloadDropCounts map[int]uint64
	// maxTransit is the longest time from the injection of an undelivered packet to its drop.
	maxTransit time.Duration
}

// checkPackets evaluates every delivered and every undelivered packet.
func (c *checker) checkPackets(changes changeTimes) {
	p := &packetChecker{checker: c, outcomes: make([]packetOutcome, len(c.Injections)), overflows: map[int][]*overflow{}}
	for index := range c.Flows {
		p.sources = append(p.sources, c.log.GetPort(c.Flows[index].SourcePortID))
	}
	for _, record := range c.SocketOverflows {
		p.overflows[record.Host] = append(p.overflows[record.Host], &overflow{SocketOverflow: record, lossCountsBySender: map[int]int{}})
	}
	p.overloadDropCounts = map[int]uint64{}
	for _, record := range c.OverloadDrops {
		p.overloadDropCounts[record.Host] += record.DropCount
	}
	p.getFirstInjections = sync.OnceValue(p.indexFirstInjections)
	p.indexDeliveries()
	p.indexEnforcedVersions()
	p.measureTransit()

	parallel.Run(len(c.Deliveries), func(index int) { p.checkDelivery(&c.Deliveries[index]) })
	parallel.Run(len(c.Injections), func(index int) {
		if p.outcomes[index] != outcomeDelivered {
			p.outcomes[index] = p.classifyLoss(c.Injections[index])
		}
	})
	for _, name := range []string{CheckPacketVersions, CheckPacketVerdicts, CheckIsolation, CheckEnforcedVersions} {
		c.results[name].addChecked(len(c.Deliveries))
	}
	c.results[CheckAllowedTraffic].addChecked(len(c.Injections))
	p.countPackets()
	p.checkOverflowShare()
	p.measureConfirmations(changes)
}

func (p *packetChecker) indexDeliveries() {
	p.firstDeliveries = map[connectionKey]*history.Delivery{}
	lastIndexed := make([]*history.Delivery, len(p.Flows)) // Spares most deliveries the map lookup.
	for index := range p.Deliveries {
		delivery := &p.Deliveries[index]
		if delivery.Packet == history.UnknownPacket {
			continue
		}
		if p.outcomes[delivery.Packet] == outcomeDelivered {
			p.report.DuplicatePacketCount++
		}
		p.outcomes[delivery.Packet] = outcomeDelivered
		flowIndex := p.Injections[delivery.Packet].Flow
		if last := lastIndexed[flowIndex]; last == nil || last.PortID != delivery.PortID || delivery.At < last.At {
			lastIndexed[flowIndex] = delivery
			flow := &p.Flows[flowIndex]
			key := connectionKey{flow.SourcePortID, delivery.PortID, flow.Protocol, flow.SourcePort, flow.DestinationPort}
			if first := p.firstDeliveries[key]; first == nil || delivery.At < first.At {
				p.firstDeliveries[key] = delivery
			}
		}
	}
}

func (p *packetChecker) indexFirstInjections() map[history.Header]time.Duration {
	times := map[history.Header]time.Duration{}
	for _, injection := range p.Injections {
		header := p.Flows[injection.Flow].Header
		if first, exists := times[header]; !exists || injection.At < first {
			times[header] = injection.At
		}
	}
	return times
}

func (p *packetChecker) indexEnforcedVersions() {
	p.enforced = map[*model.Network]progress{}
	for _, answer := range p.Enforcements {
		if commit := p.log.findCommit(answer.Version); commit != nil && answer.Enforced && answer.Host == nil {
			for _, network := range commit.Networks {
				p.enforced[network] = append(p.enforced[network], observation{answer.End, answer.Version})
			}
		}
	}
	for network, observations := range p.enforced {
		p.enforced[network] = newProgress(observations)
	}
}

// A path is the way of one flow's packets between two ports on two hosts.
type path struct {
	flow                        *history.Flow
	source, destination         *model.Port
	sourceHost, destinationHost int
	// An end is routed if its address is in the prefix of a route.
	isSourceRouted, isDestinationRouted bool
}

// findPath returns the path of a flow at version, ignoring rules and the host that it was injected on. There is none if the
// sending port may not use its source addresses, or if no port gets its destination. That of a virtual IP goes to owner, which may be nil.
func (p *packetChecker) findPath(version uint64, flowIndex uint32, owner *model.Port) (found path, exists bool) {
	flow, source := &p.Flows[flowIndex], p.sources[flowIndex]
	from, to, exists := model.FindEnds(version, source, netip.AddrFrom4(flow.SourceIP), netip.AddrFrom4(flow.DestinationIP), owner)
	if !exists || source.MAC != flow.SourceMAC {
		return path{}, false
	}
	return path{flow, source, to.Port, source.GetState(version).Host, to.Port.GetState(version).Host, from.IsOutside, to.IsOutside}, true
}

// isFenced reports whether a receiver at version drops the packets of found. A fenced host still sends.
func (p *packetChecker) isFenced(version uint64, found path) bool {
	return found.sourceHost != found.destinationHost && p.log.GetHostState(version, found.sourceHost).Fenced
}

func (p *packetChecker) hasPath(version uint64, flowIndex uint32, expected path) bool {
	actual, _ := p.findPath(version, flowIndex, expected.destination)
	return actual == expected
}

func (p path) getNetworks() [2]*model.Network {
	return [2]*model.Network{p.source.Network, p.destination.Network}
}

func (p path) getEnds() (source, destination model.End) {
	return model.End{Port: p.source, IP: netip.AddrFrom4(p.flow.SourceIP), IsOutside: p.isSourceRouted},
		model.End{Port: p.destination, IP: netip.AddrFrom4(p.flow.DestinationIP), IsOutside: p.isDestinationRouted}
}

func (p path) isAllowed(version uint64) bool {
	source, destination := p.getEnds()
	return model.Packet{
		Source: source, Destination: destination, Protocol: p.flow.Protocol, DestinationPort: p.flow.DestinationPort, IsEchoReply: p.flow.IsReply,
	}.IsAllowed(version)
}

func (p path) isReverseAllowed(version uint64) bool {
	source, destination := p.getEnds()
	return model.Packet{Source: destination, Destination: source, Protocol: p.flow.Protocol, DestinationPort: p.flow.SourcePort}.IsAllowed(version)
}

func (p path) getReverseKey() connectionKey {
	return connectionKey{p.destination.ID, p.source.ID, p.flow.Protocol, p.flow.DestinationPort, p.flow.SourcePort}
}

// A packetDescription formats an injected packet for a message, and only if the message is kept.
type packetDescription struct {
	checker   *packetChecker
	injection history.Injection
}

func (d packetDescription) String() string {
	flow := &d.checker.Flows[d.injection.Flow]
	return fmt.Sprintf("packet %s > %s (protocol %d, reply=%t) injected at %v by port %d (%v) on %s",
		netip.AddrPortFrom(netip.AddrFrom4(flow.SourceIP), flow.SourcePort), netip.AddrPortFrom(netip.AddrFrom4(flow.DestinationIP), flow.DestinationPort),
		flow.Protocol, flow.IsReply, d.injection.At, flow.SourcePortID, d.checker.sources[d.injection.Flow], d.checker.getHostName(int(flow.Host)))
}
