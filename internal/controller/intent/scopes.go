package intent

import (
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A scopeReader counts the work of one read, which must not write to the State.
type scopeReader struct {
	*State
	readWork Work
	cache    *NarrowingCache // May be nil.
	stored   StoredEntries
}

// ResolveVersionScope returns what must be applied for the part of version that concerns viewer to be enforced. For a tenant token
// that is its own networks, so that its answer does not depend on the hosts of others. It does not authorize the read.
func (s *State) ResolveVersionScope(viewer Actor, version uint64, stored StoredEntries) (span.Scope, Work, error) {
	if err := s.checkVersionExists(version); err != nil {
		return span.Scope{}, 0, err
	}
	var tenantID uint64
	if viewer.IsTenant() && s.tenantsByID[viewer.TenantID] != nil {
		tenantID = viewer.TenantID
	}
	reader := scopeReader{State: s, stored: stored}
	found, departureVersion := reader.findScope(version, tenantID)
	if found == nil {
		return span.Scope{Version: version, IsUnknown: true}, reader.readWork, nil
	}
	scope, work := s.NarrowScope(convertScope(found, version, departureVersion), nil)
	return scope, reader.readWork + work, nil
}

// ResolveTenantScope returns what must be applied for a tenant's changes up to lastVersion to be enforced.
func (s *State) ResolveTenantScope(actor Actor, tenantName string, lastVersion uint64) (span.Scope, Work, error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return span.Scope{}, 0, err
	}
	stored := &storedpb.Scope{}
	s.addEarlierVersions(stored, tenant.ID, min(tenant.Version, lastVersion))
	scope, work := s.NarrowScope(convertScope(stored, min(s.Version(), lastVersion), 0), nil)
	return scope, work, nil
}

// NarrowScope returns scope with each of its earlier versions lowered to a change of that network. cache may be nil.
func (s *State) NarrowScope(scope span.Scope, cache *NarrowingCache) (span.Scope, Work) {
	reader := scopeReader{State: s, cache: cache}
	scope.EarlierVersions = slices.Clone(scope.EarlierVersions)
	reader.narrowEarlierVersions(scope.EarlierVersions)
	return scope, reader.readWork + workPerStep*Work(scope.CountDependencies())
}

// convertScope modifies stored.
func convertScope(stored *storedpb.Scope, version, departureVersion uint64) span.Scope {
	return span.Scope{
		Version: version, NetworkIDs: collection.SortUnique(stored.GetNetworkIds()), DepartureVersion: departureVersion,
		EarlierVersions: collection.MapSlice(stored.GetEarlierVersions(), func(earlier *storedpb.NetworkVersion) span.NetworkVersion {
			return span.NetworkVersion{NetworkID: earlier.NetworkId, Version: earlier.Version}
		}),
	}
}

// findScope returns the scope of version for one tenant. With tenantID 0 it returns the whole scope, or nil if that is unknown.
func (r *scopeReader) findScope(version, tenantID uint64) (scope *storedpb.Scope, departureVersion uint64) {
	var entry *storedpb.HistoryEntry
	record, exists := r.findScopeRecord(version, tenantID, r.stored)
	if tenantID == 0 && !r.HasLevel(Level4) && version <= r.GetWindowStart() {
		r.readWork += workPerSkippedRecord * Work(len(r.tenantsByID))
	}
	if exists {
		entry = r.decodeScopes(record, tenantID)
	}
	if tenantID == 0 {
		scope, departureVersion = history.GetWholeScope(entry), entry.GetDepartureVersion()
	} else if scope = history.FindPart(entry, tenantID).GetScope(); scope == nil && version <= r.getLastLevel1Version() {
		scope = entry.GetWholeScope()
	}
	switch {
	case scope == nil && tenantID != 0:
		scope = &storedpb.Scope{}
		r.addEarlierVersions(scope, tenantID, version)
	case scope == nil || entry.HasPeeringRequestScopes:
	case tenantID == 0 && entry.IsPartial && version <= r.getScopeHistory().GetExpiredVersion():
		scope = nil // An expired fragment may have had a peering_delete.
	default:
		r.addPeeringDeletions(scope, record, tenantID)
	}
	return scope, departureVersion
}

// decodeScopes returns an entry without its summaries. If tenantID is not 0, the parts of other tenants may be missing.
func (r *scopeReader) decodeScopes(record history.Record, tenantID uint64) *storedpb.HistoryEntry {
	record = record.SelectScopeFields(tenantID)
	r.readWork += workPerDecodedRecord + workPerHistoryByte*Work(len(record.Data))
	return r.getScopeHistory().DecodeRecord(record)
}
