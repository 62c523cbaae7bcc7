package datapath

import (
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"

	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
)

// Values of the TOS byte.
const (
	ect0                  = 0b10
	congestionExperienced = 0b11
	expeditedForwarding   = 46 << 2
)

func splitFrame(t *testing.T, frame []byte, mtu int) (fragments [][]byte) {
	var header packet.Header
	require.NoError(t, header.Parse(frame))
	packet.Fragment(frame, &header, mtu, func(length int) []byte {
		fragments = append(fragments, make([]byte, length))
		return fragments[len(fragments)-1]
	})
	return fragments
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

func TestTunnelSourcePortDependsOnFlow(t *testing.T) {
	f := newFixture(t, 1)
	usedPorts := map[uint16]bool{}
	for sourcePort := range layers.UDPPort(500) {
		var flowPorts []uint16
		for range 2 {
			f.hosts[0].injectFrame(f.client, f.request.BuildUDP(sourcePort, allowedPort, nil))
			f.hosts[0].processNext(syntheticToken)
			f.hosts[1].processNext(tunnelToken)
			for source := range f.hosts[1].workers[0].receiver.Datagrams() {
				flowPorts = append(flowPorts, source.Port)
			}
		}
		require.Equal(t, flowPorts[0], flowPorts[1])
		usedPorts[flowPorts[0]] = true
	}
	require.Len(t, usedPorts, underlay.SourcePortCount)
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	address := netip.AddrPortFrom(testutil.ReserveLoopback(t).GetAddress(0), packet.GenevePort)
	for expected, config := range map[string]Config{
		`tunnel address is "[::1]:6081"`: {TunnelAddress: netip.MustParseAddrPort("[::1]:6081")},
		"synthetic peer address":         {TunnelAddress: address, SyntheticAddress: address},
		"cannot both be enabled":         {TunnelAddress: address, SyntheticAddress: address, SyntheticPeerAddress: address, EnableTAP: true},
		"worker count is 1000":           {TunnelAddress: address, WorkerCount: 1000},
		"underlay MTU is 500":            {TunnelAddress: address, UnderlayMTU: 500},
	} {
		_, err := New(config)
		require.ErrorContains(t, err, expected)
	}
}

func buildFrameWithTOS(flow datapathtest.Flow, tos uint8) []byte {
	frame := flow.BuildUDP(1, allowedPort, nil)
	frame[packet.EthernetHeaderSize+1] = tos
	return frame
}

func TestTunnelCarriesDSCPAndECN(t *testing.T) {
	f := newFixture(t, 1)
	for _, test := range []struct {
		inner, expected uint8
		clearDSCP       bool
	}{
		{inner: expeditedForwarding | ect0, expected: expeditedForwarding | ect0},
		{inner: congestionExperienced, expected: congestionExperienced},
		{inner: 0, expected: 0},
		{inner: linux.NetworkControlTOS | ect0, expected: ect0},
		{inner: expeditedForwarding | ect0, expected: ect0, clearDSCP: true},
	} {
		f.hosts[0].config.ClearTunnelDSCP = test.clearDSCP
		frame := buildFrameWithTOS(f.request, test.inner)
		f.hosts[0].injectFrame(f.client, frame)
		f.hosts[0].processNext(syntheticToken)
		f.hosts[1].processNext(tunnelToken)
		require.Equal(t, test.expected, f.hosts[1].workers[0].receiver.GetTOS())
		f.hosts[1].requireDelivery(f.server, frame)
	}
}

func TestCongestionMarkReachesTheGuestOrDropsThePacket(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, ipv4.NewConn(f.hosts[0].peer).SetTOS(expeditedForwarding|congestionExperienced))
	f.sendTunnelFrame(buildFrameWithTOS(f.request, 0))
	f.sendTunnelFrame(buildFrameWithTOS(f.request, ect0))
	require.EqualValues(t, congestionExperienced, packet.GetTOS(f.hosts[1].receiveDatagram()[syntheticHeaderSize:]))
	f.hosts[1].waitForDrops("congestion_experienced", 1)
}

// sendTunnelFrame sends a frame of the client to the server's host, from an unprivileged port of the client's host.
func (f *fixture) sendTunnelFrame(frame []byte) {
	header := packet.TunnelHeader{SourcePortID: f.client.ID, DestinationPortID: f.server.ID}
	f.hosts[0].sendDatagram(f.hosts[1].config.TunnelAddress, encodeTunnel(header, frame))
}

func TestPrivilegedSourcePortIsRequiredByTheSendersAttribute(t *testing.T) {
	f := startFixture(t)
	frame := f.request.BuildUDP(1, allowedPort, nil)
	// Only the receiver has been upgraded.
	f.server.Bindings[0].HasPrivilegedTunnelPort = true
	f.putEntries(f.server.Encode())
	f.sendTunnelFrame(frame)
	f.hosts[1].requireDelivery(f.server, frame)

	f.client.Bindings[0].HasPrivilegedTunnelPort = true
	f.putEntries(f.client.Encode())
	f.sendTunnelFrame(frame)
	f.hosts[1].waitForDrops("unprivileged_tunnel_port", 1)
}

func TestPacketWithoutTheClustersTagIsDropped(t *testing.T) {
	f := startFixture(t)
	datagram := encodeTunnel(packet.TunnelHeader{}, f.request.BuildUDP(1, allowedPort, nil))
	for index, tag := range []uint32{0, packet.NewClusterTag(1)} {
		packet.TunnelHeader{SourcePortID: f.client.ID, DestinationPortID: f.server.ID, ClusterTag: tag}.Encode(datagram)
		f.hosts[0].sendDatagram(f.hosts[1].config.TunnelAddress, datagram)
		f.hosts[1].waitForDrops("foreign_cluster", uint64(index+1))
	}
}
