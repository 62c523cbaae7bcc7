package datapath

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const serviceTCPPort = 5432

var serviceRule = datapathtest.NewIngressRule(10, packet.ProtocolTCP, serviceTCPPort)

// newSourceRule allows everything from port.
func newSourceRule(port flowtable.Port) flowtable.Rule {
	rule := datapathtest.NewIngressRule(20+port.ID, 0, 0)
	rule.RemoteCIDR, _ = port.Addresses[0].Prefix(32)
	return rule
}

func (f *fixture) revokeRule(rule flowtable.Rule) {
	for _, host := range f.hosts {
		host.deleteEntry(rule.Encode())
	}
}

// countOutcomes returns the frames that all hosts have delivered, and those that their policy stage has dropped.
func (f *fixture) countOutcomes() (deliveredCount, droppedCount int) {
	for _, host := range f.hosts {
		statistics := host.GetStatistics()
		deliveredCount += int(statistics.Counters["delivered_packets"])
		for _, reason := range []string{"ingress_denied", "invalid_reply", "connection_limit", "connection_rate_limit"} {
			droppedCount += int(statistics.Drops[reason])
		}
	}
	return deliveredCount, droppedCount
}

// isDelivered sends frames from the first host of the client or the server, and reports whether all hosts of the other deliver all.
func (f *fixture) isDelivered(sender flowtable.Port, frames ...[]byte) bool {
	host := f.hosts[sender.Bindings[0].HostID-1]
	expectedCount := len(frames) * (len(f.client.Bindings) + len(f.server.Bindings) - len(sender.Bindings))
	earlierDeliveredCount, earlierDroppedCount := f.countOutcomes()
	for _, frame := range frames {
		host.injectFrame(sender, frame)
	}
	var deliveredCount, droppedCount int
	testutil.WaitUntil(host.t, "the frames are delivered or dropped", func() bool {
		deliveredCount, droppedCount = f.countOutcomes()
		return deliveredCount+droppedCount == earlierDeliveredCount+earlierDroppedCount+expectedCount
	})
	return droppedCount == earlierDroppedCount
}

// waitForConnections waits until h has count connections of the client in state.
func (h *testHost) waitForConnections(client flowtable.Port, state string, count int) {
	testutil.WaitUntil(h.t, "the connections are "+state, func() bool {
		isOther := func(connection Connection) bool {
			return connection.State != state || connection.InitiatorPortID != client.ID
		}
		return len(slices.DeleteFunc(h.ListConnections(0, math.MaxInt), isOther)) == count
	})
}

// A tcpConnection sends segments with valid sequence numbers between the client and the server.
type tcpConnection struct {
	*fixture
	clientPort                     layers.TCPPort
	clientSequence, serverSequence uint32
}

func (f *fixture) openTCP(clientPort layers.TCPPort) *tcpConnection {
	c := &tcpConnection{f, clientPort, 1000, 5000}
	require.True(f.hosts[0].t, c.sendSegment(f.client, layers.TCP{SYN: true}, 0) &&
		c.sendSegment(f.server, layers.TCP{SYN: true, ACK: true}, 0) && c.sendData(f.client))
	return c
}

func (c *tcpConnection) buildSegment(sender flowtable.Port, header layers.TCP, payloadLength uint32) []byte {
	flow, sequence := c.request, &c.clientSequence
	header.SrcPort, header.DstPort, header.Ack = c.clientPort, serviceTCPPort, c.serverSequence
	if sender.ID == c.server.ID {
		flow, sequence = c.reply, &c.serverSequence
		header.SrcPort, header.DstPort, header.Ack = serviceTCPPort, c.clientPort, c.clientSequence
	}
	header.Seq, header.Window = *sequence, 8000
	*sequence += payloadLength
	if header.SYN || header.FIN {
		*sequence++
	}
	return flow.BuildTCP(header, make([]byte, payloadLength))
}

func (c *tcpConnection) sendSegment(sender flowtable.Port, header layers.TCP, payloadLength uint32) bool {
	return c.isDelivered(sender, c.buildSegment(sender, header, payloadLength))
}

func (c *tcpConnection) sendData(sender flowtable.Port) bool {
	return c.sendSegment(sender, layers.TCP{ACK: true}, 1000)
}

