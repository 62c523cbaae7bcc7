package client

import (
	"context"
	"strconv"

	"norvale.example/fabric/client/internal/transport"
)

// ListTenantUsage returns the limit tenants that cause the answering replica the most work, in descending order.
func (c *Client) ListTenantUsage(ctx context.Context, limit int) ([]TenantUsage, error) {
	r := transport.Request{Path: transport.BuildPath("usage")}
	r.SetParameter("limit", strconv.Itoa(limit))
	list, err := transport.Call[List[TenantUsage]](ctx, c.sender, r)
	return list.Items, err
}
