package recordlog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// scanLog returns the sequence numbers of the visited records, and requires that none of them is wrong.
func (f *fixture) scanLog() (sequences []int, hasProvenEnd bool) {
	hasProvenEnd, err := Scan(f.directory, f.path, func(sequence uint64, record []byte) error {
		require.Equal(f.t, f.records[sequence-1], record)
		sequences = append(sequences, int(sequence))
		return nil
	})
	if err != nil {
		require.ErrorIs(f.t, err, ErrCorrupt)
	}
	if hasProvenEnd {
		require.Contains(f.t, sequences, len(f.records))
	}
	return sequences, hasProvenEnd
}

func TestScanSkipsDamagedRecords(t *testing.T) {
	f := newFixture(t, 20, 33, 61, 10)
	contents := f.readFirstSegment()
	secondOffset := bytes.Index(contents, f.records[1])
	f.flipEachBit(func(bit int) {
		sequences, hasProvenEnd := f.scanLog()
		// A frame whose checksum cannot be located also costs its successor.
		require.GreaterOrEqual(t, len(sequences), len(f.records)-2, "bit %d", bit)
		if offset := bit/8 - secondOffset; offset < len(f.records[1]) {
			require.True(t, hasProvenEnd, "bit %d", bit)
			require.True(t, offset < 0 || slices.Equal([]int{1, 3, 4}, sequences), "bit %d", bit)
		}
	})
}

func TestScanContinuesAfterZeroedSector(t *testing.T) {
	f := newFixture(t, 2500, 2500, 2500, 100)
	contents := f.readFirstSegment()
	clear(contents[:sectorSize])
	_, _ = f.decodeFirstSegment(contents)
	sequences, hasProvenEnd := f.scanLog()
	require.Equal(t, []int{3, 4}, sequences)
	require.True(t, hasProvenEnd)
}

func FuzzScan(fuzzer *testing.F) {
	f := newFixture(fuzzer, 20, 700, 40, 30)
	contents := f.readFirstSegment()
	fuzzer.Add(uint16(100), []byte("damage"))
	fuzzer.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		f.t = t
		damaged := slices.Clone(contents)
		copy(damaged[int(offset)%len(damaged):], damage)
		_, _ = f.decodeFirstSegment(damaged)
		f.scanLog()
	})
}
