package policyfile

import (
	"cmp"
	"strings"

	"norvale.example/fabric/client"
)

// A Rule is a rule of the API whose remote network is a name. An id means nothing to another tenant or cluster.
type Rule struct {
	client.Rule
	RemoteNetwork string `json:"remote_network,omitempty"`
}

var ruleKind = &kind[Rule]{
	name:      "rule",
	normalize: normalizeRule,
	listNetworks: func(rule *Rule) []networkReference {
		references := []networkReference{{"network", rule.Network}}
		if _, isID := rule.getListedRemoteID(); rule.RemoteNetwork != "" && !isID {
			references = append(references, networkReference{"remote_network", rule.RemoteNetwork})
		}
		return references
	},
	planWrite: planRule,
	planDeletion: func(_ *tenantPlanner, rule *Rule) (*client.Operation, error) {
		return new(newRuleDeletion(rule)), nil
	},
}

func (r *Rule) getListedRemoteID() (id uint64, isID bool) {
	return parseNetworkID(strings.TrimPrefix(r.RemoteNetwork, unreachablePrefix))
}

func normalizeRule(tenant string, rule *Rule) string {
	for _, keyword := range []*string{&rule.Direction, &rule.Action, &rule.Protocol, &rule.AddressFamily} {
		*keyword = strings.ToLower(*keyword)
	}
	rule.Protocol = cmp.Or(client.FormatProtocol(client.ParseProtocol(rule.Protocol)), rule.Protocol)
	if rule.AddressFamily == client.AddressFamilyIPv4 {
		rule.AddressFamily = ""
	}
	if network, isOwn := strings.CutPrefix(rule.RemoteNetwork, ownNetworkPrefix); isOwn {
		rule.RemoteNetwork = tenant + "/" + network
	}
	if rule.RemoteNetwork != "" {
		rule.RemoteNetwork = abbreviateNetworkName(tenant, rule.RemoteNetwork)
	}
	return rule.Name
}

func planRule(p *tenantPlanner, c change[Rule]) error {
	isUnreachable := strings.HasPrefix(c.resource.RemoteNetwork, unreachablePrefix)
	isAwaitingPeer := p.isAwaitingPeer(&c)
	if isAwaitingPeer && c.resource.Action != client.ActionAllow {
		return c.source.newError("remote_network", "rule %q would be missing when the peer accepts: run `fabricctl peering request %s %s`, "+
			"and apply after the acceptance", c.name, qualifyNetworkName(p.desired.Tenant, c.resource.Network), c.resource.RemoteNetwork)
	}
	if isAwaitingPeer && c.exists && !p.options.Prune { // The acceptance could make the existing rule match again, with its former fields.
		return c.source.newError("remote_network", "rule %q cannot be changed before %s accepts the peering: --prune deletes the rule",
			c.name, c.resource.RemoteNetwork)
	}
	if !c.exists && (isUnreachable || isAwaitingPeer) {
		p.addWarning(c.source.newError("remote_network", "rule %q is not created, because its remote network is deleted or not a peer",
			c.name))
		return nil
	}
	if id, isID := c.resource.getListedRemoteID(); isAwaitingPeer || isUnreachable && isID && id != c.current.Rule.RemoteNetwork {
		p.planUnreachableRule(&c)
		return nil
	}
	operation := client.Operation{Type: client.OperationRulePut, Rule: &c.resource.Rule, ExpectedVersion: &c.current.Version}
	if c.resource.RemoteNetwork != "" {
		err := p.resolveRemoteNetwork(&c, &operation)
		if !isUnreachable {
			err = cmp.Or(err, p.checkRemoteNetworkKept(&c), p.checkPeeringKept(&c))
		}
		if err != nil {
			return err
		}
	}
	p.checkGroupsHaveMembers(&c)
	if c.recordDifference(p) {
		p.addOperation(c.source, operation)
	}
	return nil
}

// isAwaitingPeer reports whether the rule cannot get its remote network before a listed request is accepted, and matches nothing until then.
func (p *tenantPlanner) isAwaitingPeer(c *change[Rule]) bool {
	local, remote := qualifyNetworkName(p.desired.Tenant, c.resource.Network), c.resource.RemoteNetwork
	if !p.unacceptedRequests[formatPeeringName(local, remote)] {
		return false
	}
	return !c.exists || strings.HasPrefix(c.current.RemoteNetwork, unreachablePrefix) && p.networkNames.idsByName[remote] != c.current.Rule.RemoteNetwork
}

