package intent

import (
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// The rules of a deleted network are orphaned: they stay in the indexes, invisible to later operations, until the
// transaction commits. So a rejected deletion or a dry run costs nothing for each rule.

// orphanRules must follow the deletion of network.
func (t *transaction) orphanRules(network *networkIndex) {
	collection.SetMapValue(&t.deletedNetworks, network.ID, network)
	t.orphanedNetworks = append(t.orphanedNetworks, network)
	network.tenant.orphanedRuleCount += network.rules.Len()
	network.tenant.orphanedTableSize += network.tableSize
}

// deleteOrphanedRule frees the name of a rule of the current tenant, if that rule is orphaned.
func (t *transaction) deleteOrphanedRule(name string) {
	if t.tenant.orphanedRuleCount == 0 {
		return
	}
	if rule := t.tenant.rules.Find(name); rule != nil && t.deletedNetworks[rule.NetworkID] != nil {
		t.deleteRulesOfNetwork(t.deletedNetworks[rule.NetworkID], rule)
	}
}

func (t *transaction) deleteOrphanedRules() {
	for _, network := range t.orphanedNetworks {
		t.deleteRulesOfNetwork(network, slices.Collect(network.iterateRules)...)
	}
	t.orphanedNetworks = nil
}

// deleteRulesOfNetwork writes the deletions as the operation that deleted network would have.
func (t *transaction) deleteRulesOfNetwork(network *networkIndex, rules ...*Rule) {
	currentTenant := t.tenant
	t.tenant = network.tenant
	t.networksByID[network.ID] = network
	for _, rule := range rules {
		ruleKind.write(t, rule, nil)
		network.tenant.orphanedTableSize -= rule.GetTableSize()
	}
	network.tenant.orphanedRuleCount -= len(rules)
	delete(t.networksByID, network.ID)
	t.tenant = currentTenant
}

// restoreNetworkIndexes must precede the undoing of writes. replaceNetwork then reuses the indexes, which
// still hold the orphaned rules and the committed span counts.
func (t *transaction) restoreNetworkIndexes() {
	for _, network := range t.deletedNetworks {
		t.networksByID[network.ID] = network
		network.tenant.orphanedRuleCount, network.tenant.orphanedTableSize = 0, 0
	}
}
