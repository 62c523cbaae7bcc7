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
	updates [][]byte // Shared with other sessions. They are copied outside the reconciler's mutex.
	size    int      // Of updates, in bytes.
	delta   protocol.Delta
	message protocol.ReplicaMessage
	frame   []byte
}

var outgoingDeltas = sync.Pool{New: func() any { return new(outgoingDelta) }}

func (o *outgoingDelta) release() {
	clear(o.updates)
	o.session, o.updates = nil, o.updates[:0]
	if cap(o.frame) <= maxRetainedBufferSize {
		outgoingDeltas.Put(o)
	}
}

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
	r.metrics.deltaBytes.Add(float64(outgoing.size))
	outgoing.session.sendUpdates(outgoing)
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
	delta.BaseVersion, delta.Version, delta.CommitProof = s.sentVersion, r.version, r.commitProof
	delta.DigestHigh, delta.DigestLow, delta.UsesGrants = s.targetDigest.High, s.targetDigest.Low, true
	outgoing.updates, s.queue = s.queue, outgoing.updates
	outgoing.size = s.queueSize
	s.queueSize, s.maxUpdateSize = 0, 0
	s.isTransferring = s.needsChunks(outgoing.size)
	s.slot.isProbe = s.sentVersion == r.version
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
		r.setStatus(s, streamStatus{state: enforcement.StreamState_STORE_ERROR, detail: sanitizeText(acknowledgment.StoreError)})
	default:
		s.contactVersion = acknowledgment.Version
		diskState := min(classifyDisk(acknowledgment.WriteMilliseconds), enforcement.DiskState_SLOW_DISK) // The write has ended.
		r.setStatus(s, streamStatus{state: enforcement.StreamState_APPLYING, diskState: diskState})
		if len(r.faults[s.host.ID]) == 0 && !s.isCopy {
			s.acknowledgedVersion = acknowledgment.Version
		}
		if !s.isUnverified {
			r.config.Tracker.RecordAcknowledgment(s.host.ID, s.acknowledgedVersion)
		}
	}
	s.tunnelMTU, s.replyTime = acknowledgment.TunnelMtu, now
	s.isAwaitingAcknowledgment, s.isTransferring, s.isSynchronized = false, false, true
	if s.hasOverflowed {
		r.closeSession(s, errQueueOverflow)
		return errQueueOverflow
	}
	r.scheduler.completeDelta(s, now)
	return nil
}
