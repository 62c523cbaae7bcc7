package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestRestoreReportsOnlyChangedRulesOfANetworkThatMoved(t *testing.T) {
	testutil.Simulate(t, testRestoreReportsOnlyChangedRulesOfANetworkThatMoved)
}

func testRestoreReportsOnlyChangedRulesOfANetworkThatMoved(t *testing.T) {
	backedUp := append(listTopology(), newAllowRule("red", "unchanged"), newAllowRule("red", "revoked"))
	c, lost := startRestoredCluster(t, 1, backedUp,
		client.Operation{Type: client.OperationRuleDelete, Tenant: "red", Name: "revoked"}, newAllowRule("red", "late"),
		client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h3"})
	connectHost := func(name string) (impacts []client.HostImpact) {
		answerQueries(t, c.connectLostSwitch(lost, name, 0))
		testutil.WaitUntil(t, "the report includes h2 and "+name, func() bool {
			var err error
			impacts, _, err = c.replicas[0].GetRestoreImpact(t.Context())
			return err == nil && impacts[2].Error == "" && (name == "h2" || impacts[3].Error == "")
		})
		return impacts
	}
	require.Equal(t, []string{"red/main/unchanged", "red/main/revoked"}, connectHost("h2")[2].AddedRules, "no table has the network")

	impacts := connectHost("h3")
	require.Empty(t, impacts[2].AddedRules)
	require.Equal(t, []string{"red/main/revoked"}, impacts[3].AddedRules)
	require.Equal(t, []string{"red/main/late"}, impacts[3].RemovedRules)
}

func TestRestoreReportsARuleThatOnlyALaggingSwitchHolds(t *testing.T) {
	testutil.Simulate(t, testRestoreReportsARuleThatOnlyALaggingSwitchHolds)
}

func testRestoreReportsARuleThatOnlyALaggingSwitchHolds(t *testing.T) {
	backedUp := append(listTopology(), newAllowRule("blue", "revoked"))
	c, lost := startRestoredCluster(t, 1, backedUp, client.Operation{Type: client.OperationTenantDelete, Tenant: "blue"})
	answerQueries(t, c.connectLostSwitch(buildState(t, backedUp), "h0", 0))
	answerQueries(t, c.connectLostSwitch(lost, "h1", 0))
	impacts, _ := c.waitForReport("h0", "h1")
	require.Empty(t, impacts[0].AddedRules)
	require.Equal(t, []string{"blue/main/revoked"}, impacts[1].AddedRules)
}
