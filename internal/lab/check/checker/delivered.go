package checker

import (
	"norvale.example/fabric/internal/lab/check/history"
)

// checkDelivery evaluates one delivered packet against the version that delivered it, against the versions
// that its sender may have had, and against what had been reported before it was injected.
func (p *packetChecker) checkDelivery(delivery *history.Delivery) {
	host := int(delivery.Host)
	if delivery.Packet == history.UnknownPacket || delivery.IsCorrupt {
		p.results[CheckIsolation].addViolation("%s delivered a packet that was altered or never injected to port %d at %v", p.getHostName(host), delivery.PortID, delivery.At)
		return
	}
	injection := p.Injections[delivery.Packet]
	transit := history.Interval{Start: injection.At - p.ClockError, End: delivery.At + p.ClockError}
	addViolation := func(check, reason string, version uint64) {
		p.results[check].addViolation("%v was delivered to port %d on %s by version %d, although "+reason,
			packetDescription{p, injection}, delivery.PortID, p.getHostName(host), delivery.Version, version)
	}

	if versions := p.getPossibleVersions(host, transit); delivery.Version < versions.lowest {
		addViolation(CheckPacketVersions, "that switch had reported version %d", versions.lowest)
	} else if delivery.Version > versions.highest {
		addViolation(CheckPacketVersions, "that switch cannot have had a version above %d", versions.highest)
	}

	if delivery.SourceIP != [4]byte{} {
		p.checkOutsideDelivery(delivery, transit)
		return
	}
	found, exists := p.findPath(delivery.Version, injection.Flow, p.log.GetPort(delivery.PortID))
	if !exists || !p.hasSameTunnelIP(found.sourceHost, int(found.flow.Host)) ||
		found.destination.ID != delivery.PortID || found.destinationHost != host || found.destination.MAC != delivery.DestinationMAC {
		addViolation(CheckIsolation, "version %d has no path from that sender to that port and MAC", delivery.Version)
		return
	}
	if p.isFenced(delivery.Version, found) {
		addViolation(CheckIsolation, "version %d fences the sender", delivery.Version)
	}
	isPermitted := func(version uint64) bool {
		return found.isAllowed(version) || found.isReverseAllowed(version) && p.mayBeTracked(found, transit)
	}
	if !isPermitted(delivery.Version) {
		addViolation(CheckPacketVerdicts, "the rules of version %d deny it", delivery.Version)
		return
	}

	// Both ends decide the whole path.
	sent := found
	sent.sourceHost = int(found.flow.Host)
	senderVersions := p.getPossibleVersions(sent.sourceHost, transit)
	if sent != found || delivery.Version < senderVersions.lowest || delivery.Version > senderVersions.highest {
		isSent := func(version uint64) bool { return p.hasPath(version, injection.Flow, sent) && isPermitted(version) }
		if !p.log.containsVersion(senderVersions, found.getNetworks(), isSent) {
			addViolation(CheckIsolation, "no version that its sender may have had, from %d on, allows it", senderVersions.lowest)
		}
	}

	for _, network := range found.getNetworks() {
		if enforced := p.enforced[network].getVersion(transit.Start); delivery.Version < enforced {
			addViolation(CheckEnforcedVersions, "the API had called version %d enforced", enforced)
			return
		}
	}
}

// hasSameTunnelIP reports whether a receiver cannot tell two hosts apart. The hosts of one shard share
// their machine's IP address, unless the run has only one shard.
func (p *packetChecker) hasSameTunnelIP(a, b int) bool {
	hostShardCount := p.Manifest.ShardCount - p.Manifest.DedicatedShardCount
	return a == b || p.Manifest.ShardCount > 1 && a%hostShardCount == b%hostShardCount
}

// mayBeTracked reports whether a packet of the reverse connection may have reached the sender of a reply
// before the end of the reply's transit.
func (p *packetChecker) mayBeTracked(reply path, transit history.Interval) bool {
	if first := p.firstDeliveries[reply.getReverseKey()]; first != nil && p.Injections[first.Packet].At <= transit.End {
		return true
	}
	// The switch may have delivered it into a full socket.
	request := history.Header{
		SourcePortID: reply.destination.ID, SourceMAC: reply.destination.MAC, SourceIP: reply.flow.DestinationIP, DestinationIP: reply.flow.SourceIP,
		Protocol: reply.flow.Protocol, SourcePort: reply.flow.DestinationPort, DestinationPort: reply.flow.SourcePort,
	}
	injected, exists := p.getFirstInjections()[request]
	return exists && injected <= transit.End &&
		len(p.listOverflows(history.Interval{Start: injected, End: transit.End}, int(reply.flow.Host))) > 0
}
