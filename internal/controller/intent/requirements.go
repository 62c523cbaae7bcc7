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
	if viewer.isTenant() && s.tenantsByID[viewer.TenantID] != nil {
		entry := s.history.findScopes(version, viewer.TenantID)
		scope := findPart(entry, viewer.TenantID).GetScope()
		if scope == nil && version <= s.getLastLevel1Version() {
			scope = entry.GetWholeScope()
		}
		if scope == nil {
			scope = &storedpb.Scope{}
			s.addEarlierVersions(scope, viewer.TenantID, version)
		}
		return s.listScopeRequirements(scope, version, 0), nil
	}
	entry := s.history.findScopes(version, 0)
	if scope := getWholeScope(entry); scope != nil {
		return s.listScopeRequirements(scope, version, entry.DepartureVersion), nil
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
	return s.listScopeRequirements(scope, s.Version(), 0), nil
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

// listScopeRequirements reorders scope.NetworkIds.
func (s *State) listScopeRequirements(scope *storedpb.Scope, version, departureVersion uint64) []Requirement {
	set := requirementSet{requirements: s.listEarlierHolders(departureVersion)}
	s.addSpanRequirements(&set, restoreNetworkID, version)
	for _, networkID := range sortUnique(scope.NetworkIds) {
		s.addSpanRequirements(&set, networkID, version)
	}
	for _, earlier := range scope.EarlierVersions {
		s.addSpanRequirements(&set, earlier.NetworkId, earlier.Version)
	}
	return mergeRequirements(set.requirements)
}

// A requirementSet takes memory in proportion to the hosts, however many spans they share.
type requirementSet struct {
	requirements []Requirement
	sortedCount  int // The length of the prefix that mergeRequirements has produced.
	nextIndex    int // Where the next host of an equal span is.
}

func (r *requirementSet) addRequirement(hostID, version uint64) {
	index, exists := r.nextIndex, r.nextIndex < r.sortedCount && r.requirements[r.nextIndex].HostID == hostID
	if !exists && r.sortedCount > 0 {
		compareHost := func(other Requirement, hostID uint64) int { return cmp.Compare(other.HostID, hostID) }
		index, exists = slices.BinarySearchFunc(r.requirements[:r.sortedCount], hostID, compareHost)
	}
	if exists {
		r.requirements[index].Version, r.nextIndex = max(r.requirements[index].Version, version), index+1
	} else {
		r.requirements = append(r.requirements, Requirement{hostID, version})
	}
}

// addSpanRequirements adds the hosts that may hold the network's segment in a state before version.
func (s *State) addSpanRequirements(set *requirementSet, networkID, version uint64) {
	span := s.spans.byNetwork[networkID]
	if span == nil {
		return
	}
	if len(set.requirements) > 2*set.sortedCount {
		set.requirements = mergeRequirements(set.requirements)
		set.sortedCount = len(set.requirements)
	}
	set.requirements = slices.Grow(set.requirements, len(span.members))
	for _, member := range span.members {
		if member.joinedAt <= version {
			set.addRequirement(member.hostID, version)
		}
	}
	for _, interval := range span.closed {
		if interval.JoinedAt <= version && s.hostsByID[interval.HostID] != nil {
			set.addRequirement(interval.HostID, min(version, interval.LeftAt))
		}
	}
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
