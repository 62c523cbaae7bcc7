// Package failover_test compares failover with and without a standby connection.
package failover_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/clustertest"
)

func measureFailover(b *testing.B, fault string, hasStandby bool) {
	c := clustertest.Start(b, cluster.Config{Hosts: cluster.NameHosts(600), SwitchArguments: []string{fmt.Sprint("--standby-connection=", hasStandby)}})
	operations := []client.Operation{{Type: "tenant_create", Tenant: "t", Networks: []client.Network{{Name: "n", CIDR: "10.0.0.0/16"}}}}
	for _, s := range c.Switches {
		operations = append(operations, client.Operation{Type: "port_create", Tenant: "t", Port: &client.Port{Name: s.Name, Network: "n", Host: s.Name}})
	}
	leader, err := c.WaitForLeader(b.Context())
	require.NoError(b, err)
	api, err := c.NewClient(c.Token, leader)
	require.NoError(b, err)
	enforceOperations := func(operations ...client.Operation) float64 {
		start := time.Now()
		result, err := api.CommitWithOptions(b.Context(), operations, client.CommitOptions{Wait: 20 * time.Second})
		require.NoError(b, err)
		require.True(b, result.Enforcement.Enforced)
		return float64(time.Since(start).Milliseconds())
	}
	enforceOperations(operations...)
	time.Sleep(2 * time.Second)
	change := client.Operation{Type: "port_delete", Tenant: "t", Name: c.Switches[0].Name}
	b.ReportMetric(enforceOperations(change), "ms-without-fault")
	process, err := procfs.NewProc(leader.GetPID())
	require.NoError(b, err)
	status, err := process.Stat()
	require.NoError(b, err)
	b.ReportMetric(float64(status.ResidentMemory())/(1<<20), "leader-RSS-MiB")
	follower := c.Replicas[(leader.Index+1)%len(c.Replicas)]
	require.NoError(b, map[string]func() error{"kill": follower.Kill, "pause": follower.Pause}[fault]())
	change.Name = c.Switches[1].Name
	b.ReportMetric(enforceOperations(change), "ms-after-fault")
}

func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"kill", "pause"} {
		for _, hasStandby := range []bool{false, true} {
			b.Run(fmt.Sprint(fault, "/standby=", hasStandby), func(b *testing.B) { measureFailover(b, fault, hasStandby) })
		}
	}
}
