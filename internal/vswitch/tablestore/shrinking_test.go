package tablestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
)

func TestFileShrinksWithTheTable(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(3000))
	version := f.state.Table.Version()
	require.NoError(t, f.saveDelta(flowtable.Delta{BaseVersion: version, Version: version + 1, Updates: f.source.Entries.EncodeRemoval().Encoded}))
	f.runCompactions()
	require.EqualValues(t, (1+minRingSectorCount)*sectorSize, len(f.readFile()))
	f.requireRecovery()
}
