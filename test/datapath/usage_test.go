package datapath_test

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

// A capture sums the frames of a guest's network namespace that are exchanged with the server or the outside client.
type capture struct {
	t     *testing.T
	fd    int
	total client.UsageBytes
}

func (g *guest) startCapture() *capture {
	const allProtocols = unix.ETH_P_ALL << 8 // In network byte order.
	c := &capture{t: g.t}
	require.NoError(g.t, g.Call(func() (err error) {
		c.fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, allProtocols)
		return err
	}))
	g.t.Cleanup(func() { unix.Close(c.fd) })
	require.NoError(g.t, unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 256<<20))
	require.NoError(g.t, unix.SetsockoptInt(c.fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1))
	return c
}

// readTotal counts a frame with segmentation offload as its segments.
func (c *capture) readTotal(internalIP string) client.UsageBytes {
	const virtioHeaderSize, ipOffset, tcpOffset = 10, 14, 34
	buffer := make([]byte, 128)
	for {
		size, source, err := unix.Recvfrom(c.fd, buffer, unix.MSG_TRUNC)
		if err == unix.EAGAIN {
			return c.total
		}
		require.NoError(c.t, err)
		frame, segmentSize := buffer[virtioHeaderSize:], int(buffer[4])|int(buffer[5])<<8
		if size -= virtioHeaderSize; segmentSize > 0 {
			headerSize := tcpOffset + 4*int(frame[tcpOffset+12]>>4)
			size += (size - headerSize - 1) / segmentSize * headerSize
		}
		isSent := source.(*unix.SockaddrLinklayer).Pkttype == unix.PACKET_OUTGOING
		sourceIP, destinationIP := netip.AddrFrom4([4]byte(frame[ipOffset+12:])).String(), netip.AddrFrom4([4]byte(frame[ipOffset+16:])).String()
		switch {
		case frame[12] != 0x08 || frame[13] != 0:
		case isSent && destinationIP == internalIP:
			c.total.InternalSentBytes += uint64(size)
		case isSent && destinationIP == testbed.ClientIP:
			c.total.OutsideSentBytes += uint64(size)
		case sourceIP == testbed.ClientIP:
			c.total.OutsideReceivedBytes += uint64(size)
		}
	}
}

func TestUsageEqualsACaptureAcrossRestartsMigrationsAndAnOutage(t *testing.T) {
	f := startOutsideFixture(t, 1)
	f.allowService("red", client.ProtocolTCP, echoPort)
	g := f.downloader
	captured := g.startCapture()
	streams := []net.Conn{g.dialEcho("tcp4", f.server.IP), g.dialEcho("tcp4", testbed.ClientIP)}
	exchange := g.dialEcho("udp4", testbed.ClientIP)
	sendTraffic := func() {
		for _, stream := range streams {
			requireTransfer(t, stream, stream, 4<<20)
		}
		requireUDPEcho(t, exchange, 3000)
	}
	restartSwitch := func(hostIndex int) {
		require.NoError(t, f.Switches[hostIndex].Kill())
		require.NoError(t, f.StartSwitch(hostIndex))
		g.requirePing("10.0.0.1")
	}
	enforceOnPort := func(operationType, host string) {
		f.enforceOperations(client.Operation{Type: operationType, Tenant: "red", Name: g.Name, Host: host})
	}

	sendTraffic()
	restartSwitch(1)
	sendTraffic()
	require.NoError(t, f.Controller.Kill())
	sendTraffic()
	restartSwitch(1)
	sendTraffic()
	// A reboot leaves only the checkpoint.
	require.NoError(t, f.Switches[1].Signal(unix.SIGTERM))
	require.NoError(t, f.Switches[1].Wait(t.Context()))
	require.NoError(t, os.Remove(filepath.Join(f.Directory, f.Hosts[1].Name+"-connections.usage")))
	require.NoError(t, f.StartSwitch(1))
	g.requirePing("10.0.0.1")
	sendTraffic()
	require.NoError(t, f.RunController())
	enforceOnPort(client.OperationMigrationBegin, f.Hosts[0].Name)
	sendTraffic()
	g.detachFromHost()
	g.attachToHost(f.Hosts[0])
	sendTraffic()
	enforceOnPort(client.OperationMigrationComplete, "")
	sendTraffic()
	enforceOnPort(client.OperationPortDelete, "")

	expected := captured.readTotal(f.server.IP)
	require.Greater(t, expected.InternalSentBytes, uint64(32<<20))
	var actual client.UsageBytes
	defer func() { t.Logf("usage %+v, capture %+v", actual, expected) }()
	testutil.WaitUntil(t, "the usage is within 0.1% of the capture", func() bool {
		ports, err := f.Fabric.Client.ListPortUsage(t.Context(), "red")
		require.NoError(t, err)
		if index := slices.IndexFunc(ports, func(port client.Usage) bool { return port.ID == g.ID }); index >= 0 {
			actual = ports[index].UsageBytes
		}
		isClose := func(actual, expected uint64) bool {
			return max(actual, expected)-min(actual, expected) <= expected/1000
		}
		return isClose(actual.InternalSentBytes, expected.InternalSentBytes) && isClose(actual.OutsideSentBytes, expected.OutsideSentBytes) &&
			isClose(actual.OutsideReceivedBytes, expected.OutsideReceivedBytes)
	})
}

