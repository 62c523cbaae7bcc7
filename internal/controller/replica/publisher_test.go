package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/testutil"
)

// commitRuleBatch commits count transactions of tenant in one log entry.
func (c *cluster) commitRuleBatch(tenant string, count int) (versions []uint64) {
	ctx, r := c.t.Context(), c.replicas[0]
	sessionID, err := retryUntilAvailable(c.t, func() (string, error) {
		return r.CommitSession(ctx, intent.Command{Actor: intent.SystemActor, SessionNonce: "nonce"})
	})
	require.NoError(c.t, err)
	batch := &intent.Batch{SessionID: sessionID, Sequence: 1, Transactions: make([]intent.BatchTransaction, count)}
	for index := range count {
		batch.Transactions[index].Operations = []client.Operation{newAllowRule(tenant, fmt.Sprintf("rule-%s-%d", sessionID, index))}
	}
	outcomes, err := retryUntilAvailable(c.t, func() ([]intent.Outcome, error) {
		return r.CommitBatch(ctx, intent.Command{Actor: intent.SystemActor, Batch: batch})
	})
	require.NoError(c.t, err)
	for _, outcome := range outcomes {
		require.Nil(c.t, outcome.Rejection)
		versions = append(versions, outcome.Version)
	}
	return versions
}

func TestTargetFollowsThePublicationOfItsChanges(t *testing.T) {
	testutil.Simulate(t, testTargetFollowsThePublicationOfItsChanges)
}

func testTargetFollowsThePublicationOfItsChanges(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	r, s := c.replicas[0], c.startSwitch("h0", 0)
	for range 5 {
		c.commitRuleBatch("blue", 8*replica.MinBackgroundChangeCount)
		require.NoError(t, r.GetTargetSource().ReadTarget(s.Table.HostID(), func(target reconciler.Target) error {
			assert.Equal(t, target.Version, r.Reconciler().GetPublishedVersion())
			return nil
		}))
		s.Synchronize(r.Version())
	}
}
