package protocol

import (
	"iter"
	"slices"
)

// ChunkSize is the largest update chunk that a replica sends, in bytes. With its header it fills four TLS records.
const ChunkSize = 64<<10 - 64

// SplitUpdates returns the concatenation of updates in chunks. Each chunk is valid until the next.
func SplitUpdates(updates [][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		chunk := make([]byte, 0, ChunkSize)
		for _, update := range updates {
			for len(update) > 0 {
				if len(chunk) == ChunkSize {
					if !yield(chunk) {
						return
					}
					chunk = chunk[:0]
				}
				count := min(len(update), ChunkSize-len(chunk))
				chunk = append(chunk, update[:count]...)
				update = update[count:]
			}
		}
		if len(chunk) > 0 {
			yield(chunk)
		}
	}
}

// An Assembler joins the update chunks of one stream with the Delta that follows them.
type Assembler struct{ chunks [][]byte }

// AddMessage retains message.UpdateChunk, and prepends the retained chunks to the updates of message.Delta.
func (a *Assembler) AddMessage(message *ReplicaMessage) {
	if len(message.UpdateChunk) > 0 {
		a.chunks = append(a.chunks, message.UpdateChunk)
	}
	if message.Delta != nil && a.HasChunks() {
		message.Delta.Updates = slices.Concat(append(a.chunks, message.Delta.Updates)...)
		a.chunks = nil
	}
}

// HasChunks reports whether a delta is partly received.
func (a *Assembler) HasChunks() bool { return len(a.chunks) > 0 }
