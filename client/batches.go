package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"norvale.example/fabric/client/internal/transport"
)

// CreateSession returns the id of a new session. A Queue manages its own.
func (c *Client) CreateSession(ctx context.Context) (string, error) {
	session, err := c.createSession(ctx)
	return session.ID, err
}

func (c *Client) createSession(ctx context.Context) (Session, error) {
	return transport.Call[Session](ctx, c.sender, transport.Request{Method: http.MethodPost, Path: transport.BuildPath("sessions"), IsRepeatable: true, IsSessionRequest: true})
}

// CommitBatch applies batch at most once, and returns a result for each transaction. A positive wait delays the results
// until all of them are enforced, for at most that duration. A session has one call in progress at a time, unless Batch.Predecessor is set.
func (c *Client) CommitBatch(ctx context.Context, batch Batch, wait time.Duration) ([]BatchResult, error) {
	r := newBatchRequest(batch)
	r.SetWait(min(wait, maxWaitPerRequest))
	response, err := c.sendBatch(ctx, r, len(batch.Transactions))
	c.continueBatchWait(ctx, response.Results, wait-r.Wait)
	return response.Results, err
}

func newBatchRequest(body any) transport.Request {
	return transport.Request{Method: http.MethodPost, Path: transport.BuildPath("batches"), Body: body, IsBatch: true, IsRepeatable: true}
}

func (c *Client) sendBatch(ctx context.Context, r transport.Request, transactionCount int) (BatchResults, error) {
	response, err := transport.Call[BatchResults](ctx, c.sender, r)
	if err == nil && len(response.Results) != transactionCount {
		return BatchResults{}, fmt.Errorf("the response has %d results, expected %d: another batch has used the sequence number; %w",
			len(response.Results), transactionCount, transport.ErrOutcomeUnknown)
	}
	return response, err
}
