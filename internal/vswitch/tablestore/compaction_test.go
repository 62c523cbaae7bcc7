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
	actual, _, err := recoverImage(image, decodeHeader(f, image))
	require.NoError(f, err)
	require.Equal(f, f.state.Table.EncodeSnapshot(), actual.Table.EncodeSnapshot())
	require.Equal(f, f.state.CommitProof, actual.CommitProof)
}

func TestCompactionIncludesLaterDeltasAndMayBeTorn(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(300))
	for round := 0; f.store.snapshotPosition <= 2*f.store.sectorCount; round++ {
		f.startCompaction(0)
		for range round % 6 {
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
}

// newCompactingFixture has a pending compaction, which writes either a new file or to the ring.
func newCompactingFixture(t *testing.T, needsNewFile bool) *fixture {
	f := newFixture(t)
	if needsNewFile {
		f.store.maxLockedSectorCount = 0
	}
	f.startCompaction(0)
	return f
}

func TestCompactionEnlargesTheFile(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(0))
	f.startCompaction(750)
	require.NoError(t, f.savePorts(50))
	require.EqualValues(t, minRingSectorCount, f.store.sectorCount)
	f.runCompactions()
	require.Greater(t, f.store.sectorCount, uint64(minRingSectorCount))
	f.requireImage(f.readFile())
	require.NoError(t, f.savePorts(1))
	f.requireRecovery()
}

func TestLargeSnapshotGoesToANewFile(t *testing.T) {
	for laterDeltaCount := range 3 {
		f := newCompactingFixture(t, true)
		for range laterDeltaCount {
			require.NoError(t, f.savePorts(1))
		}
		f.runCompactions()
		require.Equal(t, ring{sectorCount: minRingSectorCount, endPosition: 2}, f.store.ring)
		f.requireRecovery()
	}
}

func TestCompactionWhoseTailDoesNotFitIsRepeated(t *testing.T) {
	f := newCompactingFixture(t, true)
	f.store.minDeltaCapacity = 2
	require.NoError(t, f.savePorts(100))
	expected := f.readFile()
	f.runCompactions()
	require.Equal(t, expected, f.readFile())
	require.NoError(t, f.savePorts(1))
	f.runCompactions()
	require.Less(t, f.store.sectorCount, uint64(minRingSectorCount))
	f.requireRecovery()
}

func TestCanceledCompactionWritesNothing(t *testing.T) {
	for name, cancel := range map[string]func(*fixture) error{
		"rewrite":        func(f *fixture) error { return f.store.Rewrite(f.state) },
		"exhausted ring": func(f *fixture) error { return f.savePorts(1200) },
		"discard":        func(f *fixture) error { return f.store.Discard() },
	} {
		for _, needsNewFile := range []bool{false, true} {
			f := newCompactingFixture(t, needsNewFile)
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
	f.store.startGoroutine = f.store.goroutines.Go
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
