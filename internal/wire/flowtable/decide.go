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
	// DestinationPortID is the port that the sender of a tunnel packet chose.
	DestinationPortID       uint64
	SourceIP, DestinationIP netip.Addr
	Protocol                uint8
	// SourcePort and DestinationPort are ignored unless Protocol is TCP or UDP.
	SourcePort, DestinationPort uint16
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
	DropEgressDenied
	DropIngressDenied
	DropReasonCount
)

func (r DropReason) String() string {
	return [DropReasonCount]string{
		"none", "unknown_port", "port_disabled", "spoofed_source", "no_destination",
		"stale_tunnel", "fenced_host", "unprivileged_tunnel_port", "egress_denied", "ingress_denied",
	}[r]
}

// IsPolicy reports whether the path exists and a rule or default action denies the packet.
func (r DropReason) IsPolicy() bool { return r == DropEgressDenied || r == DropIngressDenied }

// A Verdict holds the deciding egress rule of the source and ingress rule of the destination.
type Verdict struct {
	Egress, Ingress RuleMatch
}

// IsAllowed reports whether both directions allow the packet.
func (v Verdict) IsAllowed() bool { return v.Egress.Action == Allow && v.Ingress.Action == Allow }

// A Dependency is the revision at which a decision consulted a segment.
// Revision is 0 if the table lacked the segment.
type Dependency struct {
	NetworkID, Revision uint64
}

// Dependencies names the local port's segment and then, if consulted, a peer's.
type Dependencies [2]Dependency

// A Decision is the stateless result for one flow under one table.
type Decision struct {
	// Drop is DropNone if the table allows the packet's own direction.
	Drop DropReason
	// ReverseAllowed is set if the table allows the reverse flow. After a policy drop,
	// the packet then passes if it is a reply on a tracked connection.
	ReverseAllowed bool
	// IsGatewayPing is set by TraceFlow if the switch answers the packet itself.
	IsGatewayPing bool
	// Source, Destination and Verdict are valid unless Drop is a path drop.
	Source, Destination Endpoint
	Verdict
	Dependencies Dependencies
	// ScannedRuleCount measures the work of the decision.
	ScannedRuleCount int
}

// Decide evaluates the whole path of a flow. The path stages are the source check and the route
// to the destination. The policy stage is the egress and ingress rules, for both directions.
// The sending and the receiving switch both call it. It does not allocate.
func (t *Table) Decide(flow *Flow) (decision Decision) {
	if flow.TunnelSource.IsValid() {
		decision.Drop = t.resolveTunnelPath(flow, &decision)
	} else {
		decision.Drop = t.resolveLocalPath(flow, &decision)
	}
	if decision.Drop == DropNone && (decision.Source.Disabled || decision.Destination.Disabled) {
		decision.Drop = DropPortDisabled
	}
	if decision.Drop != DropNone {
		return decision
	}
	t.applyPolicy(flow, &decision)
	return decision
}

func (t *Table) applyPolicy(flow *Flow, decision *Decision) {
	source, destination := new(selectorSet), new(selectorSet)
	source.addEndpoint(&decision.Source)
	defer source.release()
	destination.addEndpoint(&decision.Destination)
	defer destination.release()
	reverse := Flow{SourceIP: flow.DestinationIP, DestinationIP: flow.SourceIP, Protocol: flow.Protocol, DestinationPort: flow.SourcePort}
	decision.Verdict = t.evaluateRules(source, destination, flow, &decision.ScannedRuleCount)
	decision.ReverseAllowed = t.evaluateRules(destination, source, &reverse, &decision.ScannedRuleCount).IsAllowed()
	if decision.Egress.Action == Deny {
		decision.Drop = DropEgressDenied
	} else if decision.Ingress.Action == Deny {
		decision.Drop = DropIngressDenied
	}
}

func (t *Table) evaluateRules(source, destination *selectorSet, flow *Flow, scannedRuleCount *int) Verdict {
	egress := ruleQuery{getPacketFields(flow, flow.DestinationIP), source, destination}
	ingress := ruleQuery{getPacketFields(flow, flow.SourceIP), destination, source}
	return Verdict{Egress: t.classify(Egress, &egress, scannedRuleCount), Ingress: t.classify(Ingress, &ingress, scannedRuleCount)}
}

