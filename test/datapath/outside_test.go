package datapath_test

import (
	"flag"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

// The default tolerates a busy machine, and still fails if only BGP's hold timer notices a fault.
var maxOutage = flag.Duration("max-outage", 10*time.Second, "longest interruption of a flow by a gateway's failure")

func (f *outsideFixture) requireBothDirections() {
	f.t.Helper()
	f.remote.requireAllTraffic(serverIP)
	f.server.requireAllTraffic(testbed.ClientIP)
	f.downloader.requireAllTraffic(testbed.ClientIP)
}

func TestOutsideTrafficPassesThreeGatewaysWithoutAController(t *testing.T) {
	f := startOutsideFixture(t, 3)
	load := f.startLoad()
	f.requireBothDirections()
	load.waitForAllFlows(t)
	for _, gateway := range f.Gateways {
		counters, err := f.Fabric.Client.GetHostCounters(t.Context(), gateway.Name)
		require.NoError(t, err)
		require.Positive(t, counters.Counters["tunneled_packets"], gateway.Name)
		require.Positive(t, counters.Counters["delivered_packets"], gateway.Name)
		require.Zero(t, counters.ConnectionCount)
	}

	require.NoError(t, f.Controller.Kill())
	for index, child := range f.Switches {
		require.NoError(t, child.Kill())
		require.NoError(t, f.StartSwitch(index))
	}
	for _, gateway := range f.Gateways {
		require.NoError(t, gateway.Switch.Kill())
		require.NoError(t, f.StartGateway(gateway, gatewayPrefix, gatewayArguments...))
	}
	load.waitForAllFlows(t)
	f.requireBothDirections()
}

func TestOutsideConnectionsSurviveLiveMigration(t *testing.T) {
	f := startOutsideFixture(t, 2)
	load := f.startLoad()
	for sourceIndex, migrating := range []*guest{f.server, f.downloader} {
		target := f.Hosts[1-sourceIndex]
		f.enforceOperations(client.Operation{Type: client.OperationMigrationBegin, Tenant: "red", Name: migrating.Name, Host: target.Name})
		f.requireBothDirections()
		migrating.detachFromHost()
		migrating.attachToHost(target)
		load.waitForAllFlows(t)
		f.requireBothDirections()
		f.enforceOperations(client.Operation{Type: client.OperationMigrationComplete, Tenant: "red", Name: migrating.Name})
		load.waitForAllFlows(t)
	}
	f.requireBothDirections()
}

// The gateway is the target of a move, and so also carries the traffic of its own guests.
func TestOutsideConnectionsSurviveAMoveToTheGateway(t *testing.T) {
	f := startOutsideFixture(t, 1)
	load := f.startLoad()
	for _, moved := range []*guest{f.server, f.downloader} {
		load.waitForAllFlows(t)
		moved.detachFromHost()
		f.movePort(moved, f.Gateways[0].Name)
		moved.attachToHost(f.Gateways[0].Host)
	}
	load.waitForAllFlows(t)
	f.requireBothDirections()
	f.downloader.requireAllTraffic(serverIP)
}

func TestGatewayFailureResetsNoConnection(t *testing.T) {
	f := startOutsideFixture(t, 3)
	load, failed := f.startLoad(), f.Gateways[0]
	changeLink := func(namespace *testbed.Namespace, setting string) func() error {
		return func() error { return namespace.RunScript("ip link set %s %s", failed.Name, setting) }
	}
	sendSignal := func(signal syscall.Signal) func() error { return func() error { return failed.Switch.Signal(signal) } }
	startSwitch := func() error {
		testutil.WaitUntil(t, "the switch exits", func() bool { return !failed.Switch.IsRunning() })
		return f.StartGateway(failed, gatewayPrefix, gatewayArguments...)
	}
	runOnRouter := func(script string) func() error { return func() error { return f.Router.RunScript("%s", script) } }
	for _, fault := range []struct {
		name         string
		begin, clear func() error
	}{
		{"SIGTERM", sendSignal(syscall.SIGTERM), startSwitch},
		{"SIGKILL", sendSignal(syscall.SIGKILL), startSwitch},
		{"SIGSTOP", sendSignal(syscall.SIGSTOP), sendSignal(syscall.SIGCONT)},
		{"uplink without carrier", changeLink(f.Router, "down"), changeLink(f.Router, "up")},
		{"uplink drops silently", runOnRouter(`nft 'add table inet cut
			add chain inet cut in { type filter hook prerouting priority 0; }; add rule inet cut in iifname gateway-0 drop
			add chain inet cut out { type filter hook postrouting priority 0; }; add rule inet cut out oifname gateway-0 drop'`),
			runOnRouter("nft delete table inet cut")},
		{"underlay without carrier", changeLink(f.Bridge, "down"), changeLink(f.Bridge, "up")},
		{"underlay drops silently", changeLink(f.Bridge, "nomaster"), changeLink(f.Bridge, "master "+testbed.UnderlayDevice)},
	} {
		load.waitForAllFlows(t)
		require.NoError(t, fault.begin())
		f.waitForGateways(f.Gateways[1:]...)
		outage := load.waitForAllFlows(t)
		require.NoError(t, fault.clear())
		f.waitForGateways(f.Gateways...)
		for _, host := range f.Hosts {
			require.NoError(t, testbed.Retry(t.Context(), func() error {
				return host.RunScript("curl --silent http://%s/metrics | grep -x 'fabric_switch_failed_gateways 0'", monitoringAddress)
			}))
		}
		returnOutage := load.waitForAllFlows(t)
		t.Logf("%s: the longest gap of a flow is %d ms, and %d ms at the return", fault.name, outage.Milliseconds(), returnOutage.Milliseconds())
		require.LessOrEqual(t, max(outage, returnOutage), *maxOutage, fault.name)
	}
}

func TestPathMTUDiscoveryCrossesANarrowLinkBehindTheRouter(t *testing.T) {
	f := startOutsideFixture(t, 1)
	// The client keeps its MTU, so that its SYN does not reveal the link. It counts the ICMP errors that quote a private address.
	require.NoError(t, f.Router.RunScript("ip route replace 198.51.100.0/24 dev client mtu lock 1280"))
	require.NoError(t, f.remote.RunScript(`nft 'add table ip leaks; add chain ip leaks in { type filter hook input priority 0; }
		add rule ip leaks in icmp type destination-unreachable @th,192,8 10 counter
		add rule ip leaks in icmp type destination-unreachable @th,192,8 203 counter'`))
	for _, g := range []*guest{f.server, f.downloader} {
		stream := g.dialEcho("tcp4", testbed.ClientIP)
		requireTransfer(t, stream, stream, 1<<20)
		require.Contains(t, g.runUntilSuccess("ip", "route", "get", testbed.ClientIP), "mtu 1280")
		output, _ := g.Run("ping", "-c", "1", "-W", "5", "-t", "2", testbed.ClientIP)
		require.Contains(t, output, "From 100.64.0.1 icmp_seq=1 Time to live exceeded")
	}
	closed, err := f.remote.Dial(t.Context(), "udp4", net.JoinHostPort(serverIP, "9"))
	require.NoError(t, err)
	defer closed.Close()
	testutil.WaitUntil(t, "the guest refuses the datagram", func() bool {
		_, err := closed.Write([]byte("closed"))
		return err != nil
	})
	require.Regexp(t, `(?s)0xa counter packets 0 .*0xcb counter packets [1-9]`, f.remote.runUntilSuccess("nft", "list", "table", "ip", "leaks"))

	require.NoError(t, f.Router.RunScript("ip route replace 198.51.100.0/24 dev client"))
	output, _ := f.remote.Run("ping", "-c", "1", "-W", "5", "-M", "do", "-s", "1472", serverIP)
	require.Contains(t, output, "From "+serverIP+" icmp_seq=1 Frag needed and DF set (mtu = 1430)")
}

func TestGuestsReachPublicAddressesButNotTheUnderlay(t *testing.T) {
	f := startOutsideFixture(t, 1)
	f.createTenant("blue", "10.0.0.0/24")
	neighbor := f.startGuest("blue", "neighbor", "10.0.0.2", 0)
	f.attachAddress("blue", "shared", "203.0.113.30", client.PublicIPTarget{Network: "main"})
	listener := f.server.listenTCP(80)
	for g, expected := range map[*guest]string{f.server: serverIP, f.downloader: sharedIP, neighbor: "203.0.113.30"} {
		connection, err := g.Dial(t.Context(), "tcp4", net.JoinHostPort(serverIP, "80"))
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		require.Equal(t, expected, accepted.RemoteAddr().(*net.TCPAddr).IP.String())
		requireTransfer(t, accepted, connection, 1<<20)
		g.requireAllTraffic(serverIP)
	}

	for index, address := range []string{f.Hosts[0].IP, f.Gateways[0].IP, "100.64.0.2"} {
		_, err := neighbor.Run("ping", "-c", "1", "-W", "0.1", address)
		require.Error(t, err)
		testutil.WaitUntil(t, "the gateway drops the ping of "+address, func() bool {
			counters, _ := f.Fabric.Client.GetHostCounters(t.Context(), f.Gateways[0].Name)
			return counters.Drops["protected_address"] == uint64(index+1)
		})
	}
	for address, expected := range map[string]string{f.Hosts[0].IP: "protected_address", testbed.ClientIP: "", serverIP: ""} {
		trace, err := f.Fabric.Client.Trace(t.Context(), "blue", client.TraceRequest{Port: "neighbor", DestinationIP: address, Protocol: "icmp"})
		require.NoError(t, err)
		require.Equal(t, expected, trace.Gateways[0].Reason, address)
	}
}

// More connections than the block has ports meet a server that keeps each in TIME_WAIT.
func TestShortConnectionsReuseTheBlock(t *testing.T) {
	f := startOutsideFixture(t, 1)
	listener := f.remote.listenTCP(80)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			fmt.Fprint(connection, "response")
			connection.Close()
		}
	}()
	require.NoError(t, f.downloader.Call(func() error {
		for index := range 1500 {
			connection, err := net.DialTimeout("tcp4", net.JoinHostPort(testbed.ClientIP, "80"), testutil.Timeout)
			if err != nil {
				return fmt.Errorf("connection %d: %w", index, err)
			}
			_ = connection.SetDeadline(time.Now().Add(testutil.Timeout)) // It is open.
			response, err := io.ReadAll(connection)
			if connection.Close(); string(response) != "response" {
				return fmt.Errorf("connection %d: received %q: %w", index, response, err)
			}
		}
		return nil
	}))
	require.Zero(t, f.getDropCount(1, "nat_ports_exhausted"))
}

