package intenttest

import (
	"fmt"
	"math/rand/v2"

	"norvale.example/fabric/client"
)

// A Generator returns operations on so few names that they often meet existing resources. Many of them are
// invalid in the state that they are applied to.
type Generator struct{ random *rand.Rand }

// NewGenerator returns a generator whose output depends only on seed.
func NewGenerator(seed uint64) *Generator { return &Generator{rand.New(rand.NewPCG(seed, 0))} }

// GenerateTransaction returns one operation, or sometimes up to four.
func (g *Generator) GenerateTransaction() []client.Operation {
	operations := make([]client.Operation, max(1, g.random.IntN(8)-3))
	for index := range operations {
		operations[index] = g.generateOperation()
	}
	return operations
}

func (g *Generator) chooseValue(values ...string) string { return values[g.random.IntN(len(values))] }

func (g *Generator) chooseName(kind string, count int) string {
	return FormatName(kind, g.random.IntN(count))
}

func (g *Generator) generateNetwork(name string) client.Network {
	return client.Network{Name: name, CIDR: fmt.Sprintf("10.%d.0.0/%d", g.random.IntN(8), 28+g.random.IntN(2))}
}

func (g *Generator) generateOperation() client.Operation {
	tenant, network, host := g.chooseName("tenant", 3), g.chooseName("network", 2), g.chooseName("host", 5)
	port, rule := g.chooseName("port", 4), g.chooseName("rule", 3)
	tunnelAddress := fmt.Sprintf("198.18.0.%d", 1+g.random.IntN(20))
	a, b := tenant+"/"+network, g.chooseName("tenant", 3)+"/"+g.chooseName("network", 2)
	groups := []string{g.chooseName("group", 3)}
	candidates := []struct {
		weight int
		client.Operation
	}{
		{8, client.Operation{Type: client.OperationHostEnroll, Name: host, TunnelAddress: tunnelAddress}},
		{3, client.Operation{
			Type: g.chooseValue(client.OperationHostFence, client.OperationHostUnfence, client.OperationHostDecommission), Name: host,
		}},
		{8, client.Operation{
			Type: client.OperationTenantCreate, Tenant: tenant,
			Networks: []client.Network{g.generateNetwork("network-0"), g.generateNetwork("network-1")},
		}},
		{1, client.Operation{Type: client.OperationTenantDelete, Tenant: tenant}},
		{3, client.Operation{Type: client.OperationNetworkCreate, Tenant: tenant, Network: new(g.generateNetwork(network))}},
		{1, client.Operation{
			Type: client.OperationNetworkUpdate, Tenant: tenant,
			Network: &client.Network{Name: network, MTU: 1000 + g.random.IntN(400), DNSServers: []string{"192.0.2.53"}},
		}},
		{2, client.Operation{Type: client.OperationNetworkDelete, Tenant: tenant, Name: network}},
		{14, client.Operation{
			Type: client.OperationPortCreate, Tenant: tenant, Port: &client.Port{Name: port, Network: network, Host: host, Groups: groups},
		}},
		{8, client.Operation{
			Type: g.chooseValue(client.OperationPortMove, client.OperationMigrationBegin), Tenant: tenant, Name: port, Host: host,
		}},
		{8, client.Operation{
			Type: g.chooseValue(client.OperationPortDelete, client.OperationPortUnbind,
				client.OperationMigrationComplete, client.OperationMigrationAbort),
			Tenant: tenant, Name: port,
		}},
		{2, client.Operation{Type: client.OperationPortRegroup, Tenant: tenant, Name: port, Groups: groups}},
		{4, client.Operation{
			Type: client.OperationPortUpdate, Tenant: tenant, Name: port, Disabled: new(g.random.IntN(2) == 0),
			AdditionalIPs: []string{fmt.Sprintf("10.%d.0.%d", g.random.IntN(8), 2+g.random.IntN(5))},
		}},
		{8, client.Operation{Type: client.OperationRulePut, Tenant: tenant, Rule: &client.Rule{
			Name: rule, Network: network, Direction: client.DirectionIngress, Priority: 1 + g.random.IntN(2),
			Action: g.chooseValue(client.ActionAllow, client.ActionDeny), RemoteGroup: groups[0],
		}}},
		{2, client.Operation{Type: client.OperationRuleDelete, Tenant: tenant, Name: rule}},
		{16, client.Operation{
			Type: g.chooseValue(client.OperationPeeringCreate, client.OperationPeeringRequest,
				client.OperationPeeringAccept, client.OperationPeeringDelete),
			Tenant: tenant, A: a, B: b,
		}},
		{1, client.Operation{Type: client.OperationTokenCreate, Token: &client.Token{
			Name: tenant, Role: client.RoleTenant, Tenant: tenant, SecretHash: client.HashTokenSecret(tenant),
		}}},
	}
	const maxWeight = 16
	for {
		if candidate := candidates[g.random.IntN(len(candidates))]; g.random.IntN(maxWeight) < candidate.weight {
			return candidate.Operation
		}
	}
}
