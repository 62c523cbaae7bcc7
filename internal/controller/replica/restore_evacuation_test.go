package replica_test

import (
	"fmt"
	"slices"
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
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// startWithLateHost restores a backup after which h2 failed, its port moved to the new host "late", and a rule was revoked.
func startWithLateHost(t *testing.T) *cluster {
	backedUp := append(listTopology(), newAllowRule("red", "revoked"))
	c, lost := startRestoredCluster(t, 1, backedUp,
		client.Operation{Type: client.OperationHostCreate, Name: "late", TunnelAddress: "127.0.0.1:7000"},
		client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "late"},
		client.Operation{Type: client.OperationRuleDelete, Tenant: "red", Name: "revoked"})
	answerQueries(t, c.connectLostSwitch(buildState(t, backedUp), "h2", 0))
	host := lost.FindHost("late")
	s := protocoltest.NewSwitch(t, c.authority, pki.Identity{Role: pki.RoleHost, Name: host.Name, ID: host.ID}, host.TunnelAddress)
	s.Table = flowtable.BuildTable(host.ID, lost.Version(), compiler.New(lost).ListSegments(host.ID)...)
	s.Connect(c.members[0].SwitchAddress)
	answerQueries(t, s)
	testutil.WaitUntil(t, "the machine is unregistered", func() bool { return len(c.replicas[0].ListUnregisteredMachines()) == 1 })
	return c
}

func TestUnregisteredMachineIsFencedOnlyAfterAFence(t *testing.T) {
	testutil.Simulate(t, testUnregisteredMachineIsFencedOnlyAfterAFence)
}

func testUnregisteredMachineIsFencedOnlyAfterAFence(t *testing.T) {
	c := startWithLateHost(t)
	require.False(t, c.replicas[0].ListUnregisteredMachines()[0].Fenced)
	for _, operationType := range []string{client.OperationHostFence, client.OperationHostUnfence} {
		c.commit(client.Operation{Type: operationType, Name: "late"})
		require.Equal(t, operationType == client.OperationHostFence, c.replicas[0].ListUnregisteredMachines()[0].Fenced)
	}
}

func TestRestoreReportsARuleThatOnlyAnUnregisteredMachineLacks(t *testing.T) {
	testutil.Simulate(t, testRestoreReportsARuleThatOnlyAnUnregisteredMachineLacks)
}

func testRestoreReportsARuleThatOnlyAnUnregisteredMachineLacks(t *testing.T) {
	c := startWithLateHost(t)
	var report client.RestoreReport
	testutil.WaitUntil(t, "h2 and late answer", func() bool {
		return c.replicas[0].CompareRestore(t.Context(), &report) == nil && report.Hosts[2].Error+report.Hosts[4].Error == ""
	})
	require.Equal(t, []string{"red/main/revoked"}, report.AddedRules)
}

func TestRestoreOmitsAPortThatMovedBeforeTheBackup(t *testing.T) {
	testutil.Simulate(t, testRestoreOmitsAPortThatMovedBeforeTheBackup)
}

