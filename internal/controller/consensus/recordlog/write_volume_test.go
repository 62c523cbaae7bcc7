package recordlog

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

// A file system without large folios, such as tmpfs, passes in any case.
func TestSmallRecordDirtiesFewPages(t *testing.T) {
	const recordCount, recordSize, maxPagesPerRecord = 300, 1000, 6
	f := newFixture(t)
	wal.SegmentSizeBytes = 1 << 20
	log, _, err := f.openLog()
	require.NoError(t, err)
	defer log.Close()
	log.EnableMirror()
	require.NoError(t, log.Append(make([]byte, maxMirroredSize)))
	readWrittenSize := func() uint64 {
		process, err := procfs.Self()
		require.NoError(t, err)
		counters, err := process.IO()
		require.NoError(t, err)
		return counters.WriteBytes
	}
	initialSize := readWrittenSize()
	for range recordCount {
		require.NoError(t, log.Append(make([]byte, recordSize)))
	}
	require.Less(t, int(readWrittenSize()-initialSize)/recordCount, maxPagesPerRecord*len(zeros))
}
