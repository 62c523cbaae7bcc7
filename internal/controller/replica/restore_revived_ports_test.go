package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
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
	arrival := client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h2"}
	for name, test := range map[string]struct {
		backedUp, discarded []client.Operation
		expected            client.RevivedPort
	}{
		"disabled": {nil, []client.Operation{disablement}, client.RevivedPort{Name: "red/p2", Change: client.PortChangeEnabled}},
		"fenced":   {nil, []client.Operation{fence}, unfenced},
		"evacuated": {
			[]client.Operation{move}, []client.Operation{{Type: client.OperationHostFence, Name: "h3"}, arrival},
			client.RevivedPort{Name: "red/p2", Change: client.PortChangeUnfenced, Host: "h3"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, lost := startRestoredCluster(t, 1, append(listTopology(), test.backedUp...), test.discarded...)
			answerQueries(t, c.connectLostSwitch(lost, "h2", 0))
			require.Equal(t, []client.RevivedPort{test.expected}, c.waitForRevivedPorts())
			c.commit(test.discarded[0])
			require.Empty(t, c.waitForRevivedPorts())
		})
	}
}

func TestRestoreOmitsAFenceThatEndedBeforeTheBackup(t *testing.T) {
	t.Parallel()
	fence := []client.Operation{{Type: client.OperationHostFence, Name: "h2"}}
	restored := buildState(t, listTopology(), fence, []client.Operation{{Type: client.OperationHostUnfence, Name: "h2"}})
	restored.AdvanceForRestore(time.Now())
	c := startCluster(t, 1, restored)
	answerQueries(t, c.connectLostSwitch(buildState(t, listTopology(), fence), "h2", 0))
	require.Empty(t, c.waitForRevivedPorts())
}

func TestKnownBugRestoreOmitsTheFenceOfADecommissionedHost(t *testing.T) {
	t.Parallel()
	backedUp := append(listTopology(), client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h3"})
	c, lost := startRestoredCluster(t, 1, backedUp,
		client.Operation{Type: client.OperationHostFence, Name: "h3"},
		client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h2"},
		client.Operation{Type: client.OperationHostDecommission, Name: "h3"})
	answerQueries(t, c.connectLostSwitch(lost, "h2", 0))
	testutil.ExpectKnownBug(t, "restore-status-omits-lost-fence", len(c.waitForRevivedPorts()) > 0)
}
