package consensus

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// startWithRegistry starts the first replica, and returns the registry of its metrics.
func (c *testCluster) startWithRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	c.template.Registerer = registry
	c.startReplica(0)
	c.template.Registerer = nil
	c.waitForRole(0, RoleLeader)
	c.retryRequest("replica 1 is added", func(ctx context.Context) error { return c.getReplica(0).AddMember(ctx, c.getMember(1), 0) })
	return registry
}

func waitForGauge(t *testing.T, registry *prometheus.Registry, name string, expected float64) {
	testutil.WaitUntil(t, fmt.Sprintf("%s is %v", name, expected), func() bool {
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "fabric_consensus_"+name {
				return family.GetMetric()[0].GetGauge().GetValue() == expected
			}
		}
		return false
	})
}

func TestIncompleteClusterReportsNoQuorum(t *testing.T) {
	testutil.Simulate(t, testIncompleteClusterReportsNoQuorum)
}

func testIncompleteClusterReportsNoQuorum(t *testing.T) {
	c := newTestCluster(t, Config{ExpectedVoterCount: 2})
	registry := c.startWithRegistry()
	waitForGauge(t, registry, "has_quorum", 0)
	c.startReplica(1)
	waitForGauge(t, registry, "has_quorum", 1)
}

func TestUnreachableLearnerIsCounted(t *testing.T) {
	testutil.Simulate(t, testUnreachableLearnerIsCounted)
}

func testUnreachableLearnerIsCounted(t *testing.T) {
	c := newTestCluster(t, Config{})
	registry := c.startWithRegistry()
	waitForGauge(t, registry, "unreachable_learners", 1)
	c.startReplica(1)
	waitForGauge(t, registry, "unreachable_learners", 0)
}
