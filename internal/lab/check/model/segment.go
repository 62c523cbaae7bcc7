package model

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
)

// A Segment is the installed form of one network. The lab builds it both from the model and from a
// switch's table dump, and compares the summaries. The order of all slices is irrelevant.
type Segment struct {
	CIDR      netip.Prefix
	PeerCIDRs []netip.Prefix
	Ports     []SegmentPort
	Rules     []client.Rule // Network, ID and Version are ignored.
}

// A SegmentPort is the forwarding entry of one port.
type SegmentPort struct {
	ID     uint64
	MAC    [6]byte
	IP     netip.Addr
	Host   int
	Fenced bool
	Groups []string
}

// BuildSegment compiles network at version from scratch.
func (m *Model) BuildSegment(version uint64, network *Network) Segment {
	segment := Segment{CIDR: network.CIDR}
	for _, peer := range network.ListPeers(version) {
		segment.PeerCIDRs = append(segment.PeerCIDRs, peer.CIDR)
	}
	for _, port := range network.ListPorts(version) {
		state := port.GetState(version)
		segment.Ports = append(segment.Ports, SegmentPort{
			ID: port.ID, MAC: port.MAC, IP: port.IP, Host: state.Host, Fenced: m.GetHostState(version, state.Host).Fenced, Groups: state.Groups,
		})
	}
	for _, rule := range network.ListRules(version) {
		segment.Rules = append(segment.Rules, rule.Rule)
	}
	return segment
}

// HashEntries maps the key of each entry of s to a hash of its key and contents.
func (s Segment) HashEntries() map[string]uint64 {
	hashes := map[string]uint64{}
	addEntry := func(key string, contents ...any) {
		hashes[key] += xxh3.HashString(key + " " + fmt.Sprintln(contents...))
	}
	addEntry("network", s.CIDR)
	for _, cidr := range s.PeerCIDRs {
		addEntry("peer " + cidr.String())
	}
	for _, port := range s.Ports {
		addEntry(fmt.Sprint("port ", port.ID), string(port.MAC[:]), port.IP, port.Host, port.Fenced, NormalizeGroups(port.Groups))
	}
	for _, text := range s.Rules {
		if rule, err := ParseRule(text); err != nil {
			addEntry("rule "+text.Name, err) // Differs from every rule of the model.
		} else {
			m := &rule.Match
			addEntry("rule "+text.Name, m.IsIngress, m.IsAllow, m.Priority, m.TargetGroup, m.RemoteGroup, m.RemoteCIDR, m.Protocol, m.PortMin, m.PortMax)
		}
	}
	return hashes
}

// Summarize returns a value that is equal for equal segments.
func (s Segment) Summarize() history.SegmentSummary {
	summary := history.SegmentSummary{CIDR: s.CIDR.String(), EntryCount: 1 + len(s.PeerCIDRs) + len(s.Ports) + len(s.Rules)}
	for _, hash := range s.HashEntries() {
		summary.Digest += hash
	}
	return summary
}

// NormalizeGroups returns groups as a sorted set.
func NormalizeGroups(groups []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(groups)))
}
