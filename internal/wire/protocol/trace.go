package protocol

import (
	"net/netip"

	"norvale.example/fabric/internal/wire/flowtable"
)

// ReasonGateway is the DropReason of a packet that the switch answers instead of forwarding it.
const ReasonGateway = "gateway"

// The reasons of a trace that no table decides. They equal the names of the data path's drop counters.
const (
	ReasonProtectedAddress = "protected_address"
	ReasonUntranslatable   = "untranslatable"
)

// NewTraceRequest returns the request for a table's verdict on flow.
func NewTraceRequest(flow *flowtable.Flow) *DiagnosticRequest {
	return &DiagnosticRequest{Kind: DiagnosticKind_DIAGNOSTIC_KIND_TRACE, Flow: &Flow{
		SourcePortId: flow.SourcePortID, SourceMac: flow.SourceMAC[:],
		TunnelSource: flow.TunnelSource.AsSlice(), DestinationPortId: flow.DestinationPortID,
		SourceIp: flow.SourceIP.AsSlice(), DestinationIp: flow.DestinationIP.AsSlice(),
		Protocol: uint32(flow.Protocol), SourcePort: uint32(flow.SourcePort), DestinationPort: uint32(flow.DestinationPort),
		IcmpType: new(uint32(flow.ICMPType)), IcmpCode: uint32(flow.ICMPCode),
	}}
}

// MaxReportedPeerCount bounds a PeerReport.
const MaxReportedPeerCount = 8

// A Prober has what a switch knows beyond its table. FindOwner and IsReachable may take a second.
type Prober interface {
	// FindOwner returns the port that gets the packets of a virtual IP, or 0.
	FindOwner(table *flowtable.Table, virtualIPID uint64) (portID uint64)
	IsReachable(tunnelAddress netip.AddrPort) bool
	ListUnreachablePeers() []netip.AddrPort
	// IsProtected reports whether a gateway drops the packets of guests for address.
	IsProtected(address netip.Addr) bool
}

// AnswerTraceRequest returns the verdict of table on the request's flow. prober may be nil.
func AnswerTraceRequest(table *flowtable.Table, request *DiagnosticRequest, prober Prober) *DiagnosticResponse {
	fields := request.Flow
	flow := flowtable.Flow{
		SourcePortID: fields.GetSourcePortId(), DestinationPortID: fields.GetDestinationPortId(),
		Protocol: uint8(fields.GetProtocol()), SourcePort: uint16(fields.GetSourcePort()),
		DestinationPort: uint16(fields.GetDestinationPort()), ICMPType: flowtable.ICMPEchoRequest, ICMPCode: uint8(fields.GetIcmpCode()),
	}
	if fields != nil && fields.IcmpType != nil {
		flow.ICMPType = uint8(fields.GetIcmpType())
	}
	copy(flow.SourceMAC[:], fields.GetSourceMac())
	flow.TunnelSource, _ = netip.AddrFromSlice(fields.GetTunnelSource())
	flow.SourceIP, _ = netip.AddrFromSlice(fields.GetSourceIp())
	flow.DestinationIP, _ = netip.AddrFromSlice(fields.GetDestinationIp())
	decision := table.TraceFlow(&flow)
	if prober != nil && decision.NextHop == flowtable.NextHopVirtualIP {
		flow.DestinationPortID = prober.FindOwner(table, decision.VirtualIPID)
		decision = table.TraceFlow(&flow)
	}
	answer, host := NewDecision(&decision), decision.Destination.Bindings[0]
	if prober != nil && decision.Drop == flowtable.DropNone && !flow.TunnelSource.IsValid() && host.TunnelAddress.IsValid() && host.HostID != table.HostID() {
		answer.IsPeerUnreachable = !prober.IsReachable(host.TunnelAddress)
	}
	// In a query for a gateway's mapping, SourceIP is the outside address to which the port sends, if any.
	isMappingQuery := flowtable.IsOutsideID(flow.SourcePortID) && !flow.TunnelSource.IsValid()
	if prober != nil && isMappingQuery && decision.Drop == flowtable.DropNone && prober.IsProtected(flow.SourceIP) {
		answer.DropReason = ReasonProtectedAddress
	}
	return &DiagnosticResponse{Id: request.Id, Version: table.Version(), Decision: answer}
}

// NewDecision converts a table's decision.
func NewDecision(decision *flowtable.Decision) *Decision {
	if decision.IsAnswered {
		return &Decision{DropReason: ReasonGateway}
	}
	converted := &Decision{RouteName: decision.RouteName}
	if decision.Drop != flowtable.DropNone {
		converted.DropReason = decision.Drop.String()
	}
	if decision.NextHop == flowtable.NextHopEndpoint {
		converted.DestinationPortId = decision.Destination.ID
		converted.Egress = newRuleMatch(decision.Source.NetworkID, decision.Egress)
		converted.Ingress = newRuleMatch(decision.Destination.NetworkID, decision.Ingress)
	}
	return converted
}

func newRuleMatch(networkID uint64, match flowtable.RuleMatch) *RuleMatch {
	return &RuleMatch{NetworkId: networkID, Action: match.Action.String(), Name: match.Name, Priority: uint32(match.Priority)}
}