func (t *Table) classify(direction Direction, query *ruleQuery, scannedRuleCount *int) RuleMatch {
	installed, found := t.segments.Get(query.target.networkID)
	if !found {
		return RuleMatch{Action: Deny}
	}
	rule, count := installed.classifiers[direction].findRule(query)
	*scannedRuleCount += count
	switch {
	case rule != nil:
		return rule.getMatch()
	case direction == Egress:
		return RuleMatch{Action: Allow}
	default:
		return RuleMatch{Action: Deny}
	}
}

func (t *Table) resolveLocalPath(flow *Flow, decision *Decision) DropReason {
	var found bool
	if decision.Source, found = t.GetLocalEndpoint(flow.SourcePortID); !found {
		return DropUnknownPort
	}
	decision.Destination, found = t.findEndpoint(decision.Source.NetworkID, flow.DestinationIP, &decision.Dependencies)
	switch {
	case decision.Source.MAC != flow.SourceMAC || !decision.Source.HasAddress(flow.SourceIP):
		return DropSpoofedSource
	case !found || decision.Destination.BindingCount == 0:
		return DropNoDestination
	default:
		return DropNone
	}
}

func (t *Table) resolveTunnelPath(flow *Flow, decision *Decision) DropReason {
	var found bool
	if decision.Destination, found = t.GetLocalEndpoint(flow.DestinationPortID); !found {
		return DropUnknownPort
	}
	source := &decision.Source
	*source, found = t.findEndpoint(decision.Destination.NetworkID, flow.SourceIP, &decision.Dependencies)
	if !found || source.PortID != flow.SourcePortID || source.MAC != flow.SourceMAC || !decision.Destination.HasAddress(flow.DestinationIP) {
		return DropStaleTunnel
	}
	reason := DropStaleTunnel
	for _, binding := range source.Bindings[:source.BindingCount] {
		if binding.TunnelAddress.Addr() != flow.TunnelSource {
			continue
		}
		if binding.Fenced {
			return DropFencedHost
		}
		if binding.HasPrivilegedTunnelPort && flow.IsTunnelPortUnprivileged {
			return DropUnprivilegedTunnelPort
		}
		reason = DropNone
	}
	return reason
}

// FindEndpoint returns the port that has address in a network or one of its
// direct peers. It does not allocate.
func (t *Table) FindEndpoint(networkID uint64, address netip.Addr) (Endpoint, bool) {
	return t.findEndpoint(networkID, address, new(Dependencies))
}

func (t *Table) findEndpoint(networkID uint64, address netip.Addr, dependencies *Dependencies) (Endpoint, bool) {
	installed := t.consultSegment(networkID, &dependencies[0])
	if installed == nil || !address.Is4() {
		return Endpoint{}, false
	}
	if peerID, isPeered := installed.findPeer(address); isPeered {
		if installed = t.consultSegment(peerID, &dependencies[1]); installed == nil {
			return Endpoint{}, false
		}
	}
	entry, found := installed.portsByAddress.Get(getAddressKey(address))
	if !found {
		return Endpoint{}, false
	}
	return entry.decodeEndpoint(installed.networkID), true
}

// consultSegment returns a network's segment, or nil, and records the lookup in dependency.
func (t *Table) consultSegment(networkID uint64, dependency *Dependency) *segment {
	*dependency = Dependency{NetworkID: networkID}
	installed, found := t.segments.Get(networkID)
	if found {
		dependency.Revision = installed.revision
	}
	return installed
}

// IsCurrent reports whether t would repeat the decision that has these
// dependencies. It is false after DropUnknownPort, which depends on every segment.
func (t *Table) IsCurrent(dependencies *Dependencies) bool {
	var current Dependencies
	if t.consultSegment(dependencies[0].NetworkID, &current[0]) == nil {
		return false
	}
	if peerID := dependencies[1].NetworkID; peerID != 0 {
		t.consultSegment(peerID, &current[1])
	}
	return current == *dependencies
}
