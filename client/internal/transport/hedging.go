package transport

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"norvale.example/fabric/client/apitypes"
)

// A slow response does not show whether one replica has stalled, the whole cluster is slow, or the request is waiting for a
// switch. So the client repeats a request only after readiness probes have shown that another replica responds while this
// one does not. All slow attempts on an endpoint share one sequence of probes.
const (
	// probeDelay is the age at which an attempt or a probe is slow, and the interval between probes.
	probeDelay   = 50 * time.Millisecond
	ProbeTimeout = 2 * time.Second
	// maxHedgeCount is the number of attempts of one call that the probes may end.
	maxHedgeCount = 2
)

var errReplicaStalled = errors.New("the replica is not ready, and another one is")

// A slowAttemptSet holds the slow attempts on one endpoint, each with the function that ends it.
type slowAttemptSet struct {
	mutex       sync.Mutex
	cancels     map[*attempt]func()
	isMonitored bool
}

// addAttempt reports whether the caller must start monitorEndpoint.
func (s *slowAttemptSet) addAttempt(a *attempt, cancel func()) (needsMonitor bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cancels == nil {
		s.cancels = map[*attempt]func(){}
	}
	s.cancels[a] = cancel
	needsMonitor = !s.isMonitored
	s.isMonitored = true
	return needsMonitor
}

func (s *slowAttemptSet) removeAttempt(a *attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.cancels, a)
}

func (s *slowAttemptSet) cancelAttempts() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, cancel := range s.cancels {
		cancel()
	}
	clear(s.cancels)
}

// renewMonitor reports whether monitorEndpoint must continue.
func (s *slowAttemptSet) renewMonitor() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isMonitored = len(s.cancels) > 0
	return s.isMonitored
}

// exchangeWithHedging runs a on the endpoint with the given index. If that endpoint stalls, later attempts use another, and
// with mayCancel this one ends with errReplicaStalled.
func (c *Sender) exchangeWithHedging(ctx context.Context, index int64, a *attempt, mayCancel bool) error {
	if len(c.endpoints) == 1 || c.Config.DisableRetry || a.Streaming {
		return a.exchangeOrDetach(ctx, ctx)
	}
	callCtx := ctx
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(probeDelay, func() {
		if a.hasLargeBody() { // A probe would wait behind the body, and make a slow link look like a stalled replica.
			a.upload.waitWhileUploading(ctx)
		}
		slowAttempts := &c.endpoints[index].slowAttempts
		needsMonitor := slowAttempts.addAttempt(a, func() {
			a.hasReplacement.Store(true)
			if mayCancel {
				cancel(errReplicaStalled)
			}
		})
		context.AfterFunc(ctx, func() { slowAttempts.removeAttempt(a) })
		if needsMonitor {
			c.monitorEndpoint(context.WithoutCancel(ctx), index)
		}
	})
	defer timer.Stop()
	return a.exchangeOrDetach(callCtx, ctx)
}

// monitorEndpoint probes the endpoint with the given index for as long as it has slow attempts.
func (c *Sender) monitorEndpoint(ctx context.Context, index int64) {
	slowAttempts := &c.endpoints[index].slowAttempts
	for slowAttempts.renewMonitor() {
		if replacement, isStalled := c.findReplacement(ctx, index); isStalled {
			c.endpointIndex.CompareAndSwap(index, replacement)
			slowAttempts.cancelAttempts()
		}
		time.Sleep(probeDelay)
	}
}

// findReplacement returns an endpoint that passed two probes in a row while the one with the given index passed none.
func (c *Sender) findReplacement(ctx context.Context, index int64) (replacement int64, isFound bool) {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	go func() {
		if c.endpoints[index].probeReadiness(ctx) {
			cancel()
		}
	}()
	if !SleepFor(ctx, probeDelay) {
		return 0, false
	}
	readyIndexes := make(chan int64, len(c.endpoints))
	for otherIndex, other := range c.endpoints {
		go func() {
			if int64(otherIndex) != index && other.confirmReadiness(ctx) {
				readyIndexes <- int64(otherIndex)
			}
		}()
	}
	select {
	case replacement = <-readyIndexes:
		return replacement, true
	case <-ctx.Done():
		return 0, false
	}
}

// confirmReadiness reports whether e passes two probes in a row before ctx ends. The delay between them grows with the duration
// of the first, because after an election or a large transaction all replicas become ready at about the same time.
func (e *endpoint) confirmReadiness(ctx context.Context) bool {
	const delayDivisor = 8
	for {
		startTime := time.Now()
		if e.probeReadiness(ctx) && SleepFor(ctx, (probeDelay+time.Since(startTime))/delayDivisor) && e.probeReadiness(ctx) {
			return true
		}
		if !SleepFor(ctx, probeDelay) {
			return false
		}
	}
}

// probeReadiness accepts any status below 500, so that a proxy that forwards only /v1 causes no hedging.
func (e *endpoint) probeReadiness(ctx context.Context) bool {
	err := e.newProbe().exchangeMessages(ctx)
	problem, isProblem := errors.AsType[*apitypes.Problem](err)
	return err == nil || isProblem && problem.Status < http.StatusInternalServerError
}

func (e *endpoint) newProbe() *attempt {
	return &attempt{Request: Request{Path: "/readyz"}, readBody: DiscardBody, baseURL: e.url, httpClient: e.getHTTPClient(), timeout: ProbeTimeout}
}

// SleepFor returns false if ctx ends first.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
