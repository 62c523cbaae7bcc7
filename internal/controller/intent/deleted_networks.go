package intent

import (
	"cmp"

	"norvale.example/fabric/internal/controller/intent/syntax"
)

// A deleted network stays in the state while a host may still hold its segment. Each takes about 500 bytes, and a fence or a query of
// its tenant's enforcement visits it. The limits refuse creations, because a deletion revokes access and must stay possible.
const (
	// deletedNetworkAllowance bounds those of one tenant, together with max_networks.
	deletedNetworkAllowance = 16 << 10
	// From Level4, the allowance ends while the cluster has over maxDeletedNetworkCount. That also bounds those of all deleted tenants.
	maxDeletedNetworkCount = 64 << 10
)

var excessDeletedNetworksKey = readKey{subject: "excess of deleted networks"}

// hasExcessDeletedNetworks can change through a Prune, which does not write the tenant. A fork has the result of its origin.
func (s *State) hasExcessDeletedNetworks(tenant *Tenant) bool {
	return observe(s, excessDeletedNetworksKey, func(s *State) bool {
		excess := s.lastChanges.deletedCounts[tenant.ID] - cmp.Or(tenant.Quota.MaxNetworks, defaultMaxNetworkCount)
		return excess > deletedNetworkAllowance || excess > 0 && s.HasLevel(Level4) && len(s.lastChanges.deletedNetworks) > maxDeletedNetworkCount
	})
}

// checkDeletedNetworks precedes the creation of a network in an existing tenant.
func (t *transaction) checkDeletedNetworks() *Error {
	switch {
	case !t.HasLevel(Level3) || !t.hasExcessDeletedNetworks(t.tenant.Tenant):
		return nil
	case t.HasLevel(Level4):
		return syntax.NewError(CodeQuotaExceeded, "", "tenant %q has too many deleted networks that a switch may still hold: "+
			"create the network after their deletions are enforced, or after the host that is down has been decommissioned", t.tenant.Name)
	case t.actor.IsTenant():
		return syntax.NewError(CodeQuotaExceeded, "", "tenant %q has over max_networks + %d deleted networks that a switch may still hold: "+
			"create the network after their deletions are enforced", t.tenant.Name, deletedNetworkAllowance)
	default:
		return nil
	}
}

// checkNetworksOfDeletedTenants precedes the creation of a tenant. No tenant's own deletions can make it fail.
func (t *transaction) checkNetworksOfDeletedTenants() *Error {
	if count := t.lastChanges.ownerlessCount; t.HasLevel(Level4) && count > maxDeletedNetworkCount {
		return syntax.NewError(CodeQuotaExceeded, "", "switches may still hold %d networks of deleted tenants, expected at most %d: "+
			"start or decommission the hosts that GET /v1/pending lists", count, maxDeletedNetworkCount)
	}
	return nil
}
