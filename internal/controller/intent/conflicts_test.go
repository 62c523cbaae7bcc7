package intent

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

func TestConflictIsJudgedOnFinalState(t *testing.T) {
	f := newFixture(t)
	putRule := func(name, action string) string {
		return fmt.Sprintf(`type: rule_put, tenant: acme, rule: {name: %s, network: web, direction: ingress, priority: 5, action: %s}`,
			name, action)
	}
	rejection := f.expectRejection(CodeRuleConflict, putRule("a", "allow"), putRule("b", "deny"))
	require.Equal(t, "a", rejection.ConflictsWith)
	require.Equal(t, 1, rejection.OperationIndex)

	f.commit(putRule("a", "allow"), putRule("b", "allow"))
	require.Equal(t, "b", f.expectRejection(CodeRuleConflict, putRule("a", "deny")).ConflictsWith)
	f.commit(putRule("a", "deny"), putRule("b", "deny"))
	f.commit(putRule("a", "allow"), `type: rule_delete, tenant: acme, name: b`)
}

// A modelPacket is the remote end and the transport of a packet. Both ports are members of every group.
type modelPacket struct {
	networkID uint64
	address   netip.Addr
	protocol  string
	port      int // For ICMP, it is 2 * type + code.
}

func listMatchingPackets(rule *apitypes.Rule, ownNetworkID uint64, packets []modelPacket) []modelPacket {
	remoteCIDR, _ := netip.ParsePrefix(rule.RemoteCIDR)
	return slices.DeleteFunc(slices.Clone(packets), func(packet modelPacket) bool {
		return (rule.RemoteGroup != "" && packet.networkID != cmp.Or(rule.RemoteNetwork, ownNetworkID)) ||
			(rule.RemoteNetwork != 0 && packet.networkID != rule.RemoteNetwork) ||
			(rule.RemoteCIDR != "" && !remoteCIDR.Contains(packet.address)) ||
			(rule.Protocol != "" && packet.protocol != cmp.Or(map[string]string{"6": "tcp"}[rule.Protocol], rule.Protocol)) ||
			(rule.ICMPType != nil && packet.port/2 != *rule.ICMPType) || (rule.ICMPCode != nil && packet.port%2 != *rule.ICMPCode) ||
			(rule.PortMin != nil && packet.port < *rule.PortMin) || (rule.PortMax != nil && packet.port > *rule.PortMax)
	})
}

// enumeratePackets covers every region that the rules of generateSmallRule can distinguish.
func enumeratePackets(networkCIDRs map[uint64]string) (packets []modelPacket) {
	for networkID, cidr := range networkCIDRs {
		for _, text := range []string{"10.0.0.5", "10.0.0.200", "10.0.1.5", "10.0.1.200", "10.5.0.1", "192.168.0.1"} {
			if address := netip.MustParseAddr(text); netip.MustParsePrefix(cidr).Contains(address) {
				for index := range 25 {
					packets = append(packets, modelPacket{networkID, address, []string{"tcp", "udp", "icmp", "sctp", "99"}[index%5], index / 5})
				}
			}
		}
	}
	return packets
}

func chooseValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func generateSmallRule(random *rand.Rand, name string, ownID, otherID uint64) *apitypes.Rule {
	rule := &apitypes.Rule{
		Name: name, Network: "web", Direction: chooseValue(random, "ingress", "ingress", "ingress", "egress"),
		Priority: chooseValue(random, 1, 1, 1, 2), Action: chooseValue(random, "allow", "deny"),
		TargetGroup: chooseValue(random, "", "x", "y"), Protocol: chooseValue(random, "", "", "tcp", "6", "udp", "icmp", "icmp", "sctp", "99"),
	}
	if rule.RemoteGroup = chooseValue(random, "", "", "", "", "x", "y"); rule.RemoteGroup == "" {
		rule.RemoteCIDR = chooseValue(random, "", "0.0.0.0/0", "10.0.0.0/8", "10.0.0.0/25", "10.0.0.128/25", "10.0.1.0/24",
			"192.168.0.0/16")
	}
	rule.RemoteNetwork = chooseValue(random, 0, 0, ownID, otherID)
	if rule.Protocol == "icmp" {
		if rule.ICMPType = chooseValue(random, nil, new(0), new(1)); rule.ICMPType != nil {
			rule.ICMPCode = chooseValue(random, nil, new(0), new(1))
		}
	} else if rule.Protocol != "" && rule.Protocol != "99" {
		portMin := 1 + random.IntN(3)
		rule.PortMin, rule.PortMax = new(chooseValue(random, 0, portMin)), new(chooseValue(random, 65535, portMin+random.IntN(2)))
	}
	return rule
}

func TestConflictCheckEqualsBruteForce(t *testing.T) {
	f := newFixture(t)
	ownID, otherID := f.readNetworkID("acme", "web"), f.readNetworkID("acme", "db")
	const futurePeerID, pairCount = 999, 10_000
	packets := enumeratePackets(map[uint64]string{ownID: "10.0.0.0/24", otherID: "10.0.1.0/29", futurePeerID: "0.0.0.0/0"})
	random := rand.New(rand.NewPCG(1, 0))
	conflictCount := 0
	for range pairCount {
		a, b := generateSmallRule(random, "a", ownID, otherID), generateSmallRule(random, "b", ownID, otherID)
		_, err := f.DryRun(&Command{Actor: SystemActor, Operations: []apitypes.Operation{
			{Type: apitypes.OperationRulePut, Tenant: "acme", Rule: a}, {Type: apitypes.OperationRulePut, Tenant: "acme", Rule: b},
		}})
		if a.Direction == b.Direction && a.Priority == b.Priority && a.Action != b.Action &&
			len(listMatchingPackets(a, ownID, listMatchingPackets(b, ownID, packets))) > 0 {
			require.Error(t, err, "%+v %+v", a, b)
			requireCode(t, CodeRuleConflict, err)
			conflictCount++
		} else {
			require.NoError(t, err, "%+v %+v", a, b)
		}
	}
	require.Greater(t, conflictCount, pairCount/50)
}

// BenchmarkConflictCheckAtOnePriority is the worst case: every rule is compared with half of the others.
func BenchmarkConflictCheckAtOnePriority(b *testing.B) {
	command := &Command{Actor: SystemActor, Operations: []apitypes.Operation{
		{Type: apitypes.OperationTenantCreate, Tenant: "acme", Networks: []apitypes.Network{{Name: "web", CIDR: "10.0.0.0/24"}}},
	}}
	for port := 1; port <= 5000; port++ {
		command.Operations = append(command.Operations, apitypes.Operation{Type: apitypes.OperationRulePut, Tenant: "acme", Rule: &apitypes.Rule{
			Name: fmt.Sprint(port), Network: "web", Direction: "ingress", Priority: 1, Action: []string{"allow", "deny"}[port%2],
			Protocol: "tcp", PortMin: &port, PortMax: &port,
		}})
	}
	for b.Loop() {
		_, err := NewState().Apply(command)
		require.NoError(b, err)
	}
}