// movePort binds port to the host of hostIndex, and waits until its one connection has followed.
func (f *fixture) movePort(port *flowtable.Port, hostIndex int) {
	port.PreviousBinding = port.Bindings[0]
	port.Bindings = []flowtable.Binding{f.hosts[hostIndex].binding}
	f.putEntries(port.Encode())
	f.hosts[hostIndex].waitForConnections(f.client, "established", 1)
}

func TestReplyNeedsTheSamePortsInEveryProtocol(t *testing.T) {
	f := startFixture(t)
	f.putEntries(newSourceRule(f.client).Encode())
	for _, protocol := range []layers.IPProtocol{layers.IPProtocolSCTP, 33, layers.IPProtocolUDPLite} {
		buildFrame := func(flow datapathtest.Flow, sourcePort, destinationPort uint32) []byte {
			ports := binary.BigEndian.AppendUint32(nil, sourcePort<<16|destinationPort)
			return flow.BuildIPv4(protocol, gopacket.Payload(ports), make([]byte, 28))
		}
		require.True(t, f.isDelivered(f.client, buildFrame(f.request, 1000, 2000)))
		require.False(t, f.isDelivered(f.server, buildFrame(f.reply, 2000, 1001)))
		require.False(t, f.isDelivered(f.server, buildFrame(f.reply, 2001, 1000)))
		require.True(t, f.isDelivered(f.server, buildFrame(f.reply, 2000, 1000)))
	}
}

func TestSYNOfResponderAfterCloseIsNewConnection(t *testing.T) {
	f := startFixture(t)
	f.putEntries(serviceRule.Encode())
	fin, reset := layers.TCP{FIN: true, ACK: true}, layers.TCP{RST: true}
	for index, segments := range [][]layers.TCP{{fin, fin, {ACK: true}}, {fin, fin}, {reset}, {fin, reset}} {
		for _, isAllowed := range []bool{false, true} {
			c := f.openTCP(layers.TCPPort(1000 + index))
			for position, header := range segments {
				require.True(t, c.sendSegment([]flowtable.Port{f.client, f.server}[position%2], header, 0))
			}
			if isAllowed {
				f.putEntries(newSourceRule(f.server).Encode())
			}
			require.Equal(t, isAllowed, c.sendSegment(f.server, layers.TCP{SYN: true}, 0))
		}
		f.hosts[0].waitForConnections(f.server, "unreplied", index+1)
		f.revokeRule(newSourceRule(f.server))
	}
}

func TestReplyOutsideWindowIsDropped(t *testing.T) {
	f := startFixture(t)
	f.putEntries(serviceRule.Encode())
	c := f.openTCP(1000)
	forged := *c
	forged.serverSequence += 1 << 20
	require.False(t, forged.sendData(f.server) || forged.sendSegment(f.server, layers.TCP{RST: true}, 0))
	f.hosts[1].waitForDrops("invalid_reply", 2)
	require.True(t, f.isDelivered(f.client, splitFrame(t, c.buildSegment(f.client, layers.TCP{ACK: true}, 3000), 1000)...))
	require.True(t, c.sendData(f.server), "the acknowledgment of all fragments")
}

func TestMirroredUDPGetsRepliesAfterRevocation(t *testing.T) {
	for _, test := range []struct {
		clientPort             uint16
		namesPort, getsReplies bool
	}{{123, true, true}, {123, false, true}, {40000, true, true}, {40000, false, false}} {
		f := startFixture(t)
		serverRule := newSourceRule(f.server)
		if test.namesPort {
			serverRule.Protocol, serverRule.PortMin, serverRule.PortMax = packet.ProtocolUDP, test.clientPort, test.clientPort
		}
		f.putEntries(newSourceRule(f.client).Encode(), serverRule.Encode())
		clientPort := layers.UDPPort(test.clientPort)
		fromClient, fromServer := f.request.BuildUDP(clientPort, 123, nil), f.reply.BuildUDP(123, clientPort, nil)
		require.True(t, f.isDelivered(f.client, fromClient) && f.isDelivered(f.server, fromServer))
		f.revokeRule(newSourceRule(f.client))
		require.False(t, f.isDelivered(f.client, fromClient))
		require.True(t, f.isDelivered(f.server, fromServer))
		require.Equal(t, test.getsReplies, f.isDelivered(f.client, fromClient), "%+v", test)
	}
}

func TestRevocationCutsConnectionAfterBothEndsMoved(t *testing.T) {
	f := startFixture(t)
	f.putEntries(serviceRule.Encode(), newSourceRule(f.server).Encode())
	c := f.openTCP(1000)
	f.movePort(&f.client, 2)
	f.movePort(&f.server, 2)
	require.True(t, c.sendData(f.server) && c.sendData(f.client))
	f.revokeRule(serviceRule)
	require.True(t, c.sendData(f.server))
	require.False(t, c.sendData(f.client))
}

