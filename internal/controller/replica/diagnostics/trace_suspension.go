package diagnostics

import (
	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// explainSuspension names the suspension of one of ends, which a table shows only as a disabled port. It discloses
// nothing about a port that actor cannot read.
func (c *Client) explainSuspension(actor intent.Actor, trace *client.Trace, ends ...flowtable.Endpoint) {
	if trace.Desired.Reason != flowtable.DropPortDisabled.String() {
		return
	}
	reason := ""
	c.replica.ReadLocal(func(state *intent.State) {
		for _, end := range ends {
			switch tenant, port := findVisibleTenant(state, actor, end.NetworkID), state.FindPort(end.NetworkID, end.ID); {
			case reason != "" || tenant == nil || port == nil:
			case tenant.IsSuspended:
				reason = client.ReasonTenantSuspended
			case port.IsSuspended:
				reason = client.ReasonPortSuspended
			}
		}
	})
	for _, result := range []*client.TraceResult{&trace.Desired, trace.Source, trace.Destination} {
		if reason != "" && result != nil && result.Reason == flowtable.DropPortDisabled.String() {
			result.Reason = reason
		}
	}
}
