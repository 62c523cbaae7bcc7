package client

import (
	"context"
	"crypto/rand"
	"net/http"

	"norvale.example/fabric/client/internal/transport"
)

// GetHostTable returns the flow table installed on a switch.
func (c *Client) GetHostTable(ctx context.Context, host string) (HostTable, error) {
	return readFromSwitch[HostTable](ctx, c, host, "table")
}

// GetHostDifference returns the difference between a switch's flow table and its target.
func (c *Client) GetHostDifference(ctx context.Context, host string) (HostDifference, error) {
	return readFromSwitch[HostDifference](ctx, c, host, "difference")
}

// GetHostConnections returns the connections that a switch tracks.
func (c *Client) GetHostConnections(ctx context.Context, host string) (HostConnections, error) {
	return readFromSwitch[HostConnections](ctx, c, host, "connections")
}

// GetHostCounters returns a switch's packet and drop counters.
func (c *Client) GetHostCounters(ctx context.Context, host string) (HostCounters, error) {
	return readFromSwitch[HostCounters](ctx, c, host, "counters")
}

func readFromSwitch[Response any](ctx context.Context, c *Client, host, subresource string) (Response, error) {
	return transport.Call[Response](ctx, c.sender, transport.Request{
		Path: transport.BuildPath("hosts", host, subresource), Header: http.Header{QueryIDHeader: {rand.Text()}}, AwaitsSwitch: true,
	})
}

// Trace returns the verdict for a packet, by the desired state and by the tables on both switches.
func (c *Client) Trace(ctx context.Context, tenant string, packet TraceRequest) (Trace, error) {
	return transport.Call[Trace](ctx, c.sender, transport.Request{Method: http.MethodPost, Path: transport.BuildPath("tenants", tenant, "trace"), Body: packet, AwaitsSwitch: true})
}
