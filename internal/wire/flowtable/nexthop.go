package flowtable

import "net/netip"

// A NextHop says what takes a packet.
type NextHop uint8

// The next hops.
const (
	NextHopNone     NextHop = iota // The packet has no path.
	NextHopEndpoint                // Decision.Destination takes it, if the policy allows that.
	NextHopService                 // The sender's own switch may answer it. Rules do not apply.
)

var broadcastIP = netip.AddrFrom4([4]byte{255, 255, 255, 255})

// resolveNextHop requires decision.Source.
func (t *Table) resolveNextHop(flow *Flow, decision *Decision) DropReason {
	decision.Destination, _ = t.findEndpoint(decision.Source.NetworkID, flow.DestinationIP, &decision.Dependencies)
	if decision.Destination.BindingCount == 0 {
		return t.resolveOutbound(flow, decision)
	}
	return DropNone
}

func (t *Table) resolveTunnelNextHop(flow *Flow, decision *Decision) DropReason {
	destination, found := &decision.Destination, false
	if *destination, found = t.GetLocalEndpoint(flow.DestinationPortID); !found {
		return DropUnknownPort
	}
	if !destination.HasAddress(flow.DestinationIP) {
		t.consultSegment(destination.NetworkID, &decision.Dependencies) // Otherwise the next stage does.
		return DropStaleTunnel
	}
	return DropNone
}

// isToService reports whether an enabled local port addresses its switch. It ignores the source IP, which a DHCP client lacks.
func (t *Table) isToService(flow *Flow, source *Endpoint) bool {
	return source.ID != 0 && !source.Disabled && source.MAC == flow.SourceMAC &&
		(flow.DestinationIP == broadcastIP || t.IsGateway(source.NetworkID, flow.DestinationIP))
}

// FindEndpoint returns the endpoint that has address in a network or one of its direct peers. It does not allocate.
func (t *Table) FindEndpoint(networkID uint64, address netip.Addr) (Endpoint, bool) {
	return t.findEndpoint(networkID, address, new(Dependencies))
}

func (t *Table) findEndpoint(networkID uint64, address netip.Addr, dependencies *Dependencies) (Endpoint, bool) {
	installed := t.selectSegment(networkID, address, dependencies)
	if installed == nil {
		return Endpoint{}, false
	}
	entry, found := installed.endpointsByAddress.Get(getAddressKey(address))
	if !found {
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
