package tablestore

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// startCompaction saves deltas of portCount ports until a compaction is pending.
func (f *fixture) startCompaction(portCount int) {
	snapshotPosition := f.store.snapshotPosition
	for len(f.compactions) == 0 {
		require.NoError(f, f.savePorts(portCount))
		require.Equal(f, snapshotPosition, f.store.snapshotPosition, "Save wrote a snapshot")
	}
}

func (f *fixture) runCompactions() {
	for _, run := range f.compactions {
		run()
	}
	f.compactions = nil
}

// requireImage checks that a crash that leaves image loses nothing.
func (f *fixture) requireImage(image []byte) {
	actual, _, err := recoverTable(image, decodeHeader(f, image))
	require.NoError(f, err)
	require.Equal(f, f.state.Table.EncodeSnapshot(), actual.Table.EncodeSnapshot())
	require.Equal(f, f.state.Witness, actual.Witness)
}

func TestCompactionIncludesLaterDeltasAndMayBeTorn(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(300))
	for laterDeltaCount := range 6 {
		f.startCompaction(0)
		for range laterDeltaCount {
			require.NoError(t, f.savePorts(2))
		}
		before, endPosition := f.readFile(), f.store.endPosition
		f.runCompactions()
		require.Equal(t, endPosition, f.store.snapshotPosition)
		images := listTornImages(before, f.readFile())
		require.NotEmpty(t, images)
		for _, image := range images {
			f.requireImage(image)
		}
		f.requireRecovery()
	}
	require.Greater(t, f.store.snapshotPosition, 2*f.store.sectorCount)
}

func TestCompactionEnlargesTheFile(t *testing.T) {
	f := newFixture(t)
	f.startCompaction(200)
	require.NoError(t, f.savePorts(50))
	require.EqualValues(t, minRingSectorCount, f.store.sectorCount)
	f.runCompactions()
	require.Greater(t, f.store.sectorCount, uint64(minRingSectorCount))
	f.requireImage(f.readFile())
	require.NoError(t, f.savePorts(1))
	f.requireRecovery()
}

func TestCanceledCompactionWritesNothing(t *testing.T) {
	for name, cancel := range map[string]func(*fixture) error{
		"rewrite":        func(f *fixture) error { return f.store.Rewrite(f.state) },
		"exhausted ring": func(f *fixture) error { return f.savePorts(600) },
		"discard":        func(f *fixture) error { return f.store.Discard() },
	} {
		for _, portCount := range []int{0, 200} {
			f := newFixture(t)
			f.startCompaction(portCount)
			require.NoError(t, cancel(f), name)
			expected, expectedErr := os.ReadFile(f.store.path)
			f.runCompactions()
			actual, err := os.ReadFile(f.store.path)
			require.Equal(t, expectedErr, err, name)
			require.Equal(t, expected, actual, name)
			temporaryPaths, _ := filepath.Glob(filepath.Join(f.directory, "."+FileName+"*"))
			require.Empty(t, temporaryPaths, name)
		}
	}
}

func TestFailedCompactionKeepsTheStoredTable(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(300))
	f.startCompaction(0)
	require.NoError(t, f.store.file.Close())
	f.runCompactions()
	f.requireImage(f.readFile())
	require.NoError(t, f.savePorts(1))
	f.requireRecovery()
}

func TestSavesAreDurableDuringConcurrentCompactions(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	f.store.startGoroutine = f.store.compactions.Go
	for index := range 600 {
		require.NoError(t, f.savePorts(random.IntN(12)))
		if index%30 == 0 {
			f.store.mutex.Lock()
			image := f.readFile()
			f.store.mutex.Unlock()
			f.requireImage(image)
		}
	}
	f.requireRecovery()
}
