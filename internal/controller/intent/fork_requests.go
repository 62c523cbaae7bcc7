package intent

import (
	"slices"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// Any tenant can send a peering request to any network, so such a request must not outdate a preparation. No result on a fork
// depends on one, unless an operation names it or deletes its target. So the others are ignored in the comparison, and copied into the
// fork at its installation.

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
	for _, request := range slices.Concat(f.listChangedRequests(current)) {
		if s.networksByID[request.BID] == nil {
			return false
		}
	}
	listOwnPeerings := func(peerings *btree.Map[string, *Peering]) []*Peering {
		return slices.DeleteFunc(peerings.Values(), f.tenant.IsForeignRequest)
	}
	return current.tokens.Equals(&f.tokens) &&
		slices.Equal(listOwnPeerings(&current.peerings), listOwnPeerings(f.peerings))
}

// listChangedRequests returns the foreign requests that only the fork's origin had, and those that only current has.
func (f *forkContext) listChangedRequests(current *tenantIndex) (removed, added []*Peering) {
	listDifference := func(peerings, others *btree.Map[string, *Peering]) (requests []*Peering) {
		peerings.Scan(func(name string, peering *Peering) bool {
			if f.tenant.IsForeignRequest(peering) && collection.GetValue(others, name) != peering {
				requests = append(requests, peering)
			}
			return true
		})
		return requests
	}
	return listDifference(f.peerings, &current.peerings), listDifference(&current.peerings, f.peerings)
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
	removed, added := s.fork.listChangedRequests(current)
	for _, request := range removed {
		s.networksByID[request.BID].indexPeering(request, nil)
	}
	for _, request := range added {
		s.networksByID[request.BID].indexPeering(request, request)
	}
}
