// Package reconnection_test runs three replicas and the agents of many switches in virtual time. Its tests count the work that
// reconnections cause.
package reconnection_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch"
	"norvale.example/fabric/internal/vswitch/agent"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

const (
	hostCount = 60
	// All ports are in one network, whose entry hashes take about 12 kB.
	portCount  = 1000
	tunnelPort = 6081
	// catchUpBound is that of the promises.
	catchUpBound = 5 * time.Second
)

type fleet struct {
	*controllertest.Cluster
	t           *testing.T
	hosts       []*host
	changeCount int
	link        sharedLink
}

// A sharedLink carries the bytes to all switches in turn.
type sharedLink struct {
	mutex           sync.Mutex
	durationPerByte time.Duration
	idleTime        time.Time
}

func (l *sharedLink) setDurationPerByte(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durationPerByte = duration
}

func (l *sharedLink) waitForTransfer(size int) {
	l.mutex.Lock()
	delay := max(time.Until(l.idleTime), 0) + time.Duration(size)*l.durationPerByte
	l.idleTime = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(delay)
}

// A host is the store, the forwarder and the network of one switch.
type host struct {
	tcp.Network
	name        string
	ip          netip.Addr
	credentials *pki.Credentials
	stop        func()
	link        *sharedLink

	mutex                          sync.Mutex
	stored                         tablestore.State
	savedAddresses, savedFallbacks []string
	// replicaAddress is that of the latest resync.
	replicaAddress string
	work
}

type work struct{ dialCount, handshakeCount, resyncCount, byteCount int }

func startFleet(t *testing.T) *fleet { return startFleetWithRelays(t, 0) }

// startFleetWithRelays configures the switches with the voters' addresses only.
func startFleetWithRelays(t *testing.T, relayCount int) *fleet {
	return startFleetWithSize(t, hostCount, relayCount)
}

func startFleetWithSize(t *testing.T, hostCount, relayCount int) *fleet {
	f := &fleet{Cluster: controllertest.StartCluster(t, 3), t: t}
	for index := range relayCount {
		f.AddRelay(fmt.Sprint("relay-", index))
	}
	authority, err := pki.LoadAuthority(f.Replicas[0].Config.Directory)
	require.NoError(t, err)
	operations := []client.Operation{{Type: client.OperationTenantCreate, Tenant: "blue", Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/16"}}}}
	for index := range hostCount {
		h := &host{Network: testutil.GetNetwork(t), name: fmt.Sprint("host-", index), ip: f.Loopback.GetAddress(10 + index), link: &f.link}
		f.hosts = append(f.hosts, h)
		operations = append(operations, client.Operation{
			Type: client.OperationHostCreate, Name: h.name, TunnelAddress: netip.AddrPortFrom(h.ip, tunnelPort).String(),
		})
	}
	f.commit(operations...)
	operations = nil
	for index := range portCount {
		port := &client.Port{Name: fmt.Sprint("port-", index), Network: "main", Host: f.hosts[index%hostCount].name}
		operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: "blue", Port: port})
	}
	version := f.commit(operations...)
	for _, h := range f.hosts {
		status, err := f.Client.GetHost(t.Context(), h.name)
		require.NoError(t, err)
		h.credentials = protocoltest.IssueCredentials(t, authority, pki.Identity{Role: pki.RoleHost, Name: h.name, ID: status.ID})
		h.stored.Table = flowtable.NewTable(status.ID)
		f.startHost(h)
	}
	f.requireVersionWithin(version, catchUpBound)
	time.Sleep(20 * time.Second) // The standbys open, and the replicas balance their switches.
	f.takeWork()
	return f
}

func (f *fleet) commit(operations ...client.Operation) uint64 {
	version, err := f.Client.Commit(f.t.Context(), operations...)
	require.NoError(f.t, err)
	return version
}

// addRule changes the table of every host.
func (f *fleet) addRule() (version uint64) {
	f.changeCount++
	rule := &client.Rule{Name: fmt.Sprint("rule-", f.changeCount), Network: "main", Direction: "ingress", Priority: 1, Action: "allow"}
	return f.commit(client.Operation{Type: client.OperationRulePut, Tenant: "blue", Rule: rule})
}

func (f *fleet) countHostsWith(version uint64) (count int) {
	for _, h := range f.hosts {
		h.update(func() {
			if h.stored.Table.Version() >= version {
				count++
			}
		})
	}
	return count
}

func (f *fleet) requireVersionWithin(version uint64, bound time.Duration) {
	f.t.Helper()
	startTime := time.Now()
	testutil.WaitUntil(f.t, "every switch has the version", func() bool { return f.countHostsWith(version) == len(f.hosts) })
	require.Less(f.t, time.Since(startTime), bound)
}

