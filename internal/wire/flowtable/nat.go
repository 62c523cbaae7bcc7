package flowtable

import (
	"net/netip"
	"slices"
)

// A NAT is the public side of a flow between a port and the outside. It is zero for any other flow.
type NAT struct {
	PublicIP [4]byte
	// PrivateIP is the address that PublicIP stands for, unless that is shared. The connection then has the private end.
	PrivateIP [4]byte
	// FirstPort and LastPort bound the port's block of a shared address. Otherwise they are 0.
	FirstPort, LastPort uint16
	// MTU is Network.MTU.
	MTU uint16
}

// IsSet reports whether the flow passes a gateway.
func (n *NAT) IsSet() bool { return n.PublicIP != [4]byte{} }

// IsShared reports whether ports are translated too.
func (n *NAT) IsShared() bool { return n.FirstPort != 0 }

// selectNAT returns the outside id and the NAT for packets from privateIP, or 0 if endpoint has none.
func (t *Table) selectNAT(endpoint *Endpoint, privateIP netip.Addr) (outsideID uint64, nat NAT) {
	access := endpoint.GetOutsideAccess()
	virtualIP, isCandidate := t.findOwnVirtualIP(endpoint, privateIP)
	switch {
	case access.OneToOne.AllocationID != 0 && privateIP == endpoint.GetPrimaryAddress():
		return t.newOneToOneNAT(endpoint, access.OneToOne, privateIP)
	case isCandidate && virtualIP.public.AllocationID != 0:
		return t.newOneToOneNAT(endpoint, virtualIP.public, privateIP)
	case access.Shared.AllocationID != 0 && (isCandidate || endpoint.HasAddress(privateIP)):
		return t.newSharedNAT(endpoint, &access.Shared)
	default:
		return 0, NAT{}
	}
}

// findNAT returns the NAT of endpoint that has outsideID, or the zero value.
func (t *Table) findNAT(endpoint *Endpoint, outsideID uint64) (nat NAT) {
	access, foundID := endpoint.GetOutsideAccess(), uint64(0)
	if primary := endpoint.GetPrimaryAddress(); !IsSharedID(outsideID) && access.OneToOne.AllocationID != 0 && primary.Is4() {
		foundID, nat = t.newOneToOneNAT(endpoint, access.OneToOne, primary)
	} else if access.Shared.AllocationID != 0 {
		foundID, nat = t.newSharedNAT(endpoint, &access.Shared)
	}
	if foundID == outsideID {
		return nat
	}
	for virtualIP := range t.GetSegment(endpoint.NetworkID).iterateVirtualIPs {
		if virtualIP.public.AllocationID != 0 && NewOutsideID(virtualIP.public.AllocationID, false) == outsideID && virtualIP.hasCandidate(endpoint.ID) {
			_, nat = t.newOneToOneNAT(endpoint, virtualIP.public, virtualIP.address)
			return nat
		}
	}
	return NAT{}
}

func (t *Table) newOneToOneNAT(endpoint *Endpoint, public PublicAddress, privateIP netip.Addr) (outsideID uint64, nat NAT) {
	nat = NAT{PublicIP: public.Address.As4(), PrivateIP: privateIP.As4(), MTU: t.getNetworkMTU(endpoint.NetworkID)}
	return NewOutsideID(public.AllocationID, false), nat
}

func (t *Table) newSharedNAT(endpoint *Endpoint, block *PortBlock) (outsideID uint64, nat NAT) {
	nat = NAT{PublicIP: block.Address.As4(), FirstPort: block.FirstPort, LastPort: block.LastPort, MTU: t.getNetworkMTU(endpoint.NetworkID)}
	return NewOutsideID(block.AllocationID, true), nat
}

// GetOutsideID returns the id of the outside end for packets of a local port from privateIP, or 0 if they are not translated.
func (t *Table) GetOutsideID(endpoint *Endpoint, privateIP netip.Addr) uint64 {
	outsideID, _ := t.selectNAT(endpoint, privateIP)
	return outsideID
}

