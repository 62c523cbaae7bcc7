package pebbleguard

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// A batch that exceeds the memory table makes Pebble close its log and create the next.
func TestFailureAtEachWriteOfALogRotationEndsOnlyTheDatabase(t *testing.T) {
	const memoryTableSize, maxWriteCount = 64 << 10, 40
	for successCount := range int64(maxWriteCount) {
		var isArmed atomic.Bool
		var writeCount atomic.Int64
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isArmed.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && writeCount.Add(1) > successCount {
				return syscall.EIO
			}
			return nil
		}))
		guard := New()
		err := guard.Run(t.Context(), func(context.Context) error {
			database, err := guard.OpenDatabase(fileSystem, "database", &pebble.Options{MemTableSize: memoryTableSize})
			isArmed.Store(true)
			for err == nil {
				batch := database.NewBatch()
				if err = batch.Set([]byte("key"), make([]byte, memoryTableSize), nil); err == nil {
					err = guard.CommitBatch(batch)
				}
			}
			return err
		})
		require.ErrorContains(t, err, syscall.EIO.Error(), "successCount=%d", successCount)
	}
}