// A stale gateway and the former owner's stale host agree with each other, so only the quarantine separates the owners.
func TestAddressPassesToAnotherTenantOnlyAfterTheGateway(t *testing.T) {
	f := startOutsideFixture(t, 1)
	f.createTenant("blue", "10.0.0.0/24")
	nextOwner := f.startGuest("blue", "server", "10.0.0.2", 1)
	f.admitOutside("blue")
	exchange := f.remote.dialEcho("udp4", serverIP)
	requireUDPEcho(t, exchange, 10)
	const cutStreams = `nft 'add table ip cut; add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out tcp dport 7445 drop
		add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in tcp sport 7445 drop'`
	// The controller runs on the first host, whose own switch is the only one that dials from there.
	require.NoError(t, f.Hosts[0].RunScript(cutStreams))
	require.NoError(t, f.Gateways[0].RunScript(cutStreams))
	_, err := f.Fabric.Client.Commit(t.Context(),
		client.Operation{Type: client.OperationPublicIPDetach, Tenant: "red", Name: "own"},
		client.Operation{Type: client.OperationPublicIPDelete, Tenant: "red", Name: "own"})
	require.NoError(t, err)
	allocate := func() error {
		_, err := f.Fabric.Client.Commit(t.Context(),
			client.Operation{Type: client.OperationPublicIPCreate, Tenant: "blue", PublicIP: &client.PublicIP{Name: "own", Address: serverIP}},
			client.Operation{Type: client.OperationPublicIPAttach, Tenant: "blue", Name: "own", Target: &client.PublicIPTarget{Port: "server"}})
		return err
	}
	requireUDPEcho(t, exchange, 11)
	require.ErrorContains(t, allocate(), "quarantine")

	require.NoError(t, f.Gateways[0].RunScript("nft delete table ip cut"))
	require.NoError(t, testbed.Retry(t.Context(), allocate))
	expectedCount := f.server.getReceivedPacketCount()
	nextOwner.serveEcho()
	f.remote.requireAllTraffic(serverIP)
	require.Equal(t, expectedCount, f.server.getReceivedPacketCount(), "the former owner received a packet")
	_, err = f.server.Run("ping", "-c", "1", "-W", "0.2", testbed.ClientIP)
	require.Error(t, err)
}
