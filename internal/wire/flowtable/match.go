package flowtable

import (
	"cmp"
	"math"
	"net/netip"
)

// The numeric match fields, starting with the one that usually excludes the most rules. This file is their only list: the
// classifier and the controller's check for conflicts both use GetBounds, so its result is also a result of the state machine.
const (
	portField = iota
	protocolField
	addressField
	MatchFieldCount
)

// The values of portField above every port range.
const (
	noPort = 1 << 16
	// An ICMP message has firstICMPValue + 256 * type + code. A field of its own would slow the classifier for all rules.
	firstICMPValue = 2 << 16
)

func getICMPValue(icmpType, code uint8) uint32 {
	return firstICMPValue | uint32(icmpType)<<8 | uint32(code)
}

// getReverse returns the match fields of the flow that would have opened the connection that flow answers.
func (f *Flow) getReverse() Flow {
	reverse := Flow{SourceIP: f.DestinationIP, DestinationIP: f.SourceIP, Protocol: f.Protocol, DestinationPort: f.SourcePort, ICMPType: ICMPEchoRequest}
	if f.ICMPType == icmpEchoReply || f.ICMPType == ICMPEchoRequest {
		reverse.ICMPCode = f.ICMPCode
	}
	return reverse
}

func getPacketFields(flow *Flow, remoteIP netip.Addr) [MatchFieldCount]uint32 {
	port := uint32(noPort)
	switch flow.Protocol {
	case protocolTCP, protocolUDP, protocolSCTP:
		port = uint32(flow.DestinationPort)
	case protocolICMP:
		port = getICMPValue(flow.ICMPType, flow.ICMPCode)
	}
	return [...]uint32{portField: port, protocolField: uint32(flow.Protocol), addressField: uint32(getAddressKey(remoteIP))}
}

// Bounds are inclusive.
type Bounds struct{ lower, upper uint32 }

// GetRange returns the lowest and the highest value.
func (b Bounds) GetRange() (lower, upper uint64) { return uint64(b.lower), uint64(b.upper) }

var unbounded = Bounds{0, math.MaxUint32}

// GetBounds returns the values of each numeric field that the rule matches.
func (r *Rule) GetBounds() [MatchFieldCount]Bounds {
	bounds := [...]Bounds{unbounded, unbounded, unbounded}
	if r.PortMax != 0 {
		bounds[portField] = Bounds{uint32(r.PortMin), uint32(r.PortMax)}
	}
	if icmp := r.ICMP; icmp.HasCode {
		bounds[portField] = Bounds{getICMPValue(icmp.Type, icmp.Code), getICMPValue(icmp.Type, icmp.Code)}
	} else if icmp.HasType {
		bounds[portField] = Bounds{getICMPValue(icmp.Type, 0), getICMPValue(icmp.Type, math.MaxUint8)}
	}
	if r.Protocol != 0 {
		bounds[protocolField] = Bounds{uint32(r.Protocol), uint32(r.Protocol)}
	}
	if r.RemoteCIDR.IsValid() {
		first := uint32(getAddressKey(r.RemoteCIDR.Masked().Addr()))
		bounds[addressField] = Bounds{first, first | math.MaxUint32>>r.RemoteCIDR.Bits()}
	}
	return bounds
}

// An indexedRule is a rule with its match fields in the form that a classifier uses.
type indexedRule struct {
	target, remote  selector
	remoteNetworkID uint64
	entry           Entry
	id              uint64
	bounds          [MatchFieldCount]Bounds
	priority        uint16
	action          Action
	// isInternalOnly marks an ingress allow rule without a prefix, which admits no outside traffic.
	isInternalOnly bool
	isLogged       bool
}

// indexRule returns false for a rule that matches no IPv4 packet.
func indexRule(networkID uint64, entry Entry) (Direction, indexedRule, bool) {
	rule := entry.decodeRule()
	if rule.Family != IPv4 || rule.RemoteCIDR.Addr().Is6() {
		return 0, indexedRule{}, false
	}
	indexed := indexedRule{entry: entry, id: rule.ID, remoteNetworkID: rule.RemoteNetworkID, priority: rule.Priority, action: rule.Action}
	indexed.bounds, indexed.isLogged = rule.GetBounds(), rule.Log
	indexed.isInternalOnly = rule.Direction == Ingress && rule.Action == Allow && !rule.RemoteCIDR.IsValid()
	if rule.TargetGroup != "" {
		indexed.target = newSelector(networkID, rule.TargetGroup)
	}
	if rule.RemoteGroup != "" && !rule.IsRemoteGroupInRemoteNetwork {
		if cmp.Or(rule.RemoteNetworkID, networkID) != networkID {
			return 0, indexedRule{}, false
		}
		indexed.remoteNetworkID = networkID
	}
	if indexed.remoteNetworkID != 0 || rule.RemoteGroup != "" {
		indexed.remote = newSelector(indexed.remoteNetworkID, rule.RemoteGroup)
	}
	return rule.Direction, indexed, true
}

// selects reports whether the rule applies to both ports. The network is compared by id, so that
// a collision of selectors could not reach beyond one network.
func (r *indexedRule) selects(query *ruleQuery) bool {
	return query.target.contains(r.target) && query.remote.contains(r.remote) &&
		(r.remoteNetworkID == 0 || r.remoteNetworkID == query.remote.networkID) && (!r.isInternalOnly || !query.remote.isOutside())
}

// comparePrecedence orders rules by descending priority, then deny before allow, then by id.
func comparePrecedence(a, b indexedRule) int {
	if a.priority != b.priority {
		return int(b.priority) - int(a.priority)
	}
	return cmp.Or(cmp.Compare(a.action, b.action), cmp.Compare(a.id, b.id))
}

// A RuleMatch names the rule that decides one direction of a packet.
type RuleMatch struct {
	Action Action
	// RuleID is 0 if no rule matches and Action is the direction's default.
	RuleID   uint64
	Name     string
	Priority uint16
	// HasPortRange is set if the rule restricts the destination port.
	HasPortRange bool
	IsLogged     bool
}

func (r *indexedRule) getMatch() RuleMatch {
	_, fields := r.entry.open()
	return RuleMatch{
		Action: r.action, RuleID: r.id, Name: fields.readString(), Priority: r.priority, HasPortRange: r.bounds[portField].upper < noPort,
		IsLogged: r.isLogged,
	}
}
