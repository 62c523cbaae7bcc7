package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// send attempts r on one replica after another until readBody accepts a successful response, the error is
// permanent or the retry timeout expires.
func (c *Client) send(ctx context.Context, r request, readBody func(io.Reader) error) error {
	body, err := r.encodeBody()
	if err != nil {
		return fmt.Errorf("encode request to %s: %w", r.path, err)
	}
	schedule := newRetrySchedule(c.config.RetryTimeout + r.wait)
	isOutcomeUnknown := false
	for {
		current := &attempt{request: r, encodedBody: body, readBody: readBody}
		err = c.runAttempt(ctx, current, schedule)
		if err == nil {
			return nil
		}
		isOutcomeUnknown = isOutcomeUnknown || current.isConnected.Load() && mayHaveCommitted(err)
		isRetryable := isReplicaFailure(err) || HasStatus(err, http.StatusTooManyRequests)
		if c.config.DisableRetry || r.isSingleAttempt || !isRetryable {
			break
		}
		if !schedule.waitForRetry(ctx, c.endpoints[c.endpointIndex.Load()].getServerKey()) {
			if cause := context.Cause(ctx); cause != nil && !errors.Is(err, cause) {
				err = fmt.Errorf("%w; last attempt: %s", cause, err.Error())
			}
			break
		}
	}
	if isOutcomeUnknown && r.isWrite() {
		return fmt.Errorf("%w; %w", err, errOutcomeUnknown)
	}
	return err
}

// runAttempt runs a on the current endpoint, and selects the next replica if that one failed.
func (c *Client) runAttempt(ctx context.Context, a *attempt, schedule *retrySchedule) error {
	index := c.endpointIndex.Load()
	target := c.endpoints[index]
	a.baseURL, a.httpClient, a.authorization = target.url, target.getHTTPClient(), c.authorization
	a.timeout = c.config.AttemptTimeout + a.wait
	if a.streaming {
		a.timeout += WatchProgressInterval
	}
	err := c.exchangeWithHedging(ctx, index, a, a.isHedgeable() && schedule.hedgeCount < maxHedgeCount)
	if errors.Is(err, errReplicaStalled) {
		schedule.hedgeCount++
	}
	if a.retryAfter > 0 {
		schedule.postponeServer(target.getServerKey(), a.retryAfter)
	}
	hasFailed := a.isBodyInterrupted || err != nil && isReplicaFailure(err)
	if hasFailed && !errors.Is(ctx.Err(), context.Canceled) {
		c.selectNextReplica(index, a.httpClient)
	}
	return err
}

// selectNextReplica moves on from the endpoint with the given index, unless a concurrent call already has.
func (c *Client) selectNextReplica(index int64, failed *http.Client) {
	c.endpoints[index].abandonConnections(failed)
	c.endpointIndex.CompareAndSwap(index, (index+1)%int64(len(c.endpoints)))
}

// callPreferringQuorum is call for the routes that a replica also answers without a quorum. It returns such a
// local response only after one attempt on every other replica has given no better one.
func callPreferringQuorum[Response any](ctx context.Context, c *Client, r request, isLocal func(Response) bool) (Response, error) {
	response, err := call[Response](ctx, c, r)
	if err != nil || !isLocal(response) || c.config.DisableRetry {
		return response, err
	}
	serverCount := 0
	for _, endpoint := range c.endpoints {
		serverCount += endpoint.countServers()
	}
	r.isSingleAttempt = true
	for otherCount := serverCount - 1; ; otherCount-- {
		if err == nil { // After an error, send has selected the next replica.
			index := c.endpointIndex.Load()
			c.selectNextReplica(index, c.endpoints[index].getHTTPClient())
		}
		if otherCount == 0 {
			return response, nil
		}
		var other Response
		other, err = call[Response](ctx, c, r)
		if err == nil && !isLocal(other) {
			return other, nil
		}
	}
}

// A retrySchedule holds the times at which one call may make further attempts.
type retrySchedule struct {
	deadline time.Time
	delays   backoff.ExponentialBackOff
	// earliestTimes holds the end of each server's Retry-After, which does not delay an attempt on another server.
	earliestTimes map[string]time.Time
	hedgeCount    int
}

func newRetrySchedule(timeout time.Duration) *retrySchedule {
	return &retrySchedule{deadline: time.Now().Add(timeout), delays: backoff.ExponentialBackOff{
		InitialInterval:     2 * time.Millisecond,
		MaxInterval:         200 * time.Millisecond,
		Multiplier:          2,
		RandomizationFactor: backoff.DefaultRandomizationFactor,
	}}
}

func (s *retrySchedule) postponeServer(serverKey string, delay time.Duration) {
	if s.earliestTimes == nil {
		s.earliestTimes = map[string]time.Time{}
	}
	s.earliestTimes[serverKey] = time.Now().Add(delay)
}

// waitForRetry blocks until an attempt on a server may start. It returns false if that is after the deadline,
// or if ctx ends.
func (s *retrySchedule) waitForRetry(ctx context.Context, serverKey string) bool {
	delay := s.delays.NextBackOff() + max(0, time.Until(s.earliestTimes[serverKey]))
	if delay > time.Until(s.deadline) || ctx.Err() != nil {
		return false
	}
	return sleepFor(ctx, delay)
}

// isReplicaFailure reports whether another replica may succeed where one returned err.
func isReplicaFailure(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	if !isProblem {
		_, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err)
		return !isUntrusted
	}
	switch problem.Status {
	case http.StatusServiceUnavailable, http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusRequestTimeout:
		return true
	case http.StatusNotFound: // During a rolling upgrade, only some replicas have a new route.
		return strings.HasPrefix(problem.Detail, "no route matches")
	default:
		return false
	}
}

// mayHaveCommitted reports whether a write that reached a replica and failed with err may still take effect.
func mayHaveCommitted(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return !isProblem || problem.Status >= http.StatusInternalServerError && problem.Outcome != OutcomeRefused
}
