package recovery_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
)

// A tableShape fills one tenant's network with entries of one kind.
type tableShape struct {
	name           string
	entryCount     int
	buildOperation func(name string, index int) client.Operation
}

func buildBoundPort(name, host string, groups []string) client.Operation {
	return client.Operation{Type: client.OperationPortCreate, Port: &client.Port{Name: name, Network: "main", Host: host, Groups: groups}}
}

func listTableShapes() []tableShape {
	newPortShape := func(name string, entryCount, groupCount, groupLength int) tableShape {
		var groups []string
		for index := range groupCount {
			groups = append(groups, fmt.Sprintf("%0*x", groupLength, index))
		}
		return tableShape{name, entryCount, func(name string, _ int) client.Operation { return buildBoundPort(name, "remote", groups) }}
	}
	return []tableShape{
		newPortShape("long-groups", 1000, 64, 63),
		newPortShape("many-groups", 4000, 256, 2),
		newPortShape("ports", 19_000, 0, 0),
		{"rules", 10_000, func(name string, index int) client.Operation {
			return client.Operation{Type: client.OperationRulePut, Rule: &client.Rule{
				Name: name, Network: "main", Direction: client.DirectionIngress, Priority: 1 + index, Action: client.ActionAllow,
				RemoteCIDR: fmt.Sprintf("10.%d.%d.0/24", index/256, index%256), Protocol: client.ProtocolTCP,
			}}
		}},
	}
}

// fillTable adds tenants to the first host until it refuses a binding, and returns the number of their entries.
func (shape tableShape) fillTable(b *testing.B, c *cluster.Cluster) (entryCount int) {
	for tenantIndex := 0; ; tenantIndex++ {
		operations := []client.Operation{
			{Type: client.OperationTenantCreate, Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/16"}}},
			buildBoundPort("local", c.Switches[0].Name, nil),
		}
		for index := range shape.entryCount {
			operations = append(operations, shape.buildOperation(fmt.Sprint("e", index), index))
		}
		for index := range operations {
			operations[index].Tenant = fmt.Sprint("tenant-", tenantIndex)
		}
		_, err := c.Client.Commit(b.Context(), operations...)
		if client.HasStatus(err, http.StatusConflict) {
			require.ErrorContains(b, err, "bind the port to another host")
			return entryCount
		}
		require.NoError(b, err)
		entryCount += len(operations)
	}
}

// BenchmarkResyncOfLargestTable restarts a switch with an empty store, and with a table at the limit for new bindings.
func BenchmarkResyncOfLargestTable(b *testing.B) {
	for _, shape := range listTableShapes() {
		b.Run(shape.name, func(b *testing.B) {
			c := clustertest.Start(b, cluster.Config{Hosts: []cluster.HostConfig{{Name: "local"}, {Name: "remote", Deferred: true}}})
			s, entryCount := c.Switches[0], shape.fillTable(b, c)
			for b.Loop() {
				require.NoError(b, s.Kill())
				require.NoError(b, os.RemoveAll(filepath.Join(s.StoreDirectory, "table")))
				// Only a version after the restart shows that the new process has a table.
				version, err := c.Client.Commit(b.Context(), client.Operation{
					Type: client.OperationPortRegroup, Tenant: "tenant-0", Name: "local", Groups: []string{fmt.Sprint(time.Now().UnixNano())},
				})
				require.NoError(b, err)
				require.NoError(b, s.Start())
				enforcement, err := c.Client.GetEnforcement(b.Context(), version, client.EnforcementOptions{Host: s.Name, Wait: time.Minute})
				require.NoError(b, err)
				require.Empty(b, enforcement.Pending)
			}
			process, err := procfs.NewProc(s.GetPID())
			require.NoError(b, err)
			status, err := process.NewStatus()
			require.NoError(b, err)
			b.ReportMetric(float64(status.VmHWM>>20), "switch-peak-MiB")
			b.ReportMetric(float64(entryCount), "entries")
		})
	}
}
