package model

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
)

// A Segment is the installed form of one network. The lab builds it both from the model and from a
// switch's table dump, and compares the summaries. The order of all slices is irrelevant.
type Segment struct {
	CIDR       netip.Prefix
	PeerCIDRs  []netip.Prefix
	Ports      []SegmentPort
	Rules      []client.Rule // Network, ID and Version are ignored.
	VirtualIPs []SegmentVirtualIP
	Routes     []SegmentRoute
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
	return m.buildSegment(version, network, network.ListPorts(version), network.ListRules(version))
}

// BuildPartialSegment is BuildSegment without the ports and rules that keys lacks.
func (m *Model) BuildPartialSegment(version uint64, network *Network, keys map[Key]bool) Segment {
	var ports []*Port
	for key := range keys {
		if key.Kind == history.KindPort && key.Tenant == network.Tenant {
			if port := network.ports.getValue(version, key.Name); port != nil {
				ports = append(ports, port)
			}
		}
	}
	return m.buildSegment(version, network, ports, slices.DeleteFunc(slices.Clone(network.ListRules(version)), func(rule *Rule) bool {
		return !keys[Key{history.KindRule, network.Tenant, rule.Name}]
	}))
}

func (m *Model) buildSegment(version uint64, network *Network, ports []*Port, rules []*Rule) Segment {
	segment := Segment{CIDR: network.CIDR, Ports: make([]SegmentPort, 0, len(ports)), Rules: make([]client.Rule, 0, len(rules))}
	for _, peer := range network.ListPeers(version) {
		segment.PeerCIDRs = append(segment.PeerCIDRs, peer.CIDR)
	}
	for _, port := range ports {
		state := port.GetState(version)
		segment.Ports = append(segment.Ports, SegmentPort{
			ID: port.ID, MAC: port.MAC, IP: port.IP, Host: state.Host, Fenced: m.GetHostState(version, state.Host).Fenced, Groups: state.Groups,
		})
	}
	for _, rule := range rules {
		segment.Rules = append(segment.Rules, rule.Rule)
	}
	segment.addRouting(version, network)
	return segment
}

// CountEntries returns the number of entries in the segment of n at version.
func (n *Network) CountEntries(version uint64) int {
	return 1 + len(n.ListPeers(version)) + len(n.ListPorts(version)) + len(n.ListRules(version)) + len(n.ListRoutes(version)) + len(n.ListVirtualIPs(version))
}

// An entryKey identifies an entry within its segment.
type entryKey struct {
	kind   byte
	name   string // Of a rule, or the CIDR of a peer.
	portID uint64
}

// hashEntries yields the key of each entry of s, and a hash of its key and contents.
func (s Segment) hashEntries(yield func(entryKey, uint64)) {
	var buffer []byte
	addEntry := func(key entryKey, numbers []uint64, texts ...string) {
		buffer = binary.AppendUvarint(append(buffer[:0], key.kind), key.portID)
		for _, number := range numbers {
			buffer = binary.AppendUvarint(buffer, number)
		}
		for _, text := range texts {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
		}
		buffer = append(buffer, key.name...)
		yield(key, xxh3.Hash(buffer))
	}
	addEntry(entryKey{kind: 'n'}, nil, s.CIDR.String())
	for _, cidr := range s.PeerCIDRs {
		addEntry(entryKey{kind: 'e', name: cidr.String()}, nil)
	}
	for _, port := range s.Ports {
		texts := append(NormalizeGroups(port.Groups), string(port.MAC[:]), port.IP.String())
		addEntry(entryKey{kind: 'p', portID: port.ID}, []uint64{uint64(port.Host), encodeBool(port.Fenced)}, texts...)
	}
	for _, text := range s.Rules {
		key := entryKey{kind: 'r', name: text.Name}
		m, err := parseMatch(text)
		if err != nil {
			addEntry(key, nil, err.Error()) // Differs from every rule of the model.
			continue
		}
		numbers := []uint64{encodeBool(m.IsIngress), encodeBool(m.IsAllow), uint64(m.Priority), uint64(m.Protocol), uint64(m.PortMin), uint64(m.PortMax)}
		numbers = append(numbers, uint64(m.ICMPType), uint64(m.ICMPCode), encodeBool(m.IsInternalOnly))
		addEntry(key, numbers, m.TargetGroup, m.RemoteGroup, m.RemoteCIDR.String())
	}
	s.hashRouting(addEntry)
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// CountDifferences returns the number of entries that only one of s and other has, or that have different contents.
func (s Segment) CountDifferences(other Segment) (count int) {
	differences := map[entryKey]uint64{}
	s.hashEntries(func(key entryKey, hash uint64) { differences[key] += hash })
	other.hashEntries(func(key entryKey, hash uint64) { differences[key] -= hash })
	for _, difference := range differences {
		if difference != 0 {
			count++
		}
	}
	return count
}

// Summarize returns a value that is equal for equal segments.
func (s Segment) Summarize() history.SegmentSummary {
	summary := history.SegmentSummary{CIDR: s.CIDR.String(), EntryCount: 1 + len(s.PeerCIDRs) + len(s.Ports) + len(s.Rules) + len(s.Routes) + len(s.VirtualIPs)}
	s.hashEntries(func(_ entryKey, hash uint64) { summary.Digest += hash })
	return summary
}

// NormalizeGroups returns groups as a sorted set.
func NormalizeGroups(groups []string) []string {
	groups = slices.Clone(groups)
	slices.Sort(groups)
	return slices.Compact(groups)
}
