package checker

import (
	"net/netip"
	"slices"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
)

// outsidePortID is the sender of a packet from the outside, and the receiver of one for it.
const outsidePortID = 0

// An outsideEnd is the port at one end of a delivered packet that passed a gateway.
type outsideEnd struct {
	port              *model.Port
	host              int
	isReceiver        bool
	address, remoteIP netip.Addr // The port's public address, and the address of the other end.
	// versions are those by which host may have forwarded the packet, and gatewayVersions likewise. The gateway between two ports is unknown.
	versions, gatewayVersions versionRange
}

// checkOutsideDelivery checks each end of the packet that is a port.
func (p *packetChecker) checkOutsideDelivery(delivery *history.Delivery, transit history.Interval) {
	injection := p.Injections[delivery.Packet]
	flow, description := &p.Flows[injection.Flow], packetDescription{p, injection}
	sourceIP, destinationIP := netip.AddrFrom4(delivery.SourceIP), netip.AddrFrom4(flow.DestinationIP)
	sender := outsideEnd{
		port: p.sources[injection.Flow], host: int(flow.Host), address: sourceIP, remoteIP: destinationIP,
		versions: p.getPossibleVersions(int(flow.Host), transit), gatewayVersions: versionRange{0, p.log.proposed.getVersion(transit.End)},
	}
	receiver := outsideEnd{
		port: p.log.GetPort(delivery.PortID), host: int(delivery.Host), isReceiver: true, address: destinationIP, remoteIP: sourceIP,
		versions: versionRange{delivery.Version, delivery.Version}, gatewayVersions: sender.gatewayVersions,
	}
	ends, isValid := []outsideEnd{sender, receiver}, true
	switch {
	case flow.SourcePortID == outsidePortID:
		receiver.gatewayVersions = sender.versions
		ends, isValid = []outsideEnd{receiver}, delivery.SourceIP == flow.SourceIP
	case delivery.PortID == outsidePortID:
		sender.gatewayVersions = receiver.versions
		ends, isValid = []outsideEnd{sender}, p.log.GatewayTable.IsInSpan(delivery.Version, receiver.host) && !p.log.IsInPool(delivery.Version, destinationIP)
	}
	for _, end := range ends {
		allocation := p.findAllocation(end, flow)
		if !isValid || allocation == nil {
			p.results[CheckIsolation].addViolation("%v was delivered from %s to port %d on %s by version %d, although its switches had no versions that map and allow it",
				description, sourceIP, delivery.PortID, p.getHostName(receiver.host), delivery.Version)
			return
		}
		if allocation.Previous != nil {
			p.results[CheckAddressOwners].addChecked(1)
		}
		if latest := p.log.FindLatestAllocation(p.log.saved.getVersion(transit.Start), end.address); latest != nil && latest.Version > allocation.Version {
			p.results[CheckAddressOwners].addViolation("%v was forwarded for %v, which got %s in version %d, although version %d had allocated it to tenant %q",
				description, end.port, end.address, allocation.Version, latest.Version, latest.Tenant)
		}
	}
}

// findAllocation returns the newest allocation by which both the host and the gateway may have forwarded flow at end, or nil.
func (p *packetChecker) findAllocation(end outsideEnd, flow *history.Flow) (newest *model.Allocation) {
	if end.port == nil {
		return nil
	}
	networks := [2]*model.Network{end.port.Network, end.port.Network}
	p.log.containsVersion(end.versions, networks, func(version uint64) bool {
		allocation := getPermittedAllocation(version, end, flow)
		isMapped := func(gatewayVersion uint64) bool {
			return end.port.IsActive(gatewayVersion) && end.port.GetState(gatewayVersion).GetAllocation() == allocation
		}
		if allocation != nil && allocation.Address == end.address && p.log.containsVersion(end.gatewayVersions, networks, isMapped) {
			newest = allocation
		}
		return false
	})
	return newest
}

// getPermittedAllocation returns the allocation by which version lets end send or receive flow, or nil.
func getPermittedAllocation(version uint64, end outsideEnd, flow *history.Flow) *model.Allocation {
	state := end.port.GetState(version)
	packet := model.Packet{
		Source: model.End{Port: end.port}, Destination: model.End{IP: end.remoteIP, IsOutside: true},
		Protocol: flow.Protocol, DestinationPort: flow.DestinationPort, IsEchoReply: flow.IsReply,
	}
	if end.isReceiver {
		packet.Source, packet.Destination = packet.Destination, packet.Source
	}
	switch {
	case !end.port.IsActive(version) || state.Host != end.host || !packet.IsAllowedThroughGateway(version):
		return nil
	case end.isReceiver:
		return state.PublicIP
	case flow.SourceMAC != end.port.MAC || netip.AddrFrom4(flow.SourceIP) != end.port.IP || end.port.Network.FindDestination(version, end.remoteIP) != nil:
		return nil
	default:
		return state.GetAllocation()
	}
}

// classifyOutsideLoss requires the delivery of a packet that is allowed, if neither its networks nor the gateways differ
// among the versions that its hosts and the gateways may have had.
func (p *packetChecker) classifyOutsideLoss(injection history.Injection, transit history.Interval) packetOutcome {
	flow, version := &p.Flows[injection.Flow], p.log.proposed.getVersion(transit.End)
	sourceIP, destinationIP := netip.AddrFrom4(flow.SourceIP), netip.AddrFrom4(flow.DestinationIP)
	hosts, networks := []int{int(flow.Host)}, []*model.Network{p.log.GatewayList}
	if source := p.sources[injection.Flow]; source != nil {
		allocation := getPermittedAllocation(version, outsideEnd{port: source, host: hosts[0], remoteIP: destinationIP}, flow)
		if allocation == nil || len(p.log.GatewayTable.ListSpan(version)) == 0 {
			return outcomeDenied
		}
		sourceIP, hosts, networks = allocation.Address, append(hosts, p.log.GatewayTable.ListSpan(version)...), append(networks, source.Network)
	} else if !p.log.GatewayTable.IsInSpan(version, hosts[0]) || !p.log.IsInPool(version, destinationIP) {
		return outcomeDenied
	}
	if p.log.IsInPool(version, destinationIP) {
		receiver := outsideEnd{port: p.log.FindPublicPort(version, destinationIP), isReceiver: true, remoteIP: sourceIP}
		if receiver.port == nil {
			return outcomeDenied
		}
		if receiver.host = receiver.port.GetState(version).Host; getPermittedAllocation(version, receiver, flow) == nil {
			return outcomeDenied
		}
		hosts, networks = append(hosts, receiver.host), append(networks, receiver.port.Network)
	}
	lastChange := uint64(0)
	for _, network := range networks {
		if versions := p.log.networkVersions[network]; countUpTo(versions, version) > 0 {
			lastChange = max(lastChange, versions[countUpTo(versions, version)-1])
		}
	}
	if slices.ContainsFunc(hosts, func(host int) bool {
		return p.hosts[host].getConfirmedVersion(transit.Start) < lastChange || p.log.GetHostState(version, host).Fenced
	}) {
		return outcomeDenied
	}
	// A host selects a gateway by the answers to its probes, which outlast a fault.
	recent := history.Interval{Start: transit.Start - p.scaleBound(transitBound), End: transit.End}
	outcome := p.explainLoss(injection, transit, recent, hosts)
	if outcome == outcomeLost {
		p.results[CheckAllowedTraffic].addViolation("%v was not delivered, although its hosts and gateways had version %d, which maps and allows it",
			packetDescription{p, injection}, lastChange)
	}
	return outcome
}
