package consensus

import (
	"context"
	"time"
)

// commitWriteCount is the number of consecutive log writes that an entry waits for: the one in progress, and its own.
const commitWriteCount = 2

// activeWriteMargin lets a replica whose disk hangs answer before a client abandons its attempt.
const activeWriteMargin = 4 * time.Second

// WithCommitTimeout is context.WithTimeout for work that waits for commitCount consecutive commits. It extends timeout by
// the measured latency of a call, and by the time that those commits take on the slowest disk.
func (n *Node) WithCommitTimeout(ctx context.Context, timeout time.Duration, commitCount int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	callCtx, cancelCall := n.config.Transport.WithCallTimeout(ctx, timeout)
	go func() {
		defer cancelCall()
		defer cancel(context.DeadlineExceeded)
		for longestTicks, overdueTicks := 0, 0; sleep(ctx, tickInterval) == nil; {
			// A disk can become slow during the work, and a fast write must not shorten the time for the earlier ones.
			completedTicks, activeTicks := n.measureWriteTicks()
			longestTicks = max(longestTicks, completedTicks)
			if callCtx.Err() != nil {
				overdueTicks++
			}
			if overdueTicks > commitCount*commitWriteCount*max(longestTicks, activeTicks) {
				return
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// measureWriteTicks returns the longest of the replicas' last completed writes, and the age of the active local write
// unless that one hangs.
func (n *Node) measureWriteTicks() (completedTicks, activeTicks int) {
	if e := n.engine.Load(); e != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		completedTicks = e.lastWriteTicks
		for name := range e.links {
			completedTicks = max(completedTicks, e.getLinkReport(name).lastWriteTicks)
		}
		if !e.isWriteOverdue(activeWriteMargin) {
			activeTicks = e.getWriteTicks()
		}
	}
	return completedTicks, activeTicks
}
