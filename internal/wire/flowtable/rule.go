package flowtable

import (
	"encoding/binary"
	"math"
	"net/netip"
	"strings"
)

// Direction is the direction of a packet relative to the port that a rule targets.
type Direction uint8

// The rule directions.
const (
	Ingress Direction = iota
	Egress
)

func (d Direction) String() string { return [...]string{"ingress", "egress"}[d] }

// MarshalText implements encoding.TextMarshaler.
func (d Direction) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// Action is what a rule does with the packets that it matches.
type Action uint8

// The rule actions.
const (
	Deny Action = iota
	Allow
)

func (a Action) String() string { return [...]string{"deny", "allow"}[a] }

// MarshalText implements encoding.TextMarshaler.
func (a Action) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// Family is the IP version that a rule matches.
type Family uint8

// The address families. Tables store IPv6 entries but forward only IPv4.
const (
	IPv4 Family = 4
	IPv6 Family = 6
)

// The IP protocols that a table treats specially.
const (
	protocolICMP = 1
	protocolTCP  = 6
	protocolUDP  = 17
	protocolVRRP = 112
	protocolSCTP = 132
)

// The ICMP types that a table treats specially.
const (
	icmpEchoReply              = 0
	icmpDestinationUnreachable = 3
	ICMPEchoRequest            = 8
	icmpTimeExceeded           = 11
)

// An ICMPMatch selects ICMP messages. HasCode requires HasType.
type ICMPMatch struct {
	HasType bool  `json:"has_type"`
	Type    uint8 `json:"type"`
	HasCode bool  `json:"has_code"`
	Code    uint8 `json:"code"`
}

// A Rule entry is one prioritized access rule. The match fields after Family
// match everything when they are zero.
type Rule struct {
	ID          uint64    `json:"id"`
	Name        string    `json:"name"`
	Direction   Direction `json:"direction"`
	Priority    uint16    `json:"priority"`
	Action      Action    `json:"action"`
	Family      Family    `json:"family"`
	TargetGroup string    `json:"target_group,omitempty"`
	// RemoteGroup matches only ports of the rule's own network, unless IsRemoteGroupInRemoteNetwork.
	RemoteGroup     string       `json:"remote_group,omitempty"`
	RemoteCIDR      netip.Prefix `json:"remote_cidr,omitzero"`
	RemoteNetworkID uint64       `json:"remote_network_id,omitzero"`
	Protocol        uint8        `json:"protocol,omitzero"`
	// PortMin and PortMax are an inclusive destination port range.
	PortMin uint16    `json:"port_min,omitzero"`
	PortMax uint16    `json:"port_max,omitzero"`
	ICMP    ICMPMatch `json:"icmp,omitzero"`

	IsRemoteGroupInRemoteNetwork bool `json:"remote_group_in_remote_network,omitzero"`
	// Log makes a switch write the flows that the rule decides to its flow log.
	Log bool `json:"log,omitzero"`
}

// Encode returns the rule's entry.
func (r Rule) Encode() Entry {
	buffer := appendString(beginEntry(KindRule, r.ID), r.Name)
	buffer = append(buffer, byte(r.Direction), byte(r.Action), byte(r.Family))
	buffer = binary.AppendUvarint(buffer, uint64(r.Priority))
	buffer = appendString(buffer, r.TargetGroup)
	buffer = appendString(buffer, r.RemoteGroup)
	buffer = appendPrefix(buffer, r.RemoteCIDR)
	for _, value := range [...]uint64{r.RemoteNetworkID, uint64(r.Protocol), uint64(r.PortMin), uint64(r.PortMax)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	if r.IsRemoteGroupInRemoteNetwork {
		buffer = append(buffer, tagRemoteGroupInRemoteNetwork)
	}
	if r.ICMP.HasType {
		buffer = binary.AppendUvarint(append(buffer, tagICMPType), uint64(r.ICMP.Type))
	}
	if r.ICMP.HasCode {
		buffer = binary.AppendUvarint(append(buffer, tagICMPCode), uint64(r.ICMP.Code))
	}
	if r.Log {
		buffer = append(buffer, tagLog)
	}
	return Entry(buffer)
}

func (d *decoder) readRule(id uint64) Rule {
	rule := Rule{
		ID:              id,
		Name:            d.readString(),
		Direction:       Direction(d.readBounded(uint64(Egress))),
		Action:          Action(d.readBounded(uint64(Allow))),
		Family:          Family(d.readBounded(uint64(IPv6))),
		Priority:        d.readUint16(),
		TargetGroup:     d.readString(),
		RemoteGroup:     d.readString(),
		RemoteCIDR:      d.readPrefix(),
		RemoteNetworkID: d.readUvarint(),
		Protocol:        uint8(d.readBounded(math.MaxUint8)),
		PortMin:         d.readUint16(),
		PortMax:         d.readUint16(),
	}
	rule.IsRemoteGroupInRemoteNetwork = d.readTag(tagRemoteGroupInRemoteNetwork)
	if rule.ICMP.HasType = d.readTag(tagICMPType); rule.ICMP.HasType {
		rule.ICMP.Type = uint8(d.readBounded(math.MaxUint8))
		if rule.ICMP.HasCode = d.readTag(tagICMPCode); rule.ICMP.HasCode {
			rule.ICMP.Code = uint8(d.readBounded(math.MaxUint8))
		}
		if rule.Protocol != protocolICMP || rule.PortMax != 0 {
			d.fail("a rule with an ICMP type has another protocol, or ports")
		}
	}
	rule.Log = d.readTag(tagLog)
	if rule.Family != IPv4 && rule.Family != IPv6 {
		d.fail("address family is not 4 or 6")
	}
	if rule.PortMin > rule.PortMax {
		d.fail("port_min exceeds port_max")
	}
	return rule
}

func (e Entry) decodeRule() Rule {
	key, fields := e.open()
	return fields.readRule(key.ID)
}

// GetRuleName returns "" if the table lacks the rule. The result does not refer to the table's memory.
func (t *Table) GetRuleName(networkID, ruleID uint64) string {
	if set := t.GetSegment(networkID); set != nil {
		if entry, found := set.Get(Key{KindRule, ruleID}); found {
			_, fields := entry.open()
			return strings.Clone(fields.readString())
		}
	}
	return ""
}