func testRestoreOmitsAPortThatMovedBeforeTheBackup(t *testing.T) {
	restored := buildState(t, listTopology(), []client.Operation{{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h3"}})
	restored.AdvanceForRestore(time.Now())
	c := startCluster(t, 1, restored)
	answerQueries(t, c.connectLostSwitch(buildState(t, listTopology()), "h2", 0))
	_, ports := c.waitForReport("h2")
	require.Empty(t, ports)
}

func TestEnrollmentDuringAHoldOutdatesATableBeforeASpareOfAnEarlierLevel(t *testing.T) {
	testutil.Simulate(t, testEnrollmentDuringAHoldOutdatesATableBeforeASpareOfAnEarlierLevel)
}

func testEnrollmentDuringAHoldOutdatesATableBeforeASpareOfAnEarlierLevel(t *testing.T) {
	restored, enrollment := intent.NewStateAtLevel(intent.Level2), []client.Operation{{Type: client.OperationHostEnroll, Name: "h2"}}
	for _, operations := range [][]client.Operation{listTopology(), slices.Clone(enrollment)} {
		_, err := restored.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
		require.NoError(t, err)
	}
	expected := restored.Version()
	restored.AdvanceForRestore(time.Now())
	require.Equal(t, expected, startCluster(t, 1, restored).enrollHost())
}

func TestHostChangesDuringAHoldKeepTheVersionMarkOfASpare(t *testing.T) {
	t.Parallel()
	enrollment := client.Operation{Type: client.OperationHostEnroll, Name: "h2"}
	update := client.Operation{Type: client.OperationHostUpdate, Name: "h2", TunnelAddress: "127.0.0.1:7000", FormerMachineStopped: true}
	for _, level := range []int{intent.Level1, intent.Level2} {
		for name, changes := range map[string][]client.Operation{"none": nil, "enrollment": {enrollment}, "address": {update}} {
			testutil.SimulateSubtest(t, fmt.Sprintf("level=%d,change=%s", level, name), func(t *testing.T) {
				restored := intent.NewStateAtLevel(level)
				for _, operations := range [][]client.Operation{listTopology(), {enrollment}, {newAllowRule("red", "later")}} {
					_, err := restored.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
					require.NoError(t, err)
				}
				spareVersion, backupVersion := restored.Version()-1, restored.Version()
				restored.AdvanceForRestore(time.Now())
				c := startCluster(t, 1, restored)

				expected := spareVersion
				for _, change := range changes {
					c.commit(change)
					expected = backupVersion
				}
				require.Equal(t, expected, c.enrollHost())
			})
		}
	}
}

func TestRestoreListsAPortThatReturnedToAHostWithAnOutdatedTable(t *testing.T) {
	testutil.Simulate(t, testRestoreListsAPortThatReturnedToAHostWithAnOutdatedTable)
}

func testRestoreListsAPortThatReturnedToAHostWithAnOutdatedTable(t *testing.T) {
	buildMove := func(host string) []client.Operation {
		return []client.Operation{{Type: client.OperationPortMove, Tenant: "blue", Name: "p0", Host: host}}
	}
	restored := buildState(t, listTopology(), buildMove("h1"))
	restored.AdvanceForRestore(time.Now())
	c := startCluster(t, 1, restored)
	answerQueries(t, c.connectLostSwitch(buildState(t, listTopology()), "h0", 0))
	answerQueries(t, c.connectLostSwitch(buildState(t, listTopology(), buildMove("h1"), buildMove("h0")), "h1", 0))
	_, ports := c.waitForReport("h0", "h1")
	require.Len(t, ports, 1)
	require.Equal(t, []string{"blue/p0", "h0"}, []string{ports[0].Name, ports[0].Host})
}

func TestRestoreOmitsAPortThatMovedBeforeTheBackupAndChangedDuringTheHold(t *testing.T) {
	testutil.Simulate(t, testRestoreOmitsAPortThatMovedBeforeTheBackupAndChangedDuringTheHold)
}

func testRestoreOmitsAPortThatMovedBeforeTheBackupAndChangedDuringTheHold(t *testing.T) {
	move := []client.Operation{{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h3"}}
	update := []client.Operation{{Type: client.OperationPortUpdate, Tenant: "red", Name: "p2", Limits: &client.PortLimits{BitsPerSecond: 1e9}}}
	restored := buildState(t, listTopology(), move)
	restored.AdvanceForRestore(time.Now())
	c := startCluster(t, 1, restored)
	answerQueries(t, c.connectLostSwitch(buildState(t, listTopology()), "h2", 0))
	answerQueries(t, c.connectLostSwitch(buildState(t, listTopology(), move, update), "h3", 0))
	c.commit(update...)
	_, ports := c.waitForReport("h2", "h3")
	require.Empty(t, ports)
}

// connectSwitchWithCommitProof is connectLostSwitch for a table whose commit proof has the hash of its version.
func (c *cluster) connectSwitchWithCommitProof(lost *intent.State, hostName string) *protocoltest.Switch {
	s, host := c.newSwitch(hostName), lost.FindHost(hostName)
	s.Table = flowtable.BuildTable(host.ID, lost.Version(), compiler.New(lost).ListSegments(host.ID)...)
	s.CommitProof = c.replicas[0].EncodeCommitProof(replica.CommitProofClaim{Version: lost.Version(), Hash: lost.HashChain().GetLastHash()})
	s.Connect(c.members[0].SwitchAddress)
	return s
}

func startWithDeletedPort(t *testing.T) *cluster {
	restored := buildState(t, listTopology(), []client.Operation{{Type: client.OperationPortDelete, Tenant: "red", Name: "p2"}})
	restored.AdvanceForRestore(time.Now())
	return startCluster(t, 1, restored)
}

func TestRestoreOmitsAPortThatWasDeletedBeforeTheBackup(t *testing.T) {
	testutil.Simulate(t, testRestoreOmitsAPortThatWasDeletedBeforeTheBackup)
}

func testRestoreOmitsAPortThatWasDeletedBeforeTheBackup(t *testing.T) {
	c := startWithDeletedPort(t)
	answerQueries(t, c.connectSwitchWithCommitProof(buildState(t, listTopology()), "h2"))
	_, ports := c.waitForReport("h2")
	require.Empty(t, ports)
}

func TestRestoreListsAPortOfAnOutdatedTableThatIsDeletedDuringTheHold(t *testing.T) {
	testutil.Simulate(t, testRestoreListsAPortOfAnOutdatedTableThatIsDeletedDuringTheHold)
}

func testRestoreListsAPortOfAnOutdatedTableThatIsDeletedDuringTheHold(t *testing.T) {
	c := startWithDeletedPort(t)
	answerQueries(t, c.connectSwitchWithCommitProof(buildState(t, listTopology()), "h0"))
	c.commit(client.Operation{Type: client.OperationPortDelete, Tenant: "blue", Name: "p0"})
	_, ports := c.waitForReport("h0")
	require.Len(t, ports, 1)
}

func TestKnownBugRestoreListsADeletedPortOfATableWithoutAHash(t *testing.T) {
	testutil.Simulate(t, testKnownBugRestoreListsADeletedPortOfATableWithoutAHash)
}

func testKnownBugRestoreListsADeletedPortOfATableWithoutAHash(t *testing.T) {
	c := startWithDeletedPort(t)
	answerQueries(t, c.connectLostSwitch(buildState(t, listTopology()), "h2", 0))
	_, ports := c.waitForReport("h2")
	testutil.ExpectKnownBug(t, "restore-status-lists-ports-of-outdated-table", len(ports) == 0)
}
