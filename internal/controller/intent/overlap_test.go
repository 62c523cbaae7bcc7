package intent

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

func newRuleOperation(rule *client.Rule) client.Operation {
	return client.Operation{Type: client.OperationRulePut, Tenant: "acme", Rule: rule}
}

// generateNarrowRule returns a rule that overlaps few others, although any field can be a wildcard.
func generateNarrowRule(random *rand.Rand, name string, ownID, otherID uint64) *client.Rule {
	rule := generateSmallRule(random, name, ownID, otherID)
	if random.IntN(100) > 0 {
		rule.Protocol, rule.PortMin = chooseValue(random, "tcp", "udp"), new(1+random.IntN(60))
		rule.PortMax = new(*rule.PortMin + random.IntN(3))
	}
	return rule
}

func TestConflictFilterEqualsScan(t *testing.T) {
	f := newFixture(t)
	ownID, otherID := f.readNetworkID("acme", "web"), f.readNetworkID("acme", "db")
	random, outcomeCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for range 20 {
		command := &Command{Actor: SystemActor}
		for index := range 300 {
			command.Operations = append(command.Operations,
				newRuleOperation(generateNarrowRule(random, fmt.Sprint(index), ownID, otherID)))
		}
		transaction, filter := f.beginTransaction(command), conflictFilter{}
		require.Equal(t, CodeRuleConflict, transaction.execute().Code)
		for _, written := range transaction.writtenRules {
			hasConflict := transaction.findConflictingRule(written.rule) != nil
			require.Equal(t, hasConflict, filter.mayConflict(transaction, written.rule), "%+v", written.rule)
			outcomeCounts[hasConflict]++
		}
		transaction.rollBack()
	}
	require.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 1000)
}

func countScannedBoxes(tree *boxTree, box *matchBox) int {
	if tree == nil || !tree.bounds.overlaps(box) {
		return 0
	}
	return len(tree.boxes) + countScannedBoxes(tree.left, box) + countScannedBoxes(tree.right, box)
}

func TestBoxTreeScansFewOfManyDisjointBoxes(t *testing.T) {
	var boxes []*matchBox
	for index := range uint64(4096) {
		port, address := index%64, index/64
		boxes = append(boxes, &matchBox{port, port, address, address})
	}
	tree := buildBoxTree(boxes, 0)
	for _, box := range boxes {
		require.LessOrEqual(t, countScannedBoxes(tree, box), maxLeafBoxCount)
	}
}
