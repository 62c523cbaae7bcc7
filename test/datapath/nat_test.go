package datapath_test

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

// addContainer returns a namespace behind the NAT of a host.
func (f *fixture) addContainer(hostIndex int) *testbed.Namespace {
	container, err := f.AddNamespace()
	require.NoError(f.t, err)
	f.runOnHost(hostIndex, `ip link add container up type veth peer name eth0 netns %s
		ip address add 198.51.100.1/24 dev container
		echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'add table nat; add chain nat out { type nat hook postrouting priority 100; }; add rule nat out iif container masquerade'`,
		container.GetPath())
	require.NoError(f.t, container.RunScript(
		"ip address add 198.51.100.2/24 dev eth0; ip link set eth0 up; ip route add default via 198.51.100.1"))
	return container
}

func (f *fixture) startUDPService() (clientGuest, serverGuest *guest, service *net.UDPConn) {
	clientGuest, serverGuest = f.startGuestPair()
	f.allowService("red", client.ProtocolUDP, servicePort)
	return clientGuest, serverGuest, listenUDP(f.t, serverGuest.Namespace, servicePort)
}

// routeTunnelPacket returns once the first host has routed a tunnel packet from socket.
func (f *fixture) routeTunnelPacket(socket *net.UDPConn, source, destination *guest) {
	initialCount := getKernelCounter(f.t, f.Hosts[0].Namespace, "IpForwDatagrams")
	testutil.WaitUntil(f.t, "the host routes the container's packet", func() bool {
		f.sendTunnelPacket(socket, source, destination)
		return getKernelCounter(f.t, f.Hosts[0].Namespace, "IpForwDatagrams") > initialCount
	})
}

func TestContainerCannotSendAsPeerToItsOwnHost(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest, service := f.startUDPService()
	container := f.addContainer(1)
	f.runOnHost(1, "echo 2 >/proc/sys/net/ipv4/conf/all/rp_filter")
	require.NoError(t, container.RunScript("ip address add %s/32 dev eth0", f.Hosts[0].IP))
	var socket *net.UDPConn
	require.NoError(t, container.Call(func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(f.Hosts[0].IP), Port: firstSourcePort})
		return err
	}))
	defer socket.Close()
	testutil.WaitUntil(t, "the packet is dropped", func() bool {
		f.sendTunnelPacket(socket, clientGuest, serverGuest)
		requireOnlyGuestDatagram(t, clientGuest, serverGuest, service)
		return f.getDropCount(1, "foreign_device") > 0
	})
}

// createAsymmetricUnderlay gives each direction between the hosts its own link.
func (f *fixture) createAsymmetricUnderlay(hasBackupRoute bool) {
	f.runOnHost(0, "ip link add second type veth peer name second netns %s", f.Hosts[1].GetPath())
	devices := []string{"underlay", "second"}
	for index, host := range f.Hosts {
		f.runOnHost(index, `ip address flush dev underlay; ip link set second up; ip address add %s/32 dev lo; ip route add %s dev %s
			for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$path; done`, host.IP, f.Hosts[1-index].IP, devices[index])
		if hasBackupRoute {
			f.runOnHost(index, "ip route add default dev %s table 7", devices[1-index])
		}
	}
}

func TestAsymmetricUnderlayCarriesTunnelPackets(t *testing.T) {
	for name, test := range map[string]struct {
		hasBackupRoute bool
		arguments      []string
	}{
		"backup route":  {hasBackupRoute: true},
		"named devices": {arguments: []string{"--underlay-devices", "underlay,second"}},
		"probes":        {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.config.SwitchArguments = append(f.config.SwitchArguments, test.arguments...)
			f.createAsymmetricUnderlay(test.hasBackupRoute)
			f.startCluster()
			clientGuest, serverGuest := f.startGuestPair()
			f.allowService("red", client.ProtocolICMP, 0)
			clientGuest.requirePing(serverGuest.IP)
			if name != "probes" {
				require.Zero(t, f.getDropCount(0, "foreign_device")+f.getDropCount(1, "foreign_device"))
			}
		})
	}
}

func TestContainerCannotSendAsStoppedSwitch(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest, service := f.startUDPService()
	socket := listenUDP(t, f.addContainer(0), firstSourcePort)
	deleteReservation := func() { f.runOnHost(0, "nft delete table inet fabric-switch-%s", f.Hosts[0].IP) }
	for _, stopSwitch := range []func(){
		func() { require.NoError(t, f.Switches[0].Kill()) },
		func() { // A firewall was reloaded.
			deleteReservation()
			require.NoError(t, f.Switches[0].Signal(syscall.SIGTERM))
			testutil.WaitUntil(t, "the switch exits", func() bool { return !f.Switches[0].IsRunning() })
		},
		func() { // The host boots.
			require.NoError(t, f.Switches[0].Kill())
			deleteReservation()
			f.runOnHost(0, "%s/fabric-switch reserve-ports --credentials-directory %s/%s-credentials",
				f.config.ProgramDirectory, f.Directory, f.Hosts[0].Name)
		},
	} {
		stopSwitch()
		f.routeTunnelPacket(socket, clientGuest, serverGuest)
		require.NoError(t, f.StartSwitch(0))
		f.waitForReadiness(0, "ok")
		clientGuest.requirePing("10.0.0.1")
		requireOnlyGuestDatagram(t, clientGuest, serverGuest, service)
	}
}

// At the first start, root still owns the credentials directory. Later its owner is the User= of the unit, which may be overridden.
func TestPackagedReservationAcceptsTheSwitchUser(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.Switches[0].Kill())
	for _, test := range []struct{ owner, expectedUser string }{{"daemon", "daemon"}, {"root", "nobody"}} {
		f.runOnHost(0, "chown %s %s/%s-credentials", test.owner, f.Directory, f.Hosts[0].Name)
		// The user fabric-switch exists only where the package is installed.
		f.runOnHost(0, "%s/fabric-switch $(sed -n 's/ fabric-switch/ nobody/; s|^ExecStart=[^ ]*||p' %s) --credentials-directory %s/%s-credentials",
			f.config.ProgramDirectory, testutil.GetModuleRoot(t)+"/packaging/systemd/fabric-switch-ports.service", f.Directory, f.Hosts[0].Name)
		f.runOnHost(0, `nft list table inet fabric-switch-%s | grep "skuid $(id -u %s) accept"`, f.Hosts[0].IP, test.expectedUser)
	}
}

func TestSwitchDeletesEarlierTranslationsOfItsSourcePorts(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	container := f.addContainer(0)
	require.NoError(t, f.Switches[0].Kill())
	f.runOnHost(0, "nft delete table inet fabric-switch-%s || true; echo 600 >/proc/sys/net/netfilter/nf_conntrack_udp_timeout", f.Hosts[0].IP)
	for index := range 8 {
		f.routeTunnelPacket(listenUDP(t, container, firstSourcePort+index), clientGuest, serverGuest)
	}
	require.NoError(t, f.StartSwitch(0))
	f.allowService("red", client.ProtocolICMP, 0)
	clientGuest.requirePing(serverGuest.IP)
}
