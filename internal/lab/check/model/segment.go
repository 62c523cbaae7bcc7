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

	Gateways []Binding
	Pools    []netip.Prefix
	Mappings []Mapping
}

// A Binding is the host to which packets are tunneled.
type Binding struct {
	Host   int
	Fenced bool
}

// A Mapping is a gateway's entry for a whole public address, or for the block of one port.
type Mapping struct {
	Address netip.Addr
	IsBlock bool
	PortID  uint64 // 0, like Binding, if the entry has no target.
	Binding
}

// A SegmentPort is the forwarding entry of one port.
type SegmentPort struct {
	ID     uint64
	MAC    [6]byte
	IP     netip.Addr
	Host   int
	Fenced bool
	Groups []string

	IsBlocked          bool
	PublicIP, SharedIP netip.Addr
}

// BuildSegment compiles network at version from scratch.
func (m *Model) BuildSegment(version uint64, network *Network) Segment {
	switch network {
	case m.GatewayList:
		return m.buildGatewayList(version)
	case m.GatewayTable:
		return m.buildGatewayTable(version)
	}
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
			PublicIP: state.PublicIP.getAddress(), SharedIP: state.SharedIP.getAddress(), IsBlocked: state.IsBlocked,
		})
	}
	for _, rule := range rules {
		segment.Rules = append(segment.Rules, rule.Rule)
	}
	segment.addRouting(version, network)
	return segment
}

func (m *Model) buildGatewayList(version uint64) (segment Segment) {
	for _, host := range m.GatewayTable.ListSpan(version) {
		segment.Gateways = append(segment.Gateways, Binding{host, m.GetHostState(version, host).Fenced})
	}
	return segment
}

func (m *Model) buildGatewayTable(version uint64) Segment {
	segment := Segment{Pools: m.pools.getValue(version)}
	for _, allocation := range m.allocations.listValues(version) {
		if !allocation.isReleased.getValue(version) && !allocation.targets.getValue(version).port.IsActive(version) {
			segment.Mappings = append(segment.Mappings, Mapping{Address: allocation.Address})
		}
	}
	for _, port := range m.ListPorts(version) {
		if state := port.GetState(version); state.GetAllocation() != nil && !state.IsBlocked {
			binding := Binding{state.Host, m.GetHostState(version, state.Host).Fenced}
			segment.Mappings = append(segment.Mappings, Mapping{state.GetAllocation().Address, state.SharedIP != nil, port.ID, binding})
		}
	}
	return segment
}

// CountEntries returns the number of entries in the segment of n at version.
func (n *Network) CountEntries(version uint64) int {
	return 1 + len(n.ListPeers(version)) + len(n.ListPorts(version)) + len(n.ListRules(version)) + len(n.ListRoutes(version)) + len(n.ListVirtualIPs(version))
}

// An entryKey identifies an entry within its segment.
type entryKey struct {
	kind byte
	name string // Of a rule, the CIDR of a peer or pool, or the address of a mapping.
	id   uint64 // Of a port, or the index of a gateway.
}

// hashEntries yields the key of each entry of s, and a hash of its key and contents.
func (s Segment) hashEntries(yield func(entryKey, uint64)) {
	var buffer []byte
	addEntry := func(key entryKey, numbers []uint64, texts ...string) {
		buffer = binary.AppendUvarint(append(buffer[:0], key.kind), key.id)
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
		texts := append(NormalizeGroups(port.Groups), string(port.MAC[:]), port.IP.String(), port.PublicIP.String(), port.SharedIP.String())
		addEntry(entryKey{kind: 'p', id: port.ID}, []uint64{uint64(port.Host), encodeBool(port.Fenced), encodeBool(port.IsBlocked)}, texts...)
	}
	for _, gateway := range s.Gateways {
		addEntry(entryKey{kind: 'g', id: uint64(gateway.Host)}, []uint64{encodeBool(gateway.Fenced)})
	}
	for _, cidr := range s.Pools {
		addEntry(entryKey{kind: 'o', name: cidr.String()}, nil)
	}
	for _, m := range s.Mappings {
		addEntry(entryKey{kind: 'm', name: m.Address.String(), id: m.PortID}, []uint64{encodeBool(m.IsBlock), uint64(m.Host), encodeBool(m.Fenced)})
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
	summary := history.SegmentSummary{CIDR: s.CIDR.String()}
	s.hashEntries(func(_ entryKey, hash uint64) {
		summary.EntryCount, summary.Digest = summary.EntryCount+1, summary.Digest+hash
	})
	return summary
}

// NormalizeGroups returns groups as a sorted set.
func NormalizeGroups(groups []string) []string {
	groups = slices.Clone(groups)
	slices.Sort(groups)
	return slices.Compact(groups)
}
