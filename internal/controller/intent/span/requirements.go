package span

import (
	"cmp"
	"slices"
)

// A Requirement states that a host is pending until it has applied Version.
type Requirement struct{ HostID, Version uint64 }

// MergeRequirements sorts by host and keeps the highest version of each host.
func MergeRequirements(requirements []Requirement) []Requirement {
	slices.SortFunc(requirements, func(a, b Requirement) int {
		return cmp.Or(cmp.Compare(a.HostID, b.HostID), cmp.Compare(b.Version, a.Version))
	})
	return slices.CompactFunc(requirements, func(a, b Requirement) bool { return a.HostID == b.HostID })
}

// A RequirementSet takes memory in proportion to the hosts, however many spans they share. The zero value is empty.
type RequirementSet struct {
	requirements []Requirement
	sortedCount  int // The length of the prefix that MergeRequirements has produced.
	nextIndex    int // Where the next host of an equal span is.
}

// Add requires version of a host, unless the set has a higher one.
func (r *RequirementSet) Add(hostID, version uint64) {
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

// AddSpan adds the hosts that may hold the span's segment in a state before version. A former member counts if isRegistered.
func (r *RequirementSet) AddSpan(span Span, version uint64, isRegistered func(hostID uint64) bool) {
	if span.CountIntervals() == 0 {
		return
	}
	if len(r.requirements) > 2*r.sortedCount {
		r.requirements = MergeRequirements(r.requirements)
		r.sortedCount = len(r.requirements)
	}
	r.requirements = slices.Grow(r.requirements, len(span.Members))
	for _, member := range span.Members {
		if member.JoinedAt <= version {
			r.Add(member.HostID, version)
		}
	}
	for _, interval := range span.Closed {
		if interval.JoinedAt <= version && isRegistered(interval.HostID) {
			r.Add(interval.HostID, min(version, interval.LeftAt))
		}
	}
}

// AddEarlierHolders requires version of every host that may hold any segment of spans in an earlier state. The other hosts
// have no port entry from before version.
func (r *RequirementSet) AddEarlierHolders(spans *Set, version uint64, isRegistered func(hostID uint64) bool) {
	if version == 0 {
		return
	}
	versionsByHost := map[uint64]uint64{}
	for _, span := range spans.byNetwork {
		for _, member := range span.Members {
			if member.JoinedAt < version {
				versionsByHost[member.HostID] = version
			}
		}
		for _, interval := range span.Closed {
			if interval.JoinedAt < version {
				versionsByHost[interval.HostID] = max(versionsByHost[interval.HostID], min(version, interval.LeftAt))
			}
		}
	}
	for hostID, required := range versionsByHost { // List sorts them.
		if isRegistered(hostID) {
			r.Add(hostID, required)
		}
	}
}

// List returns the requirements in host id order. The set must not be used afterwards.
func (r *RequirementSet) List() []Requirement { return MergeRequirements(r.requirements) }
