package replica_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// waitForHost waits until condition holds for the host's status on every replica.
func (c *cluster) waitForHost(name, description string, condition func(client.HostStatus) bool) {
	c.t.Helper()
	for _, replica := range c.replicas {
		testutil.WaitUntil(c.t, name+" "+description, func() bool {
			var host client.Host
			var err error
			replica.ReadLocal(func(state *intent.State) { host, err = state.GetHost(intent.SystemActor, name) })
			return err == nil && condition(replica.getHostStatuses(c.t, []client.Host{host})[0])
		})
	}
}

func (c *cluster) waitForReason(name, reason string) {
	c.t.Helper()
	c.waitForHost(name, "has reason "+reason, func(status client.HostStatus) bool { return status.Reason == reason })
}

// requireRefusal connects s, and requires that it gets no delta.
func (c *cluster) requireRefusal(s *protocoltest.Switch, expected string, modifiers ...func(*protocol.Hello)) {
	c.t.Helper()
	s.Connect(c.members[0].SwitchAddress, modifiers...)
	message := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Delta != nil || message.Disconnect != nil })
	require.Contains(c.t, message.Disconnect.GetReason(), expected)
}

func (c *cluster) startProcess(hostName string, processID uint64, replicaIndex int) *protocoltest.Switch {
	s := c.newSwitch(hostName)
	s.ProcessID = processID
	s.Connect(c.members[replicaIndex].SwitchAddress)
	s.Synchronize(1)
	return s
}

// acknowledgeDeltas gives s to a goroutine that acknowledges every delta, until the returned function is called.
func acknowledgeDeltas(t *testing.T, s *protocoltest.Switch) (stop func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for message, err := s.Receive(); err == nil; message, err = s.Receive() {
			if message.Delta != nil {
				s.Send(&protocol.SwitchMessage{Acknowledgment: &protocol.Acknowledgment{Version: message.Delta.Version}})
			}
		}
	}()
	stop = func() {
		s.Close()
		<-done
	}
	t.Cleanup(stop)
	return stop
}

func TestClonesOnTwoReplicasKeepTheHostPendingUntilItEnrolls(t *testing.T) {
	testutil.Simulate(t, testClonesOnTwoReplicasKeepTheHostPendingUntilItEnrolls)
}

func testClonesOnTwoReplicasKeepTheHostPendingUntilItEnrolls(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	acknowledgeDeltas(t, c.startProcess("h2", 1, 1))
	stopClone := acknowledgeDeltas(t, c.startProcess("h2", 2, 2))
	c.waitForReason("h2", intent.ReasonDuplicate)
	stopClone()
	version := c.commit(newAllowRule("red", "allow"))
	c.waitForPending(version, "h2")
	c.waitForPending(c.commit(newAllowRule("blue", "allow")), "h0", "h1")
	c.commit(client.Operation{Type: client.OperationHostEnroll, Name: "h2"})
	c.waitForPending(version)
}

func TestClonesThatReplaceEachOtherOnOneReplicaAreDetected(t *testing.T) {
	testutil.Simulate(t, testClonesThatReplaceEachOtherOnOneReplicaAreDetected)
}

func testClonesThatReplaceEachOtherOnOneReplicaAreDetected(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	version := c.commit(newAllowRule("red", "allow"))
	for _, processID := range []uint64{1, 2, 1} {
		c.startProcess("h2", processID, 0)
	}
	c.waitForReason("h2", intent.ReasonDuplicate)
	c.waitForPending(version, "h2")
}

func TestRestartIsNotADuplicateAndOnlyAnUnclosedStreamSetsTheDetail(t *testing.T) {
	testutil.Simulate(t, testRestartIsNotADuplicateAndOnlyAnUnclosedStreamSetsTheDetail)
}

