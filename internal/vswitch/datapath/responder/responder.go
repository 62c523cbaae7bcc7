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
}

// AnswerARP appends the reply to an ARP frame to buffer, or returns nil.
func (r *Request) AnswerARP(buffer []byte) []byte {
	arp, isRequest := packet.ParseARPRequest(r.Frame)
	sender, isValid := r.getSender()
	if !isRequest || !isValid || arp.SenderMAC != sender.MAC {
		return nil
	}
	// A reply for the sender's own address would fail its duplicate address detection.
	target, found := r.Table.FindEndpoint(sender.NetworkID, netip.AddrFrom4(arp.TargetIP))
	if found && target.ID != sender.ID && target.NetworkID == sender.NetworkID {
		return arp.AppendReply(buffer, target.MAC)
	}
	if r.Table.IsGateway(sender.NetworkID, netip.AddrFrom4(arp.TargetIP)) {
		return arp.AppendReply(buffer, flowtable.GatewayMAC)
	}
	return nil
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
	switch {
	case isDHCP:
		return r.answerDHCP(buffer, transport[packet.UDPHeaderSize:])
	case header.DestinationIP != packet.MapIPv4(broadcastIP) && sender.HasAddress(header.SourceIP.ToAddr()):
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
	if header.IsICMPError() || header.FragmentOffset > 0 {
		return nil // RFC 1122, section 3.2.2.
	}
	sender, _ := r.getSender()
	network, _ := r.Table.GetNetwork(sender.NetworkID)
	subnet, found := flowtable.FindSubnet(&network, header.SourceIP.ToAddr())
	if !found {
		return nil
	}
	addresses := packet.Addresses{
		SourceMAC: flowtable.GatewayMAC, DestinationMAC: sender.MAC,
		SourceIP: flowtable.GetGatewayIP(subnet).As4(), DestinationIP: header.SourceIP.As4(),
	}
	return addresses.AppendFragmentationNeeded(buffer, r.Frame, header, r.MaxMTU)
}

func (r *Request) getSender() (sender flowtable.Endpoint, isValid bool) {
	sender, found := r.Table.GetLocalEndpoint(r.PortID)
	return sender, found && !sender.Disabled && sender.MAC == packet.GetSourceMAC(r.Frame)
}
