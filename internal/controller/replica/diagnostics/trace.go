package diagnostics

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"strings"
	"sync"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// Trace reasons that no table produces.
const (
	reasonUnboundPort = "unbound_port"
	reasonUnreachable = "host_unreachable"
)

// A tracedFlow is a packet and the part of the desired state that decides it.
type tracedFlow struct {
	flow     flowtable.Flow
	hostID   uint64
	version  uint64
	segments []*flowtable.EntrySet
	// hiddenPeerID is the destination's network, if the actor cannot read it.
	hiddenPeerID uint64
	outside      outsidePath
}

// Trace returns the verdict for the first packet of a connection, by the desired state and by the
// tables installed at both ends. A tenant's actor sees no host, and no rule or port of another tenant.
func (c *Client) Trace(ctx context.Context, actor intent.Actor, tenant string, request client.TraceRequest) (trace client.Trace, err error) {
	var traced tracedFlow
	if traced.flow, err = parseFlow(request); err != nil {
		return trace, err
	}
	if err = c.replica.CheckReady(ctx); err != nil {
		return trace, err
	}
	if request.Inbound {
		return c.traceInbound(ctx, actor, tenant, request, traced.flow)
	}
	c.replica.ReadSegments(func(state *intent.State, compiled *compiler.Compiler) {
		var port *intent.Port
		if port, err = state.ResolvePort(actor, tenant, request.Port); err == nil {
			traced.attachSource(state, compiled, actor, port)
		}
	})
	if err != nil {
		return trace, err
	}
	if traced.hostID == 0 {
		trace.Desired = client.TraceResult{Version: traced.version, Verdict: client.VerdictDrop, Reason: reasonUnboundPort}
		return trace, nil
	}
	desired := flowtable.DecideByScan(traced.hostID, &traced.flow, traced.segments...)
	sourceIndex := 0
	if source := desired.Source; source.BindingCount > 1 && source.Bindings[0].Fenced && !source.Bindings[1].Fenced {
		// The port migrates away from a fenced host, and may already send on the target.
		sourceIndex, traced.hostID = 1, source.Bindings[1].HostID
		desired = flowtable.DecideByScan(traced.hostID, &traced.flow, traced.segments...)
	}
	isOwnerKnown := true
	if desired.NextHop == flowtable.NextHopVirtualIP {
		desired, isOwnerKnown = c.decideForOwner(ctx, &traced)
	}
	trace.Desired = c.describeDecision(actor, traced.version, protocol.NewDecision(&desired))
	if !isOwnerKnown && traced.hiddenPeerID == 0 {
		trace.Desired.Verdict, trace.Desired.Reason = client.VerdictUnknown, reasonUnreachable
	}

	if traced.outside.lacksBlock && desired.Drop == flowtable.DropNoDestination && len(traced.segments) == 1 && desired.RouteName == "" &&
		!traced.outside.networkCIDR.Contains(traced.flow.DestinationIP) {
		trace.Desired.Reason = client.OutsideBlocksExhausted
	}

	var queries sync.WaitGroup
	var isPeerUnreachable bool
	queries.Go(func() { trace.Source, isPeerUnreachable = c.traceSender(ctx, actor, traced.hostID, traced.flow) })
	hasDestination := trace.Desired.Ingress != nil
	if traced.hiddenPeerID != 0 && revealsPeerPort(&trace.Desired) {
		trace.Desired = c.describeDecision(actor, traced.version, traced.decideWithDenyingPeer())
		queries.Wait()
		hasDestination = hasDestination && trace.Source.Verdict == client.VerdictDeliver
	}
	switch {
	case desired.Translation.NAT.IsSet():
		traced.outside.outbound, traced.outside.isSenderFenced = traced.flow, desired.Source.Bindings[sourceIndex].Fenced
		c.completeOutsideTrace(ctx, actor, &traced.outside, &trace)
	case !hasDestination:
	case actor.TenantID != 0 && desired.Source.Bindings[sourceIndex].Fenced:
		// The packet passes the fence only within its host, so its fate would reveal whether the two ports share one.
		trace.Destination = &client.TraceResult{Verdict: client.VerdictUnknown, Reason: reasonUnreachable}
		if desired.Drop == flowtable.DropNone {
			trace.Desired.Verdict, trace.Desired.Reason = client.VerdictUnknown, reasonUnreachable
		}
	default:
		flow, hostID := traced.flow, desired.Destination.Bindings[0].HostID
		if hostID != traced.hostID {
			flow.TunnelSource, flow.DestinationPortID = desired.Source.Bindings[sourceIndex].TunnelAddress.Addr(), desired.Destination.ID
			// Only the receiver checks a fence. A port that migrates to the sender's host also gets the packet there.
			isDeliveredLocally := desired.Destination.BindingCount > 1 && desired.Destination.Bindings[1].HostID == traced.hostID
			if desired.Drop == flowtable.DropNone && desired.Source.Bindings[sourceIndex].Fenced && !isDeliveredLocally {
				trace.Desired.Verdict, trace.Desired.Reason = client.VerdictDrop, flowtable.DropFencedHost.String()
			}
		}
		trace.Destination = c.traceInstalled(ctx, actor, hostID, flow)
	}
	queries.Wait()
	if isPeerUnreachable {
		reportBlockedTunnel(actor, &trace)
	}
	c.checkGuest(ctx, &desired.Source, false, trace.Source)
	c.checkGuest(ctx, &desired.Destination, traced.hiddenPeerID != 0, trace.Destination)
	if traced.hiddenPeerID != 0 {
		hidePeerPort(trace.Source)
		hidePeerPort(trace.Destination)
	}
	c.explainSuspension(actor, &trace, desired.Source, desired.Destination)
	return trace, nil
}

