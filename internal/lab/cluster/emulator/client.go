package emulator

import (
	"context"
	"fmt"
	"io"
	"net/rpc"

	"norvale.example/fabric/internal/lab/check/history"
)

// A Client controls the process that serves the other end of a connection. It is safe for concurrent use.
type Client struct{ rpc *rpc.Client }

// NewClient returns a Client that the caller must close.
func NewClient(connection io.ReadWriteCloser) *Client { return &Client{rpc.NewClient(connection)} }

// Close ends the process.
func (c *Client) Close() error { return c.rpc.Close() }

// Configure must precede all other calls.
func (c *Client) Configure(ctx context.Context, config Config) error {
	_, err := callMethod[struct{}](ctx, c, "Configure", config)
	return err
}

// WaitForResync returns once a running host has synchronized since its start.
func (c *Client) WaitForResync(ctx context.Context, hostIndex int) error {
	_, err := callMethod[struct{}](ctx, c, "WaitForResync", hostIndex)
	return err
}

// SetConditions returns once conditions are in force. The calls for one host must not overlap.
func (c *Client) SetConditions(hostIndex int, conditions Conditions) error {
	_, err := callMethod[struct{}](context.Background(), c, "SetConditions", ConditionsRequest{hostIndex, conditions})
	return err
}

// CollectGarbage postpones the next collection, which delays all hosts of the process together, as those of real hosts do not.
func (c *Client) CollectGarbage(ctx context.Context) error {
	_, err := callMethod[struct{}](ctx, c, "CollectGarbage", struct{}{})
	return err
}

// TakeRecords returns the records since its previous call.
func (c *Client) TakeRecords() (Records, error) {
	return callMethod[Records](context.Background(), c, "TakeRecords", struct{}{})
}

// TakeResyncs returns the resyncs since its previous call. It compares their tables, which can take seconds.
func (c *Client) TakeResyncs() ([]history.Resync, error) {
	return callMethod[[]history.Resync](context.Background(), c, "TakeResyncs", struct{}{})
}

// ListTables returns the published tables of the hosts in request.
func (c *Client) ListTables(ctx context.Context, request TableRequest) ([]history.Table, error) {
	return callMethod[[]history.Table](ctx, c, "ListTables", request)
}

func callMethod[Reply any](ctx context.Context, c *Client, method string, request any) (none Reply, _ error) {
	reply := new(Reply)
	select {
	case call := <-c.rpc.Go(serviceName+"."+method, request, reply, make(chan *rpc.Call, 1)).Done:
		if call.Error != nil {
			return none, fmt.Errorf("call %s of an emulator: %w", method, call.Error)
		}
		return *reply, nil
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
