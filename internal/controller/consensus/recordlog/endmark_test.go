package recordlog

import (
	"bytes"
	"encoding/hex"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func (f *fixture) checkEnd(isMarkRequired bool) (records [][]byte, err error) {
	log, records, err := f.openLog()
	if err != nil {
		return nil, err
	}
	return records, log.CheckEnd(isMarkRequired)
}

func (f *fixture) getEndMarkPath() string { return (&Log{path: f.path}).getEndMarkPath() }

func TestLostEndOfLogIsDetected(t *testing.T) {
	f := newFixture(t, 100, 700, 100)
	contents := f.readFirstSegment()
	_, end := findLastFrame(contents)
	for size := end - 1; size >= 0; size -= 29 {
		for _, damaged := range [][]byte{contents[:size], append(slices.Clone(contents[:size]), make([]byte, len(contents)-size)...)} {
			require.NoError(t, os.WriteFile(f.listSegments()[0], damaged, 0o600))
			_, err := f.checkEnd(false)
			require.ErrorIs(t, err, ErrCorrupt, "%d of %d bytes remain", size, len(damaged))
		}
	}
}

func TestLostLastSegmentIsDetected(t *testing.T) {
	f := newFixture(t, 2500, 2500, 2500, 100)
	require.NoError(t, os.Remove(f.listSegments()[1]))
	_, err := f.checkEnd(false)
	require.ErrorIs(t, err, ErrEndUnproven)
}

func TestTornWriteAfterEndMarkIsDiscarded(t *testing.T) {
	f := newFixture(t, 100, 100, 1500)
	contents := f.readFirstSegment()
	start, end := findLastFrame(contents)
	// A power loss can leave any earlier mark.
	for markedSequence := range uint64(3) {
		require.NoError(t, os.WriteFile(f.getEndMarkPath(), encodeEndMark(markedSequence), 0o600))
		for _, offset := range []int{start, start + 100, end - 1} {
			for _, filler := range []byte{0, 0x55} {
				torn := slices.Clone(contents)
				copy(torn[offset:], bytes.Repeat([]byte{filler}, end-offset))
				require.NoError(t, os.WriteFile(f.listSegments()[0], torn, 0o600))
				actual, err := f.checkEnd(true)
				require.NoError(t, err)
				require.Equal(t, f.records[:2], actual)
			}
		}
	}
}

// Release 766c48d writes no mark, and that of a8ef4fa can lag after a power loss.
func TestKnownBugDamagedLogOfEarlierReleaseLosesCommit(t *testing.T) {
	for _, hasMark := range []bool{false, true} {
		f := newFixture(t, 100, 100, 100)
		require.NoError(t, os.Remove(f.getEndMarkPath()))
		if hasMark {
			require.NoError(t, os.WriteFile(f.getEndMarkPath(), encodeEndMark(2), 0o600))
		}
		contents := f.readFirstSegment()
		start, end := findLastFrame(contents)
		clear(contents[start:end])
		require.NoError(t, os.WriteFile(f.listSegments()[0], contents, 0o600))
		records, err := f.checkEnd(hasMark)
		testutil.ExpectKnownBug(t, "earlier-release-log-loses-commit", err != nil || len(records) == len(f.records))
	}
}

func TestEndMarkIsCreatedForLogWithoutOne(t *testing.T) {
	f := newFixture(t, 100)
	require.NoError(t, os.Remove(f.getEndMarkPath()))
	log, _, err := f.openLog()
	require.NoError(t, err)
	require.ErrorIs(t, log.CheckEnd(true), ErrEndUnproven)
	require.NoError(t, log.CheckEnd(false))
	require.NoError(t, log.Append([]byte("next")))
	require.NoError(t, log.Close())
	actual, err := os.ReadFile(f.getEndMarkPath())
	require.NoError(t, err)
	require.Equal(t, "fabric-end-mark\x01\x00\x00\x00\x00\x00\x00\x00\x02", string(bytes.TrimRight(actual[:504], "\x00")))
	require.Equal(t, "100e501f21c3d18d", hex.EncodeToString(actual[504:]))
}

func FuzzDecodeEndMark(f *testing.F) {
	f.Add(encodeEndMark(7))
	f.Add(make([]byte, sectorSize))
	f.Add(encodeEndMark(7)[:20])
	f.Fuzz(func(t *testing.T, sector []byte) {
		if _, isIntact := decodeEndMark(sector); !isIntact {
			return
		}
		for index := range sector {
			damaged := slices.Clone(sector)
			damaged[index] ^= 1
			_, isIntact := decodeEndMark(damaged)
			require.False(t, isIntact, "byte %d", index)
		}
	})
}
