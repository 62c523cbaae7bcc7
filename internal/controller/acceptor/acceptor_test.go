package acceptor

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	metricstest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

const (
	// With descriptorLimit the budget is 32 connections, of which streamCapacity may be streams or standbys.
	descriptorLimit = 64
	streamCapacity  = 30
	// deliveryTime exceeds the delays and stalls of a handshake on the simulated network.
	deliveryTime = 400 * time.Millisecond

	outdatedHostID = 1000
)

// A fixture is an acceptor with one permit, and its replica. A client's first byte says whether it is a standby.
type fixture struct {
	t           *testing.T
	acceptor    *Acceptor
	address     string
	credentials *pki.Credentials

	staleness, descriptorLimit                                      atomic.Int64
	knowsOutdatedTable, isStarting, isClusterLagging, suspectsStall atomic.Bool
	startupDone                                                     chan struct{}

	mutex sync.Mutex
	// proofs are those that the replica has observed, and admittedIDs the hosts in the order of their handshakes.
	proofs      map[string]bool
	admittedIDs []uint64
}

func simulate(t *testing.T, test func(*testing.T, *fixture)) {
	testutil.Simulate(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		listener := testutil.Listen(t, "127.0.0.1:0")
		f := &fixture{t: t, address: listener.Addr().String(), proofs: map[string]bool{}, startupDone: make(chan struct{})}
		f.credentials = protocoltest.IssueCredentials(t, authority, pki.Identity{Role: pki.RoleReplica, Name: "replica"})
		f.descriptorLimit.Store(descriptorLimit)
		config := f.credentials.NewServerConfig(tls.RequireAnyClientCert)
		getCertificate := config.GetCertificate
		config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if hello != nil {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				f.admittedIDs = append(f.admittedIDs, protocol.FindAdmissionRequest(hello.SupportedProtos).GetHostId())
			}
			return getCertificate(hello)
		}
		f.acceptor = New(Config{
			Replica: f, TLS: config, Logger: testutil.NewLogger(t), Process: Process{
				GetDescriptorLimit: func() int { return int(f.descriptorLimit.Load()) }, IsStarting: f.isStarting.Load,
				GetStartupDone: func() <-chan struct{} { return f.startupDone },
			},
		})
		f.acceptor.processors.freeCount = 1
		var serving sync.WaitGroup
		serving.Go(func() { f.acceptor.Serve(t.Context(), listener, f.serveConnection) })
		t.Cleanup(serving.Wait)
		test(t, f)
	})
}

func (f *fixture) serveConnection(c *Connection) {
	defer context.AfterFunc(f.t.Context(), func() { c.Close() })()
	server, err := c.AcceptTLS(f.t.Context(), c)
	for isStandby := make([]byte, 1); err == nil; {
		if _, err = server.Read(isStandby); err == nil && isStandby[0] == 1 {
			err = c.BecomeStandby()
		} else if err == nil {
			err = c.BecomeStream()
		}
	}
}

func (f *fixture) GetStaleness() time.Duration { return time.Duration(f.staleness.Load()) }

func (f *fixture) IsClusterLagging() bool { return f.isClusterLagging.Load() }

func (f *fixture) PredictStall() (time.Duration, bool) {
	return 2 * deliveryTime, f.suspectsStall.Load()
}

func (f *fixture) ObserveCommitProof(proof []byte) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.proofs[string(proof)] = true
	return string(proof) != "later epoch"
}

func (f *fixture) HasAnswerWithoutQuorum(request *protocol.AdmissionRequest, _ netip.Addr) bool {
	return request.HostId == outdatedHostID && f.knowsOutdatedTable.Load()
}

func (f *fixture) GetPriority(request *protocol.AdmissionRequest, _ netip.Addr) Priority {
	return Priority(request.Version)
}

func (f *fixture) listAdmitted() []uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.admittedIDs)
}

func (f *fixture) hasProof(proof string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.proofs[proof]
}

func (f *fixture) getCounts() [classCount]int {
	counts, _ := f.acceptor.descriptors.getUsage()
	return counts
}

// holdOnlySlot must precede the first connection.
func (f *fixture) holdOnlySlot() *Permit {
	f.acceptor.slots.freeCount = 1
	permit := &Permit{scheduler: &f.acceptor.slots}
	require.True(f.t, permit.tryAcquire())
	return permit
}

