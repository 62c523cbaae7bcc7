package intent

import (
	"cmp"
	"math"
	"strings"

	"norvale.example/fabric/internal/controller/intent/syntax"
)

// absentNetworkID stands for a name that no network has, so that it fails exactly as an unrelated network does.
const absentNetworkID = math.MaxUint64

// assignRemoteNetwork sets rule.RemoteNetworkID from name, unless name is empty, and checks it. A rule must not name
// an unrelated tenant's network, because it would match nothing. previous is the rule that it replaces, or nil.
func (t *transaction) assignRemoteNetwork(previous, rule *Rule, name string) *Error {
	if name != "" {
		if rule.RemoteNetworkID != 0 {
			return syntax.NewError(CodeInvalid, "remote_network_name", "remote_network_name and rule.remote_network are mutually exclusive")
		}
		rule.RemoteNetworkID = t.findNetworkID(name)
	}
	id := rule.RemoteNetworkID
	if id == 0 {
		return nil
	}
	if !t.HasLevel(Level2) {
		return t.checkLevel1RemoteNetwork(previous, rule)
	}
	// An unchanged reference is not checked, so a rule stays editable after that network or its peering is gone.
	isUnchanged := name == "" && previous != nil && previous.RemoteNetworkID == id && previous.NetworkID == rule.NetworkID
	isOwned := t.networksByID[id] != nil && t.networksByID[id].tenant == t.tenant
	if rule.RemoteGroup != "" && !isOwned && (!isUnchanged || previous.RemoteGroup == "") {
		return syntax.NewError(CodeInvalid, "rule.remote_network",
			"invalid rule.remote_network: expected a network of tenant %q, because the rule has remote_group", t.tenant.Name)
	}
	if network := t.GetNetworkByID(id); network != nil && !isOwned {
		rule.PeerCIDR = network.CIDRs[0]
	} else if isUnchanged {
		rule.PeerCIDR = previous.PeerCIDR
	}
	if isUnchanged || t.isRemoteNetworkRelated(rule) {
		return nil
	}
	return t.rejectUnlessResolved(
		func() bool { return t.isRemoteNetworkRelated(rule) },
		func() *Error { return t.newUnrelatedNetworkError(id, name) })
}

// findNetworkID resolves "network", which is of the current tenant, or "tenant/network".
func (t *transaction) findNetworkID(name string) uint64 {
	owner := t.tenant
	if tenantName, networkName, isQualified := strings.Cut(name, "/"); isQualified {
		if t.fork != nil && tenantName != t.tenant.Name {
			return cmp.Or(t.fork.findTargetID(requestName{b: name}), absentNetworkID)
		}
		owner, name = t.tenantsByName.Find(tenantName), networkName
	}
	if owner != nil {
		if network, exists := owner.networks.Get(name); exists {
			return network.ID
		}
	}
	return absentNetworkID
}

// isRemoteNetworkRelated reports whether the rule's remote network has its tenant, or is a peer of its network.
func (s *State) isRemoteNetworkRelated(rule *Rule) bool {
	network, remote := s.networksByID[rule.NetworkID], s.GetNetworkByID(rule.RemoteNetworkID)
	return network != nil && remote != nil && (remote.TenantID == network.TenantID || s.ArePeered(network.ID, remote.ID))
}

// newUnrelatedNetworkError tells only an administrator that the network exists.
func (t *transaction) newUnrelatedNetworkError(id uint64, name string) *Error {
	switch network := t.networksByID[id]; {
	case t.fork != nil && !t.actor.IsTenant():
		return t.requireWholeState()
	case network != nil && !t.actor.IsTenant():
		return syntax.NewError(CodeInvalid, "rule.remote_network",
			"invalid rule.remote_network %d (%s): expected a network of the rule's tenant, or a peer of the rule's network",
			id, network.getQualifiedName())
	case name != "":
		return syntax.NewError(CodeNotFound, "remote_network_name", "network %.256q does not exist, or is not a peer of the rule's network", name)
	default:
		return newRemoteNetworkNotFoundError(id)
	}
}

func newRemoteNetworkNotFoundError(id uint64) *Error {
	return syntax.NewError(CodeNotFound, "rule.remote_network", "the network with id %d does not exist", id)
}
