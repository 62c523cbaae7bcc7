package reconciler

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/wire/protocol"
)

// maxRetainedBufferSize is the largest buffer that is reused for another delta.
const maxRetainedBufferSize = 64 << 10

// errIncompatible means that the switch and the replica cannot use each other's messages.
var errIncompatible = errors.New("incompatible switch")

// An outgoingDelta is a delta that has left a session's queue, in reusable buffers.
type outgoingDelta struct {
	session *session
	delta   protocol.Delta
	message protocol.ReplicaMessage
	frame   []byte
}

var outgoingDeltas = sync.Pool{New: func() any { return new(outgoingDelta) }}

func (r *Reconciler) runSender(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.scheduler.signal:
		}
		for {
			r.mutex.Lock()
			outgoing := r.takeNextDelta(time.Now())
			r.mutex.Unlock()
			if outgoing == nil {
				break
			}
			r.sendDelta(outgoing)
		}
	}
}

func (r *Reconciler) sendDelta(outgoing *outgoingDelta) {
	r.metrics.deltas.Inc()
	r.metrics.deltaBytes.Add(float64(len(outgoing.delta.Updates)))
	outgoing.message.Delta = &outgoing.delta
	outgoing.frame = outgoing.session.sendFromBuffer(outgoing.frame, &outgoing.message)
	if cap(outgoing.frame) <= maxRetainedBufferSize {
		outgoingDeltas.Put(outgoing)
	}
}

// takeNextDelta empties the queue of the next scheduled session, if any. The caller holds r.mutex.
func (r *Reconciler) takeNextDelta(now time.Time) *outgoingDelta {
	s := r.scheduler.takeNext(now)
	if s == nil {
		return nil
	}
	outgoing := outgoingDeltas.Get().(*outgoingDelta)
	outgoing.session = s
	delta := &outgoing.delta
	delta.BaseVersion, delta.Version, delta.Witness = s.sentVersion, r.version, r.witness
	delta.DigestHigh, delta.DigestLow = s.targetDigest.High, s.targetDigest.Low
	delta.Updates = delta.Updates[:0]
	for _, update := range s.queue {
		delta.Updates = append(delta.Updates, update...)
	}
	clear(s.queue)
	s.queue, s.queueSize = s.queue[:0], 0
	s.sentVersion, s.sentTime, s.isAwaitingAcknowledgment = r.version, now, true
	return outgoing
}

func (r *Reconciler) handleAcknowledgment(s *session, acknowledgment *protocol.Acknowledgment) error {
	r.metrics.acknowledgments.Inc()
	now := time.Now()
	r.mutex.Lock()
	err := r.recordAcknowledgment(s, acknowledgment, now)
	// Filling the freed slot from this goroutine saves waking a sender.
	outgoing := r.takeNextDelta(now)
	r.scheduler.wakeSender(now)
	r.mutex.Unlock()
	if outgoing != nil {
		r.sendDelta(outgoing)
	}
	return err
}

func (r *Reconciler) recordAcknowledgment(s *session, acknowledgment *protocol.Acknowledgment, now time.Time) error {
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
		if len(r.verdicts[s.host.ID]) == 0 {
			r.config.Tracker.RecordAcknowledgment(s.host.ID, acknowledgment.Version)
		}
	}
	s.tunnelMTU = acknowledgment.TunnelMtu
	s.isAwaitingAcknowledgment = false
	r.scheduler.completeDelta(s, now)
	return nil
}
