package reconciler

import (
	"math"
	"time"

	"norvale.example/fabric/internal/controller/acceptor"
	"norvale.example/fabric/internal/controller/resync"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func sumDigests(segments []*flowtable.EntrySet) (sum flowtable.Digest) {
	for _, segment := range segments {
		sum = sum.Add(segment.Digest())
	}
	return sum
}

// sendDifference sends the resync. logs end with target.Segments.
func (s *session) sendDifference(hello *protocol.Hello, target Target, logs []*updatelog.Log) error {
	priority := acceptor.PriorityStarted
	if hello.Version == 0 {
		priority = acceptor.PriorityEmpty
	}
	if err := s.accepted.Permit.Acquire(s.ctx, priority); err != nil {
		return err
	}
	defer s.accepted.Permit.Release()
	plan, err := s.reconciler.planner.Plan(s.ctx, hello, logs, resyncStream{s})
	if err != nil {
		return err
	}
	// Without an order, thousands of transfers would fill the kernel's buffers, advance in turns, and all end last.
	s.lastChunkOffset.Store(math.MaxInt64) // The wait is no timeout of the switch.
	s.endTransfer, err = s.reconciler.resyncTransfers.Reserve(s.ctx, sumSizes(plan.Updates), resyncStream{s})
	s.accepted.Permit.Release() // The rest waits for the shard's mutex.
	s.lastChunkOffset.Store(int64(time.Since(s.reconciler.startTime)))
	if err != nil {
		return err
	}
	digest := sumDigests(target.Segments)
	outgoing := outgoingDeltas.Get().(*outgoingDelta)
	outgoing.delta = protocol.Delta{
		BaseVersion: hello.Version, Version: target.Version, CommitProof: target.CommitProof,
		DigestHigh: digest.High, DigestLow: digest.Low, UsesGrants: true,
	}
	metrics := s.reconciler.metrics
	metrics.resyncs.Inc()
	metrics.resyncSentBytes.Add(float64(outgoing.delta.SizeVT() + sumSizes(plan.Updates) + plan.RequestSize))
	metrics.resyncReceivedBytes.Add(float64(hello.SizeVT() + plan.ResponseSize))
	metrics.resyncEntries.Add(float64(plan.EntryCount))
	for source, count := range plan.SourceCounts {
		metrics.resyncSegments.WithLabelValues(resync.Source(source).String()).Add(float64(count))
	}
	s.shard.mutex.Lock()
	s.isAwaitingAcknowledgment = true
	s.shard.mutex.Unlock()
	s.sendUpdates(outgoing, plan.Updates)
	return nil
}

// A resyncStream implements resync.Switch.
type resyncStream struct{ *session }

func (s resyncStream) Suspend(wait func() error) error {
	s.accepted.Permit.Release()
	if err := wait(); err != nil {
		return err
	}
	return s.accepted.Permit.Acquire(s.ctx, acceptor.PriorityStarted)
}

func (s resyncStream) RequestHashes(request *protocol.EntryHashRequest) (hashes *protocol.EntryHashes, err error) {
	s.send(&protocol.ReplicaMessage{EntryHashRequest: request})
	err = s.Suspend(func() error {
		for {
			message, err := s.receiveMessage()
			if hashes = message.GetEntryHashes(); err != nil || hashes != nil {
				return err
			}
			if err := s.handleMessage(message); err != nil {
				return err
			}
		}
	})
	return hashes, err
}
