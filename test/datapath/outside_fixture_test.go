package datapath_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

const (
	poolCIDR = "203.0.113.0/24"
	// serverIP is attached to the server's port, and sharedIP to the network.
	serverIP, sharedIP = "203.0.113.10", "203.0.113.20"
	echoPort           = 7
)

var (
	// gatewayPrefix leaves the capabilities of the package's service.
	gatewayPrefix    = []string{"setpriv", "--bounding-set", "-all,+net_admin,+net_bind_service,+sys_nice", "--inh-caps", "-all"}
	gatewayArguments = []string{"--workers", "2", "--monitoring-address", monitoringAddress}
)

// An outsideFixture has gateways behind a BIRD router. The server admits everything from outside, and the
// downloader nothing. The server and the outside client echo TCP and UDP.
type outsideFixture struct {
	*fixture
	*testbed.Outside
	server, downloader, remote *guest
}

func startOutsideFixture(t *testing.T, gatewayCount int) *outsideFixture {
	TestRequirements(t)
	t.Parallel()
	bed, outside, err := testbed.NewWithOutside(t.TempDir(), gatewayCount)
	require.NoError(t, err)
	f := &outsideFixture{fixture: wrapTestbed(t, bed), Outside: outside}
	f.remote = &guest{Namespace: outside.Client, Port: client.Port{IP: testbed.ClientIP}, t: t}
	require.NoError(t, f.StartBIRD(filepath.Join(testutil.GetModuleRoot(t), "packaging", "bird", "bird.conf")))
	f.startCluster()
	for _, gateway := range f.Gateways {
		require.NoError(t, f.AddGateway(t.Context(), gateway, gatewayPrefix, gatewayArguments...))
	}
	f.createTenant("red", "10.0.0.0/24")
	f.server, f.downloader = f.startGuest("red", "server", "10.0.0.2", 0), f.startGuest("red", "downloader", "10.0.0.3", 1)
	f.enforceOperations(client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: poolCIDR})
	f.attachAddress("red", "own", serverIP, client.PublicIPTarget{Port: "server"})
	f.attachAddress("red", "shared", sharedIP, client.PublicIPTarget{Network: "main"})
	f.admitOutside("red")
	f.waitForGateways(f.Gateways...)
	f.server.serveEcho()
	f.remote.serveEcho()
	return f
}

func (f *outsideFixture) attachAddress(tenant, name, address string, target client.PublicIPTarget) {
	f.enforceOperations(
		client.Operation{Type: client.OperationPublicIPCreate, Tenant: tenant, PublicIP: &client.PublicIP{Name: name, Pool: "public", Address: address}},
		client.Operation{Type: client.OperationPublicIPAttach, Tenant: tenant, Name: name, Target: &target})
}

func (f *outsideFixture) admitOutside(tenant string) {
	f.enforceOperations(client.Operation{Type: client.OperationRulePut, Tenant: tenant, Rule: &client.Rule{
		Name: "outside", Network: "main", Direction: client.DirectionIngress, Priority: 100, Action: client.ActionAllow,
		TargetGroup: "server", RemoteCIDR: "0.0.0.0/0",
	}})
}

func (f *outsideFixture) waitForGateways(gateways ...*testbed.Gateway) {
	f.t.Helper()
	require.NoError(f.t, f.WaitForRoutes(f.t.Context(), poolCIDR, gateways...))
}

func (g *guest) serveEcho() {
	listener, socket := g.listenTCP(echoPort), listenUDP(g.t, g.Namespace, echoPort)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, struct{ io.Reader }{connection}) // The peer notices a failure.
			}()
		}
	}()
	go func() {
		buffer := make([]byte, 1<<16)
		for length, peer, err := socket.ReadFromUDP(buffer); err == nil; length, peer, err = socket.ReadFromUDP(buffer) {
			_, _ = socket.WriteToUDP(buffer[:length], peer) // The peer notices a loss.
		}
	}()
}

