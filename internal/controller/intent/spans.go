package intent

import (
	"iter"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
)

// restoreNetworkID is a pseudo-network that every version names. A restore makes every host leave its
// span, which stands for the unknown segments that the host received in discarded versions.
const restoreNetworkID = 0

// GetSpan returns the intervals of a network, which are valid until the state changes.
func (s *State) GetSpan(networkID uint64) span.Span { return s.spans.Get(networkID) }

// SpanHosts iterates, in id order, over the hosts with a port in the network or in one of its peers.
func (s *State) SpanHosts(networkID uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, member := range s.GetSpan(networkID).Members {
			if !yield(member.HostID) {
				return
			}
		}
	}
}

// GetSpanSize returns the number of hosts that SpanHosts yields.
func (s *State) GetSpanSize(networkID uint64) int { return len(s.GetSpan(networkID).Members) }

// HasPortOnHost reports whether any port is bound to the host, in constant time.
func (s *State) HasPortOnHost(hostID uint64) bool { return len(s.spans.GetBoundNetworkIDs(hostID)) > 0 }

// HostNetworks iterates, in id order, over the networks whose span contains the host.
func (s *State) HostNetworks(hostID uint64) iter.Seq[uint64] {
	networkIDs := slices.Clone(s.spans.GetBoundNetworkIDs(hostID))
	for _, networkID := range networkIDs {
		networkIDs = slices.AppendSeq(networkIDs, s.PeerIDs(networkID))
	}
	return slices.Values(collection.SortUnique(networkIDs))
}

func (s *State) hasHost(hostID uint64) bool { return s.hostsByID[hostID] != nil }

// ListDepartures returns, for each host with closed intervals, the last version at which it left a span.
func (s *State) ListDepartures() []Requirement {
	var departures []Requirement
	for hostID, version := range s.spans.IterateDepartures() {
		if s.hasHost(hostID) {
			departures = append(departures, Requirement{HostID: hostID, Version: version})
		}
	}
	return span.MergeRequirements(departures)
}

// A Prune reports applied versions, so that the state can delete acknowledged closed intervals.
type Prune struct {
	// FloorVersion has been applied by every host that is not in LaggingHosts.
	FloorVersion uint64 `json:"floor_version"`
	// LaggingHosts maps a host id to its applied version, which is 0 if unknown.
	LaggingHosts map[uint64]uint64 `json:"lagging_hosts"`
}

func (s *State) pruneIntervals(prune *Prune) {
	getAppliedVersion := func(hostID uint64) uint64 {
		if !s.hasHost(hostID) {
			return span.OpenEnd
		}
		if version, isLagging := prune.LaggingHosts[hostID]; isLagging {
			return version
		}
		return prune.FloorVersion
	}
	for _, networkID := range s.spans.Prune(getAppliedVersion) {
		s.pruneDeletedNetwork(networkID)
	}
}
