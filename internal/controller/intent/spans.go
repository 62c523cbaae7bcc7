package intent

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/tidwall/btree"
)

const (
	// openIntervalEnd is the LeftAt of a host that is still in the span.
	openIntervalEnd = math.MaxUint64
	// restoreNetworkID is a pseudo-network that every version names. A restore makes every host leave its
	// span, which stands for the unknown segments that the host received in discarded versions.
	restoreNetworkID = 0
)

type spanKey struct{ networkID, hostID uint64 }

// A spanInterval states that a host's table holds a network's segment in the versions from JoinedAt up
// to, but excluding, LeftAt. Its field names are part of the snapshot format.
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
	networksByHost map[uint64]map[uint64]struct{} // Index of open.
}

func newSpanSet() spanSet {
	options := btree.Options{NoLocks: true}
	return spanSet{
		open:           btree.NewBTreeGOptions(isIntervalLess, options),
		closed:         btree.NewBTreeGOptions(isIntervalLess, options),
		networksByHost: map[uint64]map[uint64]struct{}{},
	}
}

func (s *spanSet) addInterval(interval spanInterval) {
	if interval.LeftAt != openIntervalEnd {
		s.closed.Set(interval)
		return
	}
	s.open.Set(interval)
	if s.networksByHost[interval.HostID] == nil {
		s.networksByHost[interval.HostID] = map[uint64]struct{}{}
	}
	s.networksByHost[interval.HostID][interval.NetworkID] = struct{}{}
}

// setMembership opens or closes the interval of key at version, and reports whether that was a change.
func (s *spanSet) setMembership(key spanKey, isMember bool, version uint64) bool {
	networks := s.networksByHost[key.hostID]
	if _, wasMember := networks[key.networkID]; wasMember == isMember {
		return false
	}
	interval := spanInterval{NetworkID: key.networkID, HostID: key.hostID, JoinedAt: version, LeftAt: openIntervalEnd}
	if !isMember {
		interval, _ = s.open.Delete(interval)
		interval.LeftAt = version
		delete(networks, key.networkID)
		if len(networks) == 0 {
			delete(s.networksByHost, key.hostID)
		}
	}
	s.addInterval(interval)
	return true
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

// A Requirement states that a host is pending until it has applied Version.
type Requirement struct{ HostID, Version uint64 }

// ListRequirements returns, in host id order, what must be applied for version to be enforced. If the
// version is older than the history, its networks are unknown and every host that existed is listed.
func (s *State) ListRequirements(version uint64) ([]Requirement, error) {
	if err := s.checkVersionExists(version); err != nil {
		return nil, err
	}
	if record, retained := s.history.findRecord(version); retained {
		return s.listNetworkRequirements(record.listNetworkIDs(), version), nil
	}
	var requirements []Requirement
	for host := range s.Hosts() {
		if host.CreatedVersion <= version {
			requirements = append(requirements, Requirement{host.ID, version})
		}
	}
	return requirements, nil
}

func (s *State) listNetworkRequirements(networkIDs []uint64, version uint64) []Requirement {
	var requirements []Requirement
	for _, networkID := range append(networkIDs, restoreNetworkID) {
		requirements = slices.Grow(requirements, s.GetSpanSize(networkID))
		for interval := range iterateIntervals(s.spans.open, networkID) {
			if interval.JoinedAt <= version {
				requirements = append(requirements, Requirement{interval.HostID, version})
			}
		}
		for interval := range iterateIntervals(s.spans.closed, networkID) {
			if interval.JoinedAt <= version && s.hostsByID[interval.HostID] != nil {
				requirements = append(requirements, Requirement{interval.HostID, min(version, interval.LeftAt)})
			}
		}
	}
	return mergeRequirements(requirements)
}

// ListTenantRequirements returns, in host id order, what must be applied for all of a tenant's changes so far to be enforced.
func (s *State) ListTenantRequirements(actor Actor, tenantName string) ([]Requirement, error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return nil, err
	}
	var networkIDs []uint64
	for network := range iterateValues(&tenant.networks) {
		networkIDs = append(networkIDs, network.ID)
	}
	for interval := range s.spans.closed.Scan {
		if interval.NetworkID > tenant.ID && s.networksByID[interval.NetworkID] == nil {
			networkIDs = append(networkIDs, interval.NetworkID)
		}
	}
	return s.listNetworkRequirements(sortUnique(networkIDs), tenant.Version), nil
}

// ListDepartures returns, for each host with closed intervals, the last version at which it left a span.
func (s *State) ListDepartures() []Requirement {
	var departures []Requirement
	s.spans.closed.Scan(func(interval spanInterval) bool {
		if s.hostsByID[interval.HostID] != nil {
			departures = append(departures, Requirement{interval.HostID, interval.LeftAt})
		}
		return true
	})
	return mergeRequirements(departures)
}

// mergeRequirements sorts by host and keeps the highest version of each host.
func mergeRequirements(requirements []Requirement) []Requirement {
	slices.SortFunc(requirements, func(a, b Requirement) int {
		return cmp.Or(cmp.Compare(a.HostID, b.HostID), cmp.Compare(b.Version, a.Version))
	})
	return slices.CompactFunc(requirements, func(a, b Requirement) bool { return a.HostID == b.HostID })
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
		}
	}
}
