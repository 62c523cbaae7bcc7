package datapath_test

import (
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/platform/faultinject"
	"norvale.example/fabric/internal/testutil"
)

func getKernelCounter(t *testing.T, namespace *testbed.Namespace, name string) int {
	output, err := namespace.Run("nstat", "--ignore", "--noupdate", "--zeros", name)
	require.NoError(t, err)
	_, values, _ := strings.Cut(output, name)
	value, err := strconv.Atoi(strings.Fields(values)[0])
	require.NoError(t, err, output)
	return value
}

// getWrittenFrameCount returns the number of frames that the kernel has finished receiving from the TAP device of g.
func (f *fixture) getWrittenFrameCount(g *guest, hostIndex int) int {
	count, err := strconv.Atoi(strings.Fields(f.runOnHost(hostIndex, "grep fp%x: /proc/net/dev", g.ID))[2])
	require.NoError(f.t, err)
	return count
}

func TestFramesForStoppedGuestDoNotReachHost(t *testing.T) {
	for name, script := range map[string]string{
		"macvtap without a guest":      "ip link add link $TAP name stopped address $MAC up type macvtap mode private",
		"macvlan in the host":          "ip link add link $TAP name stopped address $MAC up type macvlan mode private",
		"port with the MAC of the TAP": "ip link set $TAP address $MAC",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			// The tenant has chosen the underlay's CIDR, and the address of its port's host.
			host := f.Hosts[1]
			f.createTenant("red", "192.0.2.0/24")
			f.allowService("red", client.ProtocolUDP, 0)
			f.allowService("red", client.ProtocolICMP, 0)
			sender, stopped := f.startGuest("red", "client", "192.0.2.53", 0), f.startGuest("red", "server", host.IP, 1)
			sender.requirePing(host.IP)
			stopped.detachFromHost()
			f.runOnHost(1, "nft flush ruleset; for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$path; done")
			f.runOnHost(1, "TAP=fp%x MAC=%s; %s", stopped.ID, stopped.MAC, script)

			// Early demultiplexing finds a connected socket before any route is checked.
			var hostSocket *net.UDPConn
			hostAddress := &net.UDPAddr{IP: net.ParseIP(host.IP), Port: 5000}
			require.NoError(t, host.Call(func() (err error) {
				hostSocket, err = net.DialUDP("udp4", hostAddress, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(sender.IP+":53")))
				return err
			}))
			defer hostSocket.Close()
			guestSocket, initialCount := listenUDP(t, sender.Namespace, 53), f.getWrittenFrameCount(stopped, 1)
			testutil.WaitUntil(t, "the switch delivers the frames", func() bool {
				_, _ = guestSocket.WriteToUDP([]byte("from the guest"), hostAddress)
				_, _ = sender.Run(buildPing(host.IP, "-W", "0.01")...)
				return f.getWrittenFrameCount(stopped, 1) >= initialCount+4
			})
			require.NoError(t, hostSocket.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
			_, err := hostSocket.Read(make([]byte, 100))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Zero(t, getKernelCounter(t, host.Namespace, "IcmpInEchos"))
		})
	}
}

