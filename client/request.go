package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/go-json-experiment/json"
)

const maxProblemSize = 64 << 10

// A request is one API call, which may take several attempts.
type request struct {
	method string // empty means GET
	path   string
	query  url.Values
	body   any
	// idempotencyKey is set on every request that commits a change.
	idempotencyKey string
	// wait is how long the replica was asked to hold the response.
	wait time.Duration
	// streaming limits the attempt timeout to the response header.
	streaming bool
}

// newWriteRequest returns a POST request. An empty idempotencyKey is replaced by a random one.
func newWriteRequest(path string, body any, idempotencyKey string) request {
	if idempotencyKey == "" {
		idempotencyKey = rand.Text()
	}
	return request{method: http.MethodPost, path: path, body: body, idempotencyKey: idempotencyKey}
}

// setParameter sets a query parameter unless value is empty.
func (r *request) setParameter(name, value string) {
	if value == "" {
		return
	}
	if r.query == nil {
		r.query = url.Values{}
	}
	r.query.Set(name, value)
}

func (r *request) setWait(wait time.Duration) {
	if wait > 0 {
		r.wait = wait
		r.setParameter("wait", wait.String())
	}
}

// buildPath returns the API path with the given components, each escaped.
func buildPath(components ...string) string {
	path := "/v1"
	for _, component := range components {
		path += "/" + url.PathEscape(component)
	}
	return path
}

// call sends r and decodes the JSON response.
func call[Response any](ctx context.Context, c *Client, r request) (Response, error) {
	var response Response
	err := c.send(ctx, r, func(body io.Reader) error {
		var decoded Response
		if err := json.UnmarshalRead(body, &decoded); err != nil {
			return fmt.Errorf("read response to %s: %w", r.path, err)
		}
		response = decoded
		return nil
	})
	return response, err
}

// send attempts r on one replica after another until readBody accepts a successful response, the error is
// permanent or the retry timeout expires.
func (c *Client) send(ctx context.Context, r request, readBody func(io.Reader) error) error {
	var body []byte
	if r.body != nil {
		var err error
		if body, err = json.Marshal(r.body); err != nil {
			return fmt.Errorf("encode request to %s: %w", r.path, err)
		}
	}
	outcomeUnknown := false
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		index := c.replicaIndex.Load()
		var connected atomic.Bool
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
		err := c.sendOnce(httptrace.WithClientTrace(ctx, trace), c.config.URLs[index], r, body, readBody)
		if err == nil {
			return struct{}{}, nil
		}
		outcomeUnknown = outcomeUnknown || connected.Load() && mayHaveCommitted(err)
		replicaFailed := isReplicaFailure(err)
		if replicaFailed && !errors.Is(ctx.Err(), context.Canceled) {
			c.replicaIndex.CompareAndSwap(index, (index+1)%int64(len(c.config.URLs)))
		}
		retryable := replicaFailed || HasStatus(err, http.StatusTooManyRequests)
		if c.config.DisableRetry || !retryable {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxElapsedTime(c.config.RetryTimeout+r.wait), backoff.WithBackOff(&backoff.ExponentialBackOff{
		InitialInterval:     2 * time.Millisecond,
		MaxInterval:         200 * time.Millisecond,
		Multiplier:          2,
		RandomizationFactor: backoff.DefaultRandomizationFactor,
	}))
	if err != nil && outcomeUnknown && r.idempotencyKey != "" {
		return fmt.Errorf("%w; %w", err, errOutcomeUnknown)
	}
	return err
}

func (c *Client) sendOnce(ctx context.Context, baseURL string, r request, body []byte, readBody func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := c.config.AttemptTimeout + r.wait
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no response within %s", timeout)) })
	defer timer.Stop()

	httpRequest, err := http.NewRequestWithContext(ctx, r.method, baseURL+r.path, bytes.NewReader(body))
	if err != nil {
		return backoff.Permanent(err)
	}
	httpRequest.URL.RawQuery = r.query.Encode()
	httpRequest.Header.Set("Authorization", c.authorization)
	if body != nil {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	if r.idempotencyKey != "" {
		httpRequest.Header.Set("Idempotency-Key", r.idempotencyKey)
	}
	response, err := c.httpClient.Do(httpRequest)
	if err != nil {
		if cause := context.Cause(ctx); cause != nil { // The HTTP/2 transport reports only "context canceled".
			return fmt.Errorf("%s: %w", baseURL+r.path, cause)
		}
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return readProblem(response)
	}
	if r.streaming {
		timer.Stop()
	}
	return readBody(response.Body)
}

// readProblem converts an error response, also one from a proxy that is not a problem document.
func readProblem(response *http.Response) error {
	content, err := io.ReadAll(io.LimitReader(response.Body, maxProblemSize))
	if err != nil {
		return fmt.Errorf("read response with status %d: %w", response.StatusCode, err)
	}
	problem := &Problem{}
	if json.Unmarshal(content, problem) != nil || problem.Detail == "" {
		problem = &Problem{Title: response.Status, Detail: fmt.Sprintf("%.300q", bytes.TrimSpace(content))}
	}
	problem.Status = response.StatusCode
	return problem
}

// isReplicaFailure reports whether another replica may succeed where one returned err.
func isReplicaFailure(err error) bool {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Status == http.StatusServiceUnavailable
	}
	_, untrusted := errors.AsType[x509.UnknownAuthorityError](err)
	return !untrusted
}

// mayHaveCommitted reports whether a write that reached a replica and failed with err may still take effect.
func mayHaveCommitted(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	return !ok || problem.Status >= http.StatusInternalServerError && problem.Outcome != OutcomeRefused
}
