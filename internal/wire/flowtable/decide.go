package flowtable

import "net/netip"

// A Flow holds the fields of a packet that decide its path.
type Flow struct {
	SourcePortID uint64
	SourceMAC    MAC
	// TunnelSource is the outer source address of a tunnel packet. It is zero for
	// a packet that the local port SourcePortID sent.
	TunnelSource netip.Addr
	// IsTunnelPortUnprivileged is set if any user of the sending host could have used the outer source port.
	IsTunnelPortUnprivileged bool
	// DestinationPortID is the port that the sender of a tunnel packet chose. Otherwise it is 0, or the
	// candidate that the caller selected after NextHopVirtualIP or NextHopCandidates.
	DestinationPortID       uint64
	SourceIP, DestinationIP netip.Addr
	Protocol                uint8
	// SourcePort and DestinationPort are ignored unless Protocol is TCP, UDP or SCTP, and the last two unless it is ICMP.
	SourcePort, DestinationPort uint16
	ICMPType, ICMPCode          uint8
}

// DropReason says why a table does not forward a packet.
type DropReason uint8

// The drop reasons. The last two are policy drops, and the others path drops.
const (
	DropNone                   DropReason = iota
	DropUnknownPort                       // The port at the local end is not bound to this host.
	DropPortDisabled                      // The source or destination port is disabled.
	DropSpoofedSource                     // The source MAC or IP is not the sending port's.
	DropNoDestination                     // No bound port of the network or a direct peer has the destination IP.
	DropStaleTunnel                       // A tunnel packet's ids or addresses disagree with the table.
	DropFencedHost                        // A tunnel packet came from a fenced host.
	DropUnprivilegedTunnelPort            // A tunnel packet came from a host, but not from its switch.
	DropNoOwner                           // No candidate has claimed the virtual IP.
	DropRouteLoop                         // The route of the destination IP leads back to the sender, which has no way to the outside.
	DropEgressDenied
	DropIngressDenied
	DropReasonCount
)

func (r DropReason) String() string {
	return [DropReasonCount]string{
		"none", "unknown_port", "port_disabled", "spoofed_source", "no_destination",
		"stale_tunnel", "fenced_host", "unprivileged_tunnel_port", "no_owner", "route_loop", "egress_denied", "ingress_denied",
	}[r]
}

// IsPolicy reports whether the path exists and a rule or default action denies the packet.
func (r DropReason) IsPolicy() bool { return r == DropEgressDenied || r == DropIngressDenied }

// A Translation is how the headers of a packet change before it is output.
type Translation struct {
	DestinationMAC MAC
	NAT            NAT
}

// A Decision is the stateless result for one flow under one table.
type Decision struct {
	// Drop is DropNone if the table allows the packet's own direction. With NextHopService, it applies unless the switch answers.
	Drop    DropReason
	NextHop NextHop
	// ReverseAllowed is set if the table allows the reverse flow. After a policy drop,
	// the packet then passes if it is a reply on a tracked connection.
	ReverseAllowed bool
	// IsAnswered is set by TraceFlow if the switch answers the packet itself.
	IsAnswered bool
	// Source, Destination, Translation and Verdict are valid with NextHopEndpoint. An outside end has only an ID: see NewOutsideID.
	Source, Destination Endpoint
	Translation         Translation
	Verdict
	// VirtualIPID is set if the sender's switch selects the next hop among the candidates of a virtual IP.
	VirtualIPID uint64
	// RouteName is set if a route takes or drops the packet.
	RouteName string
	// IsSourceRouted and IsDestinationRouted mean that the IP is not that end's own, but in the prefix of its route.
	IsSourceRouted, IsDestinationRouted bool
	// IsAdvertisement marks VRRP among candidates, to which no rule applies.
	IsAdvertisement bool
	Dependencies    Dependencies
	// ScannedRuleCount measures the work of the decision.
	ScannedRuleCount int
}

// Decide takes a flow through the stages: the source check, the next hop, the translation and the policy.
// The sending and the receiving switch both call it. It does not allocate.
func (t *Table) Decide(flow *Flow) (decision Decision) {
	if flow.TunnelSource.IsValid() && IsOutsideID(flow.SourcePortID) {
		decision.Drop = t.resolveInbound(flow, &decision)
	} else if flow.TunnelSource.IsValid() {
		// The tunnel header names the next hop, in whose network the source is then found.
		if decision.Drop = t.resolveTunnelNextHop(flow, &decision); decision.Drop == DropNone {
			decision.Drop = t.checkTunnelSource(flow, &decision)
		}
	} else {
		if decision.Drop = t.checkLocalSource(flow, &decision); decision.Drop == DropNone {
			decision.Drop = t.resolveNextHop(flow, &decision)
		}
		if decision.Drop != DropNone && t.isToService(flow, &decision.Source) {
			decision.NextHop = NextHopService
		}
	}
	if decision.Drop == DropNone {
		t.completeDecision(flow, &decision)
	} else if decision.Source.Disabled && decision.NextHop != NextHopNone {
		decision.Drop, decision.NextHop = DropPortDisabled, NextHopNone
	}
	return decision
}

// completeDecision is the translation and the policy of a flow whose ends are known.
func (t *Table) completeDecision(flow *Flow, decision *Decision) {
	source, destination := &decision.Source, &decision.Destination
	switch {
	case source.NetworkID != destination.NetworkID && decision.IsSourceRouted:
		decision.Drop = DropSpoofedSource
	case source.NetworkID != destination.NetworkID && decision.IsDestinationRouted:
		decision.Drop = DropStaleTunnel
	case source.Disabled || destination.Disabled:
		decision.Drop = DropPortDisabled
	case t.isAdvertisement(flow, decision):
		decision.NextHop, decision.Translation.DestinationMAC, decision.IsAdvertisement = NextHopEndpoint, destination.MAC, true
		decision.Egress.Action, decision.Ingress.Action = Allow, Allow
		if flow.DestinationIP == vrrpGroup {
			decision.Translation.DestinationMAC = vrrpGroupMAC
		}
	case flow.DestinationIP == vrrpGroup:
		decision.Drop = DropNoDestination
	default:
		// A guest sends the frames for other subnets to GatewayMAC.
		decision.NextHop, decision.Translation.DestinationMAC = NextHopEndpoint, destination.MAC
		t.applyPolicy(flow, decision)
	}
}
