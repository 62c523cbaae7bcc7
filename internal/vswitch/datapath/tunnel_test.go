package datapath

import (
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/fixtures"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/pki"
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
		{inner: firstNetworkControlTOS | ect0, expected: ect0},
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

func TestECNIsNotOfferedToAPeerThatMayIgnoreMarks(t *testing.T) {
	f := newFixture(t, 1)
	w := f.hosts[0].workers[0]
	input := frame{data: buildFrameWithTOS(f.request, ect0), origin: flowcache.Origin{SourcePortID: f.client.ID}}
	require.NoError(t, input.header.Parse(input.data))
	binding := &f.server.Bindings[0]
	binding.TunnelAddress = netip.MustParseAddrPort("192.0.2.1:6081") // Nothing is sent.
	for isUpgraded, expected := range map[bool]uint8{false: 0, true: ect0} {
		binding.HasPrivilegedTunnelPort = isUpgraded
		f.putEntries(f.server.Encode())
		w.state = w.datapath.publisher.current.Load()
		require.Equal(t, expected, w.tunnel.(*geneveTunnel).selectOuterTOS(&input, netio.NewAddress(binding.TunnelAddress), nil))
	}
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

// isUntaggedPacketDropped sends a packet like one of a switch of 766c48d to a host with a certificate of authority.
func isUntaggedPacketDropped(t *testing.T, authority *pki.Authority, hasLevel3 bool) (isDropped bool) {
	f := newFixture(t, 1)
	f.hosts[1].usesGrants = hasLevel3
	f.hosts[1].startWithCertificate(t, authority, func() {})
	f.sendTunnelFrame(f.request.BuildUDP(1, allowedPort, nil))
	testutil.WaitUntil(t, "the switch tracks or drops the packet", func() bool {
		isDropped = f.hosts[1].GetStatistics().Drops["foreign_cluster"] > 0
		return isDropped || f.hosts[1].connections.Len() > 0
	})
	return isDropped
}

func loadReleasedAuthority(t *testing.T, formatVersion int) *pki.Authority {
	authority, err := pki.LoadAuthority(filepath.Join(fixtures.ExtractFiles(t, formatVersion), "replica"))
	require.NoError(t, err)
	return authority
}

func TestUntaggedPacketOfFormerClusterIsDropped(t *testing.T) {
	generated, err := pki.NewAuthority()
	require.NoError(t, err)
	require.True(t, isUntaggedPacketDropped(t, generated, true))
	require.False(t, isUntaggedPacketDropped(t, generated, false))
	supplied, err := loadReleasedAuthority(t, 1).AssignClusterID()
	require.NoError(t, err)
	require.True(t, isUntaggedPacketDropped(t, supplied, true))
}

func TestClusterOfFirstReleaseAcceptsUntaggedPacket(t *testing.T) {
	require.False(t, isUntaggedPacketDropped(t, loadReleasedAuthority(t, 1), true))
}

func TestClusterOfSecondReleaseDropsUntaggedPacket(t *testing.T) {
	testutil.ExpectKnownBug(t, "untagged-switch-reaches-new-cluster", isUntaggedPacketDropped(t, loadReleasedAuthority(t, 2), true))
}

// isRejectedByFirstRelease reports whether 766c48d drops a frame and a control message of a host that startHost starts at feature level 3.
func isRejectedByFirstRelease(t *testing.T, startHost func(*testHost)) bool {
	f := newFixture(t, 1)
	peer := netip.MustParseAddrPort(f.hosts[1].peer.LocalAddr().String())
	f.server.Bindings[0].TunnelAddress = peer
	f.putEntries(f.server.Encode())
	f.hosts[0].usesGrants = true
	startHost(f.hosts[0])
	isNextRejected := func() bool {
		datagram := f.hosts[1].receiveDatagram()
		_, _, err := packet.ParseTunnelHeader(datagram)
		require.NoError(t, err)
		// ParseTunnelHeader of 766c48d compares only the first word, without the control bit, and the option header.
		datagram[1] &^= 0x80
		return string(datagram[:4]) != "\x05\x40\x65\x58" || string(datagram[8:12]) != "\xff\x00\x81\x04"
	}
	f.hosts[0].injectFrame(f.client, f.request.BuildUDP(1, allowedPort, nil))
	isRejected := isNextRejected()
	f.hosts[0].sendControlMessage(netio.NewAddress(peer), f.client.ID, nil)
	require.Equal(t, isRejected, isNextRejected(), "control message")
	return isRejected
}

func TestFirstReleaseRejectsPacketOfNewCluster(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	for _, isDamaged := range []bool{false, true} {
		require.True(t, isRejectedByFirstRelease(t, func(host *testHost) {
			host.hasDamagedCredentials, host.config.SavedRequiresClusterTag = isDamaged, isDamaged
			host.startWithCertificate(t, authority, func() {})
		}), "isDamaged=%t", isDamaged)
	}
}

func TestFirstReleaseAcceptsPacketOfItsUpgradedCluster(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		require.False(t, isRejectedByFirstRelease(t, func(host *testHost) {
			host.hasDamagedCredentials = isDamaged
			host.startWithCertificate(t, loadReleasedAuthority(t, 1), func() {})
		}), "isDamaged=%t", isDamaged)
	}
}

func TestKnownBugFirstReleaseAcceptsPacketOfClusterOfSecondRelease(t *testing.T) {
	testutil.ExpectKnownBug(t, "new-cluster-reaches-untagged-switch", isRejectedByFirstRelease(t, func(host *testHost) {
		host.startWithCertificate(t, loadReleasedAuthority(t, 2), func() {})
	}))
}