// FindInboundEndpoint returns the local endpoint portID if it has the public address outsideID. It does not allocate.
func (t *Table) FindInboundEndpoint(portID, outsideID uint64) (Endpoint, bool) {
	endpoint, found := t.GetLocalEndpoint(portID)
	if !found {
		return endpoint, false
	}
	nat := t.findNAT(&endpoint, outsideID)
	return endpoint, nat.IsSet()
}

// SampleTargetHosts returns the tunnel addresses of up to count other hosts in the first mappings of a gateway's table.
func (t *Table) SampleTargetHosts(count int) (addresses []netip.AddrPort) {
	const maxEntryCount = 256
	set, entryCount := t.GetSegment(GatewayTableID), 0
	if set == nil {
		return nil
	}
	for entry := range set.All() {
		if entry.Key().Kind != KindMapping {
			continue
		}
		view := entry.decodeMappingView()
		for target := range view.Targets {
			host := target.Bindings[0]
			if host.HostID != t.hostID && host.TunnelAddress.IsValid() && len(addresses) < count && !slices.Contains(addresses, host.TunnelAddress) {
				addresses = append(addresses, host.TunnelAddress)
			}
		}
		if entryCount++; entryCount == maxEntryCount || len(addresses) == count {
			break
		}
	}
	return addresses
}

// resolveOutbound makes the outside the next hop of a flow for an outside address. It requires decision.Source.
func (t *Table) resolveOutbound(flow *Flow, decision *Decision) DropReason {
	outsideID, nat := t.selectNAT(&decision.Source, flow.SourceIP)
	if outsideID == 0 {
		return DropNoDestination
	}
	decision.Destination, decision.Translation.NAT = Endpoint{ID: outsideID}, nat
	return DropNone
}

// resolveInbound is the next hop and the source check of a packet from a gateway.
// Its destination is the public address or, once the worker has translated it, the private one.
func (t *Table) resolveInbound(flow *Flow, decision *Decision) DropReason {
	destination, found := &decision.Destination, false
	if *destination, found = t.GetLocalEndpoint(flow.DestinationPortID); !found {
		return DropUnknownPort
	}
	installed := t.consultSegment(destination.NetworkID, &decision.Dependencies)
	t.consultSegment(GatewayListID, &decision.Dependencies)
	if reason := t.checkGateway(flow); reason != DropNone {
		return reason
	}
	nat := t.findNAT(destination, flow.SourcePortID)
	if !nat.IsSet() || flow.SourceMAC != GatewayMAC ||
		flow.DestinationIP != netip.AddrFrom4(nat.PublicIP) && t.GetOutsideID(destination, flow.DestinationIP) != flow.SourcePortID {
		return DropStaleTunnel
	}
	if !t.IsOutsideAddress(destination.NetworkID, flow.SourceIP) || installed.isFromRoutedPrefix(flow) {
		return DropSpoofedSource
	}
	decision.Source, decision.Translation.NAT = Endpoint{ID: flow.SourcePortID}, nat
	return DropNone
}

func (t *Table) checkGateway(flow *Flow) DropReason {
	reason := DropStaleTunnel
	for gateway := range t.Gateways() {
		if gateway.TunnelAddress.Addr() != flow.TunnelSource {
			continue
		}
		if reason = gateway.CheckSender(flow.IsTunnelPortUnprivileged); reason != DropNone {
			break
		}
	}
	return reason
}

// IsOutsideAddress reports whether address is routable unicast, and in the CIDRs of neither the network nor a peer.
func (t *Table) IsOutsideAddress(networkID uint64, address netip.Addr) bool {
	installed, found := t.segments.Get(networkID)
	fields, hasNetwork := t.openNetwork(networkID)
	if !found || !hasNetwork || !address.Is4() || !address.IsGlobalUnicast() {
		return false
	}
	fields.readUvarint() // The tenant id.
	fields.readUint16()  // The MTU.
	for range fields.readCount() {
		if fields.readPrefix().Contains(address) {
			return false
		}
	}
	_, isPeered := installed.findPeer(address)
	return !isPeered
}

func (t *Table) getNetworkMTU(networkID uint64) uint16 {
	fields, _ := t.openNetwork(networkID)
	fields.readUvarint() // The tenant id.
	return fields.readUint16()
}
