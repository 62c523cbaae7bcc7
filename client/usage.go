package client

import (
	"context"
	"strconv"
)

// TenantUsage is the work that a tenant has caused one replica, averaged over about the last minute.
type TenantUsage struct {
	Tenant            string  `json:"tenant" doc:"/multiple stands for administrators' transactions that name several tenants."`
	WriteShare        float64 `json:"write_share" doc:"Transactions sent to any replica, and dry runs. 1 is one core."`
	ReadShare         float64 `json:"read_share" doc:"Reads, traces and request bodies that this replica handled. 1 is one core."`
	RefusalsPerSecond float64 `json:"refusals_per_second" doc:"Requests that this replica refused because of their cost."`
}

// ListTenantUsage returns the limit tenants that cause the answering replica the most work, in descending order.
func (c *Client) ListTenantUsage(ctx context.Context, limit int) ([]TenantUsage, error) {
	r := request{path: buildPath("usage")}
	r.setParameter("limit", strconv.Itoa(limit))
	list, err := call[List[TenantUsage]](ctx, c, r)
	return list.Items, err
}
