package replica_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

var lateHostOperations = []client.Operation{
	{Type: client.OperationHostCreate, Name: "late", TunnelAddress: "127.0.0.1:7000"},
	{Type: client.OperationPortMove, Tenant: "blue", Name: "p1", Host: "late"},
}

func hasHold(message *protocol.ReplicaMessage) bool { return message.Hold != nil }

// waitForReport returns the first report of replica 0 in which the named hosts have answered.
func (c *cluster) waitForReport(hostNames ...string) (impacts []client.HostImpact, ports []client.DisconnectedPort) {
	testutil.WaitUntil(c.t, "the switches answer", func() bool {
		var err error
		impacts, ports, err = c.replicas[0].GetRestoreImpact(c.t.Context())
		return err == nil && !slices.ContainsFunc(impacts, func(impact client.HostImpact) bool {
			return impact.Error != "" && slices.Contains(hostNames, impact.Host)
		})
	})
	return impacts, ports
}

func TestRestoreReportsTheRulesOfANetworkWhoseSwitchesAreDown(t *testing.T) {
	testutil.Simulate(t, testRestoreReportsTheRulesOfANetworkWhoseSwitchesAreDown)
}

func testRestoreReportsTheRulesOfANetworkWhoseSwitchesAreDown(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, append(listTopology(), newAllowRule("red", "revoked"), newAllowRule("blue", "unchanged")),
		client.Operation{Type: client.OperationRuleDelete, Tenant: "red", Name: "revoked"})
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	impacts, _ := c.waitForReport("h0")
	require.Empty(t, impacts[1].AddedRules, "h0 holds the network of h1")
	require.Equal(t, []string{"red/main/revoked"}, impacts[2].AddedRules)
}

func TestMachineThatOnlyAnotherTableNamesIsAwaitedUntilItsDecommissioning(t *testing.T) {
	testutil.Simulate(t, testMachineThatOnlyAnotherTableNamesIsAwaitedUntilItsDecommissioning)
}

func testMachineThatOnlyAnotherTableNamesIsAwaitedUntilItsDecommissioning(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	impacts, _ := c.waitForReport("h0")
	machines := c.replicas[0].ListUnregisteredMachines()
	require.Len(t, machines, 1)
	require.Equal(t, "127.0.0.1:7000", machines[0].TunnelAddress)
	require.Equal(t, machines[0].Name, impacts[4].Host)
	require.True(t, impacts[4].Unregistered)

	c.commit(client.Operation{Type: client.OperationHostDecommission, Name: machines[0].Name})
	c.waitForReport("h0")
	require.Empty(t, c.replicas[0].ListUnregisteredMachines())
}

func TestEnrollingAgainAndRepeatingTheMoveEndsTheWarnings(t *testing.T) {
	testutil.Simulate(t, testEnrollingAgainAndRepeatingTheMoveEndsTheWarnings)
}

func testEnrollingAgainAndRepeatingTheMoveEndsTheWarnings(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	_, ports := c.waitForReport("h0")
	require.Len(t, ports, 1)

	c.commit(lateHostOperations...)
	successor := c.newSwitch("late")
	successor.Connect(c.members[0].SwitchAddress)
	answerQueries(t, successor)
	testutil.WaitUntil(t, "no machine is unregistered", func() bool { return len(c.replicas[0].ListUnregisteredMachines()) == 0 })
	_, ports = c.waitForReport("h0", "late")
	require.Empty(t, ports)
	require.Empty(t, c.replicas[0].ListUnregisteredMachines())
}

func TestQueryReachesASwitchThatHasAHalfOpenStream(t *testing.T) {
	testutil.Simulate(t, testQueryReachesASwitchThatHasAHalfOpenStream)
}

func testQueryReachesASwitchThatHasAHalfOpenStream(t *testing.T) {
	c, lost := startRestoredCluster(t, 3, listTopology(), lateHostOperations...)
	c.connectLostSwitch(lost, "h0", 0).ReceiveUntil(hasHold)
	answerQueries(t, c.connectLostSwitch(lost, "h0", 1))
	hostID, replica := lost.FindHost("h0").ID, c.replicas[0]
	for range 20 {
		testutil.WaitUntil(t, "the second stream is known", func() bool { return replica.Tracker().ListStreams(hostID)[c.members[1].Name].IsConnected() })
		_, err := replica.QuerySwitch(t.Context(), hostID, &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS})
		require.NoError(t, err)
	}
}

