package recordlog

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"norvale.example/fabric/internal/platform/durable"
)

// A fixture is a closed log and the records in it.
type fixture struct {
	t         testing.TB
	directory *durable.Directory
	path      string
	records   [][]byte
}

func newFixture(t testing.TB, recordSizes ...int) *fixture {
	originalSize := wal.SegmentSizeBytes
	wal.SegmentSizeBytes = 4096
	t.Cleanup(func() { wal.SegmentSizeBytes = originalSize })
	directory, err := durable.LockDirectory(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { directory.Close() })
	f := &fixture{t: t, directory: directory, path: filepath.Join(directory.Path(), "log")}
	log, err := Create(directory, f.path)
	require.NoError(t, err)
	for index, size := range recordSizes {
		f.records = append(f.records, bytes.Repeat([]byte{'a' + byte(index)}, size))
		require.NoError(t, log.Append(f.records[index]))
	}
	require.NoError(t, log.Close())
	return f
}

func (f *fixture) openLog() (log *Log, records [][]byte, err error) {
	log, err = Open(f.directory, f.path, func(_ uint64, record []byte) error {
		records = append(records, record)
		return nil
	})
	return log, records, err
}

func (f *fixture) listSegments() []string {
	paths, err := filepath.Glob(filepath.Join(f.path, "*.wal"))
	require.NoError(f.t, err)
	return paths
}

func (f *fixture) readFirstSegment() []byte {
	contents, err := os.ReadFile(f.listSegments()[0])
	require.NoError(f.t, err)
	return contents
}

// decodeFirstSegment reads contents as Open does, but without the cost of syncing them.
func (f *fixture) decodeFirstSegment(contents []byte) (records [][]byte, err error) {
	log := &Log{directory: f.directory, path: f.path}
	file, err := os.OpenFile(log.getPath(segment{}), os.O_WRONLY, 0)
	require.NoError(f.t, err)
	defer file.Close()
	_, err = file.Write(contents)
	require.NoError(f.t, err)
	err = log.readSegment(&segment{}, false, func(_ uint64, record []byte) error {
		records = append(records, record)
		return nil
	})
	return records, err
}

// findLastFrame returns the extent of the last record's frame, without padding.
func findLastFrame(contents []byte) (start, end int) {
	end = bytes.LastIndex(contents, endMarker)
	start = bytes.LastIndex(contents[:end], endMarker) + len(endMarker)
	return (start + 7) / 8 * 8, end + len(endMarker)
}

func TestFlippedBitNeverLosesRecord(t *testing.T) {
	f := newFixture(t, 20, 33, 61)
	contents := f.readFirstSegment()
	_, end := findLastFrame(contents)
	for bit := range 8 * (end + 32) {
		contents[bit/8] ^= 1 << (bit % 8)
		if actual, err := f.decodeFirstSegment(contents); err == nil {
			require.Equal(t, f.records, actual, "bit %d", bit)
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
			require.Less(t, bit/8, end, "a flipped bit in unused space is harmless")
		}
		contents[bit/8] ^= 1 << (bit % 8)
	}
}

func TestTornLastRecordIsDiscarded(t *testing.T) {
	f := newFixture(t, 100, 1500)
	contents := f.readFirstSegment()
	start, end := findLastFrame(contents)
	checkRecovery := func(torn []byte, description string) {
		actual, err := f.decodeFirstSegment(torn)
		require.NoError(t, err, description)
		require.Equal(t, f.records[:1], actual, description)
	}
	for offset := start; offset < end; offset++ {
		torn := slices.Clone(contents)
		clear(torn[offset:])
		checkRecovery(torn, fmt.Sprint("write ends at offset ", offset))
	}
	for lostSectors := 0b1111; lostSectors > 0; lostSectors-- {
		torn := slices.Clone(contents)
		for sector := range 4 {
			if lostSectors&(1<<sector) != 0 {
				clear(torn[max(start, sector*sectorSize) : (sector+1)*sectorSize])
			}
		}
		checkRecovery(torn, fmt.Sprintf("sectors %04b are lost", lostSectors))
	}

	log, _, err := f.openLog()
	require.NoError(t, err)
	require.NoError(t, log.Append([]byte("next")))
	require.NoError(t, log.Close())
	_, actual, err := f.openLog()
	require.NoError(t, err)
	require.Equal(t, [][]byte{f.records[0], []byte("next")}, actual)
}

func TestLostSectorBeforeLaterRecordIsCorruption(t *testing.T) {
	f := newFixture(t, 1500, 600)
	for sector := range 4 {
		contents := f.readFirstSegment()
		damaged := slices.Clone(contents)
		clear(damaged[sector*sectorSize:][:sectorSize])
		_, err := f.decodeFirstSegment(damaged)
		require.ErrorIs(t, err, ErrCorrupt, "sector %d", sector)
		_, err = f.decodeFirstSegment(contents)
		require.NoError(t, err)
	}
}

func TestSegments(t *testing.T) {
	f := newFixture(t, slices.Repeat([]int{2500}, 12)...)
	require.Len(t, f.listSegments(), 5)
	log, actual, err := f.openLog()
	require.NoError(t, err)
	require.Equal(t, f.records, actual)
	require.False(t, log.IsCopy())
	require.NoError(t, log.Append([]byte("last")))
	released, err := log.ReleaseSegments(5)
	require.NoError(t, err)
	require.Equal(t, f.listSegments()[:1], released)
	require.NoError(t, os.Remove(released[0]))
	require.NoError(t, log.Close())

	log, actual, err = f.openLog()
	require.NoError(t, err)
	require.Equal(t, append(f.records[3:], []byte("last")), actual)
	require.False(t, log.IsCopy())

	require.NoError(t, os.Remove(f.listSegments()[1]))
	_, _, err = f.openLog()
	require.ErrorIs(t, err, ErrCorrupt)
}

func FuzzDamagedSegment(fuzzer *testing.F) {
	f := newFixture(fuzzer, 20, 700, 40)
	contents := f.readFirstSegment()
	fuzzer.Add(uint16(100), []byte("damage"))
	fuzzer.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		f.t = t
		damaged := slices.Clone(contents)
		copy(damaged[int(offset)%len(damaged):], damage)
		actual, _ := f.decodeFirstSegment(damaged)
		require.True(t, slices.EqualFunc(f.records[:len(actual)], actual, bytes.Equal))
	})
}