// requireBalance fails unless each replica serves at least a fifth of the switches.
func (f *fleet) requireBalance() { f.requireServers(f.Replicas...) }

// requireServers fails unless servers have all switches, and each at least a fifth of them.
func (f *fleet) requireServers(servers ...*controllertest.Replica) {
	f.t.Helper()
	counts := f.countHostsByReplica()
	require.Len(f.t, counts, len(servers), "%v", counts)
	for _, replica := range servers {
		require.GreaterOrEqual(f.t, counts[getSwitchAddress(replica)], len(f.hosts)/5, "%v", counts)
	}
}

// countHostsByReplica has the switch addresses of the replicas as its keys.
func (f *fleet) countHostsByReplica() map[string]int {
	counts := map[string]int{}
	for _, h := range f.hosts {
		h.update(func() { counts[h.replicaAddress]++ })
	}
	return counts
}

// takeWork returns the work of each host since the previous call.
func (f *fleet) takeWork() (works []work) {
	for _, h := range f.hosts {
		h.update(func() { works, h.work = append(works, h.work), work{} })
	}
	return works
}

func getSwitchAddress(replica *controllertest.Replica) string {
	return netip.AddrPortFrom(replica.Settings.Address, controller.DefaultSwitchPort).String()
}

func (f *fleet) startHost(h *host) {
	config := agent.Config{
		SaveReplicaAddresses: func(addresses, fallbacks []string) {
			h.update(func() { h.savedAddresses, h.savedFallbacks = addresses, fallbacks })
		},
		OnResync:         func(address string) { h.update(func() { h.replicaAddress = address }) },
		ReplicaAddresses: slices.Clone(h.savedAddresses), FallbackAddresses: h.savedFallbacks,
		Dial: vswitch.NewDialer(h, h.ip, h.newTLSConfig), TunnelPort: tunnelPort,
		Store: h, Stored: h.stored, StoredTableTimeout: time.Second, Forwarder: h, Logger: slog.New(slog.DiscardHandler),
	}
	for _, replica := range f.Replicas {
		config.ReplicaAddresses = append(config.ReplicaAddresses, getSwitchAddress(replica))
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	config.Timer = timer{ctx, time.NewTimer(time.Hour)}
	var running sync.WaitGroup
	running.Go(func() { agent.New(config).Run(ctx) })
	h.stop = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(h.stop)
}

func (h *host) update(modify func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	modify()
}

func (h *host) newTLSConfig() (*tls.Config, error) {
	config := h.credentials.NewClientConfig()
	getCertificate := config.GetClientCertificate
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		h.update(func() { h.handshakeCount++ })
		return getCertificate(request)
	}
	return config, nil
}

func (h *host) Dial(ctx context.Context, address string, options tcp.DialOptions) (tcp.Conn, error) {
	h.update(func() { h.dialCount++ })
	socket, err := h.Network.Dial(ctx, address, options)
	if err != nil {
		return nil, err
	}
	return &countedConnection{Conn: socket, host: h}, nil
}

// A countedConnection counts the bytes that follow the TLS handshake, which takes the client two writes.
type countedConnection struct {
	tcp.Conn
	host       *host
	writeCount int // The host's mutex guards it.
}

func (c *countedConnection) Write(data []byte) (int, error) {
	c.host.update(func() {
		if c.writeCount++; c.writeCount > 2 {
			c.host.byteCount += len(data)
		}
	})
	return c.Conn.Write(data)
}

func (c *countedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.host.link.waitForTransfer(count)
	c.host.update(func() {
		if c.writeCount >= 2 {
			c.host.byteCount += count
		}
	})
	return count, err
}

func (h *host) Load() (tablestore.State, error)      { return h.stored, nil }
func (h *host) Rewrite(state tablestore.State) error { return h.Save(state, nil) }
func (*host) NeedsDeltas() bool                      { return false }

func (h *host) Discard() error { panic("no table of these tests is outdated") }

func (h *host) Save(state tablestore.State, _ *flowtable.Delta) error {
	h.update(func() { h.stored = state })
	return nil
}

func (h *host) Publish(_ *flowtable.Table, report appliedreport.Report) {
	if report.Event == appliedreport.Synchronized {
		h.update(func() { h.resyncCount++ })
	}
}

func (*host) Withdraw(*flowtable.Table)               {}
func (*host) ListConnections() client.HostConnections { return client.HostConnections{} }
func (*host) GetCounters() client.HostCounters        { return client.HostCounters{} }

type timer struct {
	ctx   context.Context
	timer *time.Timer
}

func (t timer) Reset(delay time.Duration) { t.timer.Reset(delay) }
func (t timer) Close()                    {}

func (t timer) Wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.ctx.Done():
		return false
	}
}