func TestRetriesWithAShortTimeoutShareOneRestoreReport(t *testing.T) {
	testutil.Simulate(t, testRetriesWithAShortTimeoutShareOneRestoreReport)
}

func testRetriesWithAShortTimeoutShareOneRestoreReport(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	c.connectLostSwitch(lost, "h0", 0).ReceiveUntil(hasHold) // It stays silent.
	testutil.WaitUntil(t, "a retry gets the report", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err := c.replicas[0].GetRestoreImpact(ctx)
		return err == nil
	})
}

func TestRestoreReportsTheRulesOfANetworkWithoutHosts(t *testing.T) {
	testutil.Simulate(t, testRestoreReportsTheRulesOfANetworkWithoutHosts)
}

func testRestoreReportsTheRulesOfANetworkWithoutHosts(t *testing.T) {
	unbind := client.Operation{Type: client.OperationPortUnbind, Tenant: "red", Name: "p2"}
	c, _ := startRestoredCluster(t, 1, append(listTopology(), newAllowRule("red", "revoked"), unbind), lateHostOperations...)
	var report client.RestoreReport
	testutil.WaitUntil(t, "the report is complete", func() bool { return c.replicas[0].CompareRestore(t.Context(), &report) == nil })
	require.Equal(t, []string{"red/main/revoked"}, report.AddedRules)
}

func TestRestoreReportKeepsThePortsOfASwitchThatBecameSilent(t *testing.T) {
	testutil.Simulate(t, testRestoreReportKeepsThePortsOfASwitchThatBecameSilent)
}

func testRestoreReportKeepsThePortsOfASwitchThatBecameSilent(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	s := c.connectLostSwitch(lost, "h0", 0)
	answerQueries(t, s)
	_, expected := c.waitForReport("h0")
	s.Close()
	c.waitForStream(s, false)
	impacts, actual := c.waitForReport()
	require.NotEmpty(t, impacts[0].Error)
	require.Equal(t, expected, actual)
}

func TestMachineThatEnrollsDuringTheHoldKeepsItsIDAndAwaitsTheRestore(t *testing.T) {
	testutil.Simulate(t, testMachineThatEnrollsDuringTheHoldKeepsItsIDAndAwaitsTheRestore)
}

func testMachineThatEnrollsDuringTheHoldKeepsItsIDAndAwaitsTheRestore(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	c.waitForReport("h0")
	version := c.commit(lateHostOperations[0])
	require.Equal(t, lost.FindHost("late").ID, c.newSwitch("late").Table.HostID())
	answerQueries(t, c.connectLostSwitch(lost, "late", 0))
	testutil.WaitUntil(t, "no machine is unregistered", func() bool { return len(c.replicas[0].ListUnregisteredMachines()) == 0 })
	c.waitForPending(version, "h0", "h1", "h2", "h3", "late")
}

func TestRaisingTheLevelGivesRefusedMachinesTimeToDial(t *testing.T) {
	t.Parallel()
	c := startUnfinishedUpgrade(t, intent.NewStateAtLevel(intent.Level1))
	c.stops[0]()
	expected := time.Now().Add(replica.DialGracePeriod)
	c.startReplica(0)
	require.NoError(t, c.replicas[1].WaitForVersion(t.Context(), 1))
	require.False(t, c.replicas[1].GetGraceEndTime().Before(expected))
}

func TestMachineThatAPortHasLeftIsAwaited(t *testing.T) {
	testutil.Simulate(t, testMachineThatAPortHasLeftIsAwaited)
}

func testMachineThatAPortHasLeftIsAwaited(t *testing.T) {
	moveBack := client.Operation{Type: client.OperationPortMove, Tenant: "blue", Name: "p1", Host: "h1"}
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	_, err := lost.Apply(&intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{moveBack}})
	require.NoError(t, err)
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	c.waitForReport("h0")
	require.Len(t, c.replicas[0].ListUnregisteredMachines(), 1)
}

func TestSwitchWithAnExpiredCertificateBlocksTheRelease(t *testing.T) {
	testutil.Simulate(t, testSwitchWithAnExpiredCertificateBlocksTheRelease)
}

