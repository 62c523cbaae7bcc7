package client

import (
	"context"
	"strconv"

	"norvale.example/fabric/client/internal/transport"
)

// SearchOptions restricts a search. Its zero value selects the defaults.
type SearchOptions struct {
	Tenant string
	Limit  int
}

// Search returns the resources that the token may read, and whose name, IP address, MAC, device name or label matches query.
func (c *Client) Search(ctx context.Context, query string, options SearchOptions) (SearchResults, error) {
	r := transport.Request{Path: transport.BuildPath("search")}
	r.SetParameter("query", query)
	if options.Tenant != "" {
		r.SetParameter("tenant", options.Tenant)
	}
	if options.Limit != 0 {
		r.SetParameter("limit", strconv.Itoa(options.Limit))
	}
	return transport.Call[SearchResults](ctx, c.sender, r)
}
