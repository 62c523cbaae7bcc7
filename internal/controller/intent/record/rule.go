package record

import (
	"cmp"
	"math"
	"net/netip"

	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A Rule is a prioritized match with an action.
type Rule struct {
	ID, Version     uint64
	NetworkID       uint64
	RemoteNetworkID uint64 // 0 matches every network; the id of a deleted network matches nothing.
	Name            string
	TargetGroup     string
	RemoteGroup     string
	RemoteCIDR      netip.Prefix
	Priority        uint16
	// PortMin and PortMax are the effective bounds. HasPortMin and HasPortMax record which were stated.
	PortMin, PortMax       uint16
	HasPortMin, HasPortMax bool
	Egress, Allow, Log     bool
	IPVersion              uint8
	Protocol               uint8 // IP protocol number; 0 matches every protocol.
	ICMP                   flowtable.ICMPMatch

	MovedVersion uint64 // The last version at feature level 2 that changed NetworkID, or 0.
	// PeerCIDR is the CIDR of the remote network if another tenant owns it. It is invalid at feature level 1.
	PeerCIDR netip.Prefix
}

// GetRemoteGroupNetworkID returns the network whose group RemoteGroup names. It differs from NetworkID only
// in a rule that was written at feature level 2.
func (r *Rule) GetRemoteGroupNetworkID() uint64 { return cmp.Or(r.RemoteNetworkID, r.NetworkID) }

// GetBucket returns a number that is equal for rules of equal priority, direction and action.
func (r *Rule) GetBucket() uint32 {
	bucket := uint32(r.Priority) << 2
	if r.Egress {
		bucket |= 2
	}
	if r.Allow {
		bucket |= 1
	}
	return bucket
}

// GetOppositeBucket returns the bucket of the rules that can conflict with r.
func (r *Rule) GetOppositeBucket() uint32 { return r.GetBucket() ^ 1 }

// ToEntry returns the rule as a switch evaluates it.
func (r *Rule) ToEntry() flowtable.Rule {
	entry := flowtable.Rule{
		ID: r.ID, Name: r.Name, Direction: flowtable.Ingress, Priority: r.Priority, Action: flowtable.Deny,
		Family: flowtable.Family(r.IPVersion), TargetGroup: r.TargetGroup, RemoteGroup: r.RemoteGroup,
		RemoteCIDR: r.RemoteCIDR, RemoteNetworkID: r.RemoteNetworkID, Protocol: r.Protocol, ICMP: r.ICMP, Log: r.Log,
		IsRemoteGroupInRemoteNetwork: r.RemoteGroup != "" && r.GetRemoteGroupNetworkID() != r.NetworkID,
	}
	if r.Egress {
		entry.Direction = flowtable.Egress
	}
	if r.Allow {
		entry.Action = flowtable.Allow
	}
	if r.HasPortMin || r.HasPortMax {
		entry.PortMin, entry.PortMax = r.PortMin, r.PortMax
	}
	return entry
}

// GetTableSize returns 0 for a nil rule.
func (r *Rule) GetTableSize() int {
	if r == nil {
		return 0
	}
	return RuleEntrySize + len(r.Name) + len(r.TargetGroup) + len(r.RemoteGroup)
}

// Only a snapshot of feature level 1 tells which bound of a range of ports a rule has omitted.
const omitsPortMin, omitsPortMax = 1, 2

func (r *Rule) getFlags() byte {
	switch {
	case r.HasPortMin == r.HasPortMax:
		return 0
	case r.HasPortMax:
		return omitsPortMin
	default:
		return omitsPortMax
	}
}

func (r *Rule) setFlags(flags byte) {
	r.HasPortMin, r.HasPortMax = flags != omitsPortMin, flags != omitsPortMax
}

// RuleCodec is the stored form of a Rule.
var RuleCodec = newCodec(encodeRule, decodeRule)

func encodeRule(r *Rule, buffers *MessageBuffers) *storedpb.Rule {
	message := &buffers.rule
	*message = storedpb.Rule{
		Id: r.ID, Version: r.Version, Name: r.Name, NetworkId: r.NetworkID, RemoteNetworkId: r.RemoteNetworkID,
		TargetGroup: r.TargetGroup, RemoteGroup: r.RemoteGroup, RemoteCidr: encodePrefix(r.RemoteCIDR, &buffers.remoteCIDR),
		Priority: uint32(r.Priority), Egress: r.Egress, Allow: r.Allow, Log: r.Log,
		IpVersion: uint32(r.IPVersion), Protocol: uint32(r.Protocol), MovedVersion: r.MovedVersion,
		PeerCidr: encodePrefix(r.PeerCIDR, &buffers.peerCIDR),
	}
	if r.HasPortMin || r.HasPortMax {
		message.PortRange = &buffers.portRange
		message.PortRange.Min, message.PortRange.Max = uint32(r.PortMin), uint32(r.PortMax)
	}
	if r.ICMP.HasType {
		message.IcmpType = uint32(r.ICMP.Type) + 1
	}
	if r.ICMP.HasCode {
		message.IcmpCode = uint32(r.ICMP.Code) + 1
	}
	return message
}

func decodeRule(m *storedpb.Rule) *Rule { return new(Rule).overwrite(m) }

func (r *Rule) overwrite(m *storedpb.Rule) *Rule {
	*r = Rule{
		ID: m.Id, Version: m.Version, Name: m.Name, NetworkID: m.NetworkId, RemoteNetworkID: m.RemoteNetworkId,
		TargetGroup: m.TargetGroup, RemoteGroup: m.RemoteGroup, RemoteCIDR: decodePrefix(m.RemoteCidr),
		Priority: uint16(m.Priority), Egress: m.Egress, Allow: m.Allow, Log: m.Log, PortMax: math.MaxUint16,
		IPVersion: uint8(m.IpVersion), Protocol: uint8(m.Protocol), MovedVersion: m.MovedVersion, PeerCIDR: decodePrefix(m.PeerCidr),
	}
	if m.PortRange != nil {
		r.PortMin, r.PortMax = uint16(m.PortRange.Min), uint16(m.PortRange.Max)
		r.HasPortMin, r.HasPortMax = true, true
	}
	if m.IcmpType != 0 {
		r.ICMP.HasType, r.ICMP.Type = true, uint8(m.IcmpType-1)
	}
	if m.IcmpCode != 0 {
		r.ICMP.HasCode, r.ICMP.Code = true, uint8(m.IcmpCode-1)
	}
	return r
}