type client struct {
	socket tcp.Conn
	// ended is closed when the connection has ended with err.
	ended    chan struct{}
	err      error
	statuses chan *protocol.AdmissionStatus
}

func (f *fixture) dialSocket() tcp.Conn {
	socket, err := testutil.GetNetwork(f.t).Dial(f.t.Context(), f.address, tcp.DialOptions{})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { socket.Close() })
	return socket
}

// startClient behaves like a switch of 0.3.0 if request is nil.
func (f *fixture) startClient(request *protocol.AdmissionRequest) *client {
	c := &client{socket: f.dialSocket(), ended: make(chan struct{}), statuses: make(chan *protocol.AdmissionStatus, 100)}
	connection := protocol.NewClient(c.socket, f.credentials.NewClientConfig())
	go func() {
		defer close(c.ended)
		defer c.socket.Close()
		if request != nil {
			c.err = connection.CompleteHandshake(request, func(status *protocol.AdmissionStatus) error {
				c.statuses <- status
				return nil
			})
		}
		if c.err == nil {
			_, c.err = connection.Write([]byte{map[bool]byte{true: 1}[request.GetIsStandby()]})
		}
		if c.err == nil {
			_, c.err = io.ReadAll(connection)
		}
	}()
	return c
}

func (f *fixture) startClients(count int, request *protocol.AdmissionRequest) (clients []*client) {
	for range count {
		clients = append(clients, f.startClient(request))
	}
	time.Sleep(deliveryTime)
	return clients
}

func (c *client) requireRefusal(t *testing.T, expectedReason string) {
	t.Helper()
	<-c.ended
	refusal, isRefused := errors.AsType[*protocol.RefusalError](c.err)
	require.True(t, isRefused, "%v", c.err)
	require.Equal(t, expectedReason, refusal.Reason)
	require.GreaterOrEqual(t, refusal.RetryDelay, minRetryDelay)
}

func TestHandshakesRunByPriority(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		permit := f.holdOnlySlot()
		f.startClient(&protocol.AdmissionRequest{HostId: 6, IsStandby: true})
		f.startClient(&protocol.AdmissionRequest{HostId: 5, HasStream: true})
		f.startClient(&protocol.AdmissionRequest{HostId: 4, Version: uint64(PriorityCurrent)})
		abandoned := f.startClients(1, &protocol.AdmissionRequest{HostId: 9, Version: uint64(PriorityOutdated)})[0]
		f.startClients(1, &protocol.AdmissionRequest{HostId: 3, Version: uint64(PriorityEmpty)})
		f.startClient(nil)
		queued := f.startClients(1, &protocol.AdmissionRequest{HostId: 2, Version: uint64(PriorityOutdated)})[0]
		abandoned.socket.Close()
		time.Sleep(deliveryTime)
		require.Empty(t, f.listAdmitted())
		require.True(t, (<-queued.statuses).IsFresh())
		permit.Release()
		time.Sleep(2 * deliveryTime)
		require.Equal(t, []uint64{2, 3, 0, 4, 5, 6}, f.listAdmitted())
		require.Equal(t, [classCount]int{classStandby: 1, classStream: 5}, f.getCounts())
	})
}

func TestQueuedSwitchWithoutAStreamIsToldRepeatedlyThatAllReplicasLag(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		f.holdOnlySlot()
		f.isClusterLagging.Store(true)
		first, second := f.startClient(new(protocol.AdmissionRequest)), f.startClient(&protocol.AdmissionRequest{HasStream: true})
		time.Sleep(deliveryTime + statusInterval)
		f.isClusterLagging.Store(false)
		time.Sleep(statusInterval)
		require.Len(t, first.statuses, 2)
		require.True(t, (<-first.statuses).IsClusterLagging)
		require.Len(t, second.statuses, 1)
		require.False(t, (<-second.statuses).IsClusterLagging)
	})
}

func TestStandbysWaitWhileManyHandshakesRun(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		var permit *Permit
		for range standbyHolderLimit {
			permit = &Permit{scheduler: &f.acceptor.slots}
			require.True(t, permit.tryAcquire())
		}
		f.startClients(1, &protocol.AdmissionRequest{HostId: 1, IsStandby: true})
		f.startClients(1, &protocol.AdmissionRequest{HostId: 2})
		require.Equal(t, []uint64{2}, f.listAdmitted())
		permit.Release()
		time.Sleep(deliveryTime)
		require.Equal(t, []uint64{2, 1}, f.listAdmitted())
	})
}

