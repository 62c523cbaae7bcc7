// Package responder answers the frames that guests address to the fabric itself:
// ARP requests, DHCPv4 and pings of a network's gateway. Every answer comes from
// the local table. Nothing is flooded, no state is kept, and rules do not apply.
package responder

import (
	"net/netip"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

var broadcastIP = [4]byte{255, 255, 255, 255}

// A Request is a frame that a local port sent.
type Request struct {
	Table  *flowtable.Table
	PortID uint64
	Frame  []byte
	// MaxMTU is the largest MTU that the underlay permits.
	MaxMTU int
	// HasResolvers means that the switch's DNS server resolves outside names.
	HasResolvers bool
}

// AnswerARP appends the reply to an ARP frame to buffer, or returns nil.
func (r *Request) AnswerARP(buffer []byte) []byte {
	arp, isWellFormed := packet.ParseARP(r.Frame)
	sender, isValid := r.getSender()
	if !isWellFormed || arp.IsReply || !isValid || arp.SenderMAC != sender.MAC {
		return nil
	}
	// A reply for the sender's own address would fail its duplicate address detection.
	target, found := r.Table.FindEndpoint(sender.NetworkID, netip.AddrFrom4(arp.TargetIP))
	if found && target.ID != sender.ID && target.NetworkID == sender.NetworkID {
		return arp.AppendReply(buffer, target.MAC)
	}
	// A virtual IP has the gateway's MAC, so that no failover makes a cache entry stale. A candidate may test whether it is free.
	virtualIPID, isCandidate := r.Table.FindVirtualIP(&sender, netip.AddrFrom4(arp.TargetIP))
	isConflictTest := arp.SenderIP == [4]byte{} || arp.SenderIP == arp.TargetIP
	isMetadata := arp.TargetIP == flowtable.MetadataAddress.Addr().As4() // A guest may have a route that makes it a neighbor.
	if virtualIPID != 0 && (!isCandidate || !isConflictTest) || isMetadata || r.Table.IsGateway(sender.NetworkID, netip.AddrFrom4(arp.TargetIP)) {
		return arp.AppendReply(buffer, flowtable.GatewayMAC)
	}
	return nil
}

// AppendPoll appends the gateway's ARP request for address to buffer, or returns nil. It needs no Frame.
func (r *Request) AppendPoll(buffer []byte, address netip.Addr) []byte {
	port, _ := r.Table.GetLocalEndpoint(r.PortID)
	gatewayIP, found := r.findGatewayIP(&port, address)
	if !found || port.Disabled {
		return nil
	}
	return packet.ARP{SenderMAC: flowtable.GatewayMAC, SenderIP: gatewayIP, TargetIP: address.As4()}.AppendFrame(buffer, port.MAC)
}

// findGatewayIP returns the gateway of the subnet that has address or, for a routed address, of the network's first one.
func (r *Request) findGatewayIP(port *flowtable.Endpoint, address netip.Addr) (gatewayIP [4]byte, found bool) {
	network, _ := r.Table.GetNetwork(port.NetworkID)
	subnet, found := flowtable.FindSubnet(&network, address)
	if !found && len(network.CIDRs) > 0 {
		subnet = network.CIDRs[0]
	}
	if !subnet.Addr().Is4() {
		return gatewayIP, false
	}
	return flowtable.GetGatewayIP(subnet).As4(), true
}

// AnswerIPv4 appends the reply to the frame that header describes to buffer, or returns nil. The frame's next hop must be flowtable.NextHopService.
func (r *Request) AnswerIPv4(buffer []byte, header *packet.Header) []byte {
	isPing := header.Protocol == packet.ProtocolICMP && header.ICMPType == packet.ICMPEchoRequest
	isDHCP := header.Protocol == packet.ProtocolUDP && header.DestinationPort == dhcpServerPort
	if !isPing && !isDHCP || header.IsFragment() {
		return nil
	}
	sender, isValid := r.getSender()
	if !isValid {
		return nil
	}
	transport := r.Frame[header.TransportOffset:header.End]
	isSourcePermitted, _ := r.Table.CheckSourceIP(&sender, header.SourceIP.ToAddr())
	switch {
	case isDHCP:
		return r.answerDHCP(buffer, transport[packet.UDPHeaderSize:])
	case header.DestinationIP != packet.MapIPv4(broadcastIP) && isSourcePermitted:
		addresses := packet.Addresses{
			SourceMAC: flowtable.GatewayMAC, DestinationMAC: sender.MAC,
			SourceIP: header.DestinationIP.As4(), DestinationIP: header.SourceIP.As4(),
		}
		return addresses.AppendEchoReply(buffer, transport)
	default:
		return nil
	}
}

// AnswerOversized appends "fragmentation needed" for an allowed frame that exceeds MaxMTU to buffer, or returns nil.
func (r *Request) AnswerOversized(buffer []byte, header *packet.Header) []byte {
	sender, _ := r.getSender()
	if addresses, isPermitted := r.getErrorAddresses(&sender, header); isPermitted {
		return addresses.AppendFragmentationNeeded(buffer, r.Frame, header, r.MaxMTU)
	}
	return nil
}

// AnswerUnreachable appends an ICMP error for a frame with flowtable.DropNoDestination to buffer, or returns nil. An address of
// the network or a peer gets none: its port may be about to appear, and an error would end a connection attempt that a retry completes.
func (r *Request) AnswerUnreachable(buffer []byte, header *packet.Header) []byte {
	sender, isValid := r.getSender()
	destination, code := header.DestinationIP.ToAddr(), uint8(packet.ICMPNetworkUnreachable)
	switch {
	case !isValid:
		return nil
	case destination == flowtable.MetadataAddress.Addr() || r.Table.IsGateway(sender.NetworkID, destination):
		if code = packet.ICMPPortUnreachable; header.IsFragment() || header.Protocol != packet.ProtocolTCP && header.Protocol != packet.ProtocolUDP {
			return nil
		}
	case !r.Table.IsOutsideAddress(sender.NetworkID, destination):
		return nil
	}
	if addresses, isPermitted := r.getErrorAddresses(&sender, header); isPermitted {
		return addresses.AppendUnreachable(buffer, r.Frame, header, code)
	}
	return nil
}

// getErrorAddresses returns false if the frame must cause no ICMP error (RFC 1122, section 3.2.2).
func (r *Request) getErrorAddresses(sender *flowtable.Endpoint, header *packet.Header) (addresses packet.Addresses, isPermitted bool) {
	gatewayIP, found := r.findGatewayIP(sender, header.SourceIP.ToAddr())
	addresses = packet.Addresses{SourceMAC: flowtable.GatewayMAC, DestinationMAC: sender.MAC, SourceIP: gatewayIP, DestinationIP: header.SourceIP.As4()}
	return addresses, found && !header.IsICMPError() && header.FragmentOffset == 0
}

func (r *Request) getSender() (sender flowtable.Endpoint, isValid bool) {
	sender, found := r.Table.GetLocalEndpoint(r.PortID)
	return sender, found && !sender.Disabled && sender.MAC == packet.GetSourceMAC(r.Frame)
}
