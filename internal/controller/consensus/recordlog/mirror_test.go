package recordlog

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
)

// A diskImage is the content of a log with one segment.
type diskImage struct{ segment, mark []byte }

func (f *fixture) captureImage() diskImage {
	mark, err := os.ReadFile(f.getEndMarkPath())
	require.NoError(f.t, err)
	return diskImage{f.readFirstSegment(), mark}
}

func (f *fixture) restoreImage(image diskImage) {
	require.NoError(f.t, os.WriteFile(f.listSegments()[0], image.segment, 0o600))
	require.NoError(f.t, os.WriteFile(f.getEndMarkPath(), image.mark, 0o600))
}

// appendMirrored opens the log, appends a record of size bytes, and returns the resulting image.
func (f *fixture) appendMirrored(size int) diskImage {
	log, records, err := f.openLog()
	require.NoError(f.t, err)
	log.EnableMirror()
	f.records = append(records, bytes.Repeat([]byte{'A' + byte(len(records))}, size))
	require.NoError(f.t, log.Append(f.records[len(records)]))
	require.NoError(f.t, log.Close())
	return f.captureImage()
}

// mixSectors returns before with those of the first sectors of after whose bit is set in writtenSet.
func mixSectors(before, after []byte, writtenSet int) []byte {
	mixed := slices.Clone(before)
	for index := 0; writtenSet>>index != 0; index++ {
		if writtenSet>>index&1 != 0 {
			copy(mixed[index*sectorSize:], after[index*sectorSize:][:sectorSize])
		}
	}
	return mixed
}

func (f *fixture) scanRecords() (records [][]byte, hasProvenEnd bool) {
	hasProvenEnd, err := Scan(f.directory, f.path, func(_ uint64, record []byte) error {
		records = append(records, record)
		return nil
	})
	require.NoError(f.t, err)
	return records, hasProvenEnd
}

func TestPowerLossDuringMirroredWriteLeavesAUsableLog(t *testing.T) {
	f := newFixture(t, 100)
	before := f.appendMirrored(600)
	after := f.appendMirrored(700)
	allRecords := f.records
	const segmentSet, markSet = 0b1110, 0b11 // The sectors of the last write.
	for segmentSectors := 0; segmentSectors <= segmentSet; segmentSectors += 2 {
		for markSectors := range markSet + 1 {
			f.restoreImage(diskImage{mixSectors(before.segment, after.segment, segmentSectors), mixSectors(before.mark, after.mark, markSectors)})
			expected := allRecords[:2]
			if segmentSectors == segmentSet || markSectors == markSet {
				expected = allRecords
			}
			actual, err := f.checkEnd(true)
			require.NoError(t, err, "segment=%04b mark=%02b", segmentSectors, markSectors)
			require.Equal(t, expected, actual, "segment=%04b mark=%02b", segmentSectors, markSectors)

			f.appendMirrored(20)
			actual, err = f.checkEnd(true)
			require.NoError(t, err)
			require.Equal(t, expected, actual[:len(actual)-1])
		}
	}
}

func TestDamageToLogAndMirrorNeverLosesRecordSilently(t *testing.T) {
	f := newFixture(t, 100)
	f.appendMirrored(600)
	intact := f.appendMirrored(700)
	_, end := findLastFrame(intact.segment)
	recoveryCount := 0
	for keptSize := end; keptSize >= 0; keptSize -= 61 {
		// The last offset is beyond the record's sectors.
		for _, flippedOffset := range []int{0, 20, 100, sectorSize + 20, sectorSize + 100, 2 * sectorSize} {
			damaged := diskImage{slices.Clone(intact.segment), slices.Clone(intact.mark)}
			clear(damaged.segment[keptSize:])
			damaged.mark[flippedOffset] ^= 1
			f.restoreImage(damaged)
			actual, err := f.checkEnd(true)
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
				continue
			}
			recoveryCount++
			require.Equal(t, f.records, actual, "keptSize=%d flippedOffset=%d", keptSize, flippedOffset)
			scanned, hasProvenEnd := f.scanRecords()
			require.True(t, hasProvenEnd)
			require.Equal(t, f.records, scanned)
		}
	}
	require.Greater(t, recoveryCount, 10)
}

