package protocoltest

import (
	"slices"

	"norvale.example/fabric/internal/wire/protocol"
)

// A chunkAssembler joins the update chunks of one stream with the Delta that follows them.
type chunkAssembler struct{ chunks [][]byte }

// addMessage retains message.UpdateChunk, and prepends the retained chunks to the updates of message.Delta.
func (a *chunkAssembler) addMessage(message *protocol.ReplicaMessage) {
	if len(message.UpdateChunk) > 0 {
		a.chunks = append(a.chunks, message.UpdateChunk)
	}
	if message.Delta != nil && len(a.chunks) > 0 {
		message.Delta.Updates = slices.Concat(append(a.chunks, message.Delta.Updates)...)
		a.chunks = nil
	}
}
