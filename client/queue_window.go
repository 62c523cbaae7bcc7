package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/client/internal/transport"
)

const (
	// maxWindowSize batches are in flight at most. More would save little time, and each costs a request (journal/batch-window.md).
	maxWindowSize = 4
	// maxSuccessorSize keeps the body of a batch with a predecessor below 16 KiB. A replica admits a tenant's larger bodies
	// one at a time, so one that overtook its predecessor would block it.
	maxSuccessorSize = 15 << 10
	// minBacklogRate is the number of transactions a second that a queue with a backlog tries to send, whatever its round trip.
	minBacklogRate = 4000
)

// A batchCall is one batch with all of its attempts.
type batchCall struct {
	sessionID             string
	sequence, predecessor uint64
	submissions           []*Submission

	cancel   context.CancelFunc
	done     chan struct{} // Closed when the next fields are set.
	response BatchResults
	err      error
	duration time.Duration
}

func (call *batchCall) sendRequest(ctx context.Context, c *Client) {
	r := newBatchRequest(call.encodeBody())
	for _, s := range call.submissions {
		r.Wait += s.releaseTimeout
	}
	startTime := time.Now()
	call.response, call.err = c.sendBatch(ctx, r, len(call.submissions))
	call.duration = time.Since(startTime)
}

// encodeBody returns a Batch without parsing the encoded transactions again.
func (call *batchCall) encodeBody() transport.EncodedJSON {
	const envelopeCapacity = 128
	body := append(make([]byte, 0, envelopeCapacity+len(call.submissions)+sumEncodedSizes(call.submissions)), `{"session":`...)
	body, _ = jsontext.AppendQuote(body, call.sessionID) // It was decoded from JSON, so it is valid UTF-8.
	body = fmt.Appendf(body, `,"sequence":%d,`, call.sequence)
	if call.predecessor != 0 {
		body = fmt.Appendf(body, `"predecessor":%d,`, call.predecessor)
	}
	body = append(body, `"transactions":[`...)
	for index, s := range call.submissions {
		if index > 0 {
			body = append(body, ',')
		}
		body = append(body, s.encoded...)
	}
	return append(body, "]}"...)
}

func sumEncodedSizes(submissions []*Submission) (size int) {
	for _, s := range submissions {
		size += len(s.encoded)
	}
	return size
}

// excludesSuccessors reports whether no attempt of the batch that names call as its predecessor can ever be applied.
func (call *batchCall) excludesSuccessors() bool {
	if call.err != nil {
		return !IsOutcomeUnknown(call.err)
	}
	return slices.ContainsFunc(call.response.Results, func(result BatchResult) bool {
		return result.Error != nil && result.Error.Status == http.StatusTooManyRequests
	})
}

// A batchWindow holds the batches in flight. Each is the predecessor of the next.
type batchWindow struct {
	batches         []*batchCall
	submissionCount int
	// isClosed admits no further batch until the window is empty.
	isClosed      bool
	lastStartTime time.Time
	// roundTripTime is the duration of the last call.
	roundTripTime time.Duration
	// isThrottled is set if the last call has failed, or had a refused transaction.
	isThrottled bool
}

// getLengthLimit returns how many transactions may be in flight. With a fixed limit, a replica that answers slowly for a moment would
// also get fewer changes than are submitted, and the backlog would outlast its cause.
func (w *batchWindow) getLengthLimit() int {
	if w.isThrottled {
		return maxQueueBatchLength
	}
	return min(max(int(w.roundTripTime.Seconds()*minBacklogRate), maxQueueBatchLength), MaxBatchLength)
}

// checkCapacity reports whether a batch of the ready submissions may start now. If time alone will allow it, it returns a timer.
// A backlog waits for an empty window, so that it is sent in full batches.
func (w *batchWindow) checkCapacity(ready []*Submission, sessionWindowSize int) (mayStart bool, pacingTimer <-chan time.Time) {
	if len(w.batches) == 0 || len(ready) == 0 {
		return true, nil
	}
	size := min(sessionWindowSize, maxWindowSize)
	if w.isClosed || len(w.batches) >= size || w.submissionCount+len(ready) > w.getLengthLimit() || sumEncodedSizes(ready) > maxSuccessorSize {
		return false, nil
	}
	// Without pacing, the first few submissions of each round trip would fill the window, and the others would wait for all of it.
	// The second batch is exempt, because a timer can be a millisecond late.
	if delay := w.roundTripTime/time.Duration(size) - time.Since(w.lastStartTime); delay > 0 && len(w.batches) > 1 {
		return false, time.After(delay)
	}
	return true, nil
}

// startCall appends call. With isRefusalLikely it gets no successor, which would only use up the sender's rate limit.
func (w *batchWindow) startCall(ctx context.Context, c *Client, call *batchCall, isRefusalLikely bool) {
	if count := len(w.batches); count > 0 {
		call.predecessor = w.batches[count-1].sequence
	}
	w.batches, w.submissionCount = append(w.batches, call), w.submissionCount+len(call.submissions)
	w.isClosed, w.lastStartTime = isRefusalLikely, time.Now()
	ctx, call.cancel = context.WithCancel(ctx)
	call.done = make(chan struct{})
	go func() {
		defer close(call.done)
		defer call.cancel()
		call.sendRequest(ctx, c)
	}()
}

// getHeadCompletion returns nil if the window is empty.
func (w *batchWindow) getHeadCompletion() <-chan struct{} {
	if len(w.batches) == 0 {
		return nil
	}
	return w.batches[0].done
}

// takeHead removes the oldest call once it has ended.
func (w *batchWindow) takeHead() *batchCall {
	head := w.batches[0]
	<-head.done
	w.batches, w.submissionCount = slices.Delete(w.batches, 0, 1), w.submissionCount-len(head.submissions)
	w.roundTripTime, w.isThrottled = head.duration, head.err != nil || head.excludesSuccessors()
	// After a failure the successors are repeated one at a time, and a new one would extend that.
	w.isClosed = w.isClosed || head.err != nil
	return head
}

// cancelCalls empties the window, and returns its submissions in order.
func (w *batchWindow) cancelCalls() (submissions []*Submission) {
	for _, call := range w.batches {
		call.cancel()
	}
	for len(w.batches) > 0 {
		submissions = append(submissions, w.takeHead().submissions...)
	}
	return submissions
}
