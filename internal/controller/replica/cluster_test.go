package replica_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/controller/replica/restore"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// A cluster runs replicas in the test's process, with real files, on the network of testutil.GetNetwork.
type cluster struct {
	t           *testing.T
	authority   *pki.Authority
	getAddress  func(index int) netip.Addr
	members     []consensus.Member
	directories []string
	replicas    []*testReplica
	stops       []func()
	// divergedIndexes receives each replica that stops with consensus.ErrDiverged. The test must consume them all.
	divergedIndexes    chan int
	snapshotEntryCount int
	expectedVoterCount int
	getDescriptorLimit func() int
	// beforeRun, if set, receives each replica that startReplica opens.
	beforeRun func(*testReplica, replica.Config)
	// wrapPeerListener, if set, replaces the listener on the peer address of each replica that startReplica opens.
	wrapPeerListener func(net.Listener) net.Listener
}

// A testReplica is a replica with its readers, as package controller assembles them.
type testReplica struct {
	*replica.Replica
	*status.Reader
	*diagnostics.Client
	*restore.Reporter
	registry *prometheus.Registry
}

func (r *testReplica) Run(ctx context.Context) error {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporterCtx, stopReporter := context.WithCancel(ctx)
	defer stopReporter()
	reporter.Go(func() { r.Reporter.Run(reporterCtx) })
	return r.Replica.Run(ctx)
}

func (r *testReplica) resolveHost(ctx context.Context, name string) (host *intent.Host, err error) {
	err = r.Read(ctx, func(state *intent.State) error {
		host, err = replica.FindHost(state, name)
		return err
	})
	return host, err
}

type serviceFunc func(context.Context) error

func (f serviceFunc) Run(ctx context.Context) error { return f(ctx) }

// startCluster starts from initial, which may be nil.
func startCluster(t *testing.T, replicaCount int, initial *intent.State) *cluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	c := &cluster{t: t, authority: authority, getAddress: testutil.ReserveLoopback(t).GetAddress}
	c.divergedIndexes = make(chan int, replicaCount)
	t.Cleanup(func() { require.Empty(t, c.divergedIndexes) })
	c.allocateReplica()
	config := consensus.BootstrapConfig{Directory: c.directories[0], Member: c.members[0]}
	if initial != nil {
		config.State = initial.Snapshot().Encode
	}
	require.NoError(t, consensus.Bootstrap(config))
	c.startReplica(0)
	for range replicaCount - 1 {
		c.addReplica()
	}
	for _, replica := range c.replicas {
		testutil.WaitUntil(t, "all replicas vote", func() bool {
			return len(replica.Consensus().GetMembership().ListVoters()) == replicaCount
		})
	}
	return c
}

func (c *cluster) allocateReplica() (index int) {
	index = len(c.members)
	ip := c.getAddress(index).String()
	c.members = append(c.members, consensus.Member{
		Name: transporttest.GetName(index), APIAddress: ip + ":7443", PeerAddress: ip + ":7444", SwitchAddress: ip + ":7445",
	})
	c.directories, c.replicas, c.stops = append(c.directories, c.t.TempDir()), append(c.replicas, nil), append(c.stops, nil)
	return index
}

func (c *cluster) addReplica() {
	index := c.allocateReplica()
	testutil.WaitUntil(c.t, "the replica is added", func() bool {
		return c.replicas[0].Consensus().AddMember(c.t.Context(), c.members[index], 0) == nil
	})
	c.startReplica(index)
}

func (c *cluster) startReplica(index int) {
	member := c.members[index]
	peerListener := testutil.Listen(c.t, member.PeerAddress)
	if c.wrapPeerListener != nil {
		peerListener = c.wrapPeerListener(peerListener)
	}
	registry := prometheus.NewRegistry()
	config := replica.Config{
		Consensus: consensus.Config{
			Directory: c.directories[index], Seeds: []string{c.members[0].PeerAddress},
			SnapshotEntryCount: c.snapshotEntryCount, ExpectedVoterCount: c.expectedVoterCount, IsRelay: member.Relay,
		},
		Credentials: protocoltest.IssueCredentials(c.t, c.authority, pki.Identity{Role: pki.RoleReplica, Name: member.Name}),
		Authority:   c.authority,
		Network:     testutil.GetNetwork(c.t), PeerListener: peerListener, SwitchListener: testutil.Listen(c.t, member.SwitchAddress),
		GetDescriptorLimit: c.getDescriptorLimit, Registerer: registry, Logger: testutil.NewLogger(c.t),
	}
	source, err := replica.Open(config)
	require.NoError(c.t, err)
	switches := diagnostics.NewClient(source)
	opened := &testReplica{source, status.NewReader(source, registry), switches, restore.NewReporter(source, switches, config.Credentials), registry}
	if c.beforeRun != nil {
		c.beforeRun(opened, config)
	}
	c.replicas[index], c.stops[index] = opened, transporttest.Run(c.t, serviceFunc(func(ctx context.Context) error {
		err := opened.Run(ctx)
		if errors.Is(err, consensus.ErrDiverged) {
			c.divergedIndexes <- index
			return nil
		}
		return err
	}))
}

