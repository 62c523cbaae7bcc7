package client

import (
	"context"
	"slices"
	"time"

	"norvale.example/fabric/client/internal/transport"
)

// Waits have their own requests, because a batch that waited for an unreachable switch would delay all later batches.
// They count toward the same limits of a replica as the batches, so their number and size are bounded.
const (
	// Up to maxImmediateRequestCount requests in progress, a batch gets its own at once. Beyond it, the batches of
	// minEnforcementInterval share one.
	maxImmediateRequestCount = 32
	// maxWatchedCount bounds the versions in requests that wait. A replica reserves memory for each.
	maxWatchedCount = 3 * MaxBatchLength
	// A version older than recentVersionAge probably awaits an unreachable switch. With more than MaxBatchLength
	// pending versions, it leaves maxWatchedCount to the recent ones.
	recentVersionAge = 2 * time.Second
	// The other versions are polled in turn, by one request without a wait in each backlogPollInterval.
	backlogPollInterval = 100 * time.Millisecond
	// deadlineResolution lets versions with similar deadlines share their last request.
	deadlineResolution = 50 * time.Millisecond
)

// An enforcementPoller is the state of the goroutine that schedules the waits of a queue.
type enforcementPoller struct {
	queue *Queue
	// startTime is the origin of the times at which waits end. Requests that end together are continued as one.
	startTime time.Time
	results   chan pollResult

	// Each pending submission is in unassigned, in backlog or in one request.
	unassigned, backlog        []*Submission
	requestCount, watchedCount int
	isBacklogPolled            bool
	// A timer is nil unless it has work.
	dispatchTimer, backlogTimer <-chan time.Time
}

type pollResult struct {
	requestedCount int
	pending        []*Submission
	isOfBacklog    bool
}

// finishWhenEnforced finishes each committed submission after QueueOptions.Wait. It does not wait for that.
func (q *Queue) finishWhenEnforced(ctx context.Context, committed []*Submission) {
	if q.options.Wait <= 0 || len(committed) == 0 {
		for _, s := range committed {
			q.finishSubmission(s)
		}
		return
	}
	deadline := time.Now().Add(q.options.Wait)
	for _, s := range committed {
		s.waitDeadline = deadline
	}
	select {
	case q.committed <- committed:
	case <-ctx.Done():
		q.failWaits(context.Cause(ctx), committed...)
	}
}

func (q *Queue) failWaits(cause error, submissions ...*Submission) {
	for _, s := range submissions {
		s.waitErr = newWaitError(s.version, cause)
		q.finishSubmission(s)
	}
}

func (p *enforcementPoller) scheduleRequests(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case committed := <-p.queue.committed:
			if p.requestCount < maxImmediateRequestCount {
				p.startWaits(ctx, committed)
			} else {
				p.unassigned = append(p.unassigned, committed...)
			}
		case result := <-p.results:
			p.recordResult(result)
		case <-p.dispatchTimer:
			p.startWaits(ctx, p.unassigned)
			p.unassigned, p.dispatchTimer = nil, nil
		case <-p.backlogTimer:
			p.pollBacklog(ctx)
		case <-ctx.Done():
		}
		if len(p.unassigned) > 0 && p.dispatchTimer == nil {
			p.dispatchTimer = time.After(minEnforcementInterval)
		}
		if len(p.backlog) > 0 && p.backlogTimer == nil && !p.isBacklogPolled {
			p.backlogTimer = time.After(backlogPollInterval)
		}
	}
	for p.requestCount > 0 {
		p.recordResult(<-p.results)
	}
	p.queue.failWaits(context.Cause(ctx), slices.Concat(p.unassigned, p.backlog)...)
}