func newRuleDeletion(rule *Rule) client.Operation {
	return client.Operation{Type: client.OperationRuleDelete, Name: rule.Name, ExpectedVersion: &rule.Version}
}

// planUnreachableRule handles an existing rule that cannot get the listed remote network. The listed rule matches nothing, so it
// counts as omitted.
func (p *tenantPlanner) planUnreachableRule(c *change[Rule]) {
	if !p.options.Prune {
		p.addWarning(c.source.newError("remote_network",
			"rule %q is not changed, because the listed remote network is deleted or not a peer: --prune deletes the rule", c.name))
		return
	}
	p.addChange(ActionDelete, c.kindName, c.name, nil)
	p.addOperation(c.source, newRuleDeletion(c.current))
}

// checkRemoteNetworkKept is checkNetworksKept for a remote network that was listed by its id.
func (p *tenantPlanner) checkRemoteNetworkKept(c *change[Rule]) error {
	tenant, network := splitNetworkName(p.desired.Tenant, c.resource.RemoteNetwork)
	_, isUnresolved := c.resource.getListedRemoteID()
	if p.options.Prune && !isUnresolved && getSection[client.Network](p.set.policiesByTenant[tenant]).isOmitted(network) {
		return c.source.newError("remote_network", "network %q is not listed in networks, so pruning would delete it", c.resource.RemoteNetwork)
	}
	return nil
}

// checkPeeringKept rejects a rule that names a network of another tenant if pruning would delete their peering.
func (p *tenantPlanner) checkPeeringKept(c *change[Rule]) error {
	local, remote := qualifyNetworkName(p.desired.Tenant, c.resource.Network), c.resource.RemoteNetwork
	peer, _ := splitNetworkName(p.desired.Tenant, remote)
	if !p.options.Prune || peer == p.desired.Tenant || !p.networkNames.activePeerings[formatPeeringName(local, remote)] {
		return nil
	}
	if getSection[client.Peering](p.desired).isOmitted(formatPeeringName(local, remote)) ||
		getSection[client.Peering](p.set.policiesByTenant[peer]).isOmitted(formatPeeringName(remote, local)) {
		return c.source.newError("remote_network", "the peering with %q is not listed in peerings, so pruning would delete it", remote)
	}
	return nil
}

// resolveRemoteNetwork completes operation, and replaces an id in the listed rule with the name that an export has.
func (p *tenantPlanner) resolveRemoteNetwork(c *change[Rule], operation *client.Operation) error {
	desired := &c.resource
	id, isID := desired.getListedRemoteID()
	if isID && id != 0 && id == c.current.Rule.RemoteNetwork {
		operation.Rule.RemoteNetwork, desired.RemoteNetwork = id, c.current.RemoteNetwork
		return nil
	}
	if err := p.networkNames.SetRemoteNetwork(operation, desired.RemoteNetwork); err != nil {
		return c.source.newError("remote_network", "%w", err)
	}
	switch resolvedID := operation.Rule.RemoteNetwork; {
	case resolvedID != 0 && resolvedID == c.current.Rule.RemoteNetwork:
		desired.RemoteNetwork = c.current.RemoteNetwork
	case p.networkNames.namesByID[resolvedID] != "":
		desired.RemoteNetwork = abbreviateNetworkName(p.desired.Tenant, p.networkNames.namesByID[resolvedID])
	case isID:
		isPeer, err := p.isListedPeer(desired.Network, resolvedID)
		if !isPeer {
			return cmp.Or(err, c.source.newError("remote_network",
				"id %d is not a network of tenant %q or a peer: write its name, as NETWORK or TENANT/NETWORK", id, p.desired.Tenant))
		}
	}
	return nil
}

// isListedPeer reports whether the policy peers network with the existing network that has peerID.
func (p *tenantPlanner) isListedPeer(network string, peerID uint64) (bool, error) {
	for _, listed := range getSection[client.Peering](p.desired).items {
		if listed.resource.A != qualifyNetworkName(p.desired.Tenant, network) {
			continue
		}
		id, err := p.findNetworkID(listed.resource.B)
		if err != nil || id != 0 && id == peerID {
			return err == nil, err
		}
	}
	return false, nil
}
