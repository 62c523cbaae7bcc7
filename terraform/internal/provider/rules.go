package provider

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/terraform/internal/attribute"
)

// A ruleSet is all rules of a network. As separate resources, they would pass through conflicting or permissive states.
type ruleSet struct {
	Name    string                 `json:"name" readOnly:"true" doc:"The network's name."`
	ID      uint64                 `json:"id" readOnly:"true" doc:"The network's id."`
	Network string                 `json:"network"`
	Rules   map[string]client.Rule `json:"rules" doc:"By name, which is unique among all networks of the tenant."`
}

var rulesKind = &kind[ruleSet]{
	name: "rules", description: "All rules of a network. Each change is one transaction.",
	rules: ruleTable{
		"network": parentNetwork, "rules.name": omitted, "rules.network": omitted, "rules.id": omitted, "rules.remote_network": networkReference,
		"rules.protocol": {Normalize: normalizeProtocol}, "rules.address_family": attribute.Rule{Default: client.AddressFamilyIPv4},
	},
	setName: func(set *ruleSet) { set.Name = set.Network },
	read:    readRules,
	create:  createRules,
	update: func(c change[ruleSet]) ([]client.Operation, error) {
		prior, err := c.getPrior()
		return buildRuleOperations(c.current, prior.Rules, c.planned.Rules), err
	},
	delete: func(_ *tenant, current *ruleSet) []client.Operation {
		return buildRuleOperations(current, current.Rules, nil)
	},
}

func normalizeProtocol(text string) string {
	return cmp.Or(client.FormatProtocol(client.ParseProtocol(text)), text)
}

func readRules(ctx context.Context, t *tenant, networkName string) (*ruleSet, error) {
	network, err := readByName[client.Network](ctx, t, networkName)
	if network == nil {
		return nil, err
	}
	rules, err := t.api.ListNetworkRules(ctx, t.name, networkName)
	if err != nil {
		return nil, ignoreNotFound(err)
	}
	set := &ruleSet{Name: networkName, ID: network.ID, Network: networkName, Rules: map[string]client.Rule{}}
	for _, rule := range rules {
		set.Rules[rule.Name] = rule
	}
	return set, nil
}

// createRules refuses to replace rules that no plan has shown.
func createRules(ctx context.Context, t *tenant, planned *ruleSet) ([]client.Operation, error) {
	current, err := readRules(ctx, t, planned.Name)
	if current == nil {
		return nil, cmp.Or(err, fmt.Errorf("network %q was deleted", planned.Name))
	}
	if len(current.Rules) > 0 {
		return nil, fmt.Errorf("network %q already has %d rules, such as %q: import them with the id %[1]q",
			planned.Name, len(current.Rules), slices.Min(slices.Collect(maps.Keys(current.Rules))))
	}
	return buildRuleOperations(current, nil, planned.Rules), nil
}

// buildRuleOperations touches only the rules that differ between prior and planned. The precondition of a new rule keeps it from taking
// the rule with its name out of another network.
func buildRuleOperations(current *ruleSet, prior, planned map[string]client.Rule) (operations []client.Operation) {
	for _, name := range slices.Sorted(maps.Keys(prior)) {
		_, isKept := planned[name]
		if rule, exists := current.Rules[name]; exists && !isKept {
			operations = append(operations, client.Operation{Type: client.OperationRuleDelete, Name: name, ExpectedVersion: &rule.Version})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(planned)) {
		if rule := planned[name]; !reflect.DeepEqual(rule, prior[name]) {
			rule.Name, rule.Network = name, current.Network
			operations = append(operations, client.Operation{Type: client.OperationRulePut, Rule: &rule, ExpectedVersion: new(current.Rules[name].Version)})
		}
	}
	return operations
}
