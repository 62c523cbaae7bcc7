package client

import (
	"context"

	"norvale.example/fabric/client/internal/transport"
)

// GetUsage returns the bytes of all ports that a tenant has or has had.
func (c *Client) GetUsage(ctx context.Context, tenant string) (Usage, error) {
	return getResource[Usage](ctx, c, "tenants", tenant, "usage")
}

// GetPortUsage returns the bytes of a port on all hosts that it has had.
func (c *Client) GetPortUsage(ctx context.Context, tenant, port string) (Usage, error) {
	return getResource[Usage](ctx, c, "tenants", tenant, "ports", port, "usage")
}

// ListPortUsage returns, in order of id, the ports of a tenant that have had traffic. It includes deleted ports.
func (c *Client) ListPortUsage(ctx context.Context, tenant string) ([]Usage, error) {
	return listResources[Usage](ctx, c, "tenants", tenant, "usage", "ports")
}

// ListUsage returns, in order of id, the tenants that have had traffic. It includes deleted tenants.
func (c *Client) ListUsage(ctx context.Context) ([]Usage, error) {
	return listResources[Usage](ctx, c, "usage", "tenants")
}

// ListUsageSamples returns a tenant's recent usage by interval, which is "minute", "hour" or "day".
func (c *Client) ListUsageSamples(ctx context.Context, tenant, interval string) ([]UsageSample, error) {
	r := transport.Request{Path: transport.BuildPath("tenants", tenant, "usage", "samples")}
	r.SetParameter("interval", interval)
	list, err := transport.Call[List[UsageSample]](ctx, c.sender, r)
	return list.Items, err
}

// GetPortStatus returns a port's attachment, counts and problems.
func (c *Client) GetPortStatus(ctx context.Context, tenant, port string) (PortStatus, error) {
	return transport.Call[PortStatus](ctx, c.sender, transport.Request{Path: transport.BuildPath("tenants", tenant, "ports", port, "status"), AwaitsSwitch: true})
}

// GetRuleHits returns the packets that each rule of a network has decided.
func (c *Client) GetRuleHits(ctx context.Context, tenant, network string) (NetworkRuleHits, error) {
	return transport.Call[NetworkRuleHits](ctx, c.sender, transport.Request{
		Path: transport.BuildPath("tenants", tenant, "networks", network, "rule-hits"), AwaitsSwitch: true,
	})
}
