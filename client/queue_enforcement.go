package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// minEnforcementInterval bounds the request rate if a replica ends its waits early.
const minEnforcementInterval = 20 * time.Millisecond

// An enforcementWait follows the versions of one batch. It has its own requests, because a batch that waited for an
// unreachable switch would delay all later batches.
type enforcementWait struct {
	queue   *Queue
	pending map[uint64]*Submission
}

// finishWhenEnforced finishes each committed submission after QueueOptions.Wait. It does not block.
func (q *Queue) finishWhenEnforced(ctx context.Context, committed []*Submission) {
	if q.options.Wait <= 0 || len(committed) == 0 {
		for _, s := range committed {
			q.finishSubmission(s)
		}
		return
	}
	q.tasks.Go(func() {
		w := enforcementWait{queue: q, pending: make(map[uint64]*Submission, len(committed))}
		for _, s := range committed {
			w.pending[s.version] = s
		}
		err := w.pollVersions(ctx, time.Now().Add(q.options.Wait))
		for _, s := range w.pending {
			if err != nil {
				s.waitErr = newWaitError(s.version, err)
			}
			q.finishSubmission(s)
		}
	})
}

func (w *enforcementWait) pollVersions(ctx context.Context, deadline time.Time) error {
	for {
		startTime := time.Now()
		body := VersionList{Versions: slices.Sorted(maps.Keys(w.pending))}
		r := request{method: http.MethodPost, path: buildPath("enforcement"), body: body, isRepeatable: true}
		r.setWait(min(deadline.Sub(startTime), maxWaitPerRequest))
		err := w.queue.client.send(ctx, r, w.readLines)
		if err != nil || len(w.pending) == 0 || !time.Now().Before(deadline) {
			return err
		}
		if !sleepFor(ctx, minEnforcementInterval-time.Since(startTime)) {
			return context.Cause(ctx)
		}
	}
}

func (w *enforcementWait) readLines(body io.Reader) error {
	decoder := jsontext.NewDecoder(body)
	for {
		var line VersionEnforcement
		err := json.UnmarshalDecode(decoder, &line)
		if errors.Is(err, io.EOF) {
			return w.checkAllAnswered()
		}
		if err != nil {
			return fmt.Errorf("read enforcement stream: %w", err)
		}
		if line.Error != nil && isReplicaFailure(line.Error) {
			return line.Error
		}
		w.recordLine(&line)
	}
}

func (w *enforcementWait) recordLine(line *VersionEnforcement) {
	s := w.pending[line.Version]
	if s == nil { // An earlier attempt has finished it.
		return
	}
	s.enforcement = line.Enforcement
	if line.Error != nil {
		s.waitErr = newWaitError(s.version, line.Error)
	}
	if line.Error != nil || line.Enforcement != nil && line.Enforcement.Enforced {
		delete(w.pending, line.Version)
		w.queue.finishSubmission(s)
	}
}

func (w *enforcementWait) checkAllAnswered() error {
	for version, s := range w.pending {
		if s.enforcement == nil {
			return fmt.Errorf("the enforcement stream ended without version %d", version)
		}
	}
	return nil
}