func TestOverloadedReplicaRefusesBeforeTheHandshakeAndTakesTheProof(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		permit := f.holdOnlySlot()
		c, previousRelease := f.startClient(&protocol.AdmissionRequest{CommitProof: []byte("proof")}), f.startClient(nil)
		time.Sleep(deliveryTime)
		require.True(t, f.hasProof("proof"))
		c.requireRefusal(t, reasonOverloaded)
		require.Len(t, c.statuses, 1)
		<-previousRelease.ended
		require.ErrorContains(t, previousRelease.err, "remote error: tls")
		require.Empty(t, f.listAdmitted())
		permit.Release()
		require.Equal(t, 1, f.acceptor.slots.freeCount)
	})
}

func TestStreamsDisplaceStandbysAndLeaveTheReserve(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		standby, stream := &protocol.AdmissionRequest{IsStandby: true}, &protocol.AdmissionRequest{CommitProof: []byte("stream")}
		f.startClients(streamCapacity, standby)
		f.startClient(standby).requireRefusal(t, reasonStandby)
		f.startClients(streamCapacity, stream)
		require.Equal(t, streamCapacity, f.getCounts()[classStream])
		require.LessOrEqual(t, f.getCounts()[classStandby], descriptorLimit/2-streamCapacity)

		for _, c := range f.startClients(200, &protocol.AdmissionRequest{CommitProof: []byte("refused")}) {
			c.requireRefusal(t, reasonDescriptors)
		}
		require.True(t, f.hasProof("refused"))
		require.Equal(t, streamCapacity, f.getCounts()[classStream])
		require.EqualValues(t, 2*streamCapacity, metricstest.ToFloat64(f.acceptor.metrics.handshakes))
	})
}

func TestBudgetFollowsTheLimit(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		f.startClients(10, new(protocol.AdmissionRequest))
		f.startClients(10, &protocol.AdmissionRequest{IsStandby: true})
		f.descriptorLimit.Store(16)
		time.Sleep(2 * limitCheckInterval)
		require.Equal(t, [classCount]int{classStream: 7}, f.getCounts())
		f.descriptorLimit.Store(20_000)
		time.Sleep(2 * limitCheckInterval)
		f.startClients(50, nil)
		require.Equal(t, [classCount]int{classStream: 57}, f.getCounts())
		_, capacity := f.acceptor.descriptors.getUsage()
		require.Greater(t, capacity, 16_500, "two replicas must carry 30,000 switches, with some imbalance")
	})
}

func TestSilentConnectionsDoNotKeepSwitchesOut(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		for range descriptorLimit {
			f.dialSocket()
		}
		f.startClient(new(protocol.AdmissionRequest))
		time.Sleep(2*maxUnidentifiedAge + deliveryTime)
		require.Equal(t, 1, f.getCounts()[classStream])
		require.LessOrEqual(t, f.getCounts()[classUnidentified], descriptorLimit/2)
	})
}

// A writeOnlyConnection lets a client send its ClientHello, and nothing else.
type writeOnlyConnection struct{ tcp.Conn }

func (writeOnlyConnection) Read([]byte) (int, error) { return 0, io.EOF }

func TestStalledHandshakesDoNotKeepSwitchesOut(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		f.acceptor.slots.freeCount = 2
		for range streamCapacity {
			require.Error(t, tls.Client(writeOnlyConnection{f.dialSocket()}, f.credentials.NewClientConfig()).Handshake())
		}
		time.Sleep(maxHandshakeAge + deliveryTime)
		for range 5 {
			f.startClients(1, new(protocol.AdmissionRequest))
		}
		require.Equal(t, [classCount]int{classHandshake: streamCapacity - 5, classStream: 5}, f.getCounts())
	})
}

