package intent

import (
	"cmp"
	"slices"

	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A Requirement states that a host is pending until it has applied Version.
type Requirement struct{ HostID, Version uint64 }

// ListRequirements returns, in host id order, what must be applied for version to be enforced. If the
// version is older than the history, its networks are unknown and every host that existed is listed.
func (s *State) ListRequirements(version uint64) ([]Requirement, error) {
	return s.ListVersionRequirements(SystemActor, version)
}

// ListVersionRequirements is ListRequirements for the part of version that concerns viewer. For a tenant token that is
// its own networks, so that its answer does not depend on the hosts of others. It does not authorize the read.
func (s *State) ListVersionRequirements(viewer Actor, version uint64) ([]Requirement, error) {
	if err := s.checkVersionExists(version); err != nil {
		return nil, err
	}
	entry := s.history.findEntry(version, viewer.TenantID)
	if viewer.isTenant() && s.tenantsByID[viewer.TenantID] != nil {
		scope := findPart(entry, viewer.TenantID).GetScope()
		if scope == nil && version <= s.getLastLevel1Version() {
			scope = entry.GetWholeScope()
		}
		if scope == nil {
			scope = &storedpb.Scope{}
			s.addEarlierVersions(scope, viewer.TenantID, version)
		}
		return mergeRequirements(s.listScopeRequirements(scope, version)), nil
	}
	if scope := getWholeScope(entry); scope != nil {
		return mergeRequirements(append(s.listScopeRequirements(scope, version), s.listEarlierHolders(entry.DepartureVersion)...)), nil
	}
	var requirements []Requirement
	for host := range s.Hosts() {
		if host.CreatedVersion <= version {
			requirements = append(requirements, Requirement{host.ID, version})
		}
	}
	return requirements, nil
}

// ListTenantRequirements returns, in host id order, what must be applied for all of a tenant's changes so far to be enforced.
func (s *State) ListTenantRequirements(actor Actor, tenantName string) ([]Requirement, error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return nil, err
	}
	scope := &storedpb.Scope{}
	s.addEarlierVersions(scope, tenant.ID, tenant.Version)
	return mergeRequirements(s.listScopeRequirements(scope, s.Version())), nil
}

// getWholeScope returns the union of the scopes of a version, or nil if entry is nil or does not determine it.
func getWholeScope(entry *storedpb.HistoryEntry) *storedpb.Scope {
	if entry == nil || entry.IsPartial {
		return entry.GetWholeScope()
	}
	scope := &storedpb.Scope{}
	for _, part := range entry.Parts {
		scope.NetworkIds = append(scope.NetworkIds, part.Scope.GetNetworkIds()...)
		scope.EarlierVersions = append(scope.EarlierVersions, part.Scope.GetEarlierVersions()...)
	}
	return scope
}

// listScopeRequirements may list a host several times. It reorders scope.NetworkIds.
func (s *State) listScopeRequirements(scope *storedpb.Scope, version uint64) []Requirement {
	requirements := s.appendSpanRequirements(nil, restoreNetworkID, version)
	for _, networkID := range sortUnique(scope.NetworkIds) {
		requirements = s.appendSpanRequirements(requirements, networkID, version)
	}
	for _, earlier := range scope.EarlierVersions {
		requirements = s.appendSpanRequirements(requirements, earlier.NetworkId, earlier.Version)
	}
	return requirements
}

// appendSpanRequirements appends the hosts that may hold the network's segment in a state before version.
func (s *State) appendSpanRequirements(requirements []Requirement, networkID, version uint64) []Requirement {
	members := s.spans.getMembers(networkID)
	requirements = slices.Grow(requirements, len(members))
	for _, member := range members {
		if member.joinedAt <= version {
			requirements = append(requirements, Requirement{member.hostID, version})
		}
	}
	for _, interval := range s.spans.getClosedIntervals(networkID) {
		if interval.JoinedAt <= version && s.hostsByID[interval.HostID] != nil {
			requirements = append(requirements, Requirement{interval.HostID, min(version, interval.LeftAt)})
		}
	}
	return requirements
}

// listEarlierHolders requires version of every host that may hold any segment in an earlier state. The other hosts
// have no port entry from before version.
func (s *State) listEarlierHolders(version uint64) (requirements []Requirement) {
	if version == 0 {
		return nil
	}
	versionsByHost := map[uint64]uint64{}
	for _, span := range s.spans.byNetwork {
		for _, member := range span.members {
			if member.joinedAt < version {
				versionsByHost[member.hostID] = version
			}
		}
		for _, interval := range span.closed {
			if interval.JoinedAt < version {
				versionsByHost[interval.HostID] = max(versionsByHost[interval.HostID], min(version, interval.LeftAt))
			}
		}
	}
	for host := range s.Hosts() {
		if required := versionsByHost[host.ID]; required != 0 {
			requirements = append(requirements, Requirement{host.ID, required})
		}
	}
	return requirements
}

// mergeRequirements sorts by host and keeps the highest version of each host.
func mergeRequirements(requirements []Requirement) []Requirement {
	slices.SortFunc(requirements, func(a, b Requirement) int {
		return cmp.Or(cmp.Compare(a.HostID, b.HostID), cmp.Compare(b.Version, a.Version))
	})
	return slices.CompactFunc(requirements, func(a, b Requirement) bool { return a.HostID == b.HostID })
}