func TestKnownBugOnlyTheSourceOfAMigrationCountsReceivedBytes(t *testing.T) {
	const transferSize = 1 << 20
	f := startOutsideFixture(t, 1)
	g := f.downloader
	stream := g.dialEcho("tcp4", testbed.ClientIP)
	f.enforceOperations(client.Operation{Type: client.OperationMigrationBegin, Tenant: "red", Name: g.Name, Host: f.Hosts[0].Name})
	g.detachFromHost()
	g.attachToHost(f.Hosts[0])
	require.NoError(t, f.Switches[1].Kill())
	requireTransfer(t, stream, stream, 2*transferSize)
	var actual client.UsageBytes
	testutil.WaitUntil(t, "the usage has all sent bytes", func() bool {
		ports, err := f.Fabric.Client.ListPortUsage(t.Context(), "red")
		require.NoError(t, err)
		if index := slices.IndexFunc(ports, func(port client.Usage) bool { return port.ID == g.ID }); index >= 0 {
			actual = ports[index].UsageBytes
		}
		return actual.OutsideSentBytes >= 2*transferSize
	})
	// The report may precede the last echoed bytes.
	testutil.ExpectKnownBug(t, "migration-misses-received-bytes", actual.OutsideReceivedBytes >= transferSize)
}

// waitForProblem calls provoke until the status of g has a problem with reason, and returns its detail.
func (f *fixture) waitForProblem(g *guest, reason string, provoke func()) (detail string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, "the port's status has "+reason, func() bool {
		provoke()
		status, err := f.Client.GetPortStatus(f.t.Context(), "red", g.Name)
		require.NoError(f.t, err)
		index := slices.IndexFunc(status.Problems, func(problem client.PortProblem) bool { return problem.Reason == reason })
		if index >= 0 {
			detail = status.Problems[index].Detail
		}
		return index >= 0
	})
	return detail
}

func TestStatusAndTraceNameADisconnectedGuest(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolICMP, 0)
	traceRequest := func() string {
		trace, err := f.Client.Trace(t.Context(), "red", client.TraceRequest{Port: "client", DestinationIP: serverGuest.IP, Protocol: client.ProtocolICMP})
		require.NoError(t, err)
		return fmt.Sprint(trace.Source.Verdict, trace.Source.Reason, ",", trace.Destination.Verdict, trace.Destination.Reason)
	}
	require.Equal(t, "deliver,deliver", traceRequest())
	status, err := f.Client.GetPortStatus(t.Context(), "red", "server")
	require.NoError(t, err)
	require.Equal(t, []any{true, true, []client.PortProblem{}}, []any{*status.HasDevice, *status.HasGuest, status.Problems})

	f.enforceOperations(client.Operation{Type: client.OperationPortUpdate, Tenant: "red", Name: "server", MAC: "02:00:00:00:00:99"})
	require.Equal(t, "deliver,dropwrong_guest_mac", traceRequest())
	require.Contains(t, f.waitForProblem(serverGuest, "wrong_guest_mac", func() {}), serverGuest.MAC)
	serverGuest.detachFromHost()
	require.Equal(t, "deliver,dropno_guest", traceRequest())
	clientGuest.detachFromHost()
	require.Equal(t, "dropno_guest,dropno_guest", traceRequest())
	require.Contains(t, f.waitForProblem(clientGuest, "no_guest", func() {}), fmt.Sprintf("fp%x", clientGuest.ID))

	f.runOnHost(0, "ip link add link fp%x name passthru type macvtap mode passthru; ip link set passthru address %s up", clientGuest.ID, clientGuest.MAC)
	require.Equal(t, "deliver,dropno_guest", traceRequest())
}

