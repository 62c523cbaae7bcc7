// Package span records, for each network, which hosts hold its segment in which versions.
//
// Invariants:
//   - A host is a member of a span while the network or one of its peers has a port on the host.
//   - A closed interval stays until its host has applied LeftAt, because until then the host may still forward by the segment.
//   - The arrays of a shared Span are never written, so a snapshot or a fork reads them without a lock.
package span

import (
	"cmp"
	"math"
	"slices"
)

// OpenEnd is the LeftAt of a host that is still in the span.
const OpenEnd = math.MaxUint64

// MaxClosedIntervalCount bounds the closed intervals of one network and host, from feature level 2.
const MaxClosedIntervalCount = 4

// An Interval states that a host's table holds a network's segment in the versions from JoinedAt up
// to, but excluding, LeftAt.
type Interval struct {
	NetworkID, HostID uint64
	JoinedAt, LeftAt  uint64
}

func compareClosedIntervals(a, b Interval) int {
	if a.HostID != b.HostID {
		return cmp.Compare(a.HostID, b.HostID)
	}
	return cmp.Compare(a.LeftAt, b.LeftAt)
}

// A Member is an open interval.
type Member struct {
	HostID, JoinedAt uint64
	PortCount        int32 // Of the network's ports on the host.
	referenceCount   int32 // How many of the network and its peers have a port on the host.
}

func compareMembers(a, b Member) int { return cmp.Compare(a.HostID, b.HostID) }

// A Span holds the committed intervals of one network, in arrays without pointers. Only a Set modifies it.
type Span struct {
	NetworkID    uint64
	Members      []Member   // Ordered by host id.
	Closed       []Interval // Ordered by host id and LeftAt.
	isShared     bool       // A snapshot or a fork may refer to the arrays.
	captureCount uint32     // That of its Set when it was created.
}

// FindMember returns nil if the host is not a member.
func (s Span) FindMember(hostID uint64) *Member {
	if index, exists := slices.BinarySearchFunc(s.Members, Member{HostID: hostID}, compareMembers); exists {
		return &s.Members[index]
	}
	return nil
}

// GetClosedIntervals returns those of one host.
func (s Span) GetClosedIntervals(hostID uint64) []Interval {
	start, _ := slices.BinarySearchFunc(s.Closed, Interval{HostID: hostID}, compareClosedIntervals)
	end := start
	for end < len(s.Closed) && s.Closed[end].HostID == hostID {
		end++
	}
	return s.Closed[start:end]
}

// HasClosedInterval reports whether the host has left the span, and may still hold the segment.
func (s Span) HasClosedInterval(hostID uint64) bool { return len(s.GetClosedIntervals(hostID)) > 0 }

// CountIntervals returns the number of open and closed intervals.
func (s Span) CountIntervals() int { return len(s.Members) + len(s.Closed) }

// HasEqualIntervals also compares the counts of the members.
func (s Span) HasEqualIntervals(other Span) bool {
	return slices.Equal(s.Members, other.Members) && slices.Equal(s.Closed, other.Closed)
}

// cloneForWrite must precede a write to the arrays.
func (s *Span) cloneForWrite() {
	if s.isShared {
		s.Members, s.Closed, s.isShared = slices.Clone(s.Members), slices.Clone(s.Closed), false
	}
}

// mergeExcessIntervals joins the newest closed intervals of each host that has too many. That only raises the requirement
// of the versions between them, to a version below one that the host must apply anyway.
func (s *Span) mergeExcessIntervals(changes *changeTracker) {
	merged := s.Closed[:0]
	for _, interval := range s.Closed {
		if count := len(merged); count >= MaxClosedIntervalCount && merged[count-MaxClosedIntervalCount].HostID == interval.HostID {
			changes.recordRemoval(merged[count-1])
			changes.recordRemoval(interval)
			merged[count-1].LeftAt = interval.LeftAt
			changes.recordAddition(merged[count-1])
		} else {
			merged = append(merged, interval)
		}
	}
	s.Closed = merged
}
