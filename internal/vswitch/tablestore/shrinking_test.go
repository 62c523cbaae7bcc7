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

func TestOversizedRingIsUsedIfNoFileCanBeCreated(t *testing.T) {
	dropCapabilities(t)
	f := newFixture(t)
	require.NoError(t, f.savePorts(3000))
	setWritable(t, f.directory, FileName, false)
	f.state.Table = flowtable.BuildTable(testOwner.HostID, f.state.Table.Version()+1)
	require.NoError(t, f.store.Rewrite(f.state))
	f.requireImage(f.readFile())
}