func TestLaggingReplicaDefersOnlySwitchesThatItCannotHelp(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		f.staleness.Store(int64(2 * time.Second))
		deferred := f.startClient(&protocol.AdmissionRequest{HostId: 1, HasStream: true, StalenessMilliseconds: 3000, CommitProof: []byte("proof")})
		abandoned := f.startClient(&protocol.AdmissionRequest{HostId: 2, HasStream: true})
		f.startClient(&protocol.AdmissionRequest{HostId: outdatedHostID, HasStream: true})
		f.startClient(&protocol.AdmissionRequest{HostId: 3})
		f.startClient(&protocol.AdmissionRequest{HostId: 4, HasStream: true, StalenessMilliseconds: 60_000})
		f.startClients(1, &protocol.AdmissionRequest{HostId: 5, HasStream: true, CommitProof: []byte("later epoch")})
		require.ElementsMatch(t, []uint64{3, 4, 5}, f.listAdmitted())
		require.True(t, f.hasProof("proof"))
		status := <-deferred.statuses
		require.True(t, status.IsDeferred)
		require.Equal(t, protocol.GetReplicaID(f.credentials.GetCertificate()), string(status.ReplicaId))

		f.knowsOutdatedTable.Store(true)
		time.Sleep(3 * firstReviewDelay)
		require.Equal(t, []uint64{outdatedHostID}, f.listAdmitted()[3:])

		f.staleness.Store(0)
		time.Sleep(settlingDelay / 4)
		abandoned.socket.Close() // Its own replica has caught up too.
		time.Sleep(settlingDelay + deliveryTime)
		require.Equal(t, []uint64{1}, f.listAdmitted()[4:])
	})
}

func TestStartingReplicaTakesProofsAndOnlyASampleOfHandshakes(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		f.descriptorLimit.Store(20_000)
		f.isStarting.Store(true)
		time.Sleep(2 * limitCheckInterval)
		deferred := f.startClients(1, &protocol.AdmissionRequest{HostId: 1, CommitProof: []byte("proof")})[0]
		require.True(t, f.hasProof("proof"))
		const clientCount = 160
		var dialing sync.WaitGroup
		for range clientCount {
			dialing.Go(func() { f.startClient(nil) })
		}
		dialing.Wait()
		time.Sleep(deliveryTime / 2)
		require.NotEmpty(t, f.listAdmitted())
		require.LessOrEqual(t, len(f.listAdmitted()), sampleBurstCount+int(deliveryTime/sampleInterval))
		close(f.startupDone)
		time.Sleep(deliveryTime / 4)
		require.Len(t, f.listAdmitted(), clientCount)

		f.isStarting.Store(false)
		require.True(t, (<-deferred.statuses).IsDeferred)
		require.True(t, (<-deferred.statuses).IsAdmitted)
	})
}

func TestDeferredConnectionsGiveWayToStreams(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		f.staleness.Store(int64(time.Minute))
		f.startClients(streamCapacity, &protocol.AdmissionRequest{HasStream: true})
		f.startClient(&protocol.AdmissionRequest{HasStream: true}).requireRefusal(t, reasonNotCurrent)
		f.startClients(streamCapacity, new(protocol.AdmissionRequest))
		require.Equal(t, streamCapacity, f.getCounts()[classStream])
	})
}

func TestRetriesAreSpreadAndBounded(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		require.Equal(t, minRetryDelay, f.acceptor.scheduleRetry())
		countsByInterval := map[time.Duration]int{}
		for range 10_000 {
			delay := f.acceptor.scheduleRetry()
			require.LessOrEqual(t, delay, protocol.MaxRetryDelay)
			countsByInterval[delay.Truncate(100*time.Millisecond)]++
		}
		for interval, count := range countsByInterval {
			require.Less(t, count, 1500, "interval=%s", interval)
		}
	})
}

func TestEarlyRequestGetsAHandshakeOnlyOnceAnotherReplicaHasStalled(t *testing.T) {
	simulate(t, func(t *testing.T, f *fixture) {
		request := &protocol.AdmissionRequest{HostId: 1, HasStream: true, IsEarly: true, CommitProof: []byte("proof")}
		f.startClient(request).requireRefusal(t, reasonNoStall)
		require.True(t, f.hasProof("proof"))

		f.suspectsStall.Store(true)
		waiting := f.startClients(1, request)[0]
		f.suspectsStall.Store(false)
		waiting.requireRefusal(t, reasonNoStall)

		f.suspectsStall.Store(true)
		f.startClients(1, request)
		require.Empty(t, f.listAdmitted())
		time.Sleep(2 * deliveryTime)
		require.Equal(t, []uint64{1}, f.listAdmitted())
	})
}
