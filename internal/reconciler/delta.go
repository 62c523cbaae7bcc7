package reconciler

import (
	"context"
	"errors"
	"fmt"
	"time"

	"norvale.example/fabric/internal/enforcement"
	"norvale.example/fabric/internal/protocol"
)

// maxRetainedBufferSize is the largest buffer that a sender keeps between deltas.
const maxRetainedBufferSize = 64 << 10

// errIncompatible means that the switch and the replica cannot use each other's messages.
var errIncompatible = errors.New("incompatible switch")

func (r *Reconciler) runSender(ctx context.Context) {
	var delta protocol.Delta
	var frame []byte
	message := protocol.ReplicaMessage{Delta: &delta}
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.scheduler.signal:
		}
		for s := r.buildNextDelta(&delta); s != nil; s = r.buildNextDelta(&delta) {
			r.metrics.deltas.Inc()
			r.metrics.deltaBytes.Add(float64(len(delta.Updates)))
			if frame = s.sendFromBuffer(frame, &message); cap(frame) > maxRetainedBufferSize {
				frame, delta.Updates = nil, nil
			}
		}
	}
}

// buildNextDelta moves the queue of the next scheduled session into delta.
func (r *Reconciler) buildNextDelta(delta *protocol.Delta) *session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	s := r.scheduler.takeNext(now)
	if s == nil {
		return nil
	}
	delta.BaseVersion, delta.Version, delta.Witness = s.sentVersion, r.version, r.witness
	delta.DigestHigh, delta.DigestLow = s.targetDigest.High, s.targetDigest.Low
	delta.Updates = delta.Updates[:0]
	for _, update := range s.queue {
		delta.Updates = append(delta.Updates, update...)
	}
	clear(s.queue)
	s.queue, s.queueSize = s.queue[:0], 0
	s.sentVersion, s.sentTime, s.isAwaitingAcknowledgment = r.version, now, true
	return s
}

func (r *Reconciler) handleAcknowledgment(s *session, acknowledgment *protocol.Acknowledgment) error {
	r.metrics.acknowledgments.Inc()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.attached[s.host.ID] != s:
		return context.Cause(s.ctx)
	case acknowledgment.Rejection != "":
		return fmt.Errorf("%w: it rejected version %d: %s", errIncompatible, s.sentVersion, sanitizeText(acknowledgment.Rejection))
	case !s.isAwaitingAcknowledgment || acknowledgment.Version != s.sentVersion:
		return fmt.Errorf("acknowledgment of version=%d, which is not in flight", acknowledgment.Version)
	case acknowledgment.StoreError != "":
		r.setState(s, enforcement.StreamState_STORE_ERROR, sanitizeText(acknowledgment.StoreError))
	default:
		r.setState(s, enforcement.StreamState_APPLYING, "")
		r.config.Tracker.RecordAcknowledgment(s.host.ID, acknowledgment.Version)
	}
	s.isAwaitingAcknowledgment = false
	now := time.Now()
	r.scheduler.completeDelta(s, now)
	r.scheduler.wakeSender(now)
	return nil
}
