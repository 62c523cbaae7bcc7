package reconciler

import (
	"runtime"
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

// newChunkPermits returns the semaphore for encrypting and writing chunks. It leaves most processors to Raft and to
// small deltas while a large update goes to many switches.
func newChunkPermits() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/3)) }

// sendUpdates sends outgoing.delta with the concatenation of updates, and releases outgoing. It does not block.
func (s *session) sendUpdates(outgoing *outgoingDelta, updates [][]byte) {
	if sumSizes(updates) <= protocol.ChunkSize {
		s.sendFinalMessage(outgoing, updates)
		return
	}
	go func() {
		if s.sendChunks(outgoing, updates) {
			s.sendFinalMessage(outgoing, nil)
		}
	}()
}

func sumSizes(updates [][]byte) (size int) {
	for _, update := range updates {
		size += len(update)
	}
	return size
}

func (s *session) sendFinalMessage(outgoing *outgoingDelta, updates [][]byte) {
	if len(updates) == 1 {
		outgoing.delta.Updates = updates[0]
	} else {
		outgoing.joined = outgoing.joined[:0]
		for _, update := range updates {
			outgoing.joined = append(outgoing.joined, update...)
		}
		outgoing.delta.Updates = outgoing.joined
	}
	outgoing.message.Delta = &outgoing.delta
	outgoing.frame = s.sendFromBuffer(outgoing.frame, &outgoing.message)
	outgoing.release()
}

// sendChunks writes each chunk once the socket has taken the previous one. The updates are shared between sessions, so
// a transfer needs memory for one chunk. It returns false if the session ends first.
func (s *session) sendChunks(outgoing *outgoingDelta, updates [][]byte) bool {
	permits := s.reconciler.chunkPermits
	for chunk := range protocol.SplitUpdates(updates) {
		permits <- struct{}{}
		outgoing.frame = s.sendFromBuffer(outgoing.frame, &protocol.ReplicaMessage{UpdateChunk: chunk})
		<-permits
		s.socket.waitUntilDrained(s.ctx)
		if s.ctx.Err() != nil {
			return false
		}
		s.lastChunkOffset.Store(int64(time.Since(s.reconciler.startTime)))
	}
	return true
}