func (g *guest) dialEcho(network, ip string) net.Conn {
	g.t.Helper()
	connection, err := g.Dial(g.t.Context(), network, net.JoinHostPort(ip, fmt.Sprint(echoPort)))
	require.NoError(g.t, err)
	g.t.Cleanup(func() { connection.Close() })
	return connection
}

// requireUDPEcho repeats a datagram until it returns unchanged. The first one of a size may only discover the path MTU.
func requireUDPEcho(t *testing.T, connection net.Conn, size int) {
	t.Helper()
	expected, actual := make([]byte, size), make([]byte, size+1)
	for index := range expected {
		expected[index] = byte(index + size)
	}
	testutil.WaitUntil(t, fmt.Sprintf("%s echoes %d bytes", connection.RemoteAddr(), size), func() bool {
		_, _ = connection.Write(expected) // It reports the ICMP error of an earlier datagram.
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
		length, _ := connection.Read(actual)
		return string(actual[:length]) == string(expected)
	})
}

// requireAllTraffic sends TCP, UDP, pings and fragments of both kinds from g to ip, and back.
func (g *guest) requireAllTraffic(ip string) {
	g.t.Helper()
	for _, size := range []string{"56", "5000"} {
		g.runUntilSuccess("ping", "-c", "1", "-W", "1", "-s", size, ip)
	}
	exchange, stream := g.dialEcho("udp4", ip), g.dialEcho("tcp4", ip)
	for _, size := range []int{10, 1450, 20_000} {
		requireUDPEcho(g.t, exchange, size)
	}
	requireTransfer(g.t, stream, stream, 4<<20)
}

// An echoLoad keeps many flows busy in both directions, so that each gateway carries some of each kind.
type echoLoad struct {
	mutex sync.Mutex
	// echoedAt has the time of each flow's last echo. maxOutage is the longest gap between two of a UDP flow.
	echoedAt  map[net.Conn]time.Time
	maxOutage time.Duration
	err       error
}

func (f *outsideFixture) startLoad() *echoLoad {
	const flowCount, interval = 16, 20 * time.Millisecond
	load := &echoLoad{echoedAt: make(map[net.Conn]time.Time)}
	for range flowCount {
		for _, network := range []string{"tcp4", "udp4"} {
			for _, connection := range []net.Conn{f.remote.dialEcho(network, serverIP), f.downloader.dialEcho(network, testbed.ClientIP)} {
				load.recordEcho(connection, nil)
				go sendPeriodically(f.t.Context(), connection, interval)
				go load.receiveEchoes(connection)
			}
		}
	}
	return load
}

func sendPeriodically(ctx context.Context, connection net.Conn, interval time.Duration) {
	for ticks := time.Tick(interval); ctx.Err() == nil; <-ticks {
		_, _ = connection.Write([]byte("echo")) // The reader gets the errors that matter.
	}
}

func (l *echoLoad) receiveEchoes(connection net.Conn) {
	_, isTCP := connection.(*net.TCPConn)
	for buffer := make([]byte, 1024); ; {
		_, err := connection.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil || isTCP {
			l.recordEcho(connection, err)
		}
		if err != nil && isTCP {
			return
		}
	}
}

func (l *echoLoad) recordEcho(connection net.Conn, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isUDP := connection.(*net.UDPConn); isUDP && !l.echoedAt[connection].IsZero() {
		l.maxOutage = max(l.maxOutage, time.Since(l.echoedAt[connection]))
	}
	l.echoedAt[connection], l.err = time.Now(), errors.Join(l.err, err)
}

// waitForAllFlows requires a further echo on each flow, and that no connection has ended. It returns the longest outage since the last call.
func (l *echoLoad) waitForAllFlows(t *testing.T) (maxOutage time.Duration) {
	t.Helper()
	start := time.Now().Add(100 * time.Millisecond) // Earlier echoes may have been under way.
	testutil.WaitUntil(t, "every flow is echoed", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		require.NoError(t, l.err)
		for _, echoedAt := range l.echoedAt {
			if echoedAt.Before(start) {
				return false
			}
		}
		maxOutage, l.maxOutage = l.maxOutage, 0
		return true
	})
	return maxOutage
}
