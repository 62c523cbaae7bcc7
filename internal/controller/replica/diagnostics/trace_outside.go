package diagnostics

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// reasonNoGateway means that no host is a gateway, or that all gateways are fenced.
const reasonNoGateway = "no_gateway"

// An outsidePath is the part of the desired state between a port and the outside.
type outsidePath struct {
	portID      uint64
	networkCIDR netip.Prefix
	// block has FirstPort 0 under one-to-one NAT. It is zero for a port without a public address.
	block                  flowtable.PortBlock
	gateways               []*intent.Host // Without the fenced ones.
	isDisabled, lacksBlock bool
	// isSenderFenced is false for an inbound flow, because a fenced host still receives.
	isSenderFenced bool
	// outbound is zero for an inbound flow.
	outbound flowtable.Flow
}

// readOutsidePath selects a virtual IP of port if address is its private or its public one.
func readOutsidePath(state *intent.State, port *intent.Port, address netip.Addr) outsidePath {
	path := outsidePath{
		portID: port.ID, networkCIDR: state.GetNetworkByID(port.NetworkID).CIDRs[0], block: port.Outside.Shared, lacksBlock: state.LacksBlock(port),
	}
	path.block.PublicAddress = port.GetPublicAddress()
	for _, public := range port.VirtualPublicAddresses {
		allocation, _ := state.FindAllocation(public)
		if virtualIP := state.FindVirtualIP(port.NetworkID, allocation.VirtualIPID); address == public || address == virtualIP.Address {
			path.block = flowtable.PortBlock{PublicAddress: virtualIP.Public}
		}
	}
	if allocation, exists := state.FindAllocation(path.block.Address); exists {
		path.gateways = slices.DeleteFunc(slices.Collect(state.Gateways), func(host *intent.Host) bool { return host.Fenced })
		path.isDisabled = allocation.IsDisabled
	}
	return path
}

func (p *outsidePath) getOutsideID() uint64 {
	return flowtable.NewOutsideID(p.block.AllocationID, p.block.FirstPort != 0)
}

// isUntranslatable reports whether the flow has a protocol or an ICMP type that opens no connection through a shared address.
func (p *outsidePath) isUntranslatable() bool {
	switch client.FormatProtocol(p.outbound.Protocol) {
	case "", client.ProtocolTCP, client.ProtocolUDP:
		return false
	case client.ProtocolICMP:
		return p.block.FirstPort != 0 && p.outbound.ICMPType != flowtable.ICMPEchoRequest
	default:
		return p.block.FirstPort != 0
	}
}

// completeOutsideTrace adds what the gateways do with a flow that the port's host translates.
func (c *Client) completeOutsideTrace(ctx context.Context, actor intent.Actor, path *outsidePath, trace *client.Trace) {
	trace.PublicAddress = path.block.Address.String()
	switch desired := &trace.Desired; {
	case desired.Verdict != client.VerdictDeliver:
	case path.isUntranslatable():
		desired.Verdict, desired.Reason = client.VerdictDrop, protocol.ReasonUntranslatable
	case path.isDisabled:
		desired.Verdict, desired.Reason = client.VerdictDrop, client.OutsideAddressDisabled
	case len(path.gateways) == 0:
		desired.Verdict, desired.Reason = client.VerdictDrop, reasonNoGateway
	case path.isSenderFenced && actor.IsTenant():
		desired.Verdict, desired.Reason = client.VerdictUnknown, reasonUnreachable
	case path.isSenderFenced:
		desired.Verdict, desired.Reason = client.VerdictDrop, flowtable.DropFencedHost.String()
	}
	query := flowtable.Flow{
		SourcePortID: path.getOutsideID(), DestinationPortID: path.portID, DestinationIP: path.block.Address, DestinationPort: path.block.FirstPort,
		SourceIP: path.outbound.DestinationIP,
	}
	trace.Gateways = make([]client.TraceResult, len(path.gateways))
	var queries sync.WaitGroup
	for index, gateway := range path.gateways {
		queries.Go(func() { trace.Gateways[index] = *c.traceInstalled(ctx, actor, gateway.ID, query) })
	}
	queries.Wait()
	if actor.IsTenant() { // It does not learn their number.
		slices.SortFunc(trace.Gateways, func(a, b client.TraceResult) int {
			return slices.Compare([]string{a.Verdict, a.Reason}, []string{b.Verdict, b.Reason})
		})
		trace.Gateways = slices.Compact(trace.Gateways)
	}
}

// traceInbound is Trace for a packet from the outside to the public address of the port.
func (c *Client) traceInbound(ctx context.Context, actor intent.Actor, tenant string, request client.TraceRequest, flow flowtable.Flow) (
	trace client.Trace, err error,
) {
	var port *intent.Port
	var path outsidePath
	var segments []*flowtable.EntrySet
	c.replica.ReadSegments(func(state *intent.State, compiled *compiler.Compiler) {
		if port, err = state.ResolvePort(actor, tenant, request.Port); err == nil {
			path, trace.Desired.Version = readOutsidePath(state, port, flow.DestinationIP), state.Version()
			segments = []*flowtable.EntrySet{compiled.GetSegment(port.NetworkID), compiled.GetSegment(flowtable.GatewayListID)}
		}
	})
	trace.Desired.Verdict = client.VerdictDrop
	switch {
	case err != nil:
		return client.Trace{}, err
	case port.HostID == 0:
		trace.Desired.Reason = reasonUnboundPort
	case path.block.AllocationID == 0 || flow.DestinationIP.IsValid() && flow.DestinationIP != path.block.Address:
		trace.Desired.Reason = flowtable.DropNoDestination.String()
	case len(path.gateways) == 0:
		trace.Desired.Reason = reasonNoGateway
	default:
		flow.SourcePortID, flow.SourceMAC, flow.TunnelSource = path.getOutsideID(), flowtable.GatewayMAC, path.gateways[0].TunnelAddress.Addr()
		flow.DestinationPortID, flow.DestinationIP = port.ID, path.block.Address
		desired := flowtable.DecideByScan(port.HostID, &flow, segments...)
		trace.Desired = c.describeDecision(actor, trace.Desired.Version, protocol.NewDecision(&desired))
		trace.Destination = c.traceInstalled(ctx, actor, port.HostID, flow)
		c.checkGuest(ctx, &desired.Destination, false, trace.Destination)
		c.completeOutsideTrace(ctx, actor, &path, &trace)
		c.explainSuspension(actor, &trace, flowtable.Endpoint{NetworkID: port.NetworkID, ID: port.ID})
	}
	return trace, nil
}
