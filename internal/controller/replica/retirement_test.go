package replica_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/flowtable/flowtabletest"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// decommissionSwitch returns the stopped switch of the decommissioned host h3, with entries in a table of installedVersion.
func (c *cluster) decommissionSwitch(installedVersion uint64) *protocoltest.Switch {
	c.commit(listTopology()...)
	s, source := c.startSwitch("h3", 0), flowtabletest.NewSource()
	s.Close()
	source.AddPorts(2)
	s.Table = flowtable.BuildTable(s.Table.HostID(), installedVersion, source.Entries)
	c.commit(client.Operation{Type: client.OperationHostFence, Name: "h3"}, client.Operation{Type: client.OperationHostDecommission, Name: "h3"})
	return s
}

func TestEveryMachineOfADecommissionedHostGetsAnEmptyTable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		installedVersion    uint64
		tunnelPort          uint16
		certificateLifetime time.Duration
	}{
		"another address":             {1, 7000, time.Hour},
		"lost version":                {2, 6084, time.Hour},
		"version ahead of the latest": {1 << 50, 6084, time.Hour},
		"expired certificate":         {1, 6084, -time.Hour},
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startCluster(t, 1, nil)
			s := c.decommissionSwitch(test.installedVersion)
			s.TunnelAddress = netip.AddrPortFrom(s.TunnelAddress.Addr(), test.tunnelPort)
			s.ReplaceCertificate(c.authority, test.certificateLifetime)
			s.Connect(c.members[0].SwitchAddress)
			s.Synchronize(test.installedVersion + 1)
			require.Zero(t, s.Table.Len())
		})
	}
}

func TestFormerClusterDoesNotRetireATableOfItsSuccessor(t *testing.T) {
	testutil.Simulate(t, testFormerClusterDoesNotRetireATableOfItsSuccessor)
}

func testFormerClusterDoesNotRetireATableOfItsSuccessor(t *testing.T) {
	c := startCluster(t, 1, nil)
	s := c.decommissionSwitch(1 << 50)
	claim, _ := c.replicas[0].DecodeCommitProof(s.CommitProof)
	claim.Position.Epoch++
	hello := protocol.NewHello(s.Table)
	hello.CommitProof = c.replicas[0].EncodeCommitProof(claim)
	machine := intent.Machine{HostID: s.Table.HostID(), TunnelAddress: s.TunnelAddress}
	require.Equal(t, reconciler.Unregistered, c.replicas[0].GetTargetSource().GetRegistration(machine, hello))
}

func TestForgottenMachineWithAnExpiredCertificateIsAwaited(t *testing.T) {
	testutil.Simulate(t, testForgottenMachineWithAnExpiredCertificateIsAwaited)
}

func testForgottenMachineWithAnExpiredCertificateIsAwaited(t *testing.T) {
	update := client.Operation{Type: client.OperationHostUpdate, Name: "h2", TunnelAddress: "127.0.0.1:7000", FormerMachineStopped: true}
	c, lost := startRestoredCluster(t, 1, listTopology(), update)
	s := c.newSwitch("h2")
	s.Table, s.TunnelAddress = flowtable.BuildTable(s.Table.HostID(), lost.Version()), lost.FindHost("h2").TunnelAddress
	s.ReplaceCertificate(c.authority, -time.Hour)
	c.requireRefusal(s, "not registered")
	testutil.WaitUntil(t, "the machine is listed", func() bool { return len(c.replicas[0].ListUnregisteredMachines()) == 1 })
}

func (r *testReplica) removeHostFromIndex(hostID uint64) {
	r.ReadLocal(func(state *intent.State) {
		r.Tracker().Index().AddChanges(pending.Change{Scope: span.Scope{Version: state.Version()}, Hosts: []pending.Host{{ID: hostID, IsRemoved: true}}})
	})
}

func TestHostThatASnapshotRegistersAgainIsAwaited(t *testing.T) {
	testutil.Simulate(t, testHostThatASnapshotRegistersAgainIsAwaited)
}

func testHostThatASnapshotRegistersAgainIsAwaited(t *testing.T) {
	c := startCluster(t, 1, nil)
	version := c.commit(listTopology()...)
	r := c.replicas[0]
	r.removeHostFromIndex(c.newSwitch("h2").Table.HostID()) // As the replay of a log from before a restore does.
	var snapshot bytes.Buffer
	require.NoError(t, r.CaptureSnapshot().Encode(&snapshot))
	install, err := r.GetStateMachine().LoadSnapshot(consensus.Position{}, &snapshot)
	require.NoError(t, err)
	install()
	c.waitForPending(version, "h0", "h1", "h2")
}

func TestHostThatResumesARemovedIDIsAwaited(t *testing.T) {
	testutil.Simulate(t, testHostThatResumesARemovedIDIsAwaited)
}

func testHostThatResumesARemovedIDIsAwaited(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	c.waitForReport("h0")
	r, hostID := c.replicas[0], lost.FindHost("late").ID
	r.removeHostFromIndex(hostID)
	hostIDs, _ := r.Tracker().Index().ListPendingHosts(pending.Query{Scope: span.Scope{Version: c.commit(lateHostOperations...)}}, false)
	require.Contains(t, hostIDs, hostID)
}

func TestOnlyAFormerMachineOfAHostIsAwaitedOutsideItsSpans(t *testing.T) {
	testutil.Simulate(t, testOnlyAFormerMachineOfAHostIsAwaitedOutsideItsSpans)
}

func testOnlyAFormerMachineOfAHostIsAwaitedOutsideItsSpans(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	replaceMachine := func(address string) uint64 {
		return c.commit(client.Operation{Type: client.OperationHostUpdate, Name: "h3", TunnelAddress: address, FormerMachineStopped: true})
	}
	replaceMachine("127.0.0.1:7000")
	c.waitForPending(c.commit(newAllowRule("red", "first")), "h2")
	replaceMachine("127.0.0.1:6084")
	version := c.commit(newAllowRule("red", "second"))
	c.waitForPending(version, "h2", "h3")
	c.startSwitch("h3", 0)
	c.waitForPending(version, "h2")
}

func TestPruneFromBeforeAnEnrollmentKeepsTheResumedHostAwaited(t *testing.T) {
	testutil.Simulate(t, testPruneFromBeforeAnEnrollmentKeepsTheResumedHostAwaited)
}

func testPruneFromBeforeAnEnrollmentKeepsTheResumedHostAwaited(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	c.waitForReport("h0")
	r := c.replicas[0]
	prune := intent.Prune{FloorVersion: r.Version()}
	c.commit(lateHostOperations[0])
	_, err := retryUntilAvailable(t, func() (uint64, error) { return r.Commit(t.Context(), intent.Command{Prune: &prune}) })
	require.NoError(t, err)
	var departures map[uint64]uint64
	r.ReadLocal(func(state *intent.State) { departures = state.CopyDepartures() })
	require.Len(t, departures, 1)
	require.Contains(t, departures, lost.FindHost("late").ID)
}
