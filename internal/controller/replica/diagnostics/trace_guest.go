package diagnostics

import (
	"context"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// checkGuest turns the verdict deliver of result into a drop if endpoint has no working guest. A switch that cannot tell changes nothing.
// A hidden port gets no reason. It accepts the packet, so its silence would show the drop anyway.
func (c *Client) checkGuest(ctx context.Context, endpoint *flowtable.Endpoint, isHidden bool, result *client.TraceResult) {
	if result == nil || result.Verdict != client.VerdictDeliver {
		return
	}
	var hosts []*intent.Host
	for _, binding := range endpoint.Bindings[:endpoint.BindingCount] {
		hosts = append(hosts, &intent.Host{ID: binding.HostID})
	}
	if len(hosts) == 0 {
		return
	}
	if _, report, err := c.queryPort(ctx, hosts, endpoint.ID); err == nil {
		if problem, exists := describeGuestProblem(report, &client.Port{ID: endpoint.ID}); exists && isHidden {
			*result = client.TraceResult{Verdict: client.VerdictDrop}
		} else if exists {
			result.Verdict, result.Reason = client.VerdictDrop, problem.Reason
		}
	}
}
