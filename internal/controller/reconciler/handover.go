package reconciler

import (
	"context"
	"errors"
	"time"
)

// At this pace the other replicas complete each batch of handshakes before the next arrives.
const (
	handoverInterval  = 5 * time.Millisecond
	handoverBatchSize = 10
)

var errStopping = errors.New("the replica is stopping")

// HandOverSwitches precedes a planned stop. It refuses new streams, and closes the others a few at a time while the rest
// still get deltas. It returns once none is attached, no other replica is active, or ctx ends.
func (r *Reconciler) HandOverSwitches(ctx context.Context) {
	r.isStopping.Store(true)
	r.closeStandbys()
	ticks := time.Tick(handoverInterval)
	for len(r.config.Tracker.CountStreams()) > 1 && r.closeHandoverBatch() {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// closeHandoverBatch prefers idle sessions. It reports whether any session remains.
func (r *Reconciler) closeHandoverBatch() (hasSessions bool) {
	remainingCount := handoverBatchSize
	for _, isSelected := range []func(*session) bool{(*session).isIdle, func(*session) bool { return true }} {
		for _, s := range r.selectSessions(remainingCount, isSelected) {
			s.closeStream(errStopping)
			remainingCount--
		}
	}
	for d := range r.lockEachShard() {
		hasSessions = hasSessions || len(d.attached) > 0
	}
	return hasSessions
}
