// Package intenttest generates operations for tests and benchmarks.
package intenttest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"norvale.example/fabric/client/apitypes"
)

// Size is the number of resources of each kind in a generated topology.
type Size struct{ Hosts, Tenants, Ports, Rules int }

// ReferenceSize is the scale that the fabric is designed for.
var ReferenceSize = Size{Hosts: 2000, Tenants: 4000, Ports: 60_000, Rules: 40_000}

// NetworkName is the name of the only network, 10.0.0.0/16, of every generated tenant.
const NetworkName = "main"

// GenerateTopology returns transactions that create hosts "host-N", tenants "tenant-N", and ports "port-N"
// and rules "rule-N" that are numbered from 0 in each tenant. Tenants with low numbers are the largest.
// Tunnel addresses are in a range that is reserved for benchmarks, so no switch can connect as these hosts.
func GenerateTopology(size Size, seed uint64) [][]apitypes.Operation {
	random := rand.New(rand.NewPCG(seed, 0))
	tenantIndexes := rand.NewZipf(random, 1.1, 30, uint64(size.Tenants-1))
	var operations []apitypes.Operation
	for index := range size.Hosts {
		operations = append(operations, apitypes.Operation{
			Type: apitypes.OperationHostCreate, Name: FormatName("host", index), Rack: FormatName("rack", index/40),
			TunnelAddress: fmt.Sprintf("198.18.%d.%d", index/250, index%250+1),
		})
	}
	for index := range size.Tenants {
		operations = append(operations, apitypes.Operation{
			Type: apitypes.OperationTenantCreate, Tenant: FormatName("tenant", index),
			Networks: []apitypes.Network{{Name: NetworkName, CIDR: "10.0.0.0/16"}},
		})
	}
	portCounts, ruleCounts := make([]int, size.Tenants), make([]int, size.Tenants)
	for range size.Ports {
		tenant := int(tenantIndexes.Uint64())
		operations = append(operations, apitypes.Operation{
			Type: apitypes.OperationPortCreate, Tenant: FormatName("tenant", tenant),
			Port: &apitypes.Port{
				Name: FormatName("port", portCounts[tenant]), Network: NetworkName,
				Host: FormatName("host", random.IntN(size.Hosts)), Groups: []string{FormatName("group", random.IntN(4))},
			},
		})
		portCounts[tenant]++
	}
	for range size.Rules {
		tenant := int(tenantIndexes.Uint64())
		operations = append(operations, apitypes.Operation{
			Type: apitypes.OperationRulePut, Tenant: FormatName("tenant", tenant), Rule: GenerateRule(random, ruleCounts[tenant]),
		})
		ruleCounts[tenant]++
	}
	return slices.Collect(slices.Chunk(operations, 5000))
}

// GenerateRule returns the rule "rule-index" of NetworkName. No two generated rules conflict.
func GenerateRule(random *rand.Rand, index int) *apitypes.Rule {
	portMin := 1 + random.IntN(60_000)
	rule := &apitypes.Rule{
		Name: FormatName("rule", index), Network: NetworkName, Direction: apitypes.DirectionIngress,
		Priority: 1 + random.IntN(1000), Action: apitypes.ActionAllow, TargetGroup: FormatName("group", random.IntN(4)),
		RemoteCIDR: fmt.Sprintf("10.0.%d.0/24", random.IntN(256)),
		Protocol:   apitypes.ProtocolTCP, PortMin: new(portMin), PortMax: new(portMin + random.IntN(100)),
	}
	if rule.Priority%4 == 0 {
		rule.Action = apitypes.ActionDeny
	}
	return rule
}

// FormatName returns "kind-index".
func FormatName(kind string, index int) string { return fmt.Sprintf("%s-%d", kind, index) }
