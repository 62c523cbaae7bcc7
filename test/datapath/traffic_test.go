package datapath_test

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

func buildPing(ip string, options ...string) []string {
	return slices.Concat([]string{"ping", "-n", "-c", "1", "-W", "0.3"}, options, []string{ip})
}

func buildCurl(address, timeout string) []string {
	return []string{"curl", "--disable", "--noproxy", "*", "--silent", "--show-error", "--max-time", timeout, "http://" + address}
}

func (g *guest) requirePing(ip string, options ...string) {
	g.t.Helper()
	g.runUntilSuccess(buildPing(ip, append(options, "-W", "5")...)...)
}

// getReceivedPacketCount returns InReceives of the guest's IPv4 stack.
func (g *guest) getReceivedPacketCount() int {
	count, err := strconv.Atoi(strings.Fields(strings.Split(g.runUntilSuccess("cat", "/proc/net/snmp"), "\n")[1])[3])
	require.NoError(g.t, err)
	return count
}

func TestTenantsWithEqualAddressesFollowTheirOwnPolicy(t *testing.T) {
	f := startFixture(t)
	clients, servers := map[string]*guest{}, map[string]*guest{}
	for _, tenant := range []string{"red", "blue"} {
		f.createTenant(tenant, "10.0.0.0/24")
		f.allowService(tenant, client.ProtocolTCP, 80)
		clients[tenant], servers[tenant] = f.startGuest(tenant, "client", "10.0.0.2", 0), f.startGuest(tenant, "server", "10.0.0.3", 1)
		require.Contains(t, clients[tenant].lease, "address=10.0.0.2/24 mtu=1430 dns=10.0.0.53")
		servers[tenant].serveHTTP(80, tenant)
		servers[tenant].serveHTTP(81, tenant)
	}
	f.allowService("red", client.ProtocolICMP, 0)
	f.allowService("blue", client.ProtocolTCP, 81)

	for tenant, g := range clients {
		g.requirePing("10.0.0.1")
		require.Equal(t, tenant, g.runUntilSuccess(buildCurl("10.0.0.3", "10")...))
	}
	clients["red"].requirePing("10.0.0.3")
	require.Equal(t, "blue", clients["blue"].runUntilSuccess(buildCurl("10.0.0.3:81", "10")...))
	f.requireDenial(clients["blue"], 0, buildPing("10.0.0.3")...)
	f.requireDenial(clients["red"], 0, buildCurl("10.0.0.3:81", "0.3")...)
	f.requireDenial(servers["red"], 1, buildPing("10.0.0.2")...)
}

func TestGatewayRoutesToPeeredNetwork(t *testing.T) {
	f := startFixture(t)
	f.createTenant("red", "10.0.0.0/24")
	f.createTenant("blue", "10.1.0.0/24")
	f.allowService("blue", client.ProtocolTCP, 80)
	f.enforceOperations(client.Operation{Type: client.OperationPeeringCreate, Tenant: "red", A: "red/main", B: "blue/main"})
	clientGuest := f.startGuest("red", "client", "10.0.0.2", 0)
	f.startGuest("blue", "server", "10.1.0.2", 1).serveHTTP(80, "peer")
	require.Contains(t, clientGuest.lease, "routes=10.1.0.0/24 10.0.0.1 0.0.0.0/0 10.0.0.1")
	require.Equal(t, "peer", clientGuest.runUntilSuccess(buildCurl("10.1.0.2", "10")...))
	f.requireDenial(clientGuest, 0, buildPing("10.1.0.2")...)
}

func TestRevocationStopsIperfInBothDirections(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolTCP, 5201)
	_, err := f.StartProcess(serverGuest.Namespace, "iperf-server", "iperf3", "--server")
	require.NoError(t, err)
	serverGuest.runUntilSuccess("sh", "-c", "ss --listening --tcp --numeric | grep -q :5201")
	_, err = f.StartProcess(clientGuest.Namespace, "iperf-client",
		"iperf3", "--client", serverGuest.IP, "--bidir", "--bitrate", "50M", "--time", "600")
	require.NoError(t, err)
	getPacketCounts := func() []int {
		return []int{clientGuest.getReceivedPacketCount(), serverGuest.getReceivedPacketCount()}
	}
	testutil.WaitUntil(t, "iperf3 transfers data", func() bool { return slices.Min(getPacketCounts()) > 100 })

	f.enforceOperations(client.Operation{Type: client.OperationRuleDelete, Tenant: "red", Name: "tcp-5201"})
	expected := getPacketCounts()
	initialCounts := []uint64{f.getDenialCount(0), f.getDenialCount(1)}
	testutil.WaitUntil(t, "both guests retransmit", func() bool {
		return f.getDenialCount(0) > initialCounts[0] && f.getDenialCount(1) > initialCounts[1]
	})
	require.Equal(t, expected, getPacketCounts())
}

func TestBulkTransferWithAndWithoutOffloads(t *testing.T) {
	f := startFixture(t)
	remoteGuest, serverGuest := f.startGuestPair()
	localGuest := f.startGuest("red", "local", "10.0.0.4", 1)
	f.allowService("red", client.ProtocolTCP, 0)
	for index, g := range []*guest{remoteGuest, localGuest} {
		clientEnd, serverEnd := g.connectTCP(serverGuest, 1000+index)
		requireTransfer(t, clientEnd, serverEnd, 8<<20)
		requireTransfer(t, serverEnd, clientEnd, 8<<20)
		require.NoError(t, f.Hosts[index].RunScript("ethtool --offload fp%x tx off", g.ID))
		requireTransfer(t, clientEnd, serverEnd, 1<<20)
	}
}

func TestPathMTUAndFragments(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolICMP, 0)
	f.allowService("red", client.ProtocolTCP, 80)
	clientGuest.requirePing(serverGuest.IP, "-M", "do", "-s", "1402")
	clientGuest.requirePing(serverGuest.IP, "-s", "20000")

	// Both guests now ignore the MTU of their leases.
	for index, g := range []*guest{clientGuest, serverGuest} {
		require.NoError(t, f.Hosts[index].RunScript("ip link set fp%x mtu 1500", g.ID))
		require.NoError(t, g.RunScript("ip link set %s mtu 1500", testbed.GuestDevice))
	}
	clientGuest.requirePing(serverGuest.IP, "-M", "dont", "-s", "20000")
	clientEnd, serverEnd := clientGuest.connectTCP(serverGuest, 80)
	requireTransfer(t, clientEnd, serverEnd, 1<<20)
	requireTransfer(t, serverEnd, clientEnd, 1<<20)
	require.Contains(t, clientGuest.runUntilSuccess("ip", "route", "get", serverGuest.IP), "mtu 1430")
}

func TestPortUnreachableReachesTheSender(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolUDP, 53)
	connection, err := clientGuest.Dial(t.Context(), "udp4", serverGuest.IP+":53")
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testutil.Timeout)))
	_, err = connection.Write([]byte("query"))
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}
