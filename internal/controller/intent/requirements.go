package intent

import (
	"norvale.example/fabric/internal/controller/intent/span"
)

// ListRequirements returns, in host id order, what scope requires of each host. It reads every span of scope, so a replica uses
// package enforcement/pending instead, whose tests compare it with this definition.
func (s *State) ListRequirements(scope span.Scope) []Requirement {
	var set span.RequirementSet
	if scope.IsUnknown {
		for host := range s.Hosts() {
			if host.CreatedVersion <= scope.Version {
				set.Add(host.ID, scope.Version)
			}
		}
	}
	set.AddEarlierHolders(&s.spans, scope.DepartureVersion, s.hasHost)
	set.AddSpan(s.GetSpan(span.UnknownTableNetworkID), scope.Version, s.hasHost)
	for _, networkID := range scope.NetworkIDs {
		set.AddSpan(s.GetSpan(networkID), scope.Version, s.hasHost)
	}
	for _, earlier := range scope.EarlierVersions {
		set.AddSpan(s.GetSpan(earlier.NetworkID), earlier.Version, s.hasHost)
	}
	return set.List()
}
