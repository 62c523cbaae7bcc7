package intent

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/wire/flowtable"
)

func newRuleOperation(rule *apitypes.Rule) apitypes.Operation {
	return apitypes.Operation{Type: apitypes.OperationRulePut, Tenant: "acme", Rule: rule}
}

// generateNarrowRule returns a rule that overlaps few others, although any field can be a wildcard.
func generateNarrowRule(random *rand.Rand, name string, ownID, otherID uint64) *apitypes.Rule {
	rule := generateSmallRule(random, name, ownID, otherID)
	if random.IntN(100) > 0 {
		rule.Protocol, rule.PortMin = chooseValue(random, "tcp", "udp"), new(1+random.IntN(600))
		rule.PortMax, rule.ICMPType, rule.ICMPCode = new(*rule.PortMin+random.IntN(3)), nil, nil
	}
	return rule
}

func overlapsICMP(a, b flowtable.ICMPMatch) bool {
	return (!a.HasType || !b.HasType || a.Type == b.Type) && (!a.HasCode || !b.HasCode || a.Code == b.Code)
}

func scanForConflict(t *transaction, rule *Rule) (conflicting *Rule) {
	remote, canMatch := t.getRemoteMatch(rule)
	t.networksByID[rule.NetworkID].scanBucket(rule.GetOppositeBucket(), func(other *Rule) bool {
		otherRemote, canOtherMatch := t.getRemoteMatch(other)
		if canMatch && canOtherMatch && overlapsTransport(rule, other) && overlapsICMP(rule.ICMP, other.ICMP) && overlapsRemote(remote, otherRemote) {
			conflicting = other
		}
		return conflicting == nil
	})
	return conflicting
}

// The index lives through commits, rollbacks, and deletions of the network that its rules refer to.
func TestConflictIndexEqualsScan(t *testing.T) {
	f := newFixture(t)
	random, outcomeCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for range 20_000 {
		ownID, otherID := f.readNetworkID("acme", "web"), f.readNetworkID("acme", "db")
		command := &Command{Actor: SystemActor}
		for range 1 + random.IntN(2) {
			rule := generateNarrowRule(random, fmt.Sprint(random.IntN(800)), ownID, otherID)
			command.Operations = append(command.Operations, newRuleOperation(rule))
		}
		deletesNetwork := random.IntN(5) == 0
		if deletesNetwork {
			command.Operations = append(command.Operations,
				apitypes.Operation{Type: apitypes.OperationNetworkDelete, Tenant: "acme", Name: "db"},
				apitypes.Operation{
					Type: apitypes.OperationNetworkCreate, Tenant: "acme", Network: &apitypes.Network{Name: "db", CIDR: "10.0.1.0/29"},
				})
		}
		transaction := f.beginTransaction(command)
		err := transaction.execute()
		for _, written := range transaction.writtenRules {
			expected := scanForConflict(transaction, written.rule)
			require.Equal(t, expected, transaction.findConflictingRule(written.rule), "%+v", written.rule)
			if f.networksByID[ownID].conflictIndexes[written.rule.GetOppositeBucket()] != nil {
				outcomeCounts[expected != nil]++
			}
		}
		transaction.restoreSuspendedRules()
		if err != nil || (deletesNetwork && random.IntN(200) > 0) {
			transaction.rollBack()
		} else {
			transaction.finishWrites()
			transaction.publishVersion()
		}
	}
	require.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 1000)
}

func TestBoxTreeStaysBalancedUnderSortedInsertions(t *testing.T) {
	const boxCount = 4096
	tree, updateStepCount := &boxTree{}, 0
	for index := range uint64(boxCount) {
		port, address := index%64, index/64
		tree.setMembership(&ruleBox{matchBox{port, port, address, address}, index, &Rule{ID: index}}, true, 0, &updateStepCount)
	}
	require.Less(t, updateStepCount, 600*boxCount)
	for _, box := range tree.appendBoxes(nil) {
		search := boxSearch{box: box.matchBox, isAccepted: func(*Rule) bool { return true }}
		search.visitTree(tree)
		require.Same(t, box.rule, search.oldest)
		require.Less(t, search.stepCount, 200)
	}
}

// These two are a reference that does not use the table of match fields.

func overlapsTransport(a, b *Rule) bool {
	return a.PortMin <= b.PortMax && b.PortMin <= a.PortMax && a.IPVersion == b.IPVersion &&
		(a.Protocol == 0 || b.Protocol == 0 || a.Protocol == b.Protocol)
}

func overlapsRemote(a, b remoteMatch) bool {
	return (a.networkID == 0 || b.networkID == 0 || a.networkID == b.networkID) &&
		(!a.addresses.IsValid() || !b.addresses.IsValid() || a.addresses.Overlaps(b.addresses))
}
