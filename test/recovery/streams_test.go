package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/lab/cluster/injection"
)

func TestStalledDiskIsThePendingReason(t *testing.T) {
	t.Parallel()
	hosts := []cluster.HostConfig{{Name: "first", ObserveSyncs: true}}
	f := &machineFixture{fixture: &fixture{Cluster: clustertest.Start(t, cluster.Config{ReplicaCount: 1, Hosts: hosts}), t: t}}
	f.first = f.Switches[0]
	f.runCLI("tenant", "create", tenantName, "--network", "main=10.0.0.0/24")
	f.enforceOperations(f.buildPortCreation("source", 0))

	require.NoError(t, injection.SetSyncDelay(f.first.Directory, time.Hour))
	version := f.commitOperations(f.Client, f.buildPortCreation("destination", 0))
	f.waitForReason(version, "first", "stalled_disk")
	require.NoError(t, injection.SetSyncDelay(f.first.Directory, 0))
	f.waitForEnforcement(f.Client, version)
}
