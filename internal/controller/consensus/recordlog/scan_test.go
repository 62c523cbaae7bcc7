package recordlog

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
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

// newPreviousReleaseFixture is newFixture for a log whose entries have no checksum of their own.
func newPreviousReleaseFixture(t *testing.T, recordSizes ...int) *fixture {
	f := newFixture(t)
	log := f.openForAppend()
	require.NoError(t, errors.Join(log.prepareEndMark(), log.prepareTail()))
	for index, size := range recordSizes {
		f.records = append(f.records, bytes.Repeat([]byte{'a' + byte(index)}, size))
		log.lastSequence++
		entry := &raftpb.Entry{Index: new(log.lastSequence), Data: encodeEnvelope(log.lastSequence, log.tail.identity, f.records[index])}
		require.NoError(t, log.wal.Save(nil, []*raftpb.Entry{entry}))
	}
	require.NoError(t, errors.Join(log.writeEndMark(), log.Close()))
	return f
}

func TestScanSkipsDamagedRecords(t *testing.T) {
	newFixture(t, 20, 33, 61, 10).checkScanAfterEachFlip(1)
	// Without a checksum of its own, a frame is also lost if the checksum of its predecessor cannot be located.
	newPreviousReleaseFixture(t, 20, 33, 61, 10).checkScanAfterEachFlip(2)
}

func (f *fixture) checkScanAfterEachFlip(maxLostCount int) {
	t := f.t
	contents := f.readFirstSegment()
	secondOffset := bytes.Index(contents, f.records[1])
	f.flipEachBit(func(bit int) {
		sequences, hasProvenEnd := f.scanLog()
		require.GreaterOrEqual(t, len(sequences), len(f.records)-maxLostCount, "bit %d", bit)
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
	require.Equal(t, []int{2, 3, 4}, sequences)
	require.True(t, hasProvenEnd)
}

func TestLibraryFieldsFitBeforeEnvelope(t *testing.T) {
	envelope := make([]byte, 1<<21) // Lengths up to 256 MiB have the same encoded size.
	entry, err := proto.Marshal(&raftpb.Entry{Term: new(uint64(math.MaxUint32)), Index: new(uint64(1) << 48), Data: envelope})
	require.NoError(t, err)
	frameSize := proto.Size(&walpb.Record{Type: new(wal.EntryType), Crc: new(uint32(math.MaxUint32)), Data: entry})
	require.LessOrEqual(t, lengthFieldSize+frameSize-len(envelope), maxEnvelopeOffset)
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
