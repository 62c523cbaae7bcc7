package checker

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/workload"
)

// connectionLifetime is less than the shortest idle timeout of a connection entry.
const connectionLifetime = 100 * time.Second

// measureTransit sets p.maxTransit. On an overloaded machine, a dropped packet may have been queued for
// longer than the transit bound, as the slowest delivery between running switches then shows.
func (p *packetChecker) measureTransit() {
	var slowest time.Duration
	for index := range p.Deliveries {
		delivery := &p.Deliveries[index]
		if delivery.Packet == history.UnknownPacket {
			continue
		}
		injection := p.Injections[delivery.Packet]
		transit := history.Interval{Start: injection.At, End: delivery.At}
		if duration := transit.End - transit.Start; duration > slowest &&
			!p.hasForwardingOutage(int(p.Flows[injection.Flow].Host), transit) && !p.hasForwardingOutage(int(delivery.Host), transit) {
			slowest = duration
		}
	}
	p.report.MaxTransit, p.maxTransit = workload.ToMilliseconds(slowest), max(p.scaleBound(transitBound), 2*slowest)
}

// classifyLoss explains why a packet was not delivered, and reports a violation if it had to be: if
// every version that either of its switches may have had allows it on the same path.
func (p *packetChecker) classifyLoss(injection history.Injection) packetOutcome {
	transit := history.Interval{Start: injection.At - p.ClockError, End: injection.At + p.ClockError + p.maxTransit}
	if p.Flows[injection.Flow].Kind == history.FlowOutside {
		return p.classifyOutsideLoss(injection, transit)
	}
	sender := int(p.Flows[injection.Flow].Host)
	version := p.hosts[sender].getConfirmedVersion(transit.Start)
	found, exists := p.findPath(version, injection.Flow, nil) // No version promises that a virtual IP has an owner.
	if !exists || found.sourceHost != sender || found.source == found.destination {
		return outcomeDenied
	}
	isTracked := found.flow.IsReply && p.isCertainlyTracked(injection.Flow, found, transit)
	isDenied := func(version uint64) bool {
		return !found.isAllowed(version) && (!isTracked || !found.isReverseAllowed(version))
	}
	if isDenied(version) {
		return outcomeDenied
	}

	hosts, newestVersion := []int{sender, found.destinationHost}, p.log.proposed.getVersion(transit.End)
	isDropped := func(version uint64) bool {
		return !p.hasPath(version, injection.Flow, found) || isDenied(version) || p.isFenced(version, found) || slices.ContainsFunc(hosts, func(host int) bool {
			return p.log.GetHostState(version, host) != p.log.GetHostState(newestVersion, host) // A stale tunnel address.
		})
	}
	if slices.ContainsFunc(hosts, func(host int) bool {
		return p.log.containsVersion(p.getPossibleVersions(host, transit), found.getNetworks(), isDropped)
	}) {
		return outcomeDenied
	}
	outcome := p.explainLoss(injection, transit, transit, hosts)
	if outcome == outcomeLost {
		p.results[CheckAllowedTraffic].addViolation("%v was not delivered to port %d on %s, although version %d and all others that the two switches may have had allow it",
			packetDescription{p, injection}, found.destination.ID, p.getHostName(found.destinationHost), version)
	}
	return outcome
}

// explainLoss classifies the loss of an allowed packet that may pass hosts, of which the first is its sender. An outage
// explains it if it overlaps faultInterval.
func (p *packetChecker) explainLoss(injection history.Injection, transit, faultInterval history.Interval, hosts []int) packetOutcome {
	switch {
	case slices.ContainsFunc(hosts, func(host int) bool { return p.hosts[host].isEmulated }):
		return outcomeToEmulatedHost
	case slices.ContainsFunc(hosts, func(host int) bool { return p.hasForwardingOutage(host, faultInterval) }):
		return outcomeLostToFault
	case p.attributeToOverflow(transit, hosts):
		return outcomeLostToOverflow
	}
	if host, isCounted := p.attributeToOverload(hosts); isCounted {
		p.results[CheckAllowedTraffic].addViolation("%v was allowed but not delivered, and %s counted a drop with reason overload",
			packetDescription{p, injection}, p.getHostName(host))
		return outcomeLostToOverload
	}
	return outcomeLost
}

func (p *packetChecker) hasForwardingOutage(host int, interval history.Interval) bool {
	return slices.ContainsFunc(p.hosts[host].forwardingOutages, interval.Overlaps)
}

// isCertainlyTracked reports whether both switches of a reply must hold its connection's entry: the
// connection was opened between these hosts, and since then neither has restarted and neither port has moved.
func (p *packetChecker) isCertainlyTracked(flowIndex uint32, reply path, transit history.Interval) bool {
	first := p.firstDeliveries[reply.getReverseKey()]
	if first == nil || first.At > transit.Start || transit.End-first.At > connectionLifetime {
		return false
	}
	opening := p.Injections[first.Packet]
	if opening.IsContinuation || first.Host != reply.flow.Host || int(p.Flows[opening.Flow].Host) != reply.destinationHost {
		return false
	}
	lifetime := history.Interval{Start: opening.At - p.ClockError, End: transit.End}
	hasMoved := func(version uint64) bool { return !p.hasPath(version, flowIndex, reply) }
	return !slices.ContainsFunc([]int{int(reply.flow.Host), reply.destinationHost}, func(host int) bool {
		return p.hasForwardingOutage(host, lifetime) || p.log.containsVersion(p.getPossibleVersions(host, lifetime), reply.getNetworks(), hasMoved)
	})
}
