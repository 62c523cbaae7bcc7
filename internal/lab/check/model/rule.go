package model

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
)

// ProtocolNumbers maps the protocol names of rules and workloads to IP protocol numbers.
var ProtocolNumbers = map[string]uint8{
	client.ProtocolICMP: history.ProtocolICMP,
	client.ProtocolTCP:  history.ProtocolTCP,
	client.ProtocolUDP:  history.ProtocolUDP,
}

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
	if source.GetState(version) == nil || destination.GetState(version) == nil {
		return false
	}
	if source.Network != destination.Network && !slices.Contains(source.Network.ListPeers(version), destination.Network) {
		return false
	}
	c := connection{version: version, protocol: protocol, destinationPort: int(destinationPort)}
	return c.evaluateRules(false, source, destination) && c.evaluateRules(true, destination, source)
}

type connection struct {
	version         uint64
	protocol        uint8
	destinationPort int
}

// evaluateRules reports whether the rules of target's network in one direction allow c.
func (c connection) evaluateRules(isIngress bool, target, remote *Port) bool {
	targetGroups := target.GetState(c.version).Groups
	remoteGroups := remote.GetState(c.version).Groups
	for _, rule := range target.Network.ListRules(c.version) {
		m := &rule.Match
		isInGroupNetwork := remote.Network == cmp.Or(rule.remoteNetwork, target.Network) // A peer cannot join a group by using its name.
		if m.IsIngress == isIngress &&
			(m.Protocol == 0 || m.Protocol == c.protocol) &&
			m.PortMin <= c.destinationPort && c.destinationPort <= m.PortMax &&
			m.RemoteCIDR.Contains(remote.IP) && (rule.remoteNetwork == nil || rule.remoteNetwork == remote.Network) &&
			(m.TargetGroup == "" || slices.Contains(targetGroups, m.TargetGroup)) &&
			(m.RemoteGroup == "" || isInGroupNetwork && slices.Contains(remoteGroups, m.RemoteGroup)) {
			return m.IsAllow
		}
	}
	return !isIngress
}

// ListConflicts returns the names of the other rules of n that conflict with rule at version.
func (n *Network) ListConflicts(version uint64, rule *Rule) []string {
	var names []string
	for _, other := range n.ListRules(version) {
		a, b := &rule.Match, &other.Match
		if a.Priority == b.Priority && a.IsIngress == b.IsIngress && a.IsAllow != b.IsAllow && rule.Name != other.Name &&
			(a.Protocol == 0 || b.Protocol == 0 || a.Protocol == b.Protocol) &&
			a.PortMin <= b.PortMax && b.PortMin <= a.PortMax &&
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
