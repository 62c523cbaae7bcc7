package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

func TestRetryOfFeatureLevelSetReturnsFirstResultWhileReplicaIsStopped(t *testing.T) {
	testutil.Simulate(t, testRetryOfFeatureLevelSetReturnsFirstResultWhileReplicaIsStopped)
}

func testRetryOfFeatureLevelSetReturnsFirstResultWhileReplicaIsStopped(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	administrator := cluster.NewClient(cluster.Token)
	operations := []client.Operation{{Type: client.OperationFeatureLevelSet, FeatureLevel: intent.MaxFeatureLevel}}
	options := client.CommitOptions{IdempotencyKey: "raise"}
	first, err := administrator.CommitWithOptions(t.Context(), operations, options)
	require.NoError(t, err)

	require.NoError(t, cluster.Replicas[2].Stop())
	retry, err := administrator.CommitWithOptions(t.Context(), operations, options)
	require.NoError(t, err)
	require.Equal(t, first, retry)
}