func testSwitchWithAnExpiredCertificateBlocksTheRelease(t *testing.T) {
	c, _ := startRestoredCluster(t, 1, listTopology(), client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h0"})
	expired := c.newSwitch("h0")
	expired.ReplaceCertificate(c.authority, -time.Hour)
	testutil.WaitUntil(t, "only h0 blocks the release", func() bool {
		c.requireRefusal(expired, "expired")
		impacts, _ := c.waitForReport()
		return impacts[0].BlocksRelease && !impacts[1].BlocksRelease
	})
}

func TestHostWithReportedPortsBlocksTheReleaseOnARestartedReplica(t *testing.T) {
	testutil.Simulate(t, testHostWithReportedPortsBlocksTheReleaseOnARestartedReplica)
}

func testHostWithReportedPortsBlocksTheReleaseOnARestartedReplica(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h0"})
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	c.waitForReport("h0")
	c.stops[0]()
	c.startReplica(0)
	impacts, _ := c.waitForReport()
	require.True(t, impacts[0].BlocksRelease)
	require.False(t, impacts[1].BlocksRelease)
}

func TestMachineCannotEnrollUnderTheIDOfItsPredecessorDuringTheHold(t *testing.T) {
	testutil.Simulate(t, testMachineCannotEnrollUnderTheIDOfItsPredecessorDuringTheHold)
}

func testMachineCannotEnrollUnderTheIDOfItsPredecessorDuringTheHold(t *testing.T) {
	retirement := []client.Operation{{Type: client.OperationHostFence, Name: "h3"}, {Type: client.OperationHostDecommission, Name: "h3"}}
	enrollment := client.Operation{Type: client.OperationHostEnroll, Name: "h3", TunnelAddress: "127.0.0.1:6084"}
	move := client.Operation{Type: client.OperationPortMove, Tenant: "blue", Name: "p1", Host: "h3"}
	c, lost := startRestoredCluster(t, 1, listTopology(), append(retirement, enrollment, move)...)
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	c.waitForReport("h0")
	_, err := retryUntilAvailable(t, func() (uint64, error) {
		return c.replicas[0].Commit(t.Context(), intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{enrollment}})
	})
	require.ErrorContains(t, err, "decommission")
	c.commit(append(retirement, enrollment)...)
	require.Equal(t, lost.FindHost("h3").ID, c.newSwitch("h3").Table.HostID())
}

// createPortOnH2 adds a port to a network that no other host holds.
var createPortOnH2 = client.Operation{
	Type: client.OperationPortCreate, Tenant: "red", Port: &client.Port{Name: "late", Network: "main", Host: "h2"},
}

// connectEmptySwitch connects a new process of the host that has no table.
func (c *cluster) connectEmptySwitch(hostName string, hasTAPDevices bool) {
	s := c.newSwitch(hostName)
	s.HasTAPDevices, s.ProcessID = hasTAPDevices, 2
	s.Connect(c.members[0].SwitchAddress)
	s.ReceiveUntil(hasHold)
	answerQueries(c.t, s)
	c.waitForStream(s, true)
}

func TestOtherTablesDescribeThePortsOfASwitchWithoutATable(t *testing.T) {
	testutil.Simulate(t, testOtherTablesDescribeThePortsOfASwitchWithoutATable)
}

func testOtherTablesDescribeThePortsOfASwitchWithoutATable(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), client.Operation{
		Type: client.OperationPortCreate, Tenant: "blue", Port: &client.Port{Name: "late", Network: "main", Host: "h1"},
	})
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0))
	c.connectEmptySwitch("h1", false)
	_, ports := c.waitForReport("h0", "h1")
	require.Len(t, ports, 1)

	c.stops[0]()
	c.startReplica(0)
	c.connectEmptySwitch("h1", false)
	impacts, _ := c.waitForReport("h1")
	require.True(t, impacts[0].BlocksRelease, "only the table of h0 has the port")
}

func TestEmptyTableReplacesNoCollectedTable(t *testing.T) {
	testutil.Simulate(t, testEmptyTableReplacesNoCollectedTable)
}

func testEmptyTableReplacesNoCollectedTable(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), createPortOnH2)
	s := c.connectLostSwitch(lost, "h2", 0)
	answerQueries(t, s)
	_, expected := c.waitForReport("h2")
	require.Len(t, expected, 1)
	s.Close()
	c.waitForStream(s, false)
	c.connectEmptySwitch("h2", false)
	_, actual := c.waitForReport()
	require.Equal(t, expected, actual)

	c.stops[0]()
	c.startReplica(0)
	c.connectEmptySwitch("h2", false)
	impacts, _ := c.waitForReport("h2")
	require.True(t, impacts[2].BlocksRelease)
}

func TestSwitchWithDevicesButNoTableBlocksTheRelease(t *testing.T) {
	testutil.Simulate(t, testSwitchWithDevicesButNoTableBlocksTheRelease)
}

