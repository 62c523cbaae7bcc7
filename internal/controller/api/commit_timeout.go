package api

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
)

// maxCommitTimeout leaves a part of TransferTimeout for the response.
const maxCommitTimeout = 4 * quorumTimeout

// A commitTimeout adapts to slow disks, which delay every attempt of a write alike and show no progress meanwhile.
type commitTimeout struct{ lastDuration atomic.Int64 }

// runCommit gives commit twice the duration of the last one that succeeded or timed out in the log, and at least quorumTimeout.
// If isLarge, it gets maxCommitTimeout: other commits do not predict the time of its preparation, and a retry starts that anew.
func runCommit[Result any](
	ctx context.Context, timeout *commitTimeout, isLarge bool, commit func(context.Context) (Result, error),
) (Result, error) {
	startTime, duration := time.Now(), maxCommitTimeout
	if !isLarge {
		duration = min(max(quorumTimeout, 2*time.Duration(timeout.lastDuration.Load())), maxCommitTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	result, err := commit(ctx)
	if err == nil || errors.Is(err, consensus.ErrUnknownOutcome) && errors.Is(err, context.DeadlineExceeded) {
		timeout.lastDuration.Store(int64(time.Since(startTime)))
	}
	return result, err
}
