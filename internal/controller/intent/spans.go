package intent

import (
	"iter"
	"maps"
	"math"

	"github.com/tidwall/btree"
)

const (
	// openIntervalEnd is the LeftAt of a host that is still in the span.
	openIntervalEnd = math.MaxUint64
	// restoreNetworkID is a pseudo-network that every version names. A restore makes every host leave its
	// span, which stands for the unknown segments that the host received in discarded versions.
	restoreNetworkID = 0
	// maxClosedIntervalCount bounds the closed intervals of one network and host, from Level2.
	maxClosedIntervalCount = 4
)

type spanKey struct{ networkID, hostID uint64 }

// A spanInterval states that a host's table holds a network's segment in the versions from JoinedAt up
// to, but excluding, LeftAt.
type spanInterval struct {
	NetworkID, HostID uint64
	JoinedAt, LeftAt  uint64
}

func isIntervalLess(a, b spanInterval) bool {
	if a.NetworkID != b.NetworkID {
		return a.NetworkID < b.NetworkID
	}
	if a.HostID != b.HostID {
		return a.HostID < b.HostID
	}
	return a.LeftAt < b.LeftAt
}

// A spanSet holds the committed spans. A closed interval stays until a Prune command states that its
// host has applied LeftAt, because until then the host may still forward by the segment.
type spanSet struct {
	open, closed   *btree.BTreeG[spanInterval]
	networksByHost idSets // Index of open.
}

func newSpanSet() spanSet {
	return spanSet{open: newTree(isIntervalLess), closed: newTree(isIntervalLess), networksByHost: idSets{}}
}

func (s *spanSet) addInterval(interval spanInterval) {
	if interval.LeftAt != openIntervalEnd {
		s.closed.Set(interval)
		return
	}
	s.open.Set(interval)
	s.networksByHost.add(interval.HostID, interval.NetworkID)
}

// setMembership opens or closes the interval of key at version, and reports whether that was a change.
func (s *spanSet) setMembership(key spanKey, isMember bool, version uint64) bool {
	if _, wasMember := s.networksByHost[key.hostID][key.networkID]; wasMember == isMember {
		return false
	}
	interval := spanInterval{NetworkID: key.networkID, HostID: key.hostID, JoinedAt: version, LeftAt: openIntervalEnd}
	if !isMember {
		interval, _ = s.open.Delete(interval)
		interval.LeftAt = version
		s.networksByHost.remove(key.hostID, key.networkID)
	}
	s.addInterval(interval)
	return true
}

// mergeExcessIntervals joins the two newest closed intervals of key if it has too many. That only raises the requirement
// of the versions between them, to a version below one that the host must apply anyway.
func (s *spanSet) mergeExcessIntervals(key spanKey) {
	intervals := make([]spanInterval, 0, maxClosedIntervalCount+1)
	last := spanInterval{NetworkID: key.networkID, HostID: key.hostID, LeftAt: openIntervalEnd}
	s.closed.Descend(last, func(interval spanInterval) bool {
		if interval.NetworkID != key.networkID || interval.HostID != key.hostID {
			return false
		}
		intervals = append(intervals, interval)
		return len(intervals) <= maxClosedIntervalCount
	})
	if len(intervals) > maxClosedIntervalCount {
		intervals[0].JoinedAt = intervals[1].JoinedAt
		s.closed.Set(intervals[0])
		s.closed.Delete(intervals[1])
	}
}

func iterateIntervals(tree *btree.BTreeG[spanInterval], networkID uint64) iter.Seq[spanInterval] {
	return func(yield func(spanInterval) bool) {
		tree.Ascend(spanInterval{NetworkID: networkID}, func(interval spanInterval) bool {
			return interval.NetworkID == networkID && yield(interval)
		})
	}
}

// SpanHosts iterates, in id order, over the hosts with a port in the network or in one of its peers.
func (s *State) SpanHosts(networkID uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for interval := range iterateIntervals(s.spans.open, networkID) {
			if !yield(interval.HostID) {
				return
			}
		}
	}
}

// GetSpanSize returns the number of hosts that SpanHosts yields.
func (s *State) GetSpanSize(networkID uint64) int {
	if network := s.networksByID[networkID]; network != nil {
		return len(network.spanCounts)
	}
	return 0
}

// HostNetworks iterates, in no particular order, over the networks whose span contains the host.
func (s *State) HostNetworks(hostID uint64) iter.Seq[uint64] {
	return maps.Keys(s.spans.networksByHost[hostID])
}

// A Prune reports applied versions, so that the state can delete acknowledged closed intervals.
type Prune struct {
	// FloorVersion has been applied by every host that is not in LaggingHosts.
	FloorVersion uint64 `json:"floor_version"`
	// LaggingHosts maps a host id to its applied version, which is 0 if unknown.
	LaggingHosts map[uint64]uint64 `json:"lagging_hosts"`
}

func (s *State) pruneIntervals(prune *Prune) {
	for _, interval := range s.spans.closed.Items() {
		appliedVersion, isLagging := prune.LaggingHosts[interval.HostID]
		if !isLagging {
			appliedVersion = prune.FloorVersion
		}
		if appliedVersion >= interval.LeftAt || s.hostsByID[interval.HostID] == nil {
			s.spans.closed.Delete(interval)
			s.pruneDeletedNetwork(interval.NetworkID)
		}
	}
}
