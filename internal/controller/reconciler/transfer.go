package reconciler

import (
	"runtime"
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

// A chunkPermit is the right to encrypt and write one chunk. It has the buffers for that, so that a transfer allocates none.
type chunkPermit struct{ joined, frame []byte }

// newChunkPermits leaves most processors to Raft and to small deltas while a large update goes to many switches.
func newChunkPermits() chan *chunkPermit {
	permits := make(chan *chunkPermit, max(1, runtime.GOMAXPROCS(0)/3))
	for range cap(permits) {
		permits <- new(chunkPermit)
	}
	return permits
}

// sendUpdates sends outgoing.delta with the concatenation of updates, and releases outgoing. It does not block.
func (s *session) sendUpdates(outgoing *outgoingDelta, updates [][]byte) {
	if sumSizes(updates) <= protocol.ChunkSize {
		s.sendFinalMessage(outgoing, updates)
		return
	}
	go func() {
		if s.sendChunks(updates) {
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

// joinUpdates returns the concatenation of updates. It uses buffer unless there is only one.
func joinUpdates(buffer *[]byte, updates [][]byte) []byte {
	if len(updates) == 1 {
		return updates[0]
	}
	*buffer = (*buffer)[:0]
	for _, update := range updates {
		*buffer = append(*buffer, update...)
	}
	return *buffer
}

func (s *session) sendFinalMessage(outgoing *outgoingDelta, updates [][]byte) {
	outgoing.delta.Updates = joinUpdates(&outgoing.joined, updates)
	outgoing.message.Delta = &outgoing.delta
	outgoing.frame = s.sendFromBuffer(outgoing.frame, &outgoing.message)
	outgoing.release()
}

// sendChunks writes each chunk once the socket has taken the previous one. The updates are shared between sessions, so
// a transfer needs memory for at most one chunk. It returns false if the session ends first.
func (s *session) sendChunks(updates [][]byte) bool {
	permits := s.reconciler.chunkPermits
	for parts := range protocol.SplitUpdates(updates) {
		permit := <-permits
		permit.frame = s.sendFromBuffer(permit.frame, &protocol.ReplicaMessage{UpdateChunk: joinUpdates(&permit.joined, parts)})
		permits <- permit
		s.socket.waitUntilDrained(s.ctx)
		if s.ctx.Err() != nil {
			return false
		}
		s.lastChunkOffset.Store(int64(time.Since(s.reconciler.startTime)))
	}
	return true
}