func testRestartIsNotADuplicateAndOnlyAnUnclosedStreamSetsTheDetail(t *testing.T) {
	c := startCluster(t, 3, nil)
	version := c.commit(listTopology()...)
	closed := c.startProcess("h3", 1, 0)
	closed.CloseWrite()
	closed.ReceiveDisconnect()
	acknowledgeDeltas(t, c.startProcess("h3", 2, 0))

	c.startProcess("h0", 1, 0).Reset()
	c.startProcess("h1", 1, 0).Reset()
	c.startProcess("h2", 1, 0) // It stays silent.
	for index := range 3 {
		name := fmt.Sprint("h", index)
		acknowledgeDeltas(t, c.startProcess(name, 2, index))
		c.waitForHost(name, "has the detail", func(host client.HostStatus) bool { return host.Detail == status.TakeoverDetail })
	}
	c.waitForHost("h3", "has no detail", func(status client.HostStatus) bool { return status.Connected && status.Detail == "" })
	c.waitForPending(version)
	require.Equal(t, version, c.replicas[0].Version())
}

func TestDivergedSwitchKeepsItsTableAndEveryVersionPending(t *testing.T) {
	t.Parallel()
	for name, versionOffset := range map[string]uint64{"reused version": 0, "version ahead": 2} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startCluster(t, 1, nil)
			c.commit(listTopology()...)
			s := c.startSwitch("h2", 0)
			s.Close()
			claim, _ := c.replicas[0].DecodeCommitProof(s.CommitProof)
			claim.Version, claim.Hash = claim.Version+versionOffset, claim.Hash+1
			s.CommitProof, s.Table = c.replicas[0].EncodeCommitProof(claim), flowtable.BuildTable(s.Table.HostID(), claim.Version)
			c.requireRefusal(s, "the cluster has lost")
			c.waitForReason("h2", intent.ReasonDiverged)

			c.stops[0]()
			c.startReplica(0)
			for index := range 3 {
				c.waitForPending(c.commit(newAllowRule("blue", "allow")), "h0", "h1", "h2")
				// Only the machine fault keeps this version pending.
				version := c.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: fmt.Sprint("empty-", index)})
				changes := c.replicas[0].listPendingChanges(t)
				require.Equal(t, version, changes[len(changes)-1].Version)
				require.Equal(t, []string{"h2"}, changes[len(changes)-1].PendingHosts)
			}
			c.requireRefusal(s, "the cluster has lost")
			require.Contains(t, c.replicas[0].listPendingChanges(t)[0].PendingHosts, "h2")
			erased := c.startSwitch("h2", 0)
			c.waitForPending(erased.Synchronize(c.commit(newAllowRule("red", "allow"))).Version, "h2")
		})
	}
}

func TestReplicaWithoutAQuorumAnswersOutdatedAndRetiredSwitches(t *testing.T) {
	testutil.Simulate(t, testReplicaWithoutAQuorumAnswersOutdatedAndRetiredSwitches)
}

func testReplicaWithoutAQuorumAnswersOutdatedAndRetiredSwitches(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	rolledBack, retired := c.startSwitch("h2", 0), c.startSwitch("h0", 0)
	table, commitProof := rolledBack.Table, rolledBack.CommitProof
	retired.Close()
	c.commit(client.Operation{Type: client.OperationHostUpdate, Name: "h0", TunnelAddress: "127.0.0.1:7000", FormerMachineStopped: true})
	version := rolledBack.Synchronize(c.commit(newAllowRule("red", "allow"))).Version
	c.waitForPending(version)
	rolledBack.Close()
	c.stops[1]()
	c.stops[2]()

	rolledBack.Connect(c.members[0].SwitchAddress)
	first := rolledBack.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Outdated != nil || message.Delta != nil })
	require.Nil(t, first.Outdated, "the switch has its latest table")
	rolledBack.Table, rolledBack.CommitProof = table, commitProof
	rolledBack.Connect(c.members[0].SwitchAddress)
	message := rolledBack.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Outdated != nil })
	require.Equal(t, version, message.Outdated.AcknowledgedVersion)

	require.NotZero(t, retired.Table.Len())
	retired.Connect(c.members[0].SwitchAddress)
	retired.Synchronize(version)
	require.Zero(t, retired.Table.Len())
	require.Contains(t, retired.ReceiveDisconnect().Reason, "declared stopped")
	require.Less(t, c.replicas[0].Tracker().GetAppliedVersion(retired.Table.HostID()), version)
}

func TestTableAheadOfTheReplicaIsRetiredOnlyByACurrentState(t *testing.T) {
	testutil.Simulate(t, testTableAheadOfTheReplicaIsRetiredOnlyByACurrentState)
}

