package protocol

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzChunksReassemble(f *testing.F) {
	f.Add([]byte("a"), uint16(ChunkSize), uint16(0))
	f.Add([]byte("abc"), uint16(ChunkSize-1), uint16(2))
	f.Add([]byte{}, uint16(0), uint16(0))
	f.Fuzz(func(t *testing.T, pattern []byte, firstCount, secondCount uint16) {
		pattern = pattern[:min(len(pattern), 7)]
		updates := [][]byte{bytes.Repeat(pattern, int(firstCount)), nil, bytes.Repeat(pattern, int(secondCount))}
		var assembler Assembler
		for chunk := range SplitUpdates(updates) {
			require.LessOrEqual(t, len(chunk), ChunkSize)
			assembler.AddMessage(&ReplicaMessage{UpdateChunk: slices.Clone(chunk)})
			assembler.AddMessage(new(ReplicaMessage))
		}
		delta := &Delta{Updates: pattern}
		assembler.AddMessage(&ReplicaMessage{Delta: delta})
		require.True(t, bytes.Equal(slices.Concat(append(updates, pattern)...), delta.Updates))
		require.False(t, assembler.HasChunks())
	})
}
