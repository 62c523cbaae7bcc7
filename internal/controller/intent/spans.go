package intent

import (
	"iter"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
)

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

// HostNetworks iterates, in id order, over the networks and the provider's segments whose span contains the host.
func (s *State) HostNetworks(hostID uint64) iter.Seq[uint64] {
	networkIDs := slices.Clone(s.spans.GetBoundNetworkIDs(hostID))
	for _, networkID := range networkIDs {
		networkIDs = slices.AppendSeq(networkIDs, s.PeerIDs(networkID))
	}
	return slices.Values(s.appendProviderSegments(collection.SortUnique(networkIDs), hostID))
}

func (s *State) hasHost(hostID uint64) bool { return s.hostsByID[hostID] != nil }

// CopyDepartures returns, by host id, the last version at which each host with closed intervals left a span. It can have removed hosts.
func (s *State) CopyDepartures() map[uint64]uint64 { return s.spans.CopyDepartures() }

// CountClosedIntervals reads every span that has one.
func (s *State) CountClosedIntervals() int { return s.spans.CountClosedIntervals() }

// A Prune reports applied versions, so that the state can delete acknowledged closed intervals.
type Prune struct {
	// FloorVersion has been applied by every host that is not in LaggingHosts.
	FloorVersion uint64 `json:"floor_version"`
	// LaggingHosts maps a host id to its applied version, which is 0 if unknown.
	LaggingHosts map[uint64]uint64 `json:"lagging_hosts"`
}

// GetAppliedVersion returns the version up to which the closed intervals of a host are deleted.
func (p *Prune) GetAppliedVersion(hostID uint64) uint64 {
	if version, isLagging := p.LaggingHosts[hostID]; isLagging {
		return version
	}
	return p.FloorVersion
}

// CaptureSpans returns all spans, which later writes do not change. It needs exclusive access.
func (s *State) CaptureSpans() []span.Span { return s.spans.ShareAll() }

func (s *State) pruneIntervals(prune *Prune) {
	getAppliedVersion := func(hostID uint64) uint64 {
		if !s.hasHost(hostID) {
			return span.OpenEnd
		}
		return prune.GetAppliedVersion(hostID)
	}
	for _, networkID := range s.spans.Prune(getAppliedVersion) {
		s.pruneDeletedNetwork(networkID)
	}
}
