package datapath

import (
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// establishConnection exchanges one request and one reply, and returns both frames.
func (f *fixture) establishConnection(sourcePort layers.UDPPort) (request, reply []byte) {
	request, reply = f.request.BuildUDP(sourcePort, allowedPort, nil), f.reply.BuildUDP(allowedPort, sourcePort, nil)
	f.hosts[0].injectFrame(f.client, request)
	f.hosts[1].requireDelivery(f.server, request)
	f.hosts[1].injectFrame(f.server, reply)
	f.hosts[0].requireDelivery(f.client, reply)
	return request, reply
}

func TestMinimalFramesAreDelivered(t *testing.T) {
	f := startFixture(t)
	local := datapathtest.NewPort(3, "10.0.0.4", f.hosts[0].binding)
	f.putEntries(local.Encode(), datapathtest.NewIngressRule(2, 0, 0).Encode())
	for protocol, headerSize := range map[layers.IPProtocol]int{
		packet.ProtocolTCP: 20, packet.ProtocolUDP: 8, packet.ProtocolICMP: 8, layers.IPProtocolGRE: 0,
	} {
		for hostIndex, destination := range []flowtable.Port{local, f.server} {
			frame := datapathtest.NewFlow(f.client, destination).BuildIPv4(protocol, make(gopacket.Payload, headerSize), nil)[:34+headerSize]
			frame[22], frame[24], frame[25] = 0, 0, 0 // TTL and header checksum.
			f.hosts[0].injectFrame(f.client, frame)
			f.hosts[hostIndex].requireDelivery(destination, frame)
		}
	}
}

func TestInvalidInputIsCounted(t *testing.T) {
	f := startFixture(t)
	host, valid := f.hosts[0], f.request.BuildUDP(1, allowedPort, make([]byte, 30))
	spoofedIP, spoofedMAC, unassigned := f.request, f.request, f.request
	spoofedIP.SourceIP, spoofedMAC.SourceMAC, unassigned.DestinationIP = f.server.Addresses[0], f.server.MAC, netip.MustParseAddr("10.0.0.99")
	for _, frame := range [][]byte{
		nil, valid[:len(valid)-1], spoofedIP.BuildUDP(1, allowedPort, nil), spoofedMAC.BuildUDP(1, allowedPort, nil),
		unassigned.BuildUDP(1, allowedPort, nil), unassigned.BuildARPRequest(), f.request.BuildEmptyFrame(layers.EthernetTypeIPv6),
		f.request.BuildEmptyFrame(layers.EthernetTypeDot1Q), f.request.BuildEmptyFrame(layers.EthernetTypeEAPOL),
	} {
		host.injectFrame(f.client, frame)
	}
	host.injectFrame(f.server, valid)
	host.sendDatagram(host.config.SyntheticAddress, nil)
	host.sendDatagram(host.config.SyntheticAddress, encodeSynthetic(f.client.ID, 1, valid))
	host.sendDatagram(host.config.TunnelAddress, valid)
	host.sendDatagram(host.config.TunnelAddress, encodeTunnel(packet.TunnelHeader{IsControl: true}, nil))
	f.hosts[2].sendDatagram(host.config.SyntheticAddress, encodeSynthetic(f.client.ID, 0, valid))
	// The ids and inner addresses are right, but the server is not on this sender's host.
	f.hosts[2].sendDatagram(host.config.TunnelAddress,
		encodeTunnel(packet.TunnelHeader{SourcePortID: f.server.ID, DestinationPortID: f.client.ID}, f.reply.BuildUDP(1, allowedPort, nil)))

	for reason, count := range map[string]uint64{
		"malformed_frame": 2, "spoofed_source": 2, "no_destination": 1, "unanswered_arp": 1, "unsupported_ipv6": 1,
		"unsupported_vlan": 1, "unsupported_ethertype": 1, "unknown_port": 1, "malformed_synthetic": 2,
		"malformed_tunnel": 1, "unexpected_control": 1, "unknown_synthetic_peer": 1, "stale_tunnel": 1,
	} {
		host.waitForDrops(reason, count)
	}
	counters := host.GetStatistics().Counters
	require.Zero(t, counters["delivered_packets"]+counters["tunneled_packets"])
}

func TestStaleSenderCannotReachNewOwnerOfAddress(t *testing.T) {
	f := startFixture(t)
	request, _ := f.establishConnection(1000)
	f.hosts[1].deleteEntry(f.server.Encode())
	f.hosts[1].putEntries(datapathtest.NewPort(3, "10.0.0.3", f.hosts[1].binding).Encode())
	f.hosts[0].injectFrame(f.client, request)
	f.hosts[1].waitForDrops("unknown_port", 1)
}

func TestAdditionalAddressAndDisabledPort(t *testing.T) {
	f := startFixture(t)
	additional := netip.MustParseAddr("10.0.0.50")
	f.server.Addresses = append(f.server.Addresses, additional)
	f.request.DestinationIP, f.reply.SourceIP = additional, additional
	f.putEntries(f.server.Encode())
	request, reply := f.establishConnection(1000)

	f.server.Disabled = true
	f.hosts[1].putEntries(f.server.Encode())
	f.hosts[0].injectFrame(f.client, request)
	f.hosts[1].injectFrame(f.server, reply)
	f.hosts[1].waitForDrops("port_disabled", 2)
}
