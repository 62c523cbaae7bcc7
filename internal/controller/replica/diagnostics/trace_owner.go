package diagnostics

import (
	"context"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// reasonTunnelBlocked means that both switches answer the controller, and the receiver answers no probe of the sender.
const reasonTunnelBlocked = "tunnel_blocked"

// decideForOwner completes the desired decision for a virtual IP with the owner that the sender's switch selects, which is no part of
// the desired state. isKnown is false if that switch does not answer.
func (c *Client) decideForOwner(ctx context.Context, traced *tracedFlow) (decision flowtable.Decision, isKnown bool) {
	response, err := c.QuerySwitch(ctx, traced.hostID, protocol.NewTraceRequest(&traced.flow))
	traced.flow.DestinationPortID = response.GetDecision().GetDestinationPortId()
	return flowtable.DecideByScan(traced.hostID, &traced.flow, traced.segments...), err == nil
}

// reportBlockedTunnel changes the verdict of a sender whose probes are not answered, unless the receiving switch is down.
func reportBlockedTunnel(actor intent.Actor, trace *client.Trace) {
	switch {
	case trace.Destination == nil || trace.Destination.Verdict == client.VerdictUnknown:
	case actor.IsTenant():
		*trace.Source = client.TraceResult{Verdict: client.VerdictUnknown, Reason: reasonUnreachable}
	default:
		trace.Source.Verdict, trace.Source.Reason = client.VerdictDrop, reasonTunnelBlocked
	}
}