func TestSwitchChangesNoSettingOfTheHost(t *testing.T) {
	const listSettings = "grep -rs . /proc/sys/net/ipv[46]/conf /proc/sys/net/ipv4/ip_* | grep -v /fp | sort; nft list ruleset"
	f := newFixture(t)
	f.runOnHost(0, "echo 0 >/proc/sys/net/ipv4/conf/default/rp_filter; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
	expected := f.runOnHost(0, listSettings)
	f.startCluster()
	f.startGuestPair()
	require.NoError(t, f.Switches[0].Kill())
	f.runOnHost(0, "nft delete table inet fabric-switch-%s", f.Hosts[0].IP) // Only the reservation of the source ports remains.
	require.Equal(t, expected, f.runOnHost(0, listSettings))
}

func TestGuestDoesNotCarryOverToAnotherCluster(t *testing.T) {
	for _, format := range []string{"format 1", "format 2"} {
		t.Run(format, func(t *testing.T) {
			f := startFixtureWithFixedIDs(t)
			formerGuest, _ := f.startGuestPair()
			require.NoError(t, f.Controller.Kill())
			require.NoError(t, f.Switches[0].Kill())
			require.NoError(t, f.Switches[1].Kill())
			if format == "format 1" {
				f.setFormat1Alias(formerGuest)
			}
			f.createSecondCluster()
			f.commitPort(client.Port{Name: "other", Network: "main", Host: f.Hosts[0].Name}, formerGuest.ID)
			require.NoError(t, f.StartSwitch(0))
			f.waitForReadiness(0, "ok")
			_, err := formerGuest.Run("ip", "link", "show", testbed.GuestDevice)
			require.ErrorContains(t, err, "does not exist")
			formerGuest.attachToHost(f.Hosts[0])
		})
	}
}

func TestSwitchOfTheFormerClusterCannotReachTheNewOne(t *testing.T) {
	f := startFixtureWithFixedIDs(t)
	formerClient, formerServer := f.startGuestPair()
	f.allowService("red", client.ProtocolICMP, 0)
	require.NoError(t, f.Controller.Kill())
	require.NoError(t, f.Switches[1].Kill())

	// Both hosts are enrolled again, but the first one's switch is not restarted. Ids and addresses repeat.
	f.createSecondCluster()
	f.commitPort(client.Port{Name: "client", Network: "main", Host: f.Hosts[0].Name, IP: formerClient.IP}, formerClient.ID)
	f.commitPort(client.Port{Name: "server", Network: "main", Host: f.Hosts[1].Name, IP: formerServer.IP}, formerServer.ID)
	rule := client.Rule{Name: "all", Network: "main", Direction: client.DirectionIngress, Priority: 1, Action: client.ActionAllow}
	_, err := f.Client.Commit(t.Context(), client.Operation{Type: client.OperationRulePut, Tenant: "blue", Rule: &rule})
	require.NoError(t, err)
	require.NoError(t, f.StartSwitch(1))
	f.waitForReadiness(1, "ok")
	testutil.WaitUntil(t, "the packet is dropped", func() bool {
		_, _ = formerClient.Run(buildPing(formerServer.IP, "-W", "0.01")...)
		require.Zero(t, f.getWrittenFrameCount(formerServer, 1))
		return f.getDropCount(1, "foreign_cluster") > 0
	})
}

// startFixtureWithFixedIDs makes each cluster start with the same ids, as those of earlier releases did.
func startFixtureWithFixedIDs(t *testing.T) *fixture {
	f := newFixture(t)
	f.config.ProgramDirectory = testutil.BuildVariant(t, "faultinject", "-tags", "faultinject")
	f.config.InitPrefix = []string{"env", faultinject.IDSeedVariable + "=1"}
	f.startCluster()
	return f
}

// createSecondCluster enrolls both hosts in a new cluster that has the tenant "blue". It starts no switch.
func (f *fixture) createSecondCluster() {
	f.config.PathPrefix = "second-"
	var err error
	f.Fabric, err = f.CreateFabric(f.t.Context(), f.config)
	require.NoError(f.t, err)
	f.createTenant("blue", "10.0.0.0/24")
}

// commitPort creates a port of the tenant "blue", and does not wait for a switch.
func (f *fixture) commitPort(port client.Port, expectedID uint64) {
	_, err := f.Client.Commit(f.t.Context(), client.Operation{Type: client.OperationPortCreate, Tenant: "blue", Port: &port})
	require.NoError(f.t, err)
	port, err = f.Client.GetPort(f.t.Context(), "blue", port.Name)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedID, port.ID)
}

// setFormat1Alias makes the device of g on the first host look like one of a release whose aliases name no cluster.
func (f *fixture) setFormat1Alias(g *guest) {
	f.runOnHost(0, `ip link set fp%x alias "fabric-switch $(ip link show fp%[1]x | grep -o 'host [0-9]*$')"`, g.ID)
}

func TestUpgradeKeepsDevicesOfFormat1(t *testing.T) {
	f := startFixture(t)
	g, _ := f.startGuestPair()
	require.NoError(t, f.Switches[0].Kill())
	f.setFormat1Alias(g)
	require.NoError(t, f.StartSwitch(0))
	g.requirePing("10.0.0.1")
	require.Contains(t, f.runOnHost(0, "ip link show fp%x", g.ID), "alias fabric-switch cluster ")
}
