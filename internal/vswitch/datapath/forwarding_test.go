package datapath

import (
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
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

func TestReplyNeedsConnection(t *testing.T) {
	f := startFixture(t)
	f.hosts[1].injectFrame(f.server, f.reply.BuildUDP(allowedPort, 1000, nil))
	f.hosts[1].waitForDrops("ingress_denied", 1)
	f.establishConnection(1000)
	connections := f.hosts[1].ListConnections(f.server.ID, 10)
	require.Len(t, connections, 1)
	require.Equal(t, "10.0.0.2:1000 established", connections[0].Initiator.String()+" "+connections[0].State)
}

func TestRevocationAtEitherEndCutsBothDirections(t *testing.T) {
	for hostIndex := range 2 {
		f := startFixture(t)
		request, reply := f.establishConnection(1000)
		f.hosts[hostIndex].deleteEntry(allowRule.Encode())
		f.hosts[0].injectFrame(f.client, request)
		f.hosts[1].injectFrame(f.server, reply)
		f.hosts[hostIndex].waitForDrops("ingress_denied", 2)
	}
}

func TestMinimalFramesAreDelivered(t *testing.T) {
	f := startFixture(t)
	local := datapathtest.NewPort(3, "10.0.0.4", f.hosts[0].binding)
	f.putEntries(local.Encode(), datapathtest.NewIngressRule(2, 0, 0).Encode())
	for protocol, headerSize := range map[layers.IPProtocol]int{packet.ProtocolTCP: 20, packet.ProtocolUDP: 8, packet.ProtocolICMP: 8, layers.IPProtocolGRE: 0} {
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

func TestICMPErrorNeedsAllowedConnection(t *testing.T) {
	f := startFixture(t)
	buildError := func(flow datapathtest.Flow, quoted []byte) []byte {
		return flow.BuildICMP(packet.ICMPDestinationUnreachable, 0, quoted[packet.EthernetHeaderSize:])
	}
	request, reply := f.establishConnection(1000)
	f.hosts[1].injectFrame(f.server, buildError(f.reply, request))
	f.hosts[0].requireDelivery(f.client, buildError(f.reply, request))
	f.hosts[0].injectFrame(f.client, buildError(f.request, reply))
	f.hosts[1].requireDelivery(f.server, buildError(f.request, reply))

	f.hosts[1].injectFrame(f.server, buildError(f.reply, f.request.BuildUDP(1001, allowedPort, nil)))
	f.hosts[1].injectFrame(f.server, buildError(f.reply, reply))
	f.hosts[1].waitForDrops("ingress_denied", 2)
	f.hosts[1].deleteEntry(allowRule.Encode())
	f.hosts[1].injectFrame(f.server, buildError(f.reply, request))
	f.hosts[1].waitForDrops("ingress_denied", 3)
}

func splitFrame(t *testing.T, frame []byte, mtu int) (fragments [][]byte) {
	var header packet.Header
	require.NoError(t, header.Parse(frame))
	packet.Fragment(frame, &header, mtu, func(length int) []byte {
		fragments = append(fragments, make([]byte, length))
		return fragments[len(fragments)-1]
	})
	return fragments
}

func TestFragmentsObeyPortRulesInAnyOrder(t *testing.T) {
	f := startFixture(t)
	// A fragment that was judged without its ports would match the lower rule.
	denyRule := datapathtest.NewIngressRule(2, packet.ProtocolUDP, deniedPort)
	denyRule.Priority, denyRule.Action = 200, flowtable.Deny
	for index, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 0, 2}, {0, 2, 1}} {
		if index == 2 {
			f.putEntries(denyRule.Encode(), datapathtest.NewIngressRule(3, 0, 0).Encode())
		}
		f.request.ID++
		denied := splitFrame(t, f.request.BuildUDP(1, deniedPort, make([]byte, 2500)), 1000)
		f.request.ID++
		allowed := splitFrame(t, f.request.BuildUDP(1, allowedPort, make([]byte, 2500)), 1000)
		for _, position := range order {
			f.hosts[0].injectFrame(f.client, denied[position])
			f.hosts[0].injectFrame(f.client, allowed[position])
		}
		f.hosts[1].requireDelivery(f.server, allowed...)
		f.hosts[0].waitForDrops("ingress_denied", uint64(3*(index+1)))
	}
}

func TestOversizedPacketIsFragmentedOrRefused(t *testing.T) {
	f := startFixture(t)
	frame := f.request.BuildUDP(1, allowedPort, make([]byte, 1403))
	f.hosts[0].injectFrame(f.client, frame)
	f.hosts[1].requireDelivery(f.server, splitFrame(t, frame, 1430)...)

	f.request.Flags = layers.IPv4DontFragment
	f.hosts[0].injectFrame(f.client, f.request.BuildUDP(1, allowedPort, make([]byte, 1403)))
	icmp := datapathtest.GetLayer[*layers.ICMPv4](f.hosts[0].receiveDatagram()[syntheticHeaderSize:])
	require.Equal(t, "DestinationUnreachable(FragmentationNeeded)", icmp.TypeCode.String())
	require.EqualValues(t, 1430, icmp.Seq, "next-hop MTU")

	frame = f.request.BuildUDP(1, allowedPort, make([]byte, 1402))
	f.hosts[0].injectFrame(f.client, frame)
	f.hosts[1].requireDelivery(f.server, frame)
}

func TestConnectionsFollowMigration(t *testing.T) {
	f := startFixture(t)
	_, earlyReply := f.establishConnection(1000)
	f.client.Bindings = append(f.client.Bindings, f.hosts[2].binding)
	f.putEntries(f.client.Encode())
	testutil.WaitUntil(t, "the full transfer arrives", func() bool { return f.hosts[2].connections.Len() == 1 })

	lateRequest, lateReply := f.request.BuildUDP(1001, allowedPort, nil), f.reply.BuildUDP(allowedPort, 1001, nil)
	f.hosts[0].injectFrame(f.client, lateRequest)
	f.hosts[1].requireDelivery(f.server, lateRequest)
	testutil.WaitUntil(t, "the new connection arrives", func() bool { return f.hosts[2].connections.Len() == 2 })
	f.hosts[1].injectFrame(f.server, lateReply)
	f.hosts[0].requireDelivery(f.client, lateReply)
	f.hosts[2].requireDelivery(f.client, lateReply)

	f.client.Bindings = f.client.Bindings[1:]
	f.putEntries(f.client.Encode())
	f.hosts[1].injectFrame(f.server, earlyReply)
	f.hosts[2].requireDelivery(f.client, earlyReply)
}
