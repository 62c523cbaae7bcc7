package reconciler

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// maxRetainedBufferSize is the largest buffer that is reused for another delta.
	maxRetainedBufferSize = 64 << 10
	// maxLoopDeltaCount bounds the deltas that a shard's loop sends between two batches of acknowledgments.
	maxLoopDeltaCount = 64
)

// errIncompatible means that the switch and the replica cannot use each other's messages.
var errIncompatible = errors.New("incompatible switch")

// An outgoingDelta is a delta that a session's cursors have passed, in reusable buffers.
type outgoingDelta struct {
	session       *session
	cut           updatelog.Delta // Its updates are shared with other sessions, and are copied outside the shard's mutex.
	delta         protocol.Delta
	message       protocol.ReplicaMessage
	joined, frame []byte
}

var outgoingDeltas = sync.Pool{New: func() any { return new(outgoingDelta) }}

func (o *outgoingDelta) release() {
	o.cut.Reset()
	o.session, o.delta.Updates = nil, nil
	if cap(o.frame) <= maxRetainedBufferSize {
		outgoingDeltas.Put(o)
	}
}

func (d *shard) runSender(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.scheduler.signal:
		}
		for d.sendNextDelta() {
		}
	}
}

// fillWindows follows each batch of acknowledgments. It leaves a long backlog to the sender, so that the loop reads again soon.
func (d *shard) fillWindows() {
	for range maxLoopDeltaCount {
		if !d.sendNextDelta() {
			return
		}
	}
	d.scheduler.signalSender()
}

func (d *shard) sendNextDelta() (isSent bool) {
	d.mutex.Lock()
	outgoing := d.takeNextDelta(time.Now())
	d.mutex.Unlock()
	if outgoing != nil {
		d.reconciler.sendDelta(outgoing)
	}
	return outgoing != nil
}

// sendDelta releases outgoing. A large delta gets a goroutine, so that the encoding of its segments delays no other.
func (r *Reconciler) sendDelta(outgoing *outgoingDelta) {
	r.metrics.deltas.Inc()
	r.metrics.deltaBytes.Add(float64(outgoing.cut.Size))
	if count := outgoing.cut.ReplacementCount; count > 0 {
		r.metrics.queueOverflows.Add(float64(count))
	}
	if outgoing.cut.Size > protocol.ChunkSize {
		go func() { outgoing.session.sendUpdates(outgoing, outgoing.cut.ListUpdates()) }()
	} else {
		outgoing.session.sendUpdates(outgoing, outgoing.cut.ListUpdates())
	}
}

// takeNextDelta cuts the delta of the next scheduled session, if any. The caller holds d.mutex.
func (d *shard) takeNextDelta(now time.Time) *outgoingDelta {
	d.cursors.NotifySubscribers()
	s := d.scheduler.takeNext(now)
	if s == nil {
		return nil
	}
	outgoing := outgoingDeltas.Get().(*outgoingDelta)
	outgoing.session = s
	d.cursors.CutDelta(s.host.ID, &outgoing.cut)
	delta := &outgoing.delta
	delta.BaseVersion, delta.Version, delta.CommitProof = s.sentVersion, d.version, d.commitProof
	delta.DigestHigh, delta.DigestLow, delta.UsesGrants = outgoing.cut.Digest.High, outgoing.cut.Digest.Low, true
	s.slot.isProbe, s.slot.deltaSize = s.sentVersion == d.version, outgoing.cut.Size
	s.sentVersion, s.sentTime, s.isAwaitingAcknowledgment = d.version, now, true
	return outgoing
}

// handleAcknowledgment frees a slot, which the caller must have filled.
func (d *shard) handleAcknowledgment(s *session, acknowledgment *protocol.Acknowledgment) error {
	d.reconciler.metrics.acknowledgments.Inc()
	now := time.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.recordAcknowledgment(s, acknowledgment, now)
}

func (d *shard) recordAcknowledgment(s *session, acknowledgment *protocol.Acknowledgment, now time.Time) error {
	switch {
	case d.attached[s.host.ID] != s:
		return context.Cause(s.ctx)
	case acknowledgment.Rejection != "":
		return fmt.Errorf("%w: it rejected version %d: %s", errIncompatible, s.sentVersion, sanitizeText(acknowledgment.Rejection))
	case !s.isAwaitingAcknowledgment || acknowledgment.Version != s.sentVersion:
		return fmt.Errorf("acknowledgment of version=%d, which is not in flight", acknowledgment.Version)
	case acknowledgment.StoreError != "":
		d.setStatus(s, streamStatus{state: enforcement.StreamState_STORE_ERROR, detail: sanitizeText(acknowledgment.StoreError)})
	default:
		s.contactVersion = acknowledgment.Version
		diskState := min(classifyDisk(acknowledgment.WriteMilliseconds), enforcement.DiskState_SLOW_DISK) // The write has ended.
		d.setStatus(s, streamStatus{state: enforcement.StreamState_APPLYING, diskState: diskState})
		if len(d.faults[s.host.ID]) == 0 && !s.isCopy {
			s.acknowledgedVersion = acknowledgment.Version
		}
		if !s.isUnverified {
			d.reconciler.config.Tracker.RecordAcknowledgment(s.host.ID, s.acknowledgedVersion)
		}
	}
	d.recordPeerReport(s, acknowledgment.PeerReport)
	if !s.isSynchronized || s.tunnelMTU != acknowledgment.TunnelMtu {
		d.changedSwitches[s] = struct{}{}
	}
	s.tunnelMTU, s.replyTime = acknowledgment.TunnelMtu, now
	s.isAwaitingAcknowledgment, s.isSynchronized = false, true
	d.scheduler.completeDelta(s, now)
	return nil
}
