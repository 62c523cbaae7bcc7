package protocoltest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/protocol"
)

func FuzzChunksReassemble(f *testing.F) {
	f.Add([]byte("a"), uint16(protocol.ChunkSize), uint16(0))
	f.Add([]byte("abc"), uint16(protocol.ChunkSize-1), uint16(2))
	f.Add([]byte{}, uint16(0), uint16(0))
	f.Fuzz(func(t *testing.T, pattern []byte, firstCount, secondCount uint16) {
		pattern = pattern[:min(len(pattern), 7)]
		updates := [][]byte{bytes.Repeat(pattern, int(firstCount)), nil, bytes.Repeat(pattern, int(secondCount))}
		var assembler chunkAssembler
		for parts := range protocol.SplitUpdates(updates) {
			chunk := slices.Concat(parts...)
			require.LessOrEqual(t, len(chunk), protocol.ChunkSize)
			assembler.addMessage(&protocol.ReplicaMessage{UpdateChunk: slices.Clone(chunk)})
			assembler.addMessage(new(protocol.ReplicaMessage))
		}
		delta := &protocol.Delta{Updates: pattern}
		assembler.addMessage(&protocol.ReplicaMessage{Delta: delta})
		require.True(t, bytes.Equal(slices.Concat(append(updates, pattern)...), delta.Updates))
		require.Empty(t, assembler.chunks)
	})
}
