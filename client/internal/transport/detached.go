package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
)

// A detachedAttempt is an exchange that can continue beside the later attempts of its call:
//   - that of a batch after a hedge. If the session ends before the next attempt, only this response tells whether the batch
//     was applied;
//   - that of a commit after its timeout. Slow disks show no progress, and a later attempt needs a commit after this one.
//     The same holds for the upload of a switch.
type detachedAttempt struct {
	attempt
	cancel   context.CancelCauseFunc
	timedOut context.Context // Ends with ErrNoResponse if the exchange outlives its timeout.
	done     chan struct{}   // Closed when the other fields are final.
	response []byte
	err      error
}

// exchangeOrDetach is exchangeMessages on hedgeCtx. If it sets a.detached, the exchange continues on ctx.
func (a *attempt) exchangeOrDetach(ctx, hedgeCtx context.Context) error {
	if !a.IsBatch && !a.outlivesTimeout {
		return a.exchangeMessages(hedgeCtx)
	}
	d := a.startDetached(ctx)
	select {
	case <-d.done:
	case <-d.timedOut.Done():
		a.detached = d
		a.isConnected.Store(true) // The outcome is unknown, as after any timeout.
		return fmt.Errorf("%s: %w", a.baseURL+a.Path, context.Cause(d.timedOut))
	case <-hedgeCtx.Done():
		if a.IsBatch && ctx.Err() == nil {
			a.detached = d
			return fmt.Errorf("%s: %w", a.baseURL+a.Path, errReplicaStalled)
		}
		d.cancel(context.Cause(hedgeCtx))
	}
	return a.adoptResult(d)
}

func (a *attempt) startDetached(ctx context.Context) *detachedAttempt {
	d := &detachedAttempt{done: make(chan struct{}), timedOut: context.Background(), attempt: attempt{
		Request: a.Request, encodedBody: a.encodedBody, authorization: a.authorization, keySequence: a.keySequence,
		baseURL: a.baseURL, httpClient: a.httpClient, endpoint: a.endpoint, timeout: a.timeout, window: a.window, upload: a.upload,
	}}
	if a.outlivesTimeout {
		d.timedOut, d.reportTimeout = context.WithCancelCause(context.Background())
	}
	d.readBody = func(body io.Reader) (err error) {
		d.response, err = io.ReadAll(body)
		return err
	}
	ctx, d.cancel = context.WithCancelCause(ctx)
	go func() {
		defer close(d.done)
		defer d.cancel(nil)
		d.err = d.exchangeMessages(ctx)
	}()
	return d
}

// adoptResult waits for d until its timeout, and makes its result that of a.
func (a *attempt) adoptResult(d *detachedAttempt) error {
	if WaitUntilClosed(d.timedOut, d.done) != nil {
		d.cancel(context.Cause(d.timedOut))
		<-d.done
	}
	a.isConnected.Store(d.isConnected.Load())
	a.isRepeated.Store(d.isRepeated.Load())
	a.isBodyInterrupted, a.retryAfter, a.role = d.isBodyInterrupted, d.retryAfter, d.role
	if d.err != nil {
		return d.err
	}
	return a.readBody(bytes.NewReader(d.response))
}

// hasOpenExchange requires that a.detached is set.
func (a *attempt) hasOpenExchange() bool {
	select {
	case <-a.detached.done:
		return false
	default:
		return true
	}
}

// WaitUntilClosed returns nil for a closed channel even if ctx has ended.
func WaitUntilClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	select {
	case <-channel:
		return nil
	default:
		return context.Cause(ctx)
	}
}
