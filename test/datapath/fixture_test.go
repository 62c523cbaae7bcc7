// Package datapath_test runs unmodified Linux network stacks and tools on the TAP ports of the real programs.
package datapath_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

// monitoringAddress is in the namespace of each host.
const monitoringAddress = "127.0.0.1:7447"

type fixture struct {
	*testbed.Testbed
	*testbed.Fabric
	t      *testing.T
	config testbed.FabricConfig
}

type guest struct {
	*testbed.Namespace
	client.Port
	t *testing.T
	// lease is the output of udhcpc.
	lease string
}

// TestRequirements lets `make test` say why the other tests are skipped.
func TestRequirements(t *testing.T) {
	if err := testbed.CheckRequirements("udhcpc", "ping", "curl", "iperf3", "ethtool", "nft", "setpriv", "bird"); err != nil {
		t.Skipf("SKIPPED the tests with real traffic: %v", err)
	}
}

func startFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.startCluster()
	return f
}

// newFixture returns two hosts that run no program yet.
func newFixture(t *testing.T) *fixture {
	TestRequirements(t)
	t.Parallel()
	bed, err := testbed.New(t.TempDir())
	require.NoError(t, err)
	return wrapTestbed(t, bed)
}

func wrapTestbed(t *testing.T, bed *testbed.Testbed) *fixture {
	t.Cleanup(func() {
		require.NoError(t, bed.Close())
		logFiles, _ := filepath.Glob(filepath.Join(bed.Directory, "*.log"))
		for _, logFile := range logFiles {
			if content, err := os.ReadFile(logFile); err == nil && t.Failed() {
				t.Logf("%s:\n%s", logFile, content)
			}
		}
	})
	return &fixture{Testbed: bed, t: t, config: testbed.FabricConfig{
		ProgramDirectory: testutil.BuildPrograms(t),
		// One switch gives its workers dedicated threads and the other does not.
		SwitchPrefixes:  [2][]string{{"env", "GOMAXPROCS=3"}, {"env", "GOMAXPROCS=1"}},
		SwitchArguments: []string{"--workers", "2", "--monitoring-address", monitoringAddress},
	}}
}

func (f *fixture) startCluster() {
	var err error
	f.Fabric, err = f.StartFabric(f.t.Context(), f.config)
	require.NoError(f.t, err)
}

func (f *fixture) runOnHost(hostIndex int, format string, arguments ...any) (output string) {
	f.t.Helper()
	output, err := f.Hosts[hostIndex].Run("sh", "-ec", fmt.Sprintf(format, arguments...))
	require.NoError(f.t, err)
	return output
}

// movePort binds the port of g, which belongs to the tenant "red", to host. An empty name unbinds it.
func (f *fixture) movePort(g *guest, host string) {
	operation := client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: g.Name, Host: host}
	if host == "" {
		operation.Type = client.OperationPortUnbind
	}
	f.enforceOperations(operation)
}

func (f *fixture) enforceOperations(operations ...client.Operation) {
	f.t.Helper()
	require.NoError(f.t, f.Enforce(f.t.Context(), operations...))
}

func (f *fixture) createTenant(tenant, cidr string) {
	network := client.Network{Name: "main", CIDR: cidr, DNSServers: []string{"10.0.0.53"}}
	f.enforceOperations(client.Operation{Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{network}})
}

// allowService lets any port connect to the port named "server". The rule is named "protocol-port".
func (f *fixture) allowService(tenant, protocol string, port int) {
	rule := client.Rule{
		Name: fmt.Sprintf("%s-%d", protocol, port), Network: "main", Direction: client.DirectionIngress,
		Priority: 100, Action: client.ActionAllow, TargetGroup: "server", Protocol: protocol,
	}
	if port != 0 {
		rule.PortMin, rule.PortMax = &port, &port
	}
	f.enforceOperations(client.Operation{Type: client.OperationRulePut, Tenant: tenant, Rule: &rule})
}

// startGuest creates a port in the group of its own name, and a namespace that has a lease on it.
func (f *fixture) startGuest(tenant, name, ip string, hostIndex int) *guest {
	port := client.Port{Name: name, Network: "main", Host: f.Hosts[hostIndex].Name, IP: ip, Groups: []string{name}}
	f.enforceOperations(client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &port})
	port, err := f.Client.GetPort(f.t.Context(), tenant, name)
	require.NoError(f.t, err)
	namespace, err := f.AddNamespace()
	require.NoError(f.t, err)
	g := &guest{Namespace: namespace, Port: port, t: f.t}
	g.attachToHost(f.Hosts[hostIndex])
	return g
}

