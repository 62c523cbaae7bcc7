package profile

import (
	"fmt"

	"norvale.example/fabric/client"
)

const noisyTenantCount = 20

// generateNoisyTenants adds tenants that nearly fill their quota of rules to an unchanged reference workload.
func generateNoisyTenants(g *generator) {
	generateReference(g)
	for index := range noisyTenantCount {
		t := g.addTenant(fmt.Sprintf("noisy-%02d", index),
			networkPlan{cidr: "10.0.0.0/20", portCount: g.scaleCount(10, 2)},
			networkPlan{cidr: "10.1.0.0/20", portCount: g.scaleCount(30, 2)},
			networkPlan{cidr: "10.2.0.0/20"})
		for ruleIndex := range g.scaleCount(9800, 100) {
			rule := buildGroupRule(fmt.Sprint("noise-", ruleIndex), drawElement(g, groupNames))
			rule.Protocol, rule.PortMin, rule.PortMax = client.ProtocolTCP, new(10_000+ruleIndex), new(30_000+ruleIndex)
			g.addInitialOperation(t, t.networks[ruleIndex%2*2].buildRulePut(rule))
		}
		g.Traffic.NoisyTenants = append(g.Traffic.NoisyTenants, t.name)
	}
	g.Criteria.NoRefusedAttempts = true
}
