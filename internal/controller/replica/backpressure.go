package replica

import (
	"sync/atomic"
	"time"
)

const (
	// A replica with more than overloadTransactionCount transactions of batches in progress is overloaded.
	overloadTransactionCount = 1024
	// Shorter batches than minDelayedBatchLength come from senders without a backlog.
	minDelayedBatchLength = 32
	// maxPeerLag versions are applied in about 0.3 s.
	maxPeerLag = 10_000
	// maxBatchDelay keeps batches committing while a replica catches up after an outage.
	maxBatchDelay       = 250 * time.Millisecond
	peerLagPollInterval = 10 * time.Millisecond
)

// A batchPacer limits an overloaded cluster to the speed of its slowest replica. A commit needs no applier but the proposer's,
// so a slower replica and its switches would fall behind without bound.
type batchPacer struct {
	getPeerLag       func() uint64
	transactionCount atomic.Int64
}

// admitBatch returns when a batch may be proposed. The caller must call release after its result.
func (p *batchPacer) admitBatch(length int) (release func()) {
	if p.transactionCount.Add(int64(length)) > overloadTransactionCount && length >= minDelayedBatchLength {
		for deadline := time.Now().Add(maxBatchDelay); p.getPeerLag() > maxPeerLag && time.Now().Before(deadline); {
			time.Sleep(peerLagPollInterval)
		}
	}
	return func() { p.transactionCount.Add(-int64(length)) }
}
