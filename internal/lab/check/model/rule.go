package model

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
)

// ProtocolNumbers maps the protocol names of rules and workloads to IP protocol numbers.
var ProtocolNumbers = map[string]uint8{
	client.ProtocolICMP: history.ProtocolICMP,
	client.ProtocolTCP:  history.ProtocolTCP,
	client.ProtocolUDP:  history.ProtocolUDP,
	client.ProtocolGRE:  47,
	client.ProtocolESP:  50,
	client.ProtocolVRRP: 112,
	client.ProtocolSCTP: 132,
}

const (
	anyICMPValue    = -1
	icmpEchoReply   = 0
	icmpEchoRequest = 8
)

// A Rule is an immutable rule: the operation's text and its parsed meaning.
type Rule struct {
	client.Rule
	Match Match
	// remoteNetwork is the network that the operation's remote_network_name meant when it was applied, or nil.
	remoteNetwork *Network
}

// A Match is the canonical form of a rule without its names. Equal rules have equal Match values.
type Match struct {
	IsIngress, IsAllow       bool
	Priority                 int
	TargetGroup, RemoteGroup string       // Empty matches everything.
	RemoteCIDR               netip.Prefix // 0.0.0.0/0 if absent.
	Protocol                 uint8        // 0 matches everything.
	PortMin, PortMax         int
	ICMPType, ICMPCode       int // anyICMPValue if absent.
	// IsInternalOnly marks an ingress allow rule without remote_cidr, which admits no outside address.
	IsInternalOnly bool
}

// ParseRule returns the canonical form of rule.
func ParseRule(rule client.Rule) (*Rule, error) {
	match, err := parseMatch(rule)
	if err != nil {
		return nil, err
	}
	return &Rule{Rule: rule, Match: match}, nil
}

func parseMatch(rule client.Rule) (Match, error) {
	match := Match{
		IsIngress:   strings.EqualFold(rule.Direction, client.DirectionIngress),
		IsAllow:     strings.EqualFold(rule.Action, client.ActionAllow),
		Priority:    rule.Priority,
		TargetGroup: rule.TargetGroup,
		RemoteGroup: rule.RemoteGroup,
		RemoteCIDR:  netip.PrefixFrom(netip.IPv4Unspecified(), 0),
		Protocol:    ProtocolNumbers[strings.ToLower(rule.Protocol)],
		PortMax:     math.MaxUint16,
		ICMPType:    *cmp.Or(rule.ICMPType, new(anyICMPValue)),
		ICMPCode:    *cmp.Or(rule.ICMPCode, new(anyICMPValue)),
	}
	match.IsInternalOnly = match.IsIngress && match.IsAllow && rule.RemoteCIDR == ""
	if match.Protocol == 0 && rule.Protocol != "" {
		number, err := strconv.ParseUint(rule.Protocol, 10, 8)
		if err != nil {
			return match, fmt.Errorf("rule %q: protocol: %w", rule.Name, err)
		}
		match.Protocol = uint8(number)
	}
	if rule.PortMin != nil {
		match.PortMin = *rule.PortMin
	}
	if rule.PortMax != nil {
		match.PortMax = *rule.PortMax
	}
	if rule.RemoteCIDR != "" {
		prefix, err := netip.ParsePrefix(rule.RemoteCIDR)
		if err != nil {
			return match, fmt.Errorf("rule %q: remote_cidr: %w", rule.Name, err)
		}
		match.RemoteCIDR = prefix.Masked()
	}
	return match, nil
}

// IsAllowed reports whether version allows source to open a connection to destination: both exist,
// their networks are equal or peered, and the egress and ingress rules allow it.
func IsAllowed(version uint64, source, destination *Port, protocol uint8, destinationPort uint16) bool {
	if source == nil || destination == nil {
		return false
	}
	from, to := End{Port: source, IP: source.IP}, End{Port: destination, IP: destination.IP}
	return Packet{Source: from, Destination: to, Protocol: protocol, DestinationPort: destinationPort}.IsAllowed(version)
}

// An End is a port, and the address that it has in a packet.
type End struct {
	Port *Port
	IP   netip.Addr
	// IsOutside means that IP is routed through Port. It then has no group and no network.
	IsOutside bool
}

