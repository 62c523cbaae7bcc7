package recordlog

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/testutil"
)

func (f *fixture) openForAppend() *Log {
	log, _, err := f.openLog()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { log.Close() })
	return log
}

func TestAppendAwaitsSyncOfEndMark(t *testing.T) {
	f := newFixture(t, 100)
	log := f.openForAppend()
	require.NoError(t, log.prepareEndMark())
	testutil.RedirectDescriptors(t, f.getEndMarkPath(), os.DevNull)
	require.ErrorIs(t, log.Append([]byte("next")), unix.EINVAL)
}

func TestFailedFstatIsAnIOError(t *testing.T) {
	tail := tailFile{File: os.NewFile(math.MaxInt32, "invalid descriptor")}
	require.ErrorIs(t, tail.findEnd(segment{}), unix.EBADF)
}

func TestTornRecordIsDiscardedWhateverItContains(t *testing.T) {
	imitations := map[string][]byte{
		"start marker": startMarker, "end marker": endMarker, "next envelope": encodeEnvelope(3, durable.Identity{}, []byte("record")),
	}
	for name, imitation := range imitations {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 100)
			_, previousEnd := findLastFrame(f.readFirstSegment())
			log := f.openForAppend()
			require.NoError(t, log.Append(bytes.Repeat(imitation, 1500/len(imitation))))
			require.NoError(t, log.Close())
			contents := f.readFirstSegment()
			checkRecovery := func(start, end int) {
				torn := slices.Clone(contents)
				clear(torn[max(start, previousEnd):end])
				actual, err := f.decodeFirstSegment(torn)
				require.NoError(t, err, "bytes %d to %d are lost", start, end)
				require.Equal(t, f.records, actual)
			}
			for sector := range 4 {
				checkRecovery(sector*sectorSize, (sector+1)*sectorSize)
			}
			for offset := previousEnd; offset < previousEnd+1500; offset++ {
				checkRecovery(offset, len(contents))
			}
			require.NoError(t, os.WriteFile(f.getEndMarkPath(), encodeEndMark(1), 0o600))
			// The replacement is a copy, as after a move to a larger disk.
			require.NoError(t, durable.WriteFile(f.listSegments()[0], contents[:2*sectorSize], 0o600))
			actual, err := f.checkEnd(true)
			require.NoError(t, err)
			require.Equal(t, f.records, actual)
		})
	}
}

func TestFlippedBitAfterLaggingEndMarkNeverLosesRecord(t *testing.T) {
	f := newFixture(t, 20, 33, 61)
	_, end := findLastFrame(f.readFirstSegment())
	f.flipEachBit(func(bit int) {
		if bit/8 >= end-len(endMarker) {
			return // Only the mark tells damage to the log's last bytes from a torn write.
		}
		log := &Log{directory: f.directory, path: f.path, hasEndMark: true}
		if err := log.readSegment(&segment{}, false, func(uint64, []byte) error { return nil }); err == nil {
			require.EqualValues(t, len(f.records), log.lastSequence, "bit %d", bit)
		}
	})
}

// flipEachBit calls check once for each bit of the first segment's frames, while that bit is inverted.
func (f *fixture) flipEachBit(check func(bit int)) {
	contents := f.readFirstSegment()
	_, end := findLastFrame(contents)
	for bit := range 8 * end {
		contents[bit/8] ^= 1 << (bit % 8)
		_, _ = f.decodeFirstSegment(contents)
		check(bit)
		contents[bit/8] ^= 1 << (bit % 8)
	}
}

func TestReadErrorIsNotCorruption(t *testing.T) {
	f := newFixture(t, 100)
	path := f.listSegments()[0]
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	_, _, err := f.openLog()
	require.ErrorIs(t, err, unix.EISDIR)
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestCloseReleasesLocksAfterFailedSync(t *testing.T) {
	f := newFixture(t, 2500, 2500)
	log := f.openForAppend()
	require.NoError(t, log.Append(f.records[0]))
	testutil.RedirectDescriptors(t, f.listSegments()[1], os.DevNull)
	require.ErrorIs(t, log.Append([]byte("next")), unix.EINVAL)
	defer runtime.KeepAlive(log.wal) // A finalizer would also release the locks.
	log.Close()
	locked, err := fileutil.TryLockFile(f.listSegments()[0], os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, locked.Close())
}

func TestLeakedLockOfPreallocatedSegmentBlocksNothing(t *testing.T) {
	f := newFixture(t, 2500, 2500)
	log, _, err := f.openLog()
	require.NoError(t, err)
	leaked, err := fileutil.LockFile(filepath.Join(f.path, "0.tmp"), os.O_WRONLY|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer leaked.Close()
	results := make(chan error, 1)
	go func() { results <- errors.Join(log.Append(f.records[0]), log.Close()) }()
	require.NoError(t, testutil.Receive(t, results))
	require.Len(t, f.listSegments(), 2)
}

func TestBytesAfterPreviousSegmentAreCorruption(t *testing.T) {
	for _, suffix := range [][]byte{bytes.Repeat([]byte{0x5a}, 64), {0, 0, 0}} {
		f := newFixture(t, 2500, 2500, 2500)
		require.NoError(t, os.WriteFile(f.listSegments()[0], append(f.readFirstSegment(), suffix...), 0o600))
		require.ErrorIs(t, f.openForAppend().Append([]byte("next")), ErrCorrupt)
	}
}

func TestFailedPreallocationIsRepeated(t *testing.T) {
	f := newFixture(t, 100)
	log := f.openForAppend()
	// The library reads the segment size when it opens the log, and preallocates in the background.
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1 << 30, Max: original.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original)) }()
	segmentSize := wal.SegmentSizeBytes
	wal.SegmentSizeBytes = 2 << 30
	require.NoError(t, log.prepareTail())
	wal.SegmentSizeBytes = segmentSize
	for range 3 {
		require.NoError(t, log.Append(bytes.Repeat([]byte{'a'}, 2500)))
	}
	require.Len(t, f.listSegments(), 2)
	require.NoError(t, log.Close())
	actual, err := f.checkEnd(true)
	require.NoError(t, err)
	require.Len(t, actual, 4)
}
