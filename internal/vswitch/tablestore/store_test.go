package tablestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

var testOwner = Owner{ClusterID: 7, HostID: 1}

// testPolicy makes rings fill quickly. A table of one sector gets minRingSectorCount sectors.
var testPolicy = compactionPolicy{minDeltaCapacity: 63, maxLockedSectorCount: 100, startPercent: 60}

const minRingSectorCount = 128

func recoverImage(image []byte, expected fileHeader) (State, ring, error) {
	return recoverTable(bytes.NewReader(image), int64(len(image)), expected)
}

type fixture struct {
	testing.TB
	directory string
	store     *Store
	source    *flowtabletest.Source
	state     State
	// compactions have started, and wait for runCompactions.
	compactions []func()
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, directory: t.TempDir(), source: flowtabletest.NewSource()}
	var err error
	f.state, err = f.reopenStore(testOwner)
	require.NoError(t, err)
	t.Cleanup(func() { f.store.Close() })
	return f
}

func (f *fixture) reopenStore(owner Owner) (_ State, err error) {
	if f.store != nil {
		require.NoError(f, f.store.Close())
	}
	f.store, err = Open(f.directory, owner)
	require.NoError(f, err)
	f.store.compactionPolicy = testPolicy
	f.store.startGoroutine, f.compactions = func(run func()) { f.compactions = append(f.compactions, run) }, nil
	return f.store.Load()
}

func (f *fixture) savePorts(portCount int) error { return f.saveDelta(f.source.AddPorts(portCount)) }

func (f *fixture) saveDelta(delta flowtable.Delta) error {
	table, err := f.state.Table.Apply(delta)
	require.NoError(f, err)
	f.state = State{Table: table, CommitProof: fmt.Append(nil, "witness ", delta.Version)}
	return f.store.Save(f.state, &delta)
}

func (f *fixture) readFile() []byte {
	contents, err := os.ReadFile(f.store.path)
	require.NoError(f, err)
	return contents
}

func (f *fixture) requireRecovery() {
	actual, err := f.reopenStore(testOwner)
	require.NoError(f, err)
	require.Equal(f, f.state.Table.EncodeSnapshot(), actual.Table.EncodeSnapshot())
	require.Equal(f, f.state.CommitProof, actual.CommitProof)
}

func (f *fixture) requireDiscarded(owner Owner, expected error) {
	actual, err := f.reopenStore(owner)
	require.ErrorIs(f, err, expected)
	require.Zero(f, actual.Table.Version())
	require.NoFileExists(f, f.store.path)
}

func decodeHeader(t testing.TB, contents []byte) (header fileHeader) {
	_, err := binary.Decode(contents[checksumSize:], binary.LittleEndian, &header)
	require.NoError(t, err)
	return header
}

// listTornImages returns images in which one sector of a write is the only one missing, or the only one present.
func listTornImages(before, after []byte) (images [][]byte) {
	var offsets []int
	for offset := 0; offset < len(after); offset += sectorSize {
		if !bytes.Equal(before[offset:][:sectorSize], after[offset:][:sectorSize]) {
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) < 2 {
		return nil
	}
	for _, offset := range []int{offsets[0], offsets[len(offsets)-1]} {
		missing, present := slices.Clone(after), slices.Clone(before)
		copy(missing[offset:][:sectorSize], before[offset:])
		copy(present[offset:][:sectorSize], after[offset:])
		images = append(images, missing, present)
	}
	return images
}

func TestTornWriteRecoversThePreviousVersionAnywhereInTheRing(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(300))
	for f.store.endPosition < 3*f.store.sectorCount {
		// Putting all entries again fills the ring without growing the table.
		before, delta := f.readFile(), f.state.Table.EncodeSnapshot()
		delta.BaseVersion, delta.Version = delta.Version, delta.Version+1
		table, err := f.state.Table.Apply(delta)
		require.NoError(t, err)
		f.state.Table = table
		require.NoError(t, f.store.Save(f.state, &delta))
		images := listTornImages(before, f.readFile())
		actual, _, err := recoverImage(images[int(delta.Version)%len(images)], decodeHeader(t, before))
		require.NoError(t, err)
		require.Equal(t, delta.BaseVersion, actual.Table.Version())
		f.requireRecovery()
	}
	require.Greater(t, f.store.snapshotPosition, 2*f.store.sectorCount)
}

func TestRemainsOfTornWritesDoNotCombine(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(1))
	state, source := f.state, *f.source
	for attempt := range 4 {
		before := f.readFile()
		require.NoError(t, f.savePorts(20+attempt))
		require.NoError(t, os.WriteFile(f.store.path, listTornImages(before, f.readFile())[attempt], 0o600))
		f.state, *f.source = state, source
		f.requireRecovery()
	}
	require.NoError(t, f.savePorts(1))
	f.requireRecovery()
}

func TestFileGrowsWithTheTable(t *testing.T) {
	f := newFixture(t)
	for _, portCount := range []int{0, 1, 3000, 0, 1} {
		require.NoError(t, f.savePorts(portCount))
		f.requireRecovery()
	}
	require.Greater(t, f.store.sectorCount, uint64(minRingSectorCount))
}

func countAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestLargeTableIsWrittenInBatchesAcrossTheEndOfTheRing(t *testing.T) {
	f, set := newFixture(t), newLargePorts(1000)
	for version := range uint64(4) {
		f.state = State{Table: flowtable.BuildTable(testOwner.HostID, 1+version, set), CommitProof: []byte("witness")}
		allocatedSize := countAllocatedBytes(func() { require.NoError(t, f.store.Save(f.state, nil)) })
		require.Less(t, allocatedSize, set.Size()/2)
		f.requireRecovery()
	}
	require.Greater(t, f.store.endPosition, f.store.sectorCount)
}

func TestDamageNeverRecoversAnEarlierVersion(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(1))
	first := f.readFile()
	require.NoError(t, f.savePorts(1))
	require.NoError(t, f.savePorts(1))
	intact := f.readFile()
	const newestOffset = 3 * sectorSize
	replaceSector := func(offset int, sector []byte) []byte {
		return slices.Concat(intact[:offset], sector[:sectorSize], intact[offset+sectorSize:])
	}
	images := map[string][]byte{
		"empty":                nil,
		"truncated":            intact[:newestOffset],
		"newest record zeroed": replaceSector(newestOffset, make([]byte, sectorSize)),
		"misdirected write":    replaceSector(newestOffset, intact[newestOffset+sectorSize:]),
		"lost earlier write":   replaceSector(2*sectorSize, first[2*sectorSize:]),
	}
	for offset := 0; offset < newestOffset+2*sectorSize; offset += 13 {
		image := slices.Clone(intact)
		image[offset] ^= 1 << (offset % 8)
		images[fmt.Sprint("flipped bit at offset ", offset)] = image
	}
	for name, image := range images {
		_, _, err := recoverImage(image, decodeHeader(t, intact))
		require.ErrorIs(t, err, ErrDamaged, name)
	}
	require.NoError(t, os.WriteFile(f.store.path, images["truncated"], 0o600))
	f.requireDiscarded(testOwner, ErrDamaged)
}

func TestRestoredCopyIsDiscarded(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(1))
	require.NoError(t, durable.WriteFile(f.store.path, f.readFile(), 0o600))
	f.requireDiscarded(testOwner, ErrCopied)
}

func TestStoreOfAnotherOwnerIsDiscarded(t *testing.T) {
	for _, owner := range []Owner{{ClusterID: 8, HostID: 1}, {ClusterID: 7, HostID: 2}} {
		f := newFixture(t)
		require.NoError(t, f.savePorts(1))
		f.requireDiscarded(owner, ErrIncompatible)
	}
}

func TestFailedWriteInvalidatesTheStoreUntilASaveSucceeds(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.savePorts(1))
	closed, positions := f.store.file, f.store.ring
	f.store.closeFile()
	f.store.file, f.store.ring = closed, positions
	require.Error(t, f.savePorts(1))
	require.NoFileExists(t, f.store.path)

	unchanged := &flowtable.Delta{BaseVersion: 2, Version: 2}
	f.store.failureTime = time.Now().Add(time.Hour)
	require.Error(t, f.store.Save(f.state, unchanged))
	f.store.failureTime = time.Time{}
	require.NoError(t, f.store.Save(f.state, unchanged))
	f.requireRecovery()
}

func TestRemovedStoreIsWrittenAndLockedAgain(t *testing.T) {
	for _, name := range []string{FileName, ".", "identity"} {
		f := newFixture(t)
		require.NoError(t, f.savePorts(1))
		require.NoError(t, os.RemoveAll(filepath.Join(f.directory, name)))
		require.NoError(t, f.savePorts(1))
		_, err := Open(f.directory, testOwner)
		require.ErrorIs(t, err, durable.ErrLocked)
		f.requireRecovery()
	}
}

func TestRenamedStoreIsWrittenAndLockedAgain(t *testing.T) {
	for _, name := range []string{FileName, "."} {
		f := newFixture(t)
		require.NoError(t, f.savePorts(1))
		require.NoError(t, os.Rename(filepath.Join(f.directory, name), filepath.Join(t.TempDir(), "renamed")))
		require.NoError(t, f.savePorts(1))
		_, err := Open(f.directory, testOwner)
		require.ErrorIs(t, err, durable.ErrLocked)
		f.requireRecovery()
	}
}

func TestStoreIsExclusiveAndRemovesTemporaryFiles(t *testing.T) {
	f := newFixture(t)
	_, err := Open(f.directory, testOwner)
	require.ErrorIs(t, err, durable.ErrLocked)

	var temporaryPath string
	require.Error(t, durable.ReplaceFile(f.store.path, 0o600, func(file *os.File) error {
		temporaryPath = filepath.Clean(file.Name())
		return os.ErrInvalid
	}))
	require.NoError(t, os.WriteFile(temporaryPath, nil, 0o600))
	f.requireRecovery()
	require.NoFileExists(t, temporaryPath)
}

// FuzzRecoverTable supplies valid checksums, so that inputs reach the record parser.
func FuzzRecoverTable(f *testing.F) {
	seed := newFixture(f)
	require.NoError(f, seed.savePorts(20))
	require.NoError(f, seed.savePorts(1))
	intact := seed.readFile()
	f.Add(intact[sectorSize : 4*sectorSize])
	f.Add(make([]byte, 3*sectorSize))
	f.Fuzz(func(t *testing.T, sectors []byte) {
		image := slices.Clone(intact)
		copy(image[sectorSize:], sectors)
		setChecksums(image, 0)
		if state, _, err := recoverImage(image, decodeHeader(t, intact)); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		} else {
			require.NoError(t, state.Table.Audit())
		}
	})
}