func (f *fixture) startGuestPair() (clientGuest, serverGuest *guest) {
	f.createTenant("red", "10.0.0.0/24")
	return f.startGuest("red", "client", "10.0.0.2", 0), f.startGuest("red", "server", "10.0.0.3", 1)
}

func (f *fixture) getDenialCount(hostIndex int) uint64 {
	return f.getDropCount(hostIndex, "ingress_denied")
}

func (f *fixture) getDropCount(hostIndex int, reason string) uint64 {
	var counters client.HostCounters
	require.NoError(f.t, testbed.Retry(f.t.Context(), func() (err error) {
		counters, err = f.Client.GetHostCounters(f.t.Context(), f.Hosts[hostIndex].Name)
		return err
	}))
	return counters.Drops[reason]
}

// requireDenial checks that command fails in g, and that a rule on g's host drops its packets.
func (f *fixture) requireDenial(g *guest, hostIndex int, command ...string) {
	f.t.Helper()
	initialCount := f.getDenialCount(hostIndex)
	testutil.WaitUntil(f.t, "the switch counts a denial", func() bool {
		output, err := g.Run(command...)
		require.Error(f.t, err, output)
		return f.getDenialCount(hostIndex) > initialCount
	})
}

func (f *fixture) waitForDeviceRemoval(g *guest, hostIndex int) {
	testutil.WaitUntil(f.t, "the TAP device is deleted", func() bool {
		return f.Hosts[hostIndex].RunScript("! ip link show fp%x", g.ID) == nil
	})
}

func (g *guest) attachToHost(host *testbed.Host) {
	require.NoError(g.t, host.AttachGuest(g.t.Context(), g.Namespace, g.Port))
	g.lease = g.runUntilSuccess("udhcpc", "-i", testbed.GuestDevice, "-f", "-q", "-n", "-T", "1", "-s", "testdata/udhcpc.sh")
}

func (g *guest) detachFromHost() {
	require.NoError(g.t, g.RunScript("ip link delete %s", testbed.GuestDevice))
}

// runUntilSuccess tolerates the timeouts of a command on an overloaded machine.
func (g *guest) runUntilSuccess(command ...string) (output string) {
	g.t.Helper()
	require.NoError(g.t, testbed.Retry(g.t.Context(), func() (err error) {
		output, err = g.Run(command...)
		return err
	}))
	return output
}

func (g *guest) listenTCP(port int) (listener net.Listener) {
	require.NoError(g.t, g.Call(func() (err error) {
		listener, err = net.Listen("tcp4", fmt.Sprintf(":%d", port))
		return err
	}))
	g.t.Cleanup(func() { listener.Close() })
	return listener
}

func listenUDP(t *testing.T, namespace *testbed.Namespace, port int) (socket *net.UDPConn) {
	require.NoError(t, namespace.Call(func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: port})
		return err
	}))
	t.Cleanup(func() { socket.Close() })
	return socket
}

func (g *guest) serveHTTP(port int, body string) {
	listener := g.listenTCP(port)
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) }))
	}()
}

// connectTCP returns both ends of a connection from g to server. Neither sends keepalives.
func (g *guest) connectTCP(server *guest, port int) (clientEnd, serverEnd net.Conn) {
	listener := server.listenTCP(port)
	clientEnd, err := g.Dial(g.t.Context(), "tcp4", net.JoinHostPort(server.IP, fmt.Sprint(port)))
	require.NoError(g.t, err)
	serverEnd, err = listener.Accept()
	require.NoError(g.t, err)
	for _, end := range []net.Conn{clientEnd, serverEnd} {
		require.NoError(g.t, end.(*net.TCPConn).SetKeepAlive(false))
		g.t.Cleanup(func() { end.Close() })
	}
	return clientEnd, serverEnd
}

func requireTransfer(t *testing.T, sender, receiver net.Conn, byteCount int) {
	t.Helper()
	expected, actual := make([]byte, byteCount), make([]byte, byteCount)
	rand.Read(expected)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	go func() { _, _ = sender.Write(expected) }()
	_, err := io.ReadFull(receiver, actual)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the received bytes differ")
}
