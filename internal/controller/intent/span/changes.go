package span

import (
	"cmp"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// A CountChange adds Increment to a count that relates a network to a host or to a peer.
type CountChange struct {
	NetworkID, TargetID uint64
	Increment           int32
}

// SumChanges sorts changes, merges those of each network and target in place, and drops those that sum to zero.
func SumChanges(changes []CountChange) []CountChange {
	slices.SortFunc(changes, func(a, b CountChange) int {
		if a.NetworkID != b.NetworkID {
			return cmp.Compare(a.NetworkID, b.NetworkID)
		}
		return cmp.Compare(a.TargetID, b.TargetID)
	})
	sums := changes[:0]
	for _, change := range changes {
		if last := len(sums) - 1; last >= 0 && sums[last].NetworkID == change.NetworkID && sums[last].TargetID == change.TargetID {
			sums[last].Increment += change.Increment
		} else {
			sums = append(sums, change)
		}
	}
	return slices.DeleteFunc(sums, func(sum CountChange) bool { return sum.Increment == 0 })
}

// A Change lists, in id order, the hosts that one version adds to a span or removes from it.
type Change struct {
	NetworkID                  uint64
	JoinedHostIDs, LeftHostIDs []uint64
}

// UpdateMembers applies, as version, the changes of one span's reference counts. They must be sorted by host, and not empty.
// mergesIntervals bounds the closed intervals of each host.
func (s *Set) UpdateMembers(changes []CountChange, version uint64, mergesIntervals bool) Change {
	span := s.getWritableSpan(changes[0].NetworkID)
	joined, left := make([]Member, 0, 4), make([]Interval, 0, 4)
	for index, change := range changes {
		member := span.FindMember(change.TargetID)
		if member == nil {
			joined = append(slices.Grow(joined, len(changes)-index), Member{HostID: change.TargetID, JoinedAt: version, referenceCount: change.Increment})
			s.changes.recordAddition(Interval{span.NetworkID, change.TargetID, version, OpenEnd})
			continue
		}
		member.referenceCount += change.Increment
		if member.referenceCount == 0 {
			left = append(slices.Grow(left, len(changes)-index), Interval{span.NetworkID, member.HostID, member.JoinedAt, version})
			s.changes.recordRemoval(member.toInterval(span.NetworkID))
		}
	}
	span.Members = collection.InsertSorted(span.Members, joined, compareMembers)
	if len(left) > 0 {
		span.Members = collection.ShrinkSlice(slices.DeleteFunc(span.Members, func(member Member) bool { return member.referenceCount == 0 }))
		s.addClosedIntervals(span, left...)
		if mergesIntervals {
			span.mergeExcessIntervals(&s.changes)
		}
	}
	return Change{
		NetworkID:     span.NetworkID,
		JoinedHostIDs: collection.MapSlice(joined, func(member Member) uint64 { return member.HostID }),
		LeftHostIDs:   collection.MapSlice(left, func(interval Interval) uint64 { return interval.HostID }),
	}
}

// AddPortCount is the part of AddPorts that does not index the host. It returns whether the host now has a port of the network.
func (s *Set) AddPortCount(change CountChange) (isBound bool) {
	member := s.getWritableSpan(change.NetworkID).FindMember(change.TargetID)
	if member != nil {
		member.PortCount += change.Increment
	}
	return member != nil && member.PortCount > 0
}

// SetBoundNetworkIDs completes all calls of AddPortCount for a host. It may run concurrently with those, and with UpdateMembers.
func (s *Set) SetBoundNetworkIDs(hostID uint64, networkIDs []uint64) {
	if len(networkIDs) > 0 {
		s.networksByHost[hostID] = networkIDs
	}
}

// AddPorts applies the change of a binding. It must follow UpdateMembers.
func (s *Set) AddPorts(change CountChange) {
	networkIDs := s.networksByHost[change.TargetID]
	index, wasBound := slices.BinarySearch(networkIDs, change.NetworkID)
	switch isBound := s.AddPortCount(change); {
	case isBound == wasBound:
	case isBound:
		s.networksByHost[change.TargetID] = slices.Insert(networkIDs, index, change.NetworkID)
	case len(networkIDs) == 1:
		delete(s.networksByHost, change.TargetID)
	default:
		s.networksByHost[change.TargetID] = slices.Delete(networkIDs, index, index+1)
	}
}

// Install has the effect of the calls of UpdateMembers that returned changes on prepared. Those must have had the
// highest uint64 as their version, which Install replaces.
func (s *Set) Install(prepared *Set, changes []Change, version uint64) {
	for _, change := range changes {
		span := prepared.byNetwork[change.NetworkID]
		for index := range span.Members {
			span.Members[index].JoinedAt = min(span.Members[index].JoinedAt, version)
		}
		for index := range span.Closed {
			span.Closed[index].LeftAt = min(span.Closed[index].LeftAt, version)
		}
		s.recordReplacement(*span)
		s.byNetwork[span.NetworkID], span.captureCount = span, s.captureCount
		if len(span.Closed) > 0 {
			s.withClosedIntervals[span.NetworkID] = span
		}
	}
	for hostID := range prepared.departuresByHost {
		s.recordDeparture(hostID, version)
	}
}
