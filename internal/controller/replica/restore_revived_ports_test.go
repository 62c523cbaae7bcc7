package replica_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

// waitForRevivedPorts returns the revived ports of the first report that includes the table of h2.
func (c *cluster) waitForRevivedPorts() []client.RevivedPort {
	var report client.RestoreReport
	testutil.WaitUntil(c.t, "h2 answers", func() bool {
		return c.replicas[0].CompareRestore(c.t.Context(), &report) == nil && report.Hosts[2].Error == ""
	})
	return report.RevivedPorts
}

func TestRestoreReportsARevivedPortUntilTheLostChangeIsRepeated(t *testing.T) {
	t.Parallel()
	disablement := client.Operation{Type: client.OperationPortUpdate, Tenant: "red", Name: "p2", Disabled: new(true)}
	fence := client.Operation{Type: client.OperationHostFence, Name: "h2"}
	move := client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h3"}
	unfenced := client.RevivedPort{Name: "red/p2", Change: client.PortChangeUnfenced, Host: "h2"}
	bound := client.RevivedPort{Name: "red/p2", Change: client.PortChangeBound, Host: "h2"}
	arrival := client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h2"}
	for name, test := range map[string]struct {
		backedUp, discarded []client.Operation
		expected            client.RevivedPort
	}{
		"disabled": {nil, []client.Operation{disablement}, client.RevivedPort{Name: "red/p2", Change: client.PortChangeEnabled}},
		"fenced":   {nil, []client.Operation{fence}, unfenced},
		"unbound":  {nil, []client.Operation{{Type: client.OperationPortUnbind, Tenant: "red", Name: "p2"}}, bound},
		"deleted":  {nil, []client.Operation{{Type: client.OperationPortDelete, Tenant: "red", Name: "p2"}}, bound},
		"decommissioned": {
			[]client.Operation{move},
			[]client.Operation{{Type: client.OperationHostFence, Name: "h3"}, arrival, {Type: client.OperationHostDecommission, Name: "h3"}},
			client.RevivedPort{Name: "red/p2", Change: client.PortChangeUnfenced, Host: "h3"},
		},
		"evacuated": {
			[]client.Operation{move}, []client.Operation{{Type: client.OperationHostFence, Name: "h3"}, arrival},
			client.RevivedPort{Name: "red/p2", Change: client.PortChangeUnfenced, Host: "h3"},
		},
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c, lost := startRestoredCluster(t, 1, append(listTopology(), test.backedUp...), test.discarded...)
			answerQueries(t, c.connectLostSwitch(lost, "h2", 0))
			require.Equal(t, []client.RevivedPort{test.expected}, c.waitForRevivedPorts())
			c.commit(test.discarded[0])
			require.Empty(t, c.waitForRevivedPorts())
		})
	}
}

func TestRestoreOmitsAFenceThatEndedBeforeTheBackup(t *testing.T) {
	testutil.Simulate(t, testRestoreOmitsAFenceThatEndedBeforeTheBackup)
}

func testRestoreOmitsAFenceThatEndedBeforeTheBackup(t *testing.T) {
	fence := []client.Operation{{Type: client.OperationHostFence, Name: "h2"}}
	restored := buildState(t, listTopology(), fence, []client.Operation{{Type: client.OperationHostUnfence, Name: "h2"}})
	restored.AdvanceForRestore(time.Now())
	c := startCluster(t, 1, restored)
	answerQueries(t, c.connectLostSwitch(buildState(t, listTopology(), fence), "h2", 0))
	require.Empty(t, c.waitForRevivedPorts())
}

// The reports of a cluster that has lost the fence and of one that has lost another change are equal.
func TestKnownBugRestoreOmitsTheFenceOfAHostWithoutPorts(t *testing.T) {
	testutil.Simulate(t, testKnownBugRestoreOmitsTheFenceOfAHostWithoutPorts)
}

func testKnownBugRestoreOmitsTheFenceOfAHostWithoutPorts(t *testing.T) {
	var reports [2]client.RestoreReport
	for index, operationType := range []string{client.OperationHostFence, client.OperationHostUpdate} {
		c, lost := startRestoredCluster(t, 1, listTopology(), client.Operation{Type: operationType, Name: "h3"})
		answerQueries(t, c.connectLostSwitch(lost, "h2", 0))
		c.waitForRevivedPorts()
		require.NoError(t, c.replicas[0].CompareRestore(t.Context(), &reports[index]))
	}
	testutil.ExpectKnownBug(t, "restore-status-omits-lost-fence", !reflect.DeepEqual(reports[0], reports[1]))
}

func TestRestoreReportsTheLostChangesOfATableBelowTheBackupVersion(t *testing.T) {
	t.Parallel()
	lostChanges := []client.Operation{
		{Type: client.OperationPortUpdate, Tenant: "red", Name: "p2", Disabled: new(true)},
		{Type: client.OperationPortMove, Tenant: "blue", Name: "p0", Host: "h2"},
	}
	for name, isRestoredTwice := range map[string]bool{"backup during a hold": true, "reused version": false} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			restored := buildState(t, listTopology())
			if isRestoredTwice {
				restored.AdvanceForRestore(time.Now())
			}
			for tenant, port := range map[string]string{"red": "p2", "blue": "p0"} {
				update := client.Operation{Type: client.OperationPortRegroup, Tenant: tenant, Name: port, Groups: []string{"web"}}
				_, err := restored.Apply(&intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{update}})
				require.NoError(t, err)
			}
			restored.AdvanceForRestore(time.Now())
			c := startCluster(t, 1, restored)
			answerQueries(t, c.connectSwitchWithCommitProof(buildState(t, listTopology(), slices.Clone(lostChanges)), "h2"))
			require.Equal(t, []client.RevivedPort{{Name: "red/p2", Change: client.PortChangeEnabled}}, c.waitForRevivedPorts())
			_, ports := c.waitForReport("h2")
			require.Len(t, ports, 1)
			require.Equal(t, "blue/p0", ports[0].Name)
		})
	}
}

func TestSecondRestoreOmitsAPortThatMovedAfterTheFirstRelease(t *testing.T) {
	testutil.Simulate(t, testSecondRestoreOmitsAPortThatMovedAfterTheFirstRelease)
}

func testSecondRestoreOmitsAPortThatMovedAfterTheFirstRelease(t *testing.T) {
	restored := buildState(t, listTopology())
	restored.AdvanceForRestore(time.Now())
	for _, operation := range []client.Operation{
		{Type: client.OperationRestoreRelease}, {Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h3"},
	} {
		_, err := restored.Apply(&intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{operation}})
		require.NoError(t, err)
	}
	restored.AdvanceForRestore(time.Now())
	c := startCluster(t, 1, restored)
	lost := buildState(t, listTopology(), []client.Operation{{Type: client.OperationPortMove, Tenant: "blue", Name: "p0", Host: "h2"}})
	answerQueries(t, c.connectSwitchWithCommitProof(lost, "h2"))
	_, ports := c.waitForReport("h2")
	require.Len(t, ports, 1)
	require.Equal(t, "blue/p0", ports[0].Name)
}
