package intenttest

import (
	"fmt"
	"math/rand/v2"

	"norvale.example/fabric/client/apitypes"
)

// A Generator returns operations on so few names that they often meet existing resources. Many of them are
// invalid in the state that they are applied to.
type Generator struct{ random *rand.Rand }

// NewGenerator returns a generator whose output depends only on seed.
func NewGenerator(seed uint64) *Generator { return &Generator{rand.New(rand.NewPCG(seed, 0))} }

// GenerateTransaction returns one operation, or sometimes up to four.
func (g *Generator) GenerateTransaction() []apitypes.Operation {
	operations := make([]apitypes.Operation, max(1, g.random.IntN(8)-3))
	for index := range operations {
		operations[index] = g.generateOperation()
	}
	return operations
}

func (g *Generator) chooseValue(values ...string) string { return values[g.random.IntN(len(values))] }

func (g *Generator) chooseName(kind string, count int) string {
	return FormatName(kind, g.random.IntN(count))
}

func (g *Generator) generateNetwork(name string) apitypes.Network {
	return apitypes.Network{Name: name, CIDR: fmt.Sprintf("10.%d.0.0/%d", g.random.IntN(8), 28+g.random.IntN(2))}
}

func (g *Generator) generateOperation() apitypes.Operation {
	tenant, network, host := g.chooseName("tenant", 3), g.chooseName("network", 2), g.chooseName("host", 5)
	port, rule := g.chooseName("port", 4), g.chooseName("rule", 3)
	tunnelAddress := fmt.Sprintf("198.18.0.%d", 1+g.random.IntN(20))
	a, b := tenant+"/"+network, g.chooseName("tenant", 3)+"/"+g.chooseName("network", 2)
	groups := []string{g.chooseName("group", 3)}
	pool, publicIP := g.chooseName("pool", 2), g.chooseName("public-ip", 3)
	targets := []apitypes.PublicIPTarget{{Port: port}, {Network: network}, {VirtualIP: rule}}
	candidates := []struct {
		weight int
		apitypes.Operation
	}{
		{8, apitypes.Operation{Type: apitypes.OperationHostEnroll, Name: host, TunnelAddress: tunnelAddress}},
		{3, apitypes.Operation{
			Type: g.chooseValue(apitypes.OperationHostFence, apitypes.OperationHostUnfence, apitypes.OperationHostDecommission), Name: host,
		}},
		{8, apitypes.Operation{
			Type: apitypes.OperationTenantCreate, Tenant: tenant,
			Networks: []apitypes.Network{g.generateNetwork("network-0"), g.generateNetwork("network-1")},
		}},
		{1, apitypes.Operation{Type: apitypes.OperationTenantDelete, Tenant: tenant}},
		{1, apitypes.Operation{Type: apitypes.OperationTenantCheck, Tenant: tenant}},
		{1, apitypes.Operation{Type: apitypes.OperationTenantUpdate, Tenant: tenant, Quota: &apitypes.Quota{MaxPorts: 100 + g.random.IntN(3)}}},
		{1, apitypes.Operation{Type: apitypes.OperationHostCreate, Name: host, TunnelAddress: tunnelAddress}},
		{1, apitypes.Operation{Type: apitypes.OperationHostUpdate, Name: host, TunnelMTU: 1400 + g.random.IntN(3)}},
		{1, apitypes.Operation{Type: apitypes.OperationTokenDelete, Name: tenant}},
		{3, apitypes.Operation{Type: apitypes.OperationNetworkCreate, Tenant: tenant, Network: new(g.generateNetwork(network))}},
		{1, apitypes.Operation{
			Type: apitypes.OperationNetworkUpdate, Tenant: tenant,
			Network: &apitypes.Network{Name: network, MTU: 1000 + g.random.IntN(400), DNSServers: []string{"192.0.2.53"}},
		}},
		{1, apitypes.Operation{
			Type: apitypes.OperationNetworkUpdate, Tenant: tenant,
			Network: &apitypes.Network{Name: network, DNSDomain: g.chooseValue("", "acme.example"), DefaultRoute: new(g.random.IntN(2) == 0)},
		}},
		{2, apitypes.Operation{
			Type: apitypes.OperationPortUpdate, Tenant: tenant, Name: port, DNSName: new(g.chooseValue("", "web", "database")),
		}},
		{2, apitypes.Operation{Type: apitypes.OperationNetworkDelete, Tenant: tenant, Name: network}},
		{14, apitypes.Operation{
			Type: apitypes.OperationPortCreate, Tenant: tenant, Port: &apitypes.Port{Name: port, Network: network, Host: host, Groups: groups},
		}},
		{8, apitypes.Operation{
			Type: g.chooseValue(apitypes.OperationPortMove, apitypes.OperationMigrationBegin), Tenant: tenant, Name: port, Host: host,
		}},
		{8, apitypes.Operation{
			Type: g.chooseValue(apitypes.OperationPortDelete, apitypes.OperationPortUnbind,
				apitypes.OperationMigrationComplete, apitypes.OperationMigrationAbort),
			Tenant: tenant, Name: port,
		}},
		{1, apitypes.Operation{Type: apitypes.OperationPortGrant, Tenant: tenant, Name: port, Hosts: []string{host}}},
		{1, apitypes.Operation{Type: g.chooseValue(apitypes.OperationMigrationOffer, apitypes.OperationMigrationWithdraw), Tenant: tenant, Name: port}},
		{1, apitypes.Operation{
			Type: g.chooseValue(apitypes.OperationHostDrain, apitypes.OperationHostUndrain, apitypes.OperationHostUndrain), Name: host,
		}},
		{2, apitypes.Operation{Type: apitypes.OperationPortRegroup, Tenant: tenant, Name: port, Groups: groups}},
		{4, apitypes.Operation{
			Type: apitypes.OperationPortUpdate, Tenant: tenant, Name: port, Disabled: new(g.random.IntN(2) == 0),
			AdditionalIPs: []string{fmt.Sprintf("10.%d.0.%d", g.random.IntN(8), 2+g.random.IntN(5))},
		}},
		{2, apitypes.Operation{Type: apitypes.OperationPortUpdate, Tenant: tenant, Name: port, Labels: map[string]string{rule: network, "host": host}}},
		{2, apitypes.Operation{Type: g.chooseValue(apitypes.OperationPortSuspend, apitypes.OperationPortResume), Tenant: tenant, Name: port}},
		{1, apitypes.Operation{Type: g.chooseValue(apitypes.OperationTenantSuspend, apitypes.OperationTenantResume), Tenant: tenant}},
		{8, apitypes.Operation{Type: apitypes.OperationRulePut, Tenant: tenant, Rule: &apitypes.Rule{
			Name: rule, Network: network, Direction: apitypes.DirectionIngress, Priority: 1 + g.random.IntN(2),
			Action: g.chooseValue(apitypes.ActionAllow, apitypes.ActionDeny), RemoteGroup: groups[0],
		}}},
		{2, apitypes.Operation{Type: apitypes.OperationRuleDelete, Tenant: tenant, Name: rule}},
		{4, apitypes.Operation{Type: apitypes.OperationVirtualIPPut, Tenant: tenant, VirtualIP: &apitypes.VirtualIP{
			Name: rule, Network: network, Ports: []string{port}[:g.random.IntN(2)], IP: g.chooseValue("", "", fmt.Sprintf("10.%d.0.3", g.random.IntN(8))),
		}}},
		{4, apitypes.Operation{Type: apitypes.OperationRoutePut, Tenant: tenant, Route: &apitypes.Route{
			Name: rule, Network: network, DestinationCIDR: g.chooseValue("0.0.0.0/0", "192.168.0.0/16"),
			NextHop: []apitypes.NextHop{{Port: port}, {VirtualIP: rule}, {Blackhole: true}}[g.random.IntN(3)],
		}}},
		{6, apitypes.Operation{Type: g.chooseValue(apitypes.OperationVirtualIPDelete, apitypes.OperationRouteDelete), Tenant: tenant, Name: rule}},
		{16, apitypes.Operation{
			Type: g.chooseValue(apitypes.OperationPeeringCreate, apitypes.OperationPeeringRequest,
				apitypes.OperationPeeringAccept, apitypes.OperationPeeringDelete),
			Tenant: tenant, A: a, B: b,
		}},
		{2, apitypes.Operation{Type: apitypes.OperationHostUpdate, Name: host, Gateway: new(g.random.IntN(3) > 0)}},
		{4, apitypes.Operation{Type: apitypes.OperationAddressPoolCreate, Name: pool, CIDR: fmt.Sprintf("203.0.113.%d/28", 16*g.random.IntN(3))}},
		{1, apitypes.Operation{Type: apitypes.OperationAddressPoolDelete, Name: pool}},
		{8, apitypes.Operation{Type: apitypes.OperationPublicIPCreate, Tenant: tenant, PublicIP: &apitypes.PublicIP{Name: publicIP, Pool: pool}}},
		{8, apitypes.Operation{Type: apitypes.OperationPublicIPAttach, Tenant: tenant, Name: publicIP, Target: &targets[g.random.IntN(len(targets))]}},
		{3, apitypes.Operation{
			Type:   g.chooseValue(apitypes.OperationPublicIPDetach, apitypes.OperationPublicIPDelete, apitypes.OperationPublicIPEnable),
			Tenant: tenant, Name: publicIP,
		}},
		{1, apitypes.Operation{Type: apitypes.OperationTokenCreate, Token: &apitypes.Token{
			Name: tenant, Role: apitypes.RoleTenant, Tenant: tenant, SecretHash: apitypes.HashTokenSecret(tenant),
		}}},
	}
	const maxWeight = 16
	for {
		if candidate := candidates[g.random.IntN(len(candidates))]; g.random.IntN(maxWeight) < candidate.weight {
			return candidate.Operation
		}
	}
}
