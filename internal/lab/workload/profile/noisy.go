package profile

import (
	"fmt"

	"norvale.example/fabric/client"
)

const (
	noisyTenantCount = 20
	// The last wideNoisyTenantCount tenants have a network on most hosts.
	wideNoisyTenantCount = 2
)

// generateNoisyTenants adds tenants that nearly fill their quota of rules to an unchanged reference workload.
func generateNoisyTenants(g *generator) {
	generateReference(g)
	for index := range noisyTenantCount {
		portCount := 30
		if index >= noisyTenantCount-wideNoisyTenantCount {
			portCount = 4000
		}
		t := g.addNeighbor(fmt.Sprintf("noisy-%02d", index), 10, portCount)
		for ruleIndex := range g.scaleCount(9800, 100) {
			g.addNeighborRule(t, t.networks[ruleIndex%2*2], ruleIndex)
		}
		g.Traffic.NoisyTenants = append(g.Traffic.NoisyTenants, t.name)
	}
	g.requireIndependence()
}

func generateLargeApplies(g *generator) {
	generateReference(g)
	t := g.addNeighbor("applying", 100, 2)
	for ruleIndex := range g.scaleCount(5000, 200) {
		g.addNeighborRule(t, t.networks[0], ruleIndex)
	}
	g.Traffic.ApplyingTenant, g.Criteria.MaxApplyLatency = t.name, 1000
	g.requireIndependence()
}

// addNeighbor adds a tenant with three networks, of which the last has no ports.
func (g *generator) addNeighbor(name string, firstPortCount, secondPortCount int) *tenant {
	return g.addTenant(name,
		networkPlan{cidr: "10.0.0.0/20", portCount: g.scaleCount(firstPortCount, 2)},
		networkPlan{cidr: "10.1.0.0/16", portCount: min(g.scaleCount(secondPortCount, 2), 10_000)},
		networkPlan{cidr: "10.2.0.0/20"})
}

func (g *generator) addNeighborRule(t *tenant, n *network, index int) {
	rule := buildGroupRule(fmt.Sprint("noise-", index), drawElement(g, groupNames))
	rule.Protocol, rule.PortMin, rule.PortMax = client.ProtocolTCP, new(10_000+index%30_000), new(30_000+index%30_000)
	g.addInitialOperation(t, n.buildRulePut(rule))
}

// requireIndependence sets the bounds of promise 6 that one run can check.
func (g *generator) requireIndependence() {
	g.Criteria.NoRefusedAttempts, g.Criteria.MaxLatency, g.Criteria.MaxReplicaGrowth = true, 250, 256
}
