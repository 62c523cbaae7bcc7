package consensus

import (
	"context"
	"time"
)

// commitWriteCount is the number of consecutive log writes that an entry waits for: the one in progress, and its own.
const commitWriteCount = 2

// WithCommitTimeout is context.WithTimeout for work that waits for commitCount consecutive commits. It extends timeout by
// the measured latency of a call, and by the time that those commits take on the slowest disk.
func (n *Node) WithCommitTimeout(ctx context.Context, timeout time.Duration, commitCount int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	callCtx, cancelCall := n.config.Transport.WithCallTimeout(ctx, timeout)
	go func() {
		defer cancelCall()
		defer cancel(context.DeadlineExceeded)
		// A disk can become slow during the work, and a fast write must not shorten the time for the earlier ones.
		for writeTicks, overdueTicks := 0, 0; overdueTicks <= commitCount*commitWriteCount*writeTicks && sleep(ctx, tickInterval) == nil; {
			writeTicks = max(writeTicks, n.getSlowestWriteTicks())
			if callCtx.Err() != nil {
				overdueTicks++
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// getSlowestWriteTicks counts only the completed writes of peers, so that a peer's hung disk extends no timeout.
func (n *Node) getSlowestWriteTicks() (writeTicks int) {
	if e := n.engine.Load(); e != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		writeTicks = e.getWriteTicks()
		for name := range e.links {
			writeTicks = max(writeTicks, e.getLinkReport(name).lastWriteTicks)
		}
	}
	return writeTicks
}
