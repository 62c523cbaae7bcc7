package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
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

// BenchmarkResyncOfLargeTable restarts a switch with an empty store. Its table is about the largest that commits accept.
func BenchmarkResyncOfLargeTable(b *testing.B) {
	const tenantCount, batchCount, batchSize = 4, 16, 480
	started := clustertest.Start(b, cluster.Config{Hosts: []cluster.HostConfig{{Name: "local"}, {Name: "remote", Deferred: true}}})
	s := started.Switches[0]
	commitOperations := func(operations ...client.Operation) uint64 {
		result, err := started.Client.CommitWithOptions(b.Context(), operations, client.CommitOptions{})
		require.NoError(b, err)
		return result.Version
	}
	var groups []string
	for index := range 64 {
		groups = append(groups, fmt.Sprintf("group-%057d", index))
	}
	portCount := 0
	buildPortCreation := func(tenant, host string) client.Operation {
		portCount++
		port := client.Port{Name: fmt.Sprint("port-", portCount), Network: "main", Host: host, Groups: groups}
		return client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &port}
	}
	for index := range tenantCount {
		tenant, networks := fmt.Sprint("tenant-", index), []client.Network{{Name: "main", CIDR: "10.0.0.0/16"}}
		commitOperations(client.Operation{Type: client.OperationTenantCreate, Tenant: tenant, Networks: networks})
		for range batchCount {
			var operations []client.Operation
			for range batchSize {
				operations = append(operations, buildPortCreation(tenant, "remote"))
			}
			commitOperations(operations...)
		}
		commitOperations(buildPortCreation(tenant, s.Name))
	}
	for b.Loop() {
		require.NoError(b, s.Kill())
		require.NoError(b, os.RemoveAll(filepath.Join(s.StoreDirectory, "table")))
		version := commitOperations(buildPortCreation("tenant-0", s.Name))
		require.NoError(b, s.Start())
		options := client.EnforcementOptions{Host: s.Name, Wait: 20 * time.Second}
		enforcement, err := started.Client.GetEnforcement(b.Context(), version, options)
		require.NoError(b, err)
		require.Empty(b, enforcement.Pending)
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.GetPID()))
	require.NoError(b, err)
	peakKibibytes, err := strconv.ParseFloat(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(string(status))[1], 64)
	require.NoError(b, err)
	b.ReportMetric(peakKibibytes/1024, "switch-peak-MiB")
}