// A Packet is what the rules see. One of ICMP is an echo request or reply, with code 0.
type Packet struct {
	Source, Destination End
	Protocol            uint8
	DestinationPort     uint16
	IsEchoReply         bool
}

// IsAllowed is the function IsAllowed for any addresses of the ports.
func (p Packet) IsAllowed(version uint64) bool {
	source, destination := p.Source.Port, p.Destination.Port
	if !source.IsActive(version) || !destination.IsActive(version) {
		return false
	}
	if source.Network != destination.Network && !slices.Contains(source.Network.ListPeers(version), destination.Network) {
		return false
	}
	return p.evaluateRules(version, false, source, p.Destination) && p.evaluateRules(version, true, destination, p.Source)
}

// IsAllowedThroughGateway is IsAllowed for a packet of which one end has no Port and is outside. The other Port exists at version.
func (p Packet) IsAllowedThroughGateway(version uint64) bool {
	if p.Source.Port == nil {
		return p.evaluateRules(version, true, p.Destination.Port, p.Source)
	}
	return p.evaluateRules(version, false, p.Source.Port, p.Destination)
}

// evaluateRules reports whether the rules of target's network in one direction allow p.
func (p *Packet) evaluateRules(version uint64, isIngress bool, target *Port, remote End) bool {
	targetGroups := target.GetState(version).Groups
	var remoteNetwork *Network
	var remoteGroups []string
	if !remote.IsOutside {
		remoteNetwork, remoteGroups = remote.Port.Network, remote.Port.GetState(version).Groups
	}
	for _, rule := range target.Network.ListRules(version) {
		m := &rule.Match
		isInGroupNetwork := remoteNetwork == cmp.Or(rule.remoteNetwork, target.Network) // A peer cannot join a group by using its name.
		if m.IsIngress == isIngress && m.matchesTransport(p) && (!m.IsInternalOnly || !remote.IsOutside) &&
			m.RemoteCIDR.Contains(remote.IP) && (rule.remoteNetwork == nil || rule.remoteNetwork == remoteNetwork) &&
			(m.TargetGroup == "" || slices.Contains(targetGroups, m.TargetGroup)) &&
			(m.RemoteGroup == "" || isInGroupNetwork && slices.Contains(remoteGroups, m.RemoteGroup)) {
			return m.IsAllow
		}
	}
	return !isIngress
}

func (m *Match) matchesTransport(p *Packet) bool {
	icmpType := icmpEchoRequest
	if p.IsEchoReply {
		icmpType = icmpEchoReply
	}
	return (m.Protocol == 0 || m.Protocol == p.Protocol) && m.PortMin <= int(p.DestinationPort) && int(p.DestinationPort) <= m.PortMax &&
		haveCommonValue(m.ICMPType, icmpType) && haveCommonValue(m.ICMPCode, 0)
}

func haveCommonValue(a, b int) bool { return a == anyICMPValue || b == anyICMPValue || a == b }

// ListConflicts returns the names of the other rules of n that conflict with rule at version.
func (n *Network) ListConflicts(version uint64, rule *Rule) []string {
	var names []string
	for _, other := range n.ListRules(version) {
		a, b := &rule.Match, &other.Match
		if a.Priority == b.Priority && a.IsIngress == b.IsIngress && a.IsAllow != b.IsAllow && rule.Name != other.Name &&
			(a.Protocol == 0 || b.Protocol == 0 || a.Protocol == b.Protocol) &&
			a.PortMin <= b.PortMax && b.PortMin <= a.PortMax && haveCommonValue(a.ICMPType, b.ICMPType) && haveCommonValue(a.ICMPCode, b.ICMPCode) &&
			n.haveCommonRemote(rule, other) {
			names = append(names, other.Name)
		}
	}
	return names
}

// haveCommonRemote reports whether one remote port can match both rules under some group membership.
func (n *Network) haveCommonRemote(first, second *Rule) bool {
	var common *Network
	for _, rule := range []*Rule{first, second} {
		network := rule.remoteNetwork
		if rule.RemoteGroup != "" {
			network = cmp.Or(network, n)
		}
		if common != nil && network != nil && common != network {
			return false
		}
		common = cmp.Or(common, network)
	}
	a, b := first.Match.RemoteCIDR, second.Match.RemoteCIDR
	return a.Overlaps(b) && (common == nil || common.CIDR.Overlaps(a) && common.CIDR.Overlaps(b))
}
