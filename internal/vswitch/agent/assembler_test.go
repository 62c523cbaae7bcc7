package agent

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

// addChunks returns delta without the updates that it has passed to the assembler.
func (a *deltaAssembler) addChunks(base *flowtable.Table, delta flowtable.Delta) flowtable.Delta {
	chunkedSize := len(delta.Updates) - 5
	for chunk := range slices.Chunk(delta.Updates[:chunkedSize], 1000) {
		a.addChunk(base, chunk, true)
	}
	delta.Updates = delta.Updates[chunkedSize:]
	return delta
}

func TestAssemblerRetainsADeltaUnlessItExceedsTheTable(t *testing.T) {
	var assembler deltaAssembler
	base, delta := flowtable.NewTable(1), flowtabletest.NewSource().AddPorts(100)
	table, wholeDelta, err := assembler.finish(base, assembler.addChunks(base, delta))
	require.NoError(t, err)
	require.Equal(t, 100, table.Len())
	require.Equal(t, &delta, wholeDelta)
	require.False(t, assembler.hasChunks())

	delta.Updates = bytes.Repeat(delta.Updates, minRetainedSize/len(delta.Updates)+2)
	table, wholeDelta, err = assembler.finish(base, assembler.addChunks(base, delta))
	require.NoError(t, err)
	require.Equal(t, 100, table.Len())
	require.Nil(t, wholeDelta)
	require.Zero(t, base.Len())
}

func TestAssemblerRetainsNothingForAStoreThatNeedsNoDelta(t *testing.T) {
	var assembler deltaAssembler
	base, delta := flowtable.NewTable(1), flowtabletest.NewSource().AddPorts(100)
	assembler.addChunk(base, delta.Updates, false)
	delta.Updates = nil
	table, wholeDelta, err := assembler.finish(base, delta)
	require.NoError(t, err)
	require.Equal(t, 100, table.Len())
	require.Nil(t, wholeDelta)
}

func TestAssemblerRefusesChunksOfAnotherTable(t *testing.T) {
	var assembler deltaAssembler
	last := assembler.addChunks(flowtable.NewTable(1), flowtabletest.NewSource().AddPorts(100))
	_, _, err := assembler.finish(flowtable.NewTable(1), last)
	require.ErrorIs(t, err, errTableChanged)
}
