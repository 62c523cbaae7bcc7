package agent

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/wire/protocol"
)

// The numbers of the fields of protocol.ReplicaMessage that have updates.
const (
	deltaFieldNumber       = 2
	updateChunkFieldNumber = 10
)

// A messageBuffer takes a message without an allocation for its updates.
type messageBuffer struct {
	message protocol.ReplicaMessage
	delta   protocol.Delta
	updates []byte
}

var messageBuffers = sync.Pool{New: func() any { return new(messageBuffer) }}

// decodeFrame returns a message that is valid until release, as are its Delta and its updates. Its other fields may be retained.
func (b *messageBuffer) decodeFrame(frame []byte) (*protocol.ReplicaMessage, error) {
	switch findUpdateField(frame) {
	case deltaFieldNumber:
		b.message.Delta, b.delta.Updates = &b.delta, b.updates[:0]
	case updateChunkFieldNumber:
		b.message.UpdateChunk = b.updates[:0]
	}
	return &b.message, b.message.UnmarshalVT(frame)
}

// findUpdateField returns 0 unless frame has a delta or an update chunk.
func findUpdateField(frame []byte) protowire.Number {
	for {
		number, _, size := protowire.ConsumeField(frame)
		if size < 0 {
			return 0
		}
		if number == deltaFieldNumber || number == updateChunkFieldNumber {
			return number
		}
		frame = frame[size:]
	}
}

func (b *messageBuffer) release() {
	for _, updates := range [][]byte{b.delta.Updates, b.message.UpdateChunk} {
		if cap(updates) > cap(b.updates) && len(updates) <= protocol.ChunkSize {
			b.updates = updates
		}
	}
	b.message.Reset()
	b.delta.Reset()
	messageBuffers.Put(b)
}
