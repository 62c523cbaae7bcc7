package datapath_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

const (
	// A bridge drops a frame that exceeds the MTU of its output port silently, unless br_netfilter fragments it.
	// A router sends an ICMP error.
	bridgeScript = `ip link add bridge0 up type bridge; ip link set side0 master bridge0; ip link set side1 master bridge0
		[ ! -d /proc/sys/net/bridge ] || echo 0 >/proc/sys/net/bridge/bridge-nf-call-iptables`
	routerScript = `echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv4/conf/all/proxy_arp
		ip address add 192.0.2.254/32 dev lo; ip route add 192.0.2.1 dev side0; ip route add 192.0.2.2 dev side1`
)

// insertHop replaces the link between the hosts by a namespace with the devices side0 and side1, in which it runs script.
func (f *fixture) insertHop(script string, mtus [2]int) *testbed.Namespace {
	hop, err := f.AddNamespace()
	require.NoError(f.t, err)
	f.runOnHost(0, "ip link delete underlay")
	for index, host := range f.Hosts {
		// A veth device would pass a GSO message whole, whatever the size of its segments.
		f.runOnHost(index, `ip link add underlay mtu %d up type veth peer name side%d mtu %[1]d netns %[3]s
			ip address add %s/24 dev underlay; ethtool --offload underlay tx-udp-segmentation off`, mtus[index], index, hop.GetPath(), host.IP)
	}
	require.NoError(f.t, hop.RunScript("ip link set side0 up; ip link set side1 up; %s", script))
	return hop
}

func TestLargePacketsPassANarrowPath(t *testing.T) {
	for name, path := range map[string]struct {
		hopScript string
		mtus      [2]int
		// The changes are made under an established connection, to the hop and to the first host.
		hopChange, hostChange string
	}{
		"router with ICMP errors":   {hopScript: routerScript + " mtu 1400", mtus: [2]int{1500, 1500}},
		"hosts with different MTUs": {hopScript: bridgeScript, mtus: [2]int{9000, 1500}},
		"link lowered silently":     {hopScript: bridgeScript, mtus: [2]int{1500, 1500}, hopChange: "ip link set side1 mtu 1100"},
		"own device lowered":        {hopScript: bridgeScript, mtus: [2]int{1500, 1500}, hostChange: "ip link set underlay mtu 1300"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			hop := f.insertHop(path.hopScript, path.mtus)
			f.startCluster()
			clientGuest, serverGuest := f.startGuestPair()
			f.allowService("red", client.ProtocolICMP, 0)
			f.allowService("red", client.ProtocolTCP, 80)
			clientEnd, serverEnd := clientGuest.connectTCP(serverGuest, 80)
			requireTransfer(t, clientEnd, serverEnd, 1<<20)
			require.NoError(t, hop.RunScript("%s", path.hopChange))
			f.runOnHost(0, "%s", path.hostChange)

			clientGuest.runUntilSuccess(buildPing(serverGuest.IP, "-M", "dont", "-s", "20000")...)
			requireTransfer(t, clientEnd, serverEnd, 8<<20)
			requireTransfer(t, serverEnd, clientEnd, 8<<20)

			testutil.WaitUntil(t, "a transfer needs no outer fragmentation", func() bool {
				initialCount := getKernelCounter(t, f.Hosts[0].Namespace, "IpFragOKs")
				requireTransfer(t, clientEnd, serverEnd, 1<<20)
				return getKernelCounter(t, f.Hosts[0].Namespace, "IpFragOKs") == initialCount
			})
		})
	}
}

func TestTunnelAddressOnLoopbackUsesTheMTUOfTheRouteToThePeers(t *testing.T) {
	f := newFixture(t)
	for index, host := range f.Hosts {
		f.runOnHost(index, `ip address flush dev underlay; ip link set underlay mtu 9000
			ip address add %s/32 dev lo; ip route add %s dev underlay
			ip link add management up type veth; ip address add 198.51.100.1/24 dev management`, host.IP, f.Hosts[1-index].IP)
	}
	f.startCluster()
	clientGuest, serverGuest := f.startGuestPair()
	require.Contains(t, clientGuest.lease, "mtu=1430", "without a peer, the smallest MTU of all routes applies")
	require.Contains(t, serverGuest.lease, "mtu=8930")

	f.runOnHost(1, "ip route change %s dev underlay mtu 4000", f.Hosts[0].IP)
	testutil.WaitUntil(t, "the TAP device follows the route", func() bool {
		return strings.Contains(f.runOnHost(1, "ip link show fp%x", serverGuest.ID), "mtu 3930")
	})
}
