package replica_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestAcknowledgmentsCountWithoutTheReportOfAResponsiveMinority(t *testing.T) {
	testutil.Simulate(t, testAcknowledgmentsCountWithoutTheReportOfAResponsiveMinority)
}

func testAcknowledgmentsCountWithoutTheReportOfAResponsiveMinority(t *testing.T) {
	c := startCluster(t, 3, nil)
	version := c.commit(listTopology()...)
	c.stops[2]()
	c.beforeRun = func(r *testReplica, _ replica.Config) {
		r.Transport().HandleMessage(transport.KindEnforcement, func(replicaName string, payload []byte) {
			if replicaName != c.members[1].Name {
				_ = r.Tracker().HandleReport(replicaName, payload)
			}
		})
	}
	c.startReplica(2)
	acknowledgeDeltas(t, c.startInstallation(1, 1, 2))
	c.waitForPending(version, "h0", "h1")
}

func TestRestoreReportAwaitsTheExpectedReplicas(t *testing.T) {
	testutil.Simulate(t, testRestoreReportAwaitsTheExpectedReplicas)
}

func testRestoreReportAwaitsTheExpectedReplicas(t *testing.T) {
	c, _ := startRestoredCluster(t, 1, listTopology(), newAllowRule("red", "discarded"))
	c.stops[0]()
	c.expectedVoterCount = 3
	c.startReplica(0)
	testutil.WaitUntil(t, "the refusal names the flag", func() bool {
		_, _, err := c.replicas[0].GetRestoreImpact(t.Context())
		require.Error(t, err)
		return strings.Contains(err.Error(), "--expected-replicas")
	})
}

func TestSwitchThatDialsBeforeTheBackupIsLoadedCountsAsContact(t *testing.T) {
	testutil.Simulate(t, testSwitchThatDialsBeforeTheBackupIsLoadedCountsAsContact)
}

func testSwitchThatDialsBeforeTheBackupIsLoadedCountsAsContact(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, listTopology(), newAllowRule("red", "discarded"))
	for _, machine := range []intent.Machine{{HostID: 99}, lost.FindHost("h0").GetMachine()} {
		c.stops[0]()
		c.beforeRun = func(r *testReplica, _ replica.Config) {
			r.GetTargetSource().GetRegistration(machine, new(protocol.Hello))
		}
		c.startReplica(0)
		require.NoError(t, c.replicas[0].Consensus().WaitReady(t.Context()))
		require.Equal(t, lost.IsRegistered(machine), c.replicas[0].HasFormerSwitchContact())
	}
}