// startWaits puts each submission into a request that waits, or into the backlog.
func (p *enforcementPoller) startWaits(ctx context.Context, submissions []*Submission) {
	now := time.Now()
	isCrowded := p.watchedCount+len(p.backlog)+len(submissions) > MaxBatchLength
	groups := map[time.Duration][]*Submission{} // By the time from startTime to the end of the wait.
	for _, s := range submissions {
		age := p.queue.options.Wait - s.waitDeadline.Sub(now)
		if p.watchedCount >= maxWatchedCount || isCrowded && age > recentVersionAge {
			p.backlog = append(p.backlog, s)
			continue
		}
		end := now.Sub(p.startTime).Truncate(maxWaitPerRequest) + maxWaitPerRequest
		if deadline := s.waitDeadline.Sub(p.startTime); deadline < end {
			end = (deadline + deadlineResolution - 1).Truncate(deadlineResolution)
		}
		groups[end] = append(groups[end], s)
		p.watchedCount++
	}
	for end, group := range groups {
		for chunk := range slices.Chunk(group, MaxBatchLength) {
			p.startRequest(ctx, chunk, end-now.Sub(p.startTime), false)
		}
	}
}

// pollBacklog asks first for the versions that are past their deadline or have no answer yet, and then for those with
// the oldest answer.
func (p *enforcementPoller) pollBacklog(ctx context.Context) {
	var urgent, others []*Submission
	now := time.Now()
	for _, s := range p.backlog {
		if s.enforcement == nil || !now.Before(s.waitDeadline) {
			urgent = append(urgent, s)
		} else {
			others = append(others, s)
		}
	}
	ordered := slices.Concat(urgent, others)
	count := min(len(ordered), MaxBatchLength)
	p.backlog, p.backlogTimer, p.isBacklogPolled = ordered[count:], nil, true
	p.startRequest(ctx, ordered[:count], 0, true)
}

func (p *enforcementPoller) startRequest(ctx context.Context, submissions []*Submission, wait time.Duration, isOfBacklog bool) {
	p.requestCount++
	p.queue.tasks.Go(func() {
		p.results <- pollResult{len(submissions), p.queue.pollSubmissions(ctx, submissions, wait), isOfBacklog}
	})
}

func (p *enforcementPoller) recordResult(result pollResult) {
	p.requestCount--
	if !result.isOfBacklog {
		p.watchedCount -= result.requestedCount
		p.unassigned = append(p.unassigned, result.pending...)
		return
	}
	p.isBacklogPolled = false
	if len(p.backlog) > 0 && 2*len(result.pending) < result.requestedCount { // The interval must not limit the throughput.
		p.backlogTimer = time.After(0)
	}
	p.backlog = append(p.backlog, result.pending...)
}

// pollSubmissions finishes each submission as soon as it has its result, and returns the others after wait.
func (q *Queue) pollSubmissions(ctx context.Context, submissions []*Submission, wait time.Duration) (pending []*Submission) {
	submissionsByVersion := make(map[uint64]*Submission, len(submissions))
	poll := versionPoll{pending: make(map[uint64]*Enforcement, len(submissions)), finishVersion: func(line *VersionEnforcement) {
		s := submissionsByVersion[line.Version]
		if s.enforcement = line.Enforcement; line.Error != nil {
			s.waitErr = newWaitError(s.version, line.Error)
		}
		q.finishSubmission(s)
	}}
	for _, s := range submissions {
		submissionsByVersion[s.version], poll.pending[s.version] = s, s.enforcement
	}
	poll.waitDeadline = slices.MinFunc(submissions, func(a, b *Submission) int { return a.waitDeadline.Compare(b.waitDeadline) }).waitDeadline
	err := q.client.pollVersions(ctx, &poll, wait)
	isTransient := err == nil || transport.IsRetryable(err) && !q.client.sender.Config.DisableRetry
	for version, enforcement := range poll.pending {
		s := submissionsByVersion[version]
		switch s.enforcement = enforcement; {
		case isTransient && time.Now().Before(s.waitDeadline):
			pending = append(pending, s)
		case err != nil:
			q.failWaits(err, s)
		default:
			q.finishSubmission(s)
		}
	}
	return pending
}
