package history

import (
	"iter"

	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// IterateTenantFragments yields, in version order, the retained fragments of a tenant above after, from disk and then from t.
// It omits the notices of peering requests. stored may be nil.
func (t *Tail) IterateTenantFragments(stored Stored, tenantID, after uint64) iter.Seq[*storedpb.StoredFragment] {
	return func(yield func(*storedpb.StoredFragment) bool) {
		yieldOwned := func(fragments []*storedpb.StoredFragment) bool {
			for _, fragment := range fragments {
				if fragment.Owner == GetTenantOwner(tenantID) && !yield(fragment) {
					return false
				}
			}
			return true
		}
		if stored := NewView(&t.Operations, stored).openStored(after); stored != nil {
			for fragments := range stored.IterateVersions(Range{After: after}, tenantID) {
				if fragments[0].Version > t.Operations.archive.discardedVersion {
					break
				} else if !yieldOwned(fragments) {
					return
				}
			}
		}
		for operations := range t.Operations.IterateRecords(Range{After: after}, tenantID) {
			if operations.HasTenant(tenantID) && !yieldOwned(t.appendFragments(nil, operations)) {
				return
			}
		}
	}
}
