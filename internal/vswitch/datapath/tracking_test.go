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

func TestRevokedExchangeWithEqualPortsStaysCut(t *testing.T) {
	f := startFixture(t)
	f.putEntries(newSourceRule(f.client).Encode(), newSourceRule(f.server).Encode())
	request, reply := f.request.BuildUDP(123, 123, nil), f.reply.BuildUDP(123, 123, nil)
	require.True(t, f.isDelivered(f.client, request))
	f.revokeRule(newSourceRule(f.client))
	require.True(t, f.isDelivered(f.server, reply))
	testutil.ExpectKnownBug(t, "revoked-exchange-resumes-as-replies", !f.isDelivered(f.client, request))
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

func TestFragmentsObeyPortRulesInAnyOrder(t *testing.T) {
	f := startFixture(t)
	// A fragment that was evaluated without its ports would match the lower rule.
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

func TestRulesMatchICMPTypesAndCodes(t *testing.T) {
	f := startFixture(t)
	buildMessage := func(flow datapathtest.Flow, icmpType, code uint8) []byte {
		return flow.BuildIPv4(layers.IPProtocolICMPv4, &layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(icmpType, code), Id: 7}, nil)
	}
	echo, unreachable := datapathtest.NewIngressRule(2, packet.ProtocolICMP, 0), datapathtest.NewIngressRule(3, packet.ProtocolICMP, 0)
	echo.ICMP, echo.RemoteCIDR = flowtable.ICMPMatch{HasType: true, Type: packet.ICMPEchoRequest}, netip.MustParsePrefix("10.0.0.2/32")
	unreachable.ICMP = flowtable.ICMPMatch{HasType: true, Type: packet.ICMPDestinationUnreachable, HasCode: true, Code: 4}
	f.putEntries(echo.Encode(), unreachable.Encode())
	reply := buildMessage(f.reply, packet.ICMPEchoReply, 0)
	require.False(t, f.isDelivered(f.server, reply))
	require.True(t, f.isDelivered(f.client, buildMessage(f.request, packet.ICMPEchoRequest, 0)))
	require.True(t, f.isDelivered(f.server, reply))
	require.False(t, f.isDelivered(f.client, buildMessage(f.request, packet.ICMPEchoReply, 0)))
	require.False(t, f.isDelivered(f.server, buildMessage(f.reply, packet.ICMPEchoRequest, 0)))
	require.True(t, f.isDelivered(f.client, buildMessage(f.request, packet.ICMPDestinationUnreachable, 4)))
	require.False(t, f.isDelivered(f.client, buildMessage(f.request, packet.ICMPDestinationUnreachable, 3)))
	require.False(t, f.isDelivered(f.client, buildMessage(f.request, 13, 4)))
	f.revokeRule(echo)
	require.False(t, f.isDelivered(f.server, reply))
}

func TestRulesMatchOtherProtocols(t *testing.T) {
	f := startFixture(t)
	buildPacket := func(flow datapathtest.Flow, protocol layers.IPProtocol, sourcePort, destinationPort uint8) []byte {
		return flow.BuildIPv4(protocol, gopacket.Payload{0, sourcePort, 0, destinationPort}, nil)
	}
	esp, sctp := datapathtest.NewIngressRule(2, uint8(layers.IPProtocolESP), 0), datapathtest.NewIngressRule(3, packet.ProtocolSCTP, allowedPort)
	esp.RemoteCIDR = netip.MustParsePrefix("10.0.0.2/32")
	f.putEntries(esp.Encode(), sctp.Encode())
	for _, protocol := range []layers.IPProtocol{layers.IPProtocolESP, layers.IPProtocolSCTP} {
		require.False(t, f.isDelivered(f.server, buildPacket(f.reply, protocol, allowedPort, 1)))
		require.True(t, f.isDelivered(f.client, buildPacket(f.request, protocol, 1, allowedPort)))
		require.True(t, f.isDelivered(f.server, buildPacket(f.reply, protocol, allowedPort, 1)))
	}
	require.False(t, f.isDelivered(f.client, buildPacket(f.request, layers.IPProtocolSCTP, 1, deniedPort)))
	require.False(t, f.isDelivered(f.client, buildPacket(f.request, layers.IPProtocolGRE, 1, allowedPort)))
}
