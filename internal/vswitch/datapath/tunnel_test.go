package datapath

import (
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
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
	require.Len(t, usedPorts, sourcePortCount)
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