func TestConnectionContinuesAfterServerMoved(t *testing.T) {
	f := startFixture(t)
	allowAll := datapathtest.NewIngressRule(11, 0, 0)
	f.putEntries(serviceRule.Encode(), allowAll.Encode())
	c := f.openTCP(1000)
	f.movePort(&f.server, 2)
	require.True(t, c.sendData(f.server))
	f.revokeRule(allowAll)
	for _, hostIndex := range []int{1, 2} {
		for range 20 {
			require.True(t, c.sendData(f.server) && c.sendData(f.client))
		}
		f.hosts[hostIndex].waitForConnections(f.client, "established", 0)
		f.movePort(&f.server, hostIndex)
	}
}

func TestRevocationCutsConnectionsWhoseRepliesReachedMigrationTargetFirst(t *testing.T) {
	const connectionCount = 20
	f := startFixture(t)
	f.server.Bindings = f.client.Bindings
	f.putEntries(f.server.Encode(), serviceRule.Encode(), newSourceRule(f.server).Encode())
	source, target := f.hosts[0], f.hosts[2]
	migrating := f.client
	migrating.Bindings = []flowtable.Binding{source.binding, target.binding}
	target.putEntries(migrating.Encode())
	var requests [][]byte
	for index := range uint16(connectionCount) {
		c, udpPort := f.openTCP(layers.TCPPort(1000+index)), layers.UDPPort(1000+index)
		require.True(t, f.isDelivered(f.client, f.request.BuildUDP(udpPort, allowedPort, nil)))
		for _, reply := range [][]byte{c.buildSegment(f.server, layers.TCP{ACK: true}, 0), f.reply.BuildUDP(allowedPort, udpPort, nil)} {
			header := packet.TunnelHeader{SourcePortID: f.server.ID, DestinationPortID: f.client.ID}
			source.sendDatagram(target.config.TunnelAddress, encodeTunnel(header, reply))
		}
		testutil.WaitUntil(t, "the replies are delivered", func() bool {
			return target.GetStatistics().Counters["delivered_packets"] == 2*uint64(index+1)
		})
		requests = append(requests, c.buildSegment(f.client, layers.TCP{ACK: true}, 10), f.request.BuildUDP(udpPort, allowedPort, nil))
	}
	f.putEntries(migrating.Encode())
	target.waitForConnections(f.client, "established", connectionCount)
	target.waitForConnections(f.client, "unreplied", connectionCount)
	f.client.Bindings = migrating.Bindings[1:]
	f.putEntries(f.client.Encode())
	f.revokeRule(serviceRule)
	f.revokeRule(allowRule)
	for _, request := range requests {
		require.False(t, f.isDelivered(f.client, request))
	}
	target.waitForDrops("ingress_denied", 2*connectionCount)
}

func TestCutConnectionStaysCutWithoutItsEntry(t *testing.T) {
	f := startFixture(t)
	f.putEntries(newSourceRule(f.server).Encode())
	c := tcpConnection{fixture: f, clientPort: 1000}
	require.True(t, c.sendData(f.server))
	require.False(t, c.sendData(f.client))
}

func TestResetOfHostWithoutEntryIsEvaluatedByTheInitiatorsHost(t *testing.T) {
	f := startFixture(t)
	f.putEntries(serviceRule.Encode())
	open, outOfWindow, revoked := f.openTCP(1000), f.openTCP(1001), f.openTCP(1002)
	unknown := &tcpConnection{fixture: f, clientPort: 1003}
	outOfWindow.serverSequence += 1 << 30
	f.hosts[1].connections.RemoveEntries(0, func(*conntrack.Key) bool { return true })
	reset := layers.TCP{RST: true}
	require.False(t, open.sendSegment(f.server, layers.TCP{ACK: true}, 0))
	require.False(t, outOfWindow.sendSegment(f.server, reset, 0))
	require.False(t, unknown.sendSegment(f.server, reset, 0))
	require.True(t, open.sendSegment(f.server, reset, 0))
	require.Zero(t, f.hosts[1].connections.Len())

	f.hosts[0].deleteEntry(serviceRule.Encode())
	require.False(t, revoked.sendSegment(f.server, reset, 0), "only the initiator's host knows of the revocation")
	f.hosts[0].putEntries(serviceRule.Encode())
	f.hosts[1].deleteEntry(serviceRule.Encode())
	require.False(t, revoked.sendSegment(f.server, reset, 0), "only the sender's host knows of it")
}

