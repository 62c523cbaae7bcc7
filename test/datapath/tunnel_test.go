package datapath_test

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

const (
	firstSourcePort = 272
	servicePort     = 53
)

// sendTunnelPacket sends the datagram that the first host's switch would send for a UDP packet between two guests.
func (f *fixture) sendTunnelPacket(socket *net.UDPConn, source, destination *guest) {
	mac, err := net.ParseMAC(source.MAC)
	require.NoError(f.t, err)
	flow := datapathtest.Flow{
		SourceMAC: flowtable.MAC(mac), SourceIP: netip.MustParseAddr(source.IP), DestinationIP: netip.MustParseAddr(destination.IP),
	}
	datagram := append(make([]byte, packet.TunnelHeaderSize), flow.BuildUDP(1, servicePort, []byte("not from the switch"))...)
	credentials, err := pki.LoadCredentials(filepath.Join(f.Directory, f.Hosts[0].Name+"-credentials"))
	require.NoError(f.t, err)
	clusterTag := packet.NewClusterTag(pki.GetClusterHash(credentials.GetCertificate()))
	packet.TunnelHeader{SourcePortID: source.ID, DestinationPortID: destination.ID, ClusterTag: clusterTag}.Encode(datagram)
	_, err = socket.WriteToUDP(datagram, &net.UDPAddr{IP: net.ParseIP(f.Hosts[1].IP), Port: packet.GenevePort})
	require.NoError(f.t, err)
}

// requireOnlyGuestDatagram checks that the first datagram for service is one that source sends now.
func requireOnlyGuestDatagram(t *testing.T, source, destination *guest, service *net.UDPConn) {
	address := &net.UDPAddr{IP: net.ParseIP(destination.IP), Port: servicePort}
	_, err := listenUDP(t, source.Namespace, 0).WriteToUDP([]byte("from the guest"), address)
	require.NoError(t, err)
	require.NoError(t, service.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	buffer := make([]byte, 100)
	length, err := service.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "from the guest", string(buffer[:length]))
}

func (f *fixture) waitForReadiness(hostIndex int, expected string) {
	testutil.WaitUntil(f.t, "/readyz says "+expected, func() bool {
		output, _ := f.Hosts[hostIndex].Run(buildCurl(monitoringAddress+"/readyz", "10")...)
		return strings.HasPrefix(output, expected)
	})
}

func TestOnlyTheSwitchCanSendTunnelPackets(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	// No rule allows the packets until the host's attribute has reached the receiver.
	testutil.WaitUntil(t, "the receiver requires a privileged source port", func() bool {
		f.sendTunnelPacket(listenUDP(t, f.Hosts[0].Namespace, 0), clientGuest, serverGuest)
		return f.getDropCount(1, "unprivileged_tunnel_port") > 0
	})
	f.allowService("red", client.ProtocolUDP, servicePort)
	service := listenUDP(t, serverGuest.Namespace, servicePort)
	for _, port := range []int{0, firstSourcePort - 1, firstSourcePort + 8, 1023} {
		initialCount := f.getDropCount(1, "unprivileged_tunnel_port")
		f.sendTunnelPacket(listenUDP(t, f.Hosts[0].Namespace, port), clientGuest, serverGuest)
		testutil.WaitUntil(t, "the packet is dropped", func() bool { return f.getDropCount(1, "unprivileged_tunnel_port") > initialCount })
	}
	requireOnlyGuestDatagram(t, clientGuest, serverGuest, service)
}

func TestNewClusterDropsUntaggedTunnelPacket(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	datagram := make([]byte, 100)
	packet.TunnelHeader{SourcePortID: clientGuest.ID, DestinationPortID: serverGuest.ID}.Encode(datagram)
	_, err := listenUDP(t, f.Hosts[0].Namespace, 0).WriteToUDP(datagram, &net.UDPAddr{IP: net.ParseIP(f.Hosts[1].IP), Port: packet.GenevePort})
	require.NoError(t, err)
	testutil.WaitUntil(t, "the packet is dropped", func() bool { return f.getDropCount(1, "foreign_cluster") > 0 })
}

func TestMasqueradedContainerCannotUseTheSourcePorts(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolUDP, servicePort)
	service := listenUDP(t, serverGuest.Namespace, servicePort)
	f.routeTunnelPacket(listenUDP(t, f.addContainer(0), firstSourcePort), clientGuest, serverGuest)
	// These flows use every source port. A NAT entry of the container would make the host translate one of them.
	for range 100 {
		requireOnlyGuestDatagram(t, clientGuest, serverGuest, service)
	}
}

func TestHostWithUnprivilegedSourcePortsIsNotReady(t *testing.T) {
	f := startFixture(t)
	f.waitForReadiness(0, "ok")
	f.runOnHost(0, "echo 80 >/proc/sys/net/ipv4/ip_unprivileged_port_start")
	f.waitForReadiness(0, "[-] tunnel: net.ipv4.ip_unprivileged_port_start is 80, expected at least 280")
	require.ErrorIs(t, f.Hosts[0].Call(func() error {
		_, err := net.ListenUDP("udp4", &net.UDPAddr{Port: firstSourcePort})
		return err
	}), syscall.EADDRINUSE)
	f.runOnHost(0, "echo 443 >/proc/sys/net/ipv4/ip_unprivileged_port_start")
	f.waitForReadiness(0, "ok")
}

func TestSwitchDoesNotStartWithoutItsProtections(t *testing.T) {
	for capability, expected := range map[string]string{"net_bind_service": "need CAP_NET_BIND_SERVICE", "net_admin": "needs CAP_NET_ADMIN"} {
		t.Run(capability, func(t *testing.T) {
			f := newFixture(t)
			f.config.SwitchPrefixes[0] = []string{"setpriv", "--bounding-set", "-" + capability, "--inh-caps", "-all"}
			f.startCluster()
			testutil.WaitUntil(t, "the switch exits", func() bool { return !f.Switches[0].IsRunning() })
			log, err := os.ReadFile(filepath.Join(f.Directory, f.Hosts[0].Name+".log"))
			require.NoError(t, err)
			require.Contains(t, string(log), expected)
		})
	}
}
