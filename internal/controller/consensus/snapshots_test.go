package consensus

import (
	"bytes"
	"context"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestEntryWithManyTransactionsCausesSnapshot(t *testing.T) {
	command := bytes.Repeat([]byte("command-"), snapshotTransactionCount)
	registry := prometheus.NewRegistry()
	c := startCluster(t, 1, Config{})
	replica := c.getReplica(0)
	registry.MustRegister(replica.metrics.snapshotDuration)
	c.retryRequest("a large command commits", func(ctx context.Context) error {
		_, err := replica.Propose(ctx, command)
		return err
	})
	testutil.WaitUntil(t, "a snapshot is saved", func() bool {
		families, err := registry.Gather()
		require.NoError(t, err)
		return families[0].GetMetric()[0].GetHistogram().GetSampleCount() > 0
	})
}
