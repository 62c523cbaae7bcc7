package client

import (
	"context"

	"norvale.example/fabric/client/internal/transport"
)

// GetAuthority returns the cluster's CA and the progress of its rotation.
func (c *Client) GetAuthority(ctx context.Context) (AuthorityStatus, error) {
	return getResource[AuthorityStatus](ctx, c, "authority")
}

// AdvanceAuthority commits one step of a rotation. It fails with status 409 while a node has not acknowledged the previous step.
func (c *Client) AdvanceAuthority(ctx context.Context, step AuthorityStep) (AuthorityStatus, error) {
	return transport.Call[AuthorityStatus](ctx, c.sender, transport.NewWriteRequest(transport.BuildPath("authority"), step, ""))
}
