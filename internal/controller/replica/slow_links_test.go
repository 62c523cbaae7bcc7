package replica_test

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

// startProxy forwards the connections of listener to address. copyUplink copies what their clients send.
func startProxy(t *testing.T, listener net.Listener, address string, copyUplink func(io.Writer, io.Reader)) {
	dial := testutil.GetDialFunc(t)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go func() {
				defer accepted.Close()
				if dialed, err := dial(t.Context(), "tcp", address); err == nil {
					go func() {
						defer dialed.Close()
						copyUplink(dialed, accepted)
					}()
					_, _ = io.Copy(accepted, dialed)
				}
			}()
		}
	}()
}

// copyWithDelay makes a round trip between two replicas exceed protocol.StalenessLimit.
func copyWithDelay(destination io.Writer, source io.Reader) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 4096)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 1<<16)
		for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
			chunks <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(700 * time.Millisecond)}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		_, _ = destination.Write(next.data)
	}
}

func (c *cluster) restartWithLongRoundTrips() (leaderIndex int) {
	c.wrapPeerListener = func(public net.Listener) net.Listener {
		private := testutil.Listen(c.t, "127.0.0.1:0")
		startProxy(c.t, public, private.Addr().String(), copyWithDelay)
		return private
	}
	for _, stop := range c.stops {
		stop()
	}
	for index := range c.replicas {
		c.startReplica(index)
	}
	testutil.WaitUntil(c.t, "a leader is current", func() bool {
		leaderIndex = slices.IndexFunc(c.replicas, func(r *testReplica) bool { return r.IsLeader() && !r.Consensus().GetConfirmedTime().IsZero() })
		return leaderIndex >= 0
	})
	return leaderIndex
}

func TestFollowerServesReadsAndWritesAtLongRoundTrips(t *testing.T) {
	testutil.Simulate(t, testFollowerServesReadsAndWritesAtLongRoundTrips)
}

func testFollowerServesReadsAndWritesAtLongRoundTrips(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	follower := c.replicas[(c.restartWithLongRoundTrips()+1)%3]
	testutil.WaitUntil(t, "the follower serves a quorum read", func() bool { return follower.CheckReady(t.Context()) == nil })
	command := intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{newAllowRule("red", "first")}}
	testutil.WaitUntil(t, "the follower commits", func() bool {
		_, err := follower.Commit(t.Context(), command)
		return err == nil
	})
}

func TestAcknowledgmentsAndMachineFaultsCountAtLongRoundTrips(t *testing.T) {
	testutil.Simulate(t, testAcknowledgmentsAndMachineFaultsCountAtLongRoundTrips)
}

func testAcknowledgmentsAndMachineFaultsCountAtLongRoundTrips(t *testing.T) {
	c := startCluster(t, 3, nil)
	version := c.commit(listTopology()...)
	s, clone := c.newSwitch("h2"), c.newSwitch("h0")
	leaderIndex := c.restartWithLongRoundTrips()
	leader, address := c.replicas[leaderIndex], c.members[leaderIndex].SwitchAddress
	s.Connect(address, func(hello *protocol.Hello) { hello.InstallationId = 1 })
	clone.Connect(address, func(hello *protocol.Hello) { hello.IsCopy = true })
	acknowledgeDeltas(t, s)
	acknowledgeDeltas(t, clone)
	testutil.WaitUntil(t, "the acknowledgment counts", func() bool { return leader.Tracker().GetAppliedVersion(s.Table.HostID()) >= version })
	testutil.WaitUntil(t, "the verdict is committed", func() bool { return len(leader.GetMachineFaults().Faults) == 1 })
}

// startSlowUplink forwards to replicaAddress. Its clients send 10 bytes a second until slowUntil, in Unix nanoseconds.
func startSlowUplink(t *testing.T, replicaAddress string) (proxyAddress string, slowUntil *atomic.Int64) {
	listener, slowUntil := testutil.Listen(t, "127.0.0.1:0"), new(atomic.Int64)
	startProxy(t, listener, replicaAddress, func(destination io.Writer, source io.Reader) {
		for _, err := io.CopyN(destination, source, 1); err == nil; _, err = io.CopyN(destination, source, 1) {
			if time.Now().UnixNano() < slowUntil.Load() {
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
	return listener.Addr().String(), slowUntil
}

func TestTableQueryOutlastsASlowUploadOfAnUnregisteredMachine(t *testing.T) {
	testutil.Simulate(t, testTableQueryOutlastsASlowUploadOfAnUnregisteredMachine)
}

func testTableQueryOutlastsASlowUploadOfAnUnregisteredMachine(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	address, slowUntil := startSlowUplink(t, c.members[0].SwitchAddress)
	s := c.newUnregisteredSwitch(lost, "late")
	hostID := s.Table.HostID()
	request := &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_TABLE, TunnelAddress: s.TunnelAddress.String()}
	s.Connect(address)
	s.ReceiveUntil(hasHold)
	answerQueries(t, s)
	uploadEndTime := time.Now().Add(2 * replica.CallTimeout)
	slowUntil.Store(uploadEndTime.UnixNano())
	_, err := c.replicas[0].QuerySwitch(t.Context(), hostID, request)
	require.NoError(t, err)
	require.True(t, time.Now().After(uploadEndTime), "the table is too small for a slow upload")
}

func TestTableQueryOutlastsASlowUploadToAnotherReplica(t *testing.T) {
	testutil.Simulate(t, testTableQueryOutlastsASlowUploadToAnotherReplica)
}

func testTableQueryOutlastsASlowUploadToAnotherReplica(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(append(listTopology(), newAllowRule("red", string(bytes.Repeat([]byte("a"), 253))))...)
	address, slowUntil := startSlowUplink(t, c.members[1].SwitchAddress)
	s := c.newSwitch("h2")
	s.Connect(address)
	s.Synchronize(1)
	c.waitForStream(s, true)
	acknowledgeDeltas(t, s)
	var table client.HostTable
	var err error
	for attempt := 0; attempt < 3 && table.Version == 0; attempt++ { // A stall of this process makes the switch unresponsive.
		_, err = retryUntilAvailable(t, func() (client.HostTable, error) { return c.replicas[0].GetHostTable(t.Context(), "h2") })
		require.NoError(t, err)
		slowUntil.Store(time.Now().Add(diagnostics.MaxQueryDuration + 2*time.Second).UnixNano())
		table, err = c.replicas[0].GetHostTable(t.Context(), "h2")
		slowUntil.Store(0)
	}
	require.NoError(t, err)
}

func TestQueryFollowsASwitchToAnotherReplica(t *testing.T) {
	testutil.Simulate(t, testQueryFollowsASwitchToAnotherReplica)
}

func testQueryFollowsASwitchToAnotherReplica(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	former := c.startSwitch("h2", 0)
	former.IgnoresRequests = true
	hostID, results := former.Table.HostID(), make(chan error, 1)
	go func() {
		_, err := c.replicas[0].QuerySwitch(t.Context(), hostID, &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS})
		results <- err
	}()
	former.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
		if message.Delta != nil {
			former.Acknowledge()
		}
		return message.DiagnosticRequest != nil
	})
	acknowledgeDeltas(t, former)
	acknowledgeDeltas(t, c.startSwitch("h2", 1))
	require.NoError(t, <-results)
}
