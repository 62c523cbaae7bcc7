package transport

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"norvale.example/fabric/client/apitypes"
)

// maxWriteDoublingCount doublings of the default AttemptTimeout reach a replica's longest timeout for a commit.
const maxWriteDoublingCount = 3

// errLateResponse ends the attempts of a call. The caller sees it only if that response is malformed.
var errLateResponse = errors.New("an earlier attempt has received a response")

type retryObserverKey struct{}

// WithRetryObserver implements client.WithRetryObserver.
func WithRetryObserver(ctx context.Context, observeRetry func(error)) context.Context {
	return context.WithValue(ctx, retryObserverKey{}, observeRetry)
}

// Send attempts r on one replica after another until readBody accepts a successful response, the error is
// permanent or the retry timeout expires.
func (c *Sender) Send(ctx context.Context, r Request, readBody func(io.Reader) error) error {
	if path.Clean(r.Path) != r.Path { // A server or proxy would select another route.
		return fmt.Errorf("request to %s: %w", r.Path, errInvalidName)
	}
	body, err := r.encodeBody()
	if err != nil {
		return fmt.Errorf("encode request to %s: %w", r.Path, err)
	}
	schedule := newRetrySchedule(c.Config.RetryTimeout + r.Wait)
	var window *repetitionWindow
	if r.isWrite() && !r.IsBatch { // A session refuses a batch whose result it no longer has.
		window = &repetitionWindow{}
	}
	ctx, cancelAttempts := context.WithCancelCause(ctx)
	var detached []*attempt
	var exchanges sync.WaitGroup
	defer exchanges.Wait() // No request outlives the call.
	defer cancelAttempts(nil)
	isOutcomeUnknown, hasRenewedKeySequence, callTime := false, false, time.Now()
	for isRetried := true; isRetried; {
		current, startTime := &attempt{Request: r, encodedBody: body, readBody: readBody, window: window}, time.Now()
		// Several open attempts would share the bandwidth of a proxy that buffers their bodies.
		current.outlivesTimeout = r.hasHiddenProgress() && !slices.ContainsFunc(detached, (*attempt).hasOpenExchange)
		err = c.runAttempt(ctx, current, schedule)
		if err == nil {
			return nil
		}
		isOutcomeUnknown = isOutcomeUnknown || current.hasUnknownOutcome(err)
		if d := current.detached; d != nil {
			detached = append(detached, current)
			exchanges.Go(func() {
				<-d.done
				current.endpoint.closeAbandonedConnections(d.httpClient)
				if d.err == nil {
					cancelAttempts(errLateResponse)
				}
			})
		}
		if isOutcomeUnknown {
			window.recordStart(startTime)
		} else {
			window.clearStart()
		}
		schedule.ignoresDeadline = current.isRetriedAfterDeadline(err, callTime, startTime.Before(schedule.deadline))
		if problem, isProblem := errors.AsType[*apitypes.Problem](err); isProblem && problem.KeySequence != 0 {
			c.keySequence.Store(problem.KeySequence)
			current.renewsKeySequence, hasRenewedKeySequence = !hasRenewedKeySequence, true
			schedule.ignoresDeadline = current.renewsKeySequence
		}
		r.separateWaitAfter(err)
		isRetried, err = c.prepareRetry(ctx, current, schedule, err)
	}
	for _, a := range detached {
		detachedErr := a.adoptResult(a.detached)
		if detachedErr == nil {
			return nil
		}
		isOutcomeUnknown = isOutcomeUnknown || a.hasUnknownOutcome(detachedErr)
	}
	if schedule.untrustedErr != nil && !isUntrusted(err) && IsReplicaFailure(err) {
		err = fmt.Errorf("%w; earlier attempt: %s", err, schedule.untrustedErr.Error())
	}
	if isOutcomeUnknown && r.isWrite() {
		return MarkOutcomeUnknown(err)
	}
	return err
}

// MarkOutcomeUnknown takes the error of a write's last attempt, whose text may say that it had no effect.
func MarkOutcomeUnknown(err error) error {
	if !mayHaveCommitted(err) {
		return fmt.Errorf("last attempt: %w; %w by an earlier attempt", err, ErrOutcomeUnknown)
	}
	return fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
}

