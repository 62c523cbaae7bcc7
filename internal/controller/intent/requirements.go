package intent

import (
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// ListRequirements returns, in host id order, what must be applied for version to be enforced. If the
// version is older than the history, its networks are unknown and every host that existed is listed.
func (s *State) ListRequirements(version uint64) ([]Requirement, error) {
	return s.ListVersionRequirements(SystemActor, version)
}

// ListVersionRequirements is ListRequirements for the part of version that concerns viewer. For a tenant token that is
// its own networks, so that its answer does not depend on the hosts of others. It does not authorize the read.
func (s *State) ListVersionRequirements(viewer Actor, version uint64) ([]Requirement, error) {
	requirements, _, err := s.MeasureVersionRequirements(viewer, version)
	return requirements, err
}

// A requirementReader counts the work of one read, which must not write to the State.
type requirementReader struct {
	*State
	readWork Work
	cache    *NarrowingCache // May be nil.
}

// MeasureVersionRequirements is ListVersionRequirements that also returns its work.
func (s *State) MeasureVersionRequirements(viewer Actor, version uint64) (requirements []Requirement, work Work, err error) {
	if err := s.checkVersionExists(version); err != nil {
		return nil, 0, err
	}
	var tenantID uint64
	if viewer.IsTenant() && s.tenantsByID[viewer.TenantID] != nil {
		tenantID = viewer.TenantID
	}
	reader := requirementReader{State: s}
	if scope, departureVersion := reader.findScope(version, tenantID); scope != nil {
		requirements = reader.listScopeRequirements(scope, version, departureVersion)
		return requirements, reader.readWork, nil
	}
	for host := range s.Hosts() {
		if host.CreatedVersion <= version {
			requirements = append(requirements, Requirement{HostID: host.ID, Version: version})
		}
	}
	return requirements, reader.readWork + workPerArrayElement*Work(s.hosts.Len()), nil
}

// findScope returns the scope of version for one tenant. With TenantID 0 it returns the whole scope, or nil if that is unknown.
func (r *requirementReader) findScope(version, tenantID uint64) (scope *storedpb.Scope, departureVersion uint64) {
	record, _ := r.history.FindRecord(version, tenantID)
	return r.readScope(record, version, tenantID)
}

// readScope is findScope for the first retained record from version on.
func (r *requirementReader) readScope(record history.Record, version, tenantID uint64) (scope *storedpb.Scope, departureVersion uint64) {
	var entry *storedpb.HistoryEntry
	if version != 0 && record.Version == version {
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
	case tenantID == 0 && entry.IsPartial && version <= r.history.GetExpiredVersion():
		scope = nil // An expired fragment may have had a peering_delete.
	default:
		r.addPeeringDeletions(scope, record, tenantID)
	}
	return scope, departureVersion
}

// decodeScopes returns an entry without its summaries. If TenantID is not 0, the parts of other tenants may be missing.
func (r *requirementReader) decodeScopes(record history.Record, tenantID uint64) *storedpb.HistoryEntry {
	record = record.SelectScopeFields(tenantID)
	r.readWork += workPerDecodedRecord + workPerHistoryByte*Work(len(record.Data))
	return r.history.DecodeRecord(record)
}

// ListTenantRequirements returns, in host id order, what must be applied for all of a tenant's changes so far to be enforced.
func (s *State) ListTenantRequirements(actor Actor, tenantName string) ([]Requirement, error) {
	requirements, _, err := s.MeasureTenantRequirements(actor, tenantName, s.Version())
	return requirements, err
}

// MeasureTenantRequirements is ListTenantRequirements for the changes up to lastVersion. It also returns its work.
func (s *State) MeasureTenantRequirements(actor Actor, tenantName string, lastVersion uint64) ([]Requirement, Work, error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return nil, 0, err
	}
	reader, scope := requirementReader{State: s}, &storedpb.Scope{}
	s.addEarlierVersions(scope, tenant.ID, min(tenant.Version, lastVersion))
	requirements := reader.listScopeRequirements(scope, min(s.Version(), lastVersion), 0)
	return requirements, reader.readWork, nil
}

// listScopeRequirements modifies scope.
func (r *requirementReader) listScopeRequirements(scope *storedpb.Scope, version, departureVersion uint64) []Requirement {
	var set span.RequirementSet
	set.AddEarlierHolders(&r.spans, departureVersion, r.hasHost)
	r.addSpanRequirements(&set, restoreNetworkID, version)
	for _, networkID := range collection.SortUnique(scope.NetworkIds) {
		r.addSpanRequirements(&set, networkID, version)
	}
	r.narrowEarlierVersions(scope.EarlierVersions)
	for _, earlier := range scope.EarlierVersions {
		r.addSpanRequirements(&set, earlier.NetworkId, earlier.Version)
	}
	r.readWork += workPerStep * Work(len(scope.NetworkIds)+len(scope.EarlierVersions))
	return set.List()
}

// addSpanRequirements adds the hosts that may hold the network's segment in a state before version.
func (r *requirementReader) addSpanRequirements(set *span.RequirementSet, networkID, version uint64) {
	intervals := r.GetSpan(networkID)
	r.readWork += workPerArrayElement * Work(intervals.CountIntervals())
	set.AddSpan(intervals, version, r.hasHost)
}