func testTableAheadOfTheReplicaIsRetiredOnlyByACurrentState(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	fault := intent.MachineFault{HostName: "h0", Reason: intent.ReasonDiverged, InstalledVersion: 100}
	c.replicas[0].ReadLocal(func(state *intent.State) { fault.Machine = state.FindHost("h0").GetMachine() })
	source := c.replicas[0].GetTargetSource()
	source.ReportMachineFault(fault)
	c.waitForReason("h0", intent.ReasonDiverged)
	version := c.commit(client.Operation{
		Type: client.OperationHostUpdate, Name: "h0", TunnelAddress: "127.0.0.1:7000", FormerMachineStopped: true,
	})
	require.Equal(t, reconciler.Retired, source.GetRegistration(fault.Machine, &protocol.Hello{Version: version - 1}))
	require.Equal(t, reconciler.RetiredIfCurrent, source.GetRegistration(fault.Machine, &protocol.Hello{Version: 100}))
}

func TestMachineAtAWrongAddressIsAwaitedOnlyOnceAnotherAcknowledgesForIt(t *testing.T) {
	testutil.Simulate(t, testMachineAtAWrongAddressIsAwaitedOnlyOnceAnotherAcknowledgesForIt)
}

func testMachineAtAWrongAddressIsAwaitedOnlyOnceAnotherAcknowledgesForIt(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	s := c.startSwitch("h2", 0)
	s.TunnelAddress = netip.MustParseAddrPort("127.0.0.1:7000")
	c.requireRefusal(s, "not registered")
	require.Empty(t, c.replicas[0].CollectReports().MachineFaults)
	c.waitForPending(c.commit(newAllowRule("blue", "allow")), "h0", "h1")

	version := c.startSwitch("h2", 0).Synchronize(c.commit(newAllowRule("red", "allow"))).Version
	c.waitForPending(version)
	c.requireRefusal(s, "not registered")
	testutil.WaitUntil(t, "the machine is listed", func() bool { return len(c.replicas[0].ListUnregisteredMachines()) == 1 })
	c.waitForPending(version, "h2")
	c.commit(client.Operation{Type: client.OperationHostDecommission, Name: "h2", TunnelAddress: s.TunnelAddress.String()})
	c.waitForPending(version)
}

func TestRaisedClusterCommitsAttributesAndRefusesOldSwitches(t *testing.T) {
	testutil.Simulate(t, testRaisedClusterCommitsAttributesAndRefusesOldSwitches)
}

func testRaisedClusterCommitsAttributesAndRefusesOldSwitches(t *testing.T) {
	c := startCluster(t, 1, intent.NewStateAtLevel(intent.Level3))
	c.commit(listTopology()...)
	setLevel3 := func(hello *protocol.Hello) { hello.FeatureLevel = intent.Level3 }
	old, upgraded := c.newSwitch("h0"), c.newSwitch("h1")
	old.Connect(c.members[0].SwitchAddress, setLevel3)
	old.Synchronize(1)
	old.Close()
	upgraded.Connect(c.members[0].SwitchAddress, func(hello *protocol.Hello) { hello.HasPrivilegedTunnelPort = true })
	stopUpgraded := acknowledgeDeltas(t, upgraded)

	c.commit(client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: intent.Level4})
	c.waitForHost("h1", "has the attribute", func(status client.HostStatus) bool { return status.PrivilegedTunnelPort })
	summary, err := c.replicas[0].SummarizeHosts(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"h0", "h2", "h3"}, summary.WithoutPrivilegedTunnelPort)
	c.requireRefusal(old, "upgrade fabric-switch", setLevel3)
	c.waitForReason("h0", "rejected")

	stopUpgraded()
	unprivileged := c.newSwitch("h1")
	unprivileged.Connect(c.members[0].SwitchAddress)
	acknowledgment := &protocol.Acknowledgment{Version: unprivileged.ApplyUntil(1).Version, TunnelMtu: 1400}
	unprivileged.Send(&protocol.SwitchMessage{Acknowledgment: acknowledgment})
	c.waitForHost("h1", "lacks the attribute", func(status client.HostStatus) bool { return !status.PrivilegedTunnelPort })
	c.replicas[0].ReadLocal(func(state *intent.State) { require.EqualValues(t, 1400, state.FindHost("h1").TunnelMTU) })
}
