package flowtable

import "net/netip"

// A NextHop says what takes a packet.
type NextHop uint8

// The next hops.
const (
	NextHopNone       NextHop = iota // The packet has no path.
	NextHopEndpoint                  // Decision.Destination takes it, if the policy allows that.
	NextHopService                   // The sender's own switch may answer it. Rules do not apply.
	NextHopVirtualIP                 // The owner of Decision.VirtualIPID takes it. A decision with Flow.DestinationPortID must follow.
	NextHopCandidates                // The same holds for each of Table.ListFellowCandidates.
)

var broadcastIP = netip.AddrFrom4([4]byte{255, 255, 255, 255})

// resolveNextHop requires decision.Source.
func (t *Table) resolveNextHop(flow *Flow, decision *Decision) DropReason {
	installed := t.selectSegment(decision.Source.NetworkID, flow.DestinationIP, &decision.Dependencies)
	if installed == nil {
		return DropNoDestination
	}
	entry, found := installed.endpointsByAddress.Get(getAddressKey(flow.DestinationIP))
	switch {
	case found && entry.Key().Kind == KindVirtualIP:
		virtualIP := entry.decodeVirtualIPView()
		return installed.resolveVirtualIP(&virtualIP, flow, decision)
	case found:
		return installed.resolveEntry(entry, decision)
	case flow.isMulticastAdvertisement():
		return installed.resolveAdvertisement(flow, decision)
	case t.IsOutsideAddress(decision.Source.NetworkID, flow.DestinationIP):
		return t.resolveRoute(installed, flow, decision)
	default:
		return DropNoDestination
	}
}

func (s *segment) resolvePort(portID uint64, decision *Decision) DropReason {
	if entry, found := s.Get(Key{KindPort, portID}); found {
		return s.resolveEntry(entry, decision)
	}
	return DropNoDestination
}

func (s *segment) resolveEntry(entry Entry, decision *Decision) DropReason {
	if decision.Destination = entry.decodeEndpoint(s.networkID); decision.Destination.BindingCount == 0 {
		return DropNoDestination
	}
	return DropNone
}

func (t *Table) resolveTunnelNextHop(flow *Flow, decision *Decision) DropReason {
	destination, found := &decision.Destination, false
	if *destination, found = t.GetLocalEndpoint(flow.DestinationPortID); !found {
		return DropUnknownPort
	}
	if destination.HasAddress(flow.DestinationIP) {
		return DropNone // The next stage consults the segment.
	}
	installed := t.consultSegment(destination.NetworkID, &decision.Dependencies)
	if _, isCandidate := t.findOwnVirtualIP(destination, flow.DestinationIP); isCandidate ||
		flow.isMulticastAdvertisement() || t.acceptsRoutedPacket(installed, flow, decision) {
		return DropNone
	}
	return DropStaleTunnel
}

// isToService reports whether an enabled local port addresses its switch. It ignores the source IP, which a DHCP client lacks.
func (t *Table) isToService(flow *Flow, source *Endpoint) bool {
	return source.ID != 0 && !source.Disabled && source.MAC == flow.SourceMAC &&
		(flow.DestinationIP == broadcastIP || flow.DestinationIP == MetadataAddress.Addr() || t.IsGateway(source.NetworkID, flow.DestinationIP))
}

// HasPath reports whether only the rules decide a packet of a local port for destinationID.
func (t *Table) HasPath(source *Endpoint, sourceIP netip.Addr, destinationID uint64, destinationIP netip.Addr) bool {
	flow := Flow{SourcePortID: source.ID, SourceMAC: source.MAC, SourceIP: sourceIP, DestinationPortID: destinationID, DestinationIP: destinationIP}
	var decision Decision
	return t.checkLocalSource(&flow, &decision) == DropNone && t.resolveNextHop(&flow, &decision) == DropNone &&
		decision.Destination.ID == destinationID && !decision.Destination.Disabled
}

// FindEndpoint returns the endpoint that has address in a network or one of its direct peers. It does not allocate.
func (t *Table) FindEndpoint(networkID uint64, address netip.Addr) (Endpoint, bool) {
	installed := t.selectSegment(networkID, address, new(Dependencies))
	if installed == nil {
		return Endpoint{}, false
	}
	entry, found := installed.endpointsByAddress.Get(getAddressKey(address))
	if !found || !entry.Key().Kind.IsEndpoint() {
		return Endpoint{}, false
	}
	return entry.decodeEndpoint(installed.networkID), true
}

// selectSegment returns the segment of the direct peer whose CIDRs contain address, or else the network's own.
// It returns nil if the table lacks that segment, and for an IPv6 address, to which the classifiers do not apply.
func (t *Table) selectSegment(networkID uint64, address netip.Addr, dependencies *Dependencies) *segment {
	installed := t.consultSegment(networkID, dependencies)
	if installed == nil || !address.Is4() {
		return nil
	}
	if peerID, isPeered := installed.findPeer(address); isPeered {
		return t.consultSegment(peerID, dependencies)
	}
	return installed
}