func TestResetWithoutEntryIsNotDeliveredByARuleThatOnlyItsSenderHasRevoked(t *testing.T) {
	f := startFixture(t)
	f.putEntries(serviceRule.Encode(), newSourceRule(f.server).Encode())
	open, unknown := f.openTCP(1000), &tcpConnection{fixture: f, clientPort: 1001}
	f.hosts[1].connections.RemoveEntries(0, func(*conntrack.Key) bool { return true })
	f.hosts[1].deleteEntry(newSourceRule(f.server).Encode())
	reset := layers.TCP{RST: true}
	require.False(t, unknown.sendSegment(f.server, reset, 0))
	require.False(t, unknown.sendSegment(f.server, reset, 1000))
	require.EqualValues(t, 1, f.hosts[1].GetStatistics().Drops["ingress_denied"], "a reset with data leaves no host without an entry")
	require.True(t, open.sendSegment(f.server, reset, 0))
}

func TestResetDuringMigrationClosesOnBothHosts(t *testing.T) {
	f := startFixture(t)
	f.putEntries(serviceRule.Encode())
	c := f.openTCP(1000)
	f.client.Bindings = append(f.client.Bindings, f.hosts[2].binding)
	f.putEntries(f.client.Encode())
	f.hosts[2].waitForConnections(f.client, "established", 1)
	require.True(t, c.sendSegment(f.client, layers.TCP{RST: true}, 0))
	for _, host := range f.hosts {
		host.waitForConnections(f.client, "closed", 1)
		require.Zero(t, host.GetStatistics().Drops["unexpected_control"])
	}
}

func TestFragmentWithReusedIDIsEvaluatedByItsOwnPorts(t *testing.T) {
	f := startFixture(t)
	for _, port := range []layers.UDPPort{allowedPort, deniedPort, allowedPort} {
		fragments := splitFrame(t, f.request.BuildUDP(1, port, make([]byte, 1500)), 1000)
		require.Equal(t, port == allowedPort, f.isDelivered(f.client, fragments[1], fragments[0]))
	}
	f.hosts[0].waitForDrops("ingress_denied", 2)
}

// A guest's kernel reorders its packets like this while it sends those that have waited for ARP.
func TestReorderedFragmentOfDeniedDatagramDoesNotJoinAllowedOne(t *testing.T) {
	f := startFixture(t)
	allowed := splitFrame(t, f.request.BuildUDP(1, allowedPort, bytes.Repeat([]byte("A"), 1500)), 1000)
	denied := splitFrame(t, f.request.BuildUDP(1, deniedPort, bytes.Repeat([]byte("D"), 1500)), 1000)
	for index, frames := range [][][]byte{
		{allowed[0], denied[1], allowed[1], denied[0]}, {denied[1], allowed[0], allowed[1], denied[0]}, {denied[0], allowed[1], denied[1], allowed[0]},
	} {
		for _, frame := range frames {
			f.hosts[0].injectFrame(f.client, frame)
		}
		f.hosts[1].requireDelivery(f.server, allowed...)
		f.hosts[0].waitForDrops("ingress_denied", 2*uint64(index+1))
	}
}

func TestConnectionLimitsHaveTheirDropReasons(t *testing.T) {
	f := startFixture(t)
	sourcePort := layers.UDPPort(0)
	openConnection := func() bool {
		sourcePort++
		return f.isDelivered(f.client, f.request.BuildUDP(sourcePort, allowedPort, nil))
	}
	f.client.Limits = flowtable.PortLimits{ConcurrentConnections: 2}
	f.putEntries(f.client.Encode())
	require.Equal(t, []bool{true, true, false}, []bool{openConnection(), openConnection(), openConnection()})
	f.hosts[0].waitForDrops("connection_limit", 1)

	f.client.Limits = flowtable.PortLimits{NewConnectionsPerSecond: 1}
	f.putEntries(f.client.Encode())
	require.True(t, openConnection())
	testutil.WaitUntil(t, "a connection is refused", func() bool { return !openConnection() })
	f.hosts[0].waitForDrops("connection_rate_limit", 1)
	require.True(t, f.isDelivered(f.client, f.request.BuildUDP(1, allowedPort, nil)))
}
