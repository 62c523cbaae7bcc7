package intent

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

// Any tenant can send a peering request to any network, so such a request must not outdate a preparation. No result on a fork
// depends on one, unless its target is deleted. So they are ignored in the comparison, and copied into the fork at its installation.

func (t *Tenant) ownsNetworkName(qualifiedName string) bool {
	tenantName, _, _ := strings.Cut(qualifiedName, "/")
	return tenantName == t.Name
}

func (t *Tenant) isForeignRequest(peering *Peering) bool {
	return !peering.Active && !t.ownsNetworkName(peering.A)
}

// matchesTenant reports whether current differs from the tenant that s has forked only by requests that do not concern the writes of s.
func (s *State) matchesTenant(current *tenantIndex) bool {
	f := s.fork
	if current != f.origin {
		return false
	}
	if current.Tenant != f.tenant {
		record := *current.Tenant
		record.NotifiedVersion = f.tenant.NotifiedVersion
		if record != *f.tenant || s.GetTenantByID(record.ID) != f.tenant {
			return false
		}
	}
	if current.revision == f.revision {
		return true
	}
	for peering := range iterateValues(&current.peerings) {
		if f.tenant.isForeignRequest(peering) && s.networksByID[peering.BID] == nil {
			return false
		}
	}
	listOwnPeerings := func(peerings *btree.Map[string, *Peering]) []*Peering {
		return slices.DeleteFunc(peerings.Values(), f.tenant.isForeignRequest)
	}
	return slices.Equal(current.tokens.Values(), f.tokens.Values()) &&
		slices.Equal(listOwnPeerings(&current.peerings), listOwnPeerings(f.peerings))
}

// copyForeignRequests gives the fork s those of current, for which matchesTenant must hold.
func (s *State) copyForeignRequests(current *tenantIndex) {
	tenant := s.tenantsByID[current.ID]
	if current.Tenant != s.fork.tenant {
		tenant.Tenant = current.Tenant
	}
	if current.revision == s.fork.revision {
		return
	}
	indexRequest := func(request, value *Peering) {
		if tenant.isForeignRequest(request) {
			setOrDelete(&tenant.peerings, formatPeeringName(request.A, request.B), value)
			setOrDelete(&s.networksByID[request.BID].peerings, request.ID, value)
		}
	}
	for peering := range iterateValues(s.fork.peerings) {
		indexRequest(peering, nil)
	}
	for peering := range iterateValues(&current.peerings) {
		indexRequest(peering, peering)
	}
}