func testSwitchWithDevicesButNoTableBlocksTheRelease(t *testing.T) {
	c, _ := startRestoredCluster(t, 1, listTopology(), createPortOnH2)
	c.connectEmptySwitch("h2", true)
	c.connectEmptySwitch("h3", false)
	impacts, _ := c.waitForReport("h3")
	require.True(t, impacts[2].BlocksRelease)
	require.NotEmpty(t, impacts[2].Error)
	require.False(t, impacts[3].BlocksRelease)
}

func TestTableOfAnUnregisteredMachineOutlastsItsEnrollmentUnderANewID(t *testing.T) {
	testutil.Simulate(t, testTableOfAnUnregisteredMachineOutlastsItsEnrollmentUnderANewID)
}

func testTableOfAnUnregisteredMachineOutlastsItsEnrollmentUnderANewID(t *testing.T) {
	restored, lost := intent.NewStateAtLevel(intent.Level2), buildState(t, listTopology(), lateHostOperations)
	_, err := restored.Apply(&intent.Command{Actor: intent.SystemActor, Operations: listTopology()})
	require.NoError(t, err)
	restored.AdvanceForRestore(time.Now())
	c := startCluster(t, 1, restored)
	s := c.connectUnregisteredSwitch(lost, "late")
	testutil.WaitUntil(t, "the port is listed", func() bool { _, ports := c.waitForReport(); return len(ports) == 1 })
	s.Close()

	c.commit(lateHostOperations[0])
	c.connectEmptySwitch("late", true)
	testutil.WaitUntil(t, "no machine is unregistered", func() bool { return len(c.replicas[0].ListUnregisteredMachines()) == 0 })
	_, ports := c.waitForReport()
	require.Len(t, ports, 1)
	c.commit(lateHostOperations[1])
	impacts, ports := c.waitForReport()
	require.Empty(t, ports)
	require.False(t, impacts[4].BlocksRelease)
}

func (c *cluster) newUnregisteredSwitch(lost *intent.State, hostName string) *protocoltest.Switch {
	host := lost.FindHost(hostName)
	s := protocoltest.NewSwitch(c.t, c.authority, pki.Identity{Role: pki.RoleHost, ID: host.ID, Name: host.Name}, host.TunnelAddress)
	s.Table = flowtable.BuildTable(host.ID, lost.Version(), compiler.New(lost).ListSegments(host.ID)...)
	return s
}

func (c *cluster) connectUnregisteredSwitch(lost *intent.State, hostName string) *protocoltest.Switch {
	s := c.newUnregisteredSwitch(lost, hostName)
	s.Connect(c.members[0].SwitchAddress)
	answerQueries(c.t, s)
	return s
}

func TestUnregisteredMachineReceivesLaterReplicaLists(t *testing.T) {
	testutil.Simulate(t, testUnregisteredMachineReceivesLaterReplicaLists)
}

func testUnregisteredMachineReceivesLaterReplicaLists(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations...)
	s := c.newUnregisteredSwitch(lost, "late")
	s.Connect(c.members[0].SwitchAddress)
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.ReplicaList != nil })
	var replicaCount atomic.Int64
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer s.Close()
	receiver.Go(func() {
		for message, err := s.Receive(); err == nil; message, err = s.Receive() {
			if message.ReplicaList != nil {
				replicaCount.Store(int64(len(message.ReplicaList.Addresses)))
			}
		}
	})
	c.addReplica()
	testutil.WaitUntil(t, "the machine has a list of both replicas", func() bool { return replicaCount.Load() == 2 })
}

// The former cluster can still change a table between two connections.
func TestTableOfAnUnregisteredMachineIsReadAgain(t *testing.T) {
	testutil.Simulate(t, testTableOfAnUnregisteredMachineIsReadAgain)
}

func testTableOfAnUnregisteredMachineIsReadAgain(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), lateHostOperations[0])
	s := c.connectUnregisteredSwitch(lost, "late")
	testutil.WaitUntil(t, "the machine answers", func() bool {
		impacts, _ := c.waitForReport()
		return len(impacts) == 5 && impacts[4].InstalledVersion == lost.Version()
	})
	s.Close()
	c.connectUnregisteredSwitch(buildState(t, listTopology(), lateHostOperations[:1], lateHostOperations[1:]), "late")
	testutil.WaitUntil(t, "the port is listed", func() bool { _, ports := c.waitForReport(); return len(ports) == 1 })
}