// prepareRetry waits until the next attempt may start after a failed with err. Otherwise it returns false and the call's error.
func (c *Sender) prepareRetry(ctx context.Context, a *attempt, schedule *retrySchedule, err error) (bool, error) {
	hasTrustedServer := len(schedule.untrustedServers) < c.countServers()
	switch {
	case c.Config.DisableRetry && !a.renewsKeySequence || a.isSingleAttempt:
		return false, err
	case !IsRetryable(err) && (!isUntrusted(err) || !hasTrustedServer):
		return false, err
	case errors.Is(err, errReplicaStalled): // The attempt was ended in favor of the next, so the deadline does not apply.
		return true, err
	case a.hasWaitExpired() && schedule.attemptCount > max(c.countServers()-1, minOtherServerCount): // Each server has had an attempt.
		return false, err
	case !schedule.waitForRetry(ctx, c.endpoints[c.selectEndpoint(a.Target)].getServerKey()):
		if cause := context.Cause(ctx); cause != nil && !errors.Is(err, cause) {
			err = fmt.Errorf("%w; last attempt: %s", cause, err.Error())
		}
		return false, err
	case a.window.isExpired():
		return false, fmt.Errorf("%w; %w", err, errRepetitionUnsafe)
	default:
		if observeRetry, _ := ctx.Value(retryObserverKey{}).(func(error)); observeRetry != nil {
			observeRetry(err)
		}
		return true, err
	}
}

// An attemptTarget is the server of a request's latest attempt.
type attemptTarget struct {
	index      int64
	httpClient *http.Client
	// isPinned sends every attempt to the endpoint with index.
	isPinned bool
}

// selectEndpoint returns the index for the next attempt. target may be nil.
func (c *Sender) selectEndpoint(target *attemptTarget) int64 {
	if target != nil && target.isPinned {
		return target.index
	}
	return c.endpointIndex.Load()
}

// runAttempt runs a on the current endpoint, and selects the next replica if that one failed.
func (c *Sender) runAttempt(ctx context.Context, a *attempt, schedule *retrySchedule) error {
	schedule.attemptCount++
	index := c.selectEndpoint(a.Target)
	target := c.endpoints[index]
	a.baseURL, a.httpClient, a.authorization = target.url, target.startAttempt(), c.authorization
	a.endpoint, a.keySequence = target, &c.keySequence
	if a.Target != nil {
		a.Target.index, a.Target.httpClient = index, a.httpClient
	}
	if a.hasLargeBody() {
		a.upload = &uploadMonitor{}
	}
	a.timeout = c.Config.AttemptTimeout<<max(schedule.uploadTimeoutCount, min(schedule.writeTimeoutCount, maxWriteDoublingCount)) + a.Wait
	if a.Streaming {
		a.timeout += apitypes.WatchProgressInterval
	}
	err := c.exchangeWithHedging(ctx, index, a, a.isHedgeable() && schedule.hedgeCount < maxHedgeCount)
	if errors.Is(err, errReplicaStalled) {
		schedule.hedgeCount++
	}
	if errors.Is(err, ErrNoResponse) && a.hasLargeBody() { // A proxy that buffers the body hides its progress.
		schedule.uploadTimeoutCount++
	}
	// Slow disks, or the slow uplink of a switch, delay every attempt alike.
	if errors.Is(err, ErrNoResponse) && a.hasHiddenProgress() {
		schedule.writeTimeoutCount++
	}
	if isUntrusted(err) {
		schedule.recordUntrustedServer(target.getServerKey(), err)
	}
	if a.retryAfter > 0 {
		schedule.postponeServer(target.getServerKey(), a.retryAfter)
	}
	if err == nil && a.IsBatch && a.role == apitypes.RoleHeaderFollower {
		c.recordFollowerBatch(index)
	}
	hasFailed := a.isBodyInterrupted || isUntrusted(err) || err != nil && IsReplicaFailure(err)
	// One cancellation shows no fault, but callers may cancel every attempt before its timeout.
	if hasFailed && (!errors.Is(ctx.Err(), context.Canceled) || target.isSilentFor(a.httpClient, c.Config.AttemptTimeout)) {
		c.selectNextReplica(index, a.httpClient)
	}
	return err
}

// selectNextReplica moves on from the endpoint with the given index, unless a concurrent call already has.
func (c *Sender) selectNextReplica(index int64, failed *http.Client) {
	c.endpoints[index].abandonConnections(failed)
	c.endpointIndex.CompareAndSwap(index, (index+1)%int64(len(c.endpoints)))
}