func TestLostRecordIsDetectedAfterTornWriteOfTheNext(t *testing.T) {
	f := newFixture(t, 100)
	first, acknowledged, torn := f.appendMirrored(600), f.appendMirrored(700), f.appendMirrored(800)
	for _, markSectors := range []int{0b01, 0b10, 0b11} {
		f.restoreImage(diskImage{first.segment, mixSectors(acknowledged.mark, torn.mark, markSectors)})
		_, err := f.checkEnd(true)
		require.ErrorIs(t, err, ErrEndUnproven, "mark=%02b", markSectors)
		_, hasProvenEnd := f.scanRecords()
		require.False(t, hasProvenEnd)
	}
}

func TestTwoTornWritesOfOneSequenceFormNoRecord(t *testing.T) {
	f := newFixture(t, 100)
	before, first := f.appendMirrored(20), f.appendMirrored(700)
	f.restoreImage(before)
	second := f.appendMirrored(701)
	f.restoreImage(diskImage{before.segment, mixSectors(first.mark, second.mark, 0b01)})
	actual, err := f.checkEnd(true)
	require.NoError(t, err)
	require.Equal(t, f.records[:2], actual)
}

func TestMirrorOfAnotherLogAddsNoRecord(t *testing.T) {
	f, other := newFixture(t, 100), newFixture(t, 101)
	f.restoreImage(diskImage{f.readFirstSegment(), other.appendMirrored(20).mark})
	_, err := f.checkEnd(true)
	require.ErrorIs(t, err, ErrEndUnproven)
}

func TestLossOfRecordAboveTheMirrorSizeIsDetected(t *testing.T) {
	for size, isRecovered := range map[int]bool{maxMirroredSize: true, maxMirroredSize + 1: false} {
		f := newFixture(t, 100)
		before, after := f.appendMirrored(20), f.appendMirrored(size)
		require.Len(t, f.listSegments(), 1)
		f.restoreImage(diskImage{before.segment, after.mark})
		actual, err := f.checkEnd(true)
		require.Equal(t, isRecovered, err == nil, "size=%d: %v", size, err)
		require.Equal(t, isRecovered, len(actual) == len(f.records))
	}
}

func TestMirroredAppendAwaitsBothSyncs(t *testing.T) {
	for _, getPath := range []func(*fixture) string{(*fixture).getEndMarkPath, func(f *fixture) string { return f.listSegments()[0] }} {
		f := newFixture(t, 100)
		log := f.openForAppend()
		log.EnableMirror()
		require.NoError(t, log.Append([]byte("second")))
		testutil.RedirectDescriptors(t, getPath(f), os.DevNull)
		require.ErrorIs(t, log.Append([]byte("third")), unix.EINVAL)
	}
}

// After a crash, the mirror's record can be in the page cache alone. A replica acknowledges what Open returns without a write.
func TestOpenAwaitsSyncOfMirror(t *testing.T) {
	f := newFixture(t, 100)
	f.appendMirrored(20)
	require.NoError(t, os.Remove(f.getEndMarkPath()))
	require.NoError(t, os.Symlink(os.DevNull, f.getEndMarkPath()))
	_, _, err := f.openLog()
	require.ErrorIs(t, err, unix.EINVAL)
}

func TestMirroredAppendFailsAfterTruncationOrDeletionOfTheMark(t *testing.T) {
	for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
		f := newFixture(t, 100)
		f.appendMirrored(20)
		log := f.openForAppend()
		require.NoError(t, log.Append([]byte("third")))
		require.NoError(t, damage(f.getEndMarkPath()))
		require.Error(t, log.Append([]byte("fourth")))
	}
}

func FuzzDecodeMirror(f *testing.F) {
	record := bytes.Repeat([]byte{'a'}, 600)
	f.Add(appendMirrorSectors(nil, mirrorHeader{sequence: 7, recordSize: 600}, record))
	f.Add([]byte(mirrorPrefix))
	f.Fuzz(func(t *testing.T, start []byte) {
		contents := encodeEmptyMirror(5)
		copy(contents, start)
		mark, isIntact := decodeMirror(contents)
		require.True(t, isIntact || mark.nextRecord == nil)
		require.LessOrEqual(t, len(mark.nextRecord), maxMirroredSize)
	})
}