// retryUntilAvailable repeats a call that an election or a stalled process made fail.
func retryUntilAvailable[Result any](t *testing.T, call func() (Result, error)) (result Result, err error) {
	t.Helper()
	testutil.WaitUntil(t, "the call is answered", func() bool {
		result, err = call()
		return !errors.Is(err, consensus.ErrRefused) && !errors.Is(err, consensus.ErrUnknownOutcome) && !errors.Is(err, diagnostics.ErrHostUnreachable)
	})
	return result, err
}

func (c *cluster) commit(operations ...client.Operation) uint64 {
	c.t.Helper()
	command := intent.Command{Actor: intent.SystemActor, IdempotencyKey: rand.Text(), Operations: operations}
	version, err := retryUntilAvailable(c.t, func() (uint64, error) { return c.replicas[0].Commit(c.t.Context(), command) })
	require.NoError(c.t, err)
	return version
}

// listTopology returns hosts h0 to h3, tenant blue with ports on h0 and h1, and tenant red with a port on h2.
func listTopology() (operations []client.Operation) {
	for index := range 4 {
		operations = append(operations, client.Operation{
			Type: client.OperationHostCreate, Name: fmt.Sprint("h", index), TunnelAddress: fmt.Sprint("127.0.0.1:", 6081+index),
		})
	}
	for index, tenant := range []string{"blue", "red"} {
		networks := []client.Network{{Name: "main", CIDR: fmt.Sprintf("10.%d.0.0/24", index)}}
		operations = append(operations, client.Operation{Type: client.OperationTenantCreate, Tenant: tenant, Networks: networks})
	}
	for index, tenant := range []string{"blue", "blue", "red"} {
		port := &client.Port{Name: fmt.Sprint("p", index), Network: "main", Host: fmt.Sprint("h", index)}
		operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: port})
	}
	return operations
}

func newAllowRule(tenant, name string) client.Operation {
	return client.Operation{
		Type: client.OperationRulePut, Tenant: tenant, Rule: &client.Rule{Name: name, Network: "main", Direction: "ingress", Priority: 1, Action: "allow"},
	}
}

func newPeering(operationType string) client.Operation {
	return client.Operation{Type: operationType, Tenant: "blue", A: "blue/main", B: "red/main"}
}

func (c *cluster) newSwitch(hostName string) *protocoltest.Switch {
	host, err := retryUntilAvailable(c.t, func() (*intent.Host, error) { return c.replicas[0].resolveHost(c.t.Context(), hostName) })
	require.NoError(c.t, err)
	return protocoltest.NewSwitch(c.t, c.authority, pki.Identity{Role: pki.RoleHost, Name: hostName, ID: host.ID}, host.TunnelAddress)
}

// startSwitch returns a switch that has acknowledged the latest version.
func (c *cluster) startSwitch(hostName string, replicaIndex int) *protocoltest.Switch {
	s := c.newSwitch(hostName)
	s.Connect(c.members[replicaIndex].SwitchAddress)
	s.Synchronize(1)
	return s
}

// answerQueries gives s to a goroutine that stays responsive and answers diagnostics, but applies nothing.
func answerQueries(t *testing.T, s *protocoltest.Switch) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for message, err := s.Receive(); err == nil; message, err = s.Receive() {
			if message.Delta != nil {
				s.ReportStoreError(message.Delta.Version)
			}
		}
	}()
	t.Cleanup(func() {
		s.Close()
		<-done
	})
}

func (c *cluster) getEnforcement(replicaIndex int, query status.EnforcementQuery) (client.Enforcement, error) {
	return retryUntilAvailable(c.t, func() (client.Enforcement, error) {
		return c.replicas[replicaIndex].WaitForEnforcement(c.t.Context(), query)
	})
}

// waitForPending waits until every replica lists exactly the expected hosts. No reply may omit one.
func (c *cluster) waitForPending(version uint64, expected ...string) {
	c.t.Helper()
	for index := range c.replicas {
		testutil.WaitUntil(c.t, fmt.Sprintf("version %d is pending on %v", version, expected), func() bool {
			status, err := c.getEnforcement(index, status.EnforcementQuery{Version: version})
			require.NoError(c.t, err)
			var actual []string
			for _, pending := range status.Pending {
				actual = append(actual, pending.Host)
			}
			require.Subset(c.t, actual, expected)
			require.Equal(c.t, len(actual) == 0, status.Enforced)
			return len(actual) == len(expected)
		})
	}
}
