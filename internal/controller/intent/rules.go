package intent

import (
	"cmp"
	"math"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A network has no table of its rules by id. Its deletion deletes them (network_deletion.go).
var ruleKind = &recordKind[Rule]{
	name:  "rule",
	codec: record.RuleCodec,
	formatValue: func(names nameResolver, _ Actor, rule *Rule) (string, any) {
		return rule.Name, formatRuleRecord(names, rule)
	},
	listReferences: func(names *nameEncoder, rule *Rule) { names.addNetwork(rule.NetworkID) },
	identify: func(_ *State, rule *Rule) recordIdentity {
		return recordIdentity{id: rule.ID, version: rule.Version, networkID: rule.NetworkID, name: rule.Name}
	},
	getTenantTable:   func(tenant *tenantIndex) *record.Table[Rule] { return &tenant.rules },
	entryKind:        flowtable.KindRule,
	getTableSize:     (*Rule).GetTableSize,
	getVersionFields: func(rule *Rule) [2]*uint64 { return [2]*uint64{&rule.Version, &rule.MovedVersion} },
	newView:          newView((*State).formatRule),
	getLimit:         func(quota *apitypes.Quota) *int { return &quota.MaxRules },
	defaultLimit:     10_000,
	countOwned:       func(tenant *tenantIndex) int { return tenant.rules.Len() - tenant.orphanedRuleCount },
	isConsistent: func(s *State, rule *Rule) bool {
		network, groupNetwork := s.networksByID[rule.NetworkID], s.networksByID[rule.GetRemoteGroupNetworkID()]
		return network != nil && (rule.RemoteGroup == "" || groupNetwork == nil || groupNetwork.tenant == network.tenant)
	},
	updateIndexes: (*State).replaceRule,
	copyIndexes:   indexCopier{copyNetwork: copyRuleIndexes},
	markChanged:   (*transaction).awaitRuleMoves,
}

func init() {
	defineNestedField("rule.log", Level4, func(o *apitypes.Operation) bool { return o.Rule != nil && o.Rule.Log })
	defineOperations(ruleKind, map[string]operationDescriptor{
		apitypes.OperationRulePut: {
			level: Level1, effect: effectCreate, execute: (*transaction).putRule, validate: validateRule, estimateCost: countOwnItems,
			role: apitypes.RoleTenant, required: fieldTenant | fieldRule, optional: fieldRemoteNetworkName,
		},
		apitypes.OperationRuleDelete: {
			level: Level1, effect: effectRevoke, execute: (*transaction).deleteRule, estimateCost: countOwnItems,
			role: apitypes.RoleTenant, required: resourceFields,
		},
	})
}

// awaitRuleMoves makes the version await the rule's earlier moves, because a host that lacks one still has it in a former network.
func (t *transaction) awaitRuleMoves(previous, _ *Rule) {
	if previous != nil {
		t.awaitTenantVersions(t.getMovedVersionBound(previous))
	}
}

func (t *transaction) putRule(operation *apitypes.Operation) *Error {
	rule, err := parseRule(operation.Rule, t.FeatureLevel())
	if err != nil {
		return err
	}
	network, err := t.tenant.resolveNetwork("rule.network", operation.Rule.Network)
	if err != nil {
		return err
	}
	rule.NetworkID, rule.Version = network.ID, t.version
	t.deleteOrphanedRule(rule.Name)
	previous := t.tenant.rules.Find(rule.Name)
	switch {
	case previous == nil:
		rule.ID = t.allocateID()
	case previous.NetworkID == network.ID:
		rule.ID, rule.MovedVersion = previous.ID, previous.MovedVersion
	default:
		rule.ID, rule.MovedVersion = previous.ID, t.zeroAtLevel1(t.version)
	}
	if err := ruleKind.checkPreconditions(t, operation, previous); err != nil {
		return err
	}
	if err := t.assignRemoteNetwork(previous, rule, operation.RemoteNetworkName); err != nil {
		return err
	}
	ruleKind.write(t, previous, rule)
	t.writtenRules = append(t.writtenRules, writtenRule{rule, t.operationIndex})
	return nil
}

func (t *transaction) deleteRule(operation *apitypes.Operation) *Error {
	t.deleteOrphanedRule(operation.Name)
	return ruleKind.deleteTarget(t, operation)
}

// parseRule validates the fields that do not depend on the state.
func parseRule(input *apitypes.Rule, featureLevel int) (*Rule, *Error) {
	protocol, protocolError := parseRuleProtocol(input.Protocol, featureLevel)
	rule := &Rule{
		Name: input.Name, Priority: uint16(input.Priority),
		Egress: input.Direction == apitypes.DirectionEgress, Allow: input.Action == apitypes.ActionAllow,
		TargetGroup: input.TargetGroup, RemoteGroup: input.RemoteGroup, RemoteNetworkID: input.RemoteNetwork,
		IPVersion: 4, Protocol: protocol, Log: input.Log,
	}
	var err *Error
	switch {
	case !rule.Egress && input.Direction != apitypes.DirectionIngress:
		err = syntax.NewInvalidError("rule.direction", input.Direction, "ingress or egress")
	case !rule.Allow && input.Action != apitypes.ActionDeny:
		err = syntax.NewInvalidError("rule.action", input.Action, "allow or deny")
	case protocolError != nil:
		err = protocolError
	case input.AddressFamily != "" && input.AddressFamily != apitypes.AddressFamilyIPv4:
		err = syntax.NewInvalidError("rule.address_family", input.AddressFamily, apitypes.AddressFamilyIPv4)
	case input.RemoteCIDR != "" && input.RemoteGroup != "":
		err = syntax.NewError(CodeInvalid, "rule.remote_group", "rule.remote_cidr and rule.remote_group are mutually exclusive")
	case input.RemoteCIDR != "":
		rule.RemoteCIDR, err = syntax.ParseCIDR("rule.remote_cidr", input.RemoteCIDR)
	}
	return rule, cmp.Or(
		syntax.ValidateName("rule.name", input.Name),
		err,
		syntax.ValidateRange("rule.priority", input.Priority, 1, math.MaxInt16),
		syntax.ValidateOptionalName("rule.target_group", input.TargetGroup),
		syntax.ValidateOptionalName("rule.remote_group", input.RemoteGroup),
		setPortRange(rule, input, featureLevel),
		setICMPMatch(rule, input),
	)
}