func TestStatusNamesEachCauseOfLostTraffic(t *testing.T) {
	f := startOutsideFixture(t, 1)
	g := f.downloader
	ping := func() { _, _ = g.Run("ping", "-c", "1", "-W", "0.1", f.server.IP) } // The status shows the result.
	rule := &client.Rule{Name: "no-ping", Network: "main", Direction: client.DirectionIngress, Priority: 200, Action: client.ActionDeny, Protocol: client.ProtocolICMP}
	rule.Log = true
	f.enforceOperations(client.Operation{Type: client.OperationRulePut, Tenant: "red", Rule: rule})
	require.Contains(t, f.waitForProblem(g, "ingress_denied", ping), `rule "no-ping" of network red/main`)
	testutil.WaitUntil(t, "the sender's flow log has the rule", func() bool {
		content, _ := os.ReadFile(filepath.Join(f.Directory, f.Hosts[1].Name+"-state", "flow-log.jsonl")) // It appears with its first record.
		return strings.Contains(string(content), `"rule":"no-ping","direction":"ingress","action":"deny"`)
	})
	hits, err := f.Fabric.Client.GetRuleHits(t.Context(), "red", "main")
	require.NoError(t, err)
	require.Equal(t, []any{true, "no-ping", 98 * hits.Items[0].PacketCount}, []any{hits.Complete, hits.Items[0].Rule, hits.Items[0].ByteCount})
	f.enforceOperations(client.Operation{Type: client.OperationRuleDelete, Tenant: "red", Name: rule.Name})

	f.waitForProblem(g, "nat_ports_exhausted", func() {
		for range 200 {
			_, _ = g.dialEcho("udp4", testbed.ClientIP).Write(nil) // The status shows the result.
		}
	})
	f.enforceOperations(client.Operation{Type: client.OperationPortUpdate, Tenant: "red", Name: g.Name, Limits: &client.PortLimits{PacketsPerSecond: 100}})
	flood := g.dialEcho("udp4", f.server.IP)
	f.waitForProblem(g, "packet_rate_limit", func() {
		for range 100 {
			_, _ = flood.Write(nil) // The status shows the result.
		}
	})

	f.runOnHost(0, "nft 'add table ip firewall; add chain ip firewall input { type filter hook input priority 0; }; add rule ip firewall input udp dport 6081 drop'")
	require.Contains(t, f.waitForProblem(f.server, "tunnel_blocked", ping), f.Hosts[1].Name)
	f.enforceOperations(client.Operation{Type: client.OperationPortSuspend, Tenant: "red", Name: g.Name})
	f.waitForProblem(g, client.ReasonPortSuspended, func() {})
	f.enforceOperations(client.Operation{Type: client.OperationHostFence, Name: f.Hosts[1].Name})
	f.waitForProblem(g, "fenced_host", func() {})
}

func TestTenantsCountsRevealNoPortOfAPeer(t *testing.T) {
	f := startFixture(t)
	f.createTenant("red", "10.0.0.0/24")
	f.createTenant("blue", "10.1.0.0/24")
	prober := f.startGuest("red", "prober", "10.0.0.2", 0)
	f.enforceOperations(client.Operation{Type: client.OperationPeeringCreate, Tenant: "red", A: "red/main", B: "blue/main"},
		client.Operation{Type: client.OperationPortCreate, Tenant: "blue", Port: &client.Port{Name: "hidden", Network: "main", IP: "10.1.0.2", Host: f.Hosts[1].Name}},
		client.Operation{Type: client.OperationRulePut, Tenant: "red", Rule: &client.Rule{
			Name: "probe", Network: "main", Direction: client.DirectionEgress, Priority: 1, Action: client.ActionDeny,
		}})
	for _, ip := range []string{"10.1.0.2", "10.1.0.3"} {
		_, err := prober.dialEcho("udp4", ip).Write(nil)
		require.NoError(t, err)
	}
	token, err := f.Client.CreateToken(t.Context(), client.Token{Name: "portal", Role: client.RoleTenant, Tenant: "red"})
	require.NoError(t, err)
	tenant, err := f.NewClient(token)
	require.NoError(t, err)
	testutil.WaitUntil(t, "both drops have one reason", func() bool {
		status, err := tenant.GetPortStatus(t.Context(), "red", "prober")
		require.NoError(t, err)
		require.NotRegexp(t, "egress|no_destination|host-", fmt.Sprint(status))
		return status.Drops["not_accepted"] == 2
	})
	for api, expectedCount := range map[*client.Client]int{tenant: 0, f.Client: 1} {
		hits, err := api.GetRuleHits(t.Context(), "red", "main")
		require.NoError(t, err)
		require.Len(t, hits.Items, expectedCount)
	}

	f.enforceOperations(client.Operation{Type: client.OperationPeeringDelete, Tenant: "red", A: "red/main", B: "blue/main"})
	status, err := tenant.GetPortStatus(t.Context(), "red", "prober")
	require.NoError(t, err)
	require.NotRegexp(t, "egress|no_destination", fmt.Sprint(status))
	require.EqualValues(t, 2, status.Drops["not_accepted"])
	status, err = f.Client.GetPortStatus(t.Context(), "red", "prober")
	require.NoError(t, err)
	require.EqualValues(t, 1, status.Drops["egress_denied"])
}
