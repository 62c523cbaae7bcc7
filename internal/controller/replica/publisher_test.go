package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

func TestBatchOfSeveralPublicationsReachesTheSwitchInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	red := c.startSwitch("h2", 0)
	sessionID, err := retryUntilAvailable(t, func() (string, error) {
		return c.replicas[0].CommitSession(t.Context(), intent.Command{Actor: intent.SystemActor, SessionNonce: "nonce"})
	})
	require.NoError(t, err)
	batch := &intent.Batch{SessionID: sessionID, Sequence: 1}
	for index := range 10*publicationSize + 1 {
		operation := newAllowRule("red", fmt.Sprint("rule-", index%50))
		operation.Rule.Priority = 1 + index
		batch.Transactions = append(batch.Transactions, intent.BatchTransaction{Operations: []client.Operation{operation}})
	}
	outcomes, err := retryUntilAvailable(t, func() ([]intent.Outcome, error) {
		return c.replicas[0].CommitBatch(t.Context(), intent.Command{Actor: intent.SystemActor, Batch: batch})
	})
	require.NoError(t, err)
	red.Synchronize(outcomes[len(outcomes)-1].Version)
	red.Close()
	require.Equal(t, c.startSwitch("h2", 0).Table.Digest(), red.Table.Digest())
}
