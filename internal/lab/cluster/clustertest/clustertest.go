// Package clustertest starts clusters of the real daemons for tests.
package clustertest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/testutil"
)

// Start starts a cluster that runs until the test ends, and prints its logs if the test fails.
// By default it uses a temporary directory and programs built from this module.
func Start(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	if config.ProgramDirectory == "" {
		config.ProgramDirectory = testutil.BuildPrograms(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*testutil.Timeout)
	defer cancel()
	started, err := cluster.Start(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, started.Close())
		if !t.Failed() {
			return
		}
		for _, replica := range started.Replicas {
			t.Logf("%s:\n%s", replica.Name, replica.ReadLogTail())
		}
		for _, s := range started.Switches {
			t.Logf("%s:\n%s", s.Name, s.ReadLogTail())
		}
	})
	return started
}