func parseFlow(request client.TraceRequest) (flow flowtable.Flow, err error) {
	flow = flowtable.Flow{
		Protocol:   client.ParseProtocol(strings.ToLower(request.Protocol)),
		SourcePort: request.SourcePort, DestinationPort: request.DestinationPort,
		ICMPType: *cmp.Or(request.ICMPType, new(uint8(flowtable.ICMPEchoRequest))), ICMPCode: request.ICMPCode,
	}
	if flow.Protocol == 0 {
		return flow, newFieldError("protocol", request.Protocol, client.ProtocolSyntax)
	}
	if !request.Inbound || request.DestinationIP != "" {
		flow.DestinationIP, err = parseIPv4("destination_ip", request.DestinationIP)
	}
	if err == nil && (request.Inbound || request.SourceIP != "") {
		flow.SourceIP, err = parseIPv4("source_ip", request.SourceIP)
	}
	return flow, err
}

func parseIPv4(field, value string) (netip.Addr, error) {
	address, err := netip.ParseAddr(value)
	if err != nil || !address.Is4() {
		return address, newFieldError(field, value, "an IPv4 address")
	}
	return address, nil
}

func newFieldError(field, value, expected string) error {
	return &intent.Error{Code: intent.CodeInvalid, OperationIndex: -1, Field: field, Message: fmt.Sprintf("%s=%.64q, expected %s", field, value, expected)}
}

// attachSource completes t for the sending port.
func (t *tracedFlow) attachSource(state *intent.State, compiled *compiler.Compiler, actor intent.Actor, port *intent.Port) {
	t.flow.SourcePortID, t.flow.SourceMAC = port.ID, port.MAC
	if !t.flow.SourceIP.IsValid() {
		t.flow.SourceIP = port.Addresses[0]
	}
	t.hostID, t.version, t.outside = port.HostID, state.Version(), readOutsidePath(state, port, t.flow.SourceIP)
	t.segments = []*flowtable.EntrySet{compiled.GetSegment(port.NetworkID)}
	for peerID := range state.PeerIDs(port.NetworkID) {
		for _, cidr := range state.GetNetworkByID(peerID).CIDRs {
			if cidr.Contains(t.flow.DestinationIP) {
				t.segments = append(t.segments, compiled.GetSegment(peerID))
				if findVisibleTenant(state, actor, peerID) == nil {
					t.hiddenPeerID = peerID
				}
			}
		}
	}
}

func (c *Client) traceInstalled(ctx context.Context, actor intent.Actor, hostID uint64, flow flowtable.Flow) *client.TraceResult {
	result, _ := c.traceSender(ctx, actor, hostID, flow)
	return result
}

// traceSender is traceInstalled with the result of the switch's probe of the receiving host.
func (c *Client) traceSender(ctx context.Context, actor intent.Actor, hostID uint64, flow flowtable.Flow) (_ *client.TraceResult, isPeerUnreachable bool) {
	result := client.TraceResult{Verdict: client.VerdictUnknown, Reason: reasonUnreachable}
	if response, err := c.QuerySwitch(ctx, hostID, protocol.NewTraceRequest(&flow)); err == nil && response.Decision != nil {
		result, isPeerUnreachable = c.describeDecision(actor, response.Version, response.Decision), response.Decision.IsPeerUnreachable
	}
	c.replica.ReadLocal(func(state *intent.State) {
		if host := state.GetHostByID(hostID); host != nil && actor.TenantID == 0 {
			result.Host = host.Name
		}
	})
	if actor.TenantID != 0 {
		result.Version = 0                                      // Equal versions would reveal that two ports share a host.
		if result.Reason == flowtable.DropFencedHost.String() { // The switch lacks the end of a fence.
			result = client.TraceResult{Verdict: client.VerdictUnknown, Reason: reasonUnreachable}
		}
	}
	return &result, isPeerUnreachable
}

func (c *Client) describeDecision(actor intent.Actor, version uint64, decision *protocol.Decision) client.TraceResult {
	result := client.TraceResult{Version: version, Verdict: client.VerdictDeliver, Reason: decision.DropReason, Route: decision.RouteName}
	if decision.DropReason != "" && decision.DropReason != protocol.ReasonGateway {
		result.Verdict = client.VerdictDrop
	}
	if decision.Egress == nil || decision.Ingress == nil {
		return result
	}
	c.replica.ReadLocal(func(state *intent.State) {
		result.Egress = describeRule(decision.Egress, findVisibleTenant(state, actor, decision.Egress.NetworkId))
		tenant := findVisibleTenant(state, actor, decision.Ingress.NetworkId)
		result.Ingress = describeRule(decision.Ingress, tenant)
		if port := state.FindPort(decision.Ingress.NetworkId, decision.DestinationPortId); port != nil && tenant != nil {
			result.DestinationPort = tenant.Name + "/" + port.Name
		}
	})
	// The outside has no rules.
	if decision.Egress.NetworkId == 0 {
		result.Egress = nil
	} else if decision.Ingress.NetworkId == 0 {
		result.Ingress = nil
	}
	return result
}

// findVisibleTenant returns the owner of a network, or nil if actor cannot read it.
func findVisibleTenant(state *intent.State, actor intent.Actor, networkID uint64) *intent.Tenant {
	network := state.GetNetworkByID(networkID)
	if network == nil || actor.TenantID != 0 && actor.TenantID != network.TenantID {
		return nil
	}
	return state.GetTenantByID(network.TenantID)
}

func describeRule(match *protocol.RuleMatch, visibleOwner *intent.Tenant) *client.TraceRule {
	if visibleOwner == nil {
		return &client.TraceRule{Action: match.Action, Hidden: true}
	}
	return &client.TraceRule{Action: match.Action, Rule: match.Name, Priority: int(match.Priority)}
}