// A retrySchedule holds the times at which one call may make further attempts.
type retrySchedule struct {
	deadline time.Time
	// ignoresDeadline allows the next attempt after the deadline, unless a Retry-After delays it.
	ignoresDeadline bool
	delays          backoff.ExponentialBackOff
	// earliestTimes holds the end of each server's Retry-After, which does not delay an attempt on another server.
	earliestTimes                   map[string]time.Time
	hedgeCount, uploadTimeoutCount  int
	writeTimeoutCount, attemptCount int
	// untrustedServers have a certificate of another CA. untrustedErr is the error of one of them.
	untrustedServers []string
	untrustedErr     error
}

func newRetrySchedule(timeout time.Duration) *retrySchedule {
	return &retrySchedule{deadline: time.Now().Add(timeout), delays: backoff.ExponentialBackOff{
		InitialInterval:     2 * time.Millisecond,
		MaxInterval:         200 * time.Millisecond,
		Multiplier:          2,
		RandomizationFactor: backoff.DefaultRandomizationFactor,
	}}
}

// NewSpreadBackoff returns a function that waits for a random delay, whose mean doubles from initialDelay to maxDelay.
// It returns false if the delay would exceed timeout, or if ctx ends.
func NewSpreadBackoff(timeout, initialDelay, maxDelay time.Duration) func(ctx context.Context) bool {
	schedule := newRetrySchedule(timeout)
	schedule.delays.InitialInterval, schedule.delays.MaxInterval, schedule.delays.RandomizationFactor = initialDelay, maxDelay, 1
	return func(ctx context.Context) bool { return schedule.waitForRetry(ctx, "") }
}

func (s *retrySchedule) postponeServer(serverKey string, delay time.Duration) {
	if s.earliestTimes == nil {
		s.earliestTimes = map[string]time.Time{}
	}
	s.earliestTimes[serverKey] = time.Now().Add(delay)
}

func (s *retrySchedule) recordUntrustedServer(serverKey string, err error) {
	s.untrustedErr = err
	if !slices.Contains(s.untrustedServers, serverKey) {
		s.untrustedServers = append(s.untrustedServers, serverKey)
	}
}

// waitForRetry blocks until an attempt on a server may start. It returns false if that is after the deadline,
// or if ctx ends.
func (s *retrySchedule) waitForRetry(ctx context.Context, serverKey string) bool {
	retryAfter := max(0, time.Until(s.earliestTimes[serverKey]))
	delay, isExempt := s.delays.NextBackOff()+retryAfter, s.ignoresDeadline && retryAfter == 0
	if delay > time.Until(s.deadline) && !isExempt || ctx.Err() != nil {
		return false
	}
	return SleepFor(ctx, delay)
}

// isRetriedAfterDeadline holds in two cases. A stalled replica must not use up the whole timeout of a request that cannot be hedged.
// And after a proxy's timeout, a replica continues its query of a switch. callTime is that of the first attempt.
func (a *attempt) isRetriedAfterDeadline(err error, callTime time.Time, startedBeforeDeadline bool) bool {
	const maxSwitchQueryDuration = 4 * time.Minute // A replica gives a table this long.
	isQueryContinued := a.Header.Get(apitypes.QueryIDHeader) != "" && apitypes.HasStatus(err, http.StatusGatewayTimeout)
	return a.hasReplacement.Load() && IsReplicaFailure(err) && startedBeforeDeadline ||
		isQueryContinued && time.Since(callTime) < maxSwitchQueryDuration
}

func IsRetryable(err error) bool {
	return IsReplicaFailure(err) || apitypes.HasStatus(err, http.StatusTooManyRequests)
}

func isUntrusted(err error) bool {
	_, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err)
	return isUntrusted
}

// IsReplicaFailure reports whether another replica may succeed where one returned err.
func IsReplicaFailure(err error) bool {
	problem, isProblem := errors.AsType[*apitypes.Problem](err)
	if !isProblem {
		return !isUntrusted(err) && !errors.Is(err, errInvalidName)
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
	problem, isProblem := errors.AsType[*apitypes.Problem](err)
	return !isProblem || problem.Status >= http.StatusInternalServerError && problem.Outcome != apitypes.OutcomeRefused
}

// ErrOutcomeUnknown is wrapped by the error of a write that may have been committed.
var ErrOutcomeUnknown = errors.New("the change may have been committed")
