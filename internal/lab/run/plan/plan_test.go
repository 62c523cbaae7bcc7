package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/workload"
)

func buildPlan(t *testing.T, events ...workload.Event) *Plan {
	t.Helper()
	topology := workload.Topology{Hosts: []workload.Host{{Name: "h0"}, {Name: "h1"}}, Peerings: []workload.Peering{{A: "old/main", B: "hub/main"}}}
	for _, tenant := range [][2]string{{"hub", "10.0.0.0/24"}, {"old", "10.1.0.0/24"}, {"new", "10.1.0.0/24"}} {
		topology.Tenants = append(topology.Tenants, workload.Tenant{
			Name: tenant[0], Networks: []client.Network{{Name: "main", CIDR: tenant[1]}}, Ports: []client.Port{{Name: "vm", Network: "main", Host: "h0"}},
		})
	}
	p, err := New(&workload.Workload{Topology: topology, Events: events})
	require.NoError(t, err)
	return p
}

func buildMove(at workload.Milliseconds, tenant string) workload.Event {
	return workload.Event{At: at, Operation: client.Operation{Type: client.OperationPortMove, Tenant: tenant, Name: "vm", Host: "h1"}}
}

func TestPeeringWaitsForOtherTenantsOnlyWhereItDependsOnThem(t *testing.T) {
	p := buildPlan(t,
		workload.Event{Operation: client.Operation{Type: client.OperationTenantDelete, Tenant: "old"}},
		buildMove(0, "hub"),
		workload.Event{Operation: client.Operation{Type: client.OperationPeeringCreate, Tenant: "new", A: "new/main", B: "hub/main"}},
		buildMove(0, "hub"),
		workload.Event{Operation: client.Operation{Type: client.OperationTenantDelete, Tenant: "hub"}})
	for index, expected := range [][]int{nil, nil, {0}, {1}, {2, 3}} {
		require.ElementsMatch(t, expected, p.Steps[index].Predecessors, "step %d", index)
	}
}

func TestUnsortedEventsKeepFileOrderPerTenant(t *testing.T) {
	p := buildPlan(t, buildMove(30, "hub"), buildMove(10, "hub"), buildMove(20, "old"))
	var actual []int
	for _, step := range p.Steps {
		actual = append(actual, step.EventIndex)
	}
	require.Equal(t, []int{2, 0, 1}, actual)
	require.Equal(t, 1, p.CountSteps(20*time.Millisecond))
}

func TestReusedNameIsAnotherPort(t *testing.T) {
	p := buildPlan(t, workload.Event{
		Operation: client.Operation{Type: workload.EventTransaction, Tenant: "hub"},
		Operations: []client.Operation{
			{Type: client.OperationPortDelete, Tenant: "hub", Name: "vm"},
			{Type: client.OperationPortCreate, Tenant: "hub", Port: &client.Port{Name: "vm", Network: "main", Host: "h1"}},
		},
	})
	require.Equal(t, p.Ports[3:], p.Steps[0].CreatedPorts)
	require.Subset(t, p.Steps[0].Placements, []Placement{{p.Ports[0], NoHost}, {p.Ports[3], 1}})
}
