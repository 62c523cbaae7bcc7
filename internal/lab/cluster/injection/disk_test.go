package injection

import (
	"bytes"
	"errors"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/workload"
)

var (
	syncedContents   = bytes.Repeat([]byte{'s'}, 64*sectorSize)
	unsyncedContents = bytes.Repeat([]byte{'u'}, 64*sectorSize)
)

// damageFile returns the contents of a file that was synced, copied, overwritten and then damaged.
func damageFile(t *testing.T, disk string) []byte {
	nodeDirectory, diskDirectory := t.TempDir(), t.TempDir()
	path := filepath.Join(diskDirectory, "file")
	require.NoError(t, os.WriteFile(path, syncedContents, 0o600))
	require.NoError(t, MarkDurable(nodeDirectory, diskDirectory))
	require.NoError(t, CopyDisk(nodeDirectory, diskDirectory))
	require.NoError(t, os.WriteFile(path, unsyncedContents, 0o600))

	require.NoError(t, DamageDisk(nodeDirectory, diskDirectory, disk, 1))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return contents
}

func TestDamageDiskKeepsOrRevertsTheLastWrite(t *testing.T) {
	assert.Equal(t, unsyncedContents, damageFile(t, workload.DiskKept))
	assert.Equal(t, syncedContents, damageFile(t, workload.DiskUnsyncedLost))
	assert.Equal(t, syncedContents, damageFile(t, workload.DiskRestored))
}

func TestTornWriteMixesWholeSectors(t *testing.T) {
	sectors := map[string]bool{}
	for sector := range slices.Chunk(damageFile(t, workload.DiskTorn), sectorSize) {
		sectors[string(sector)] = true
	}
	assert.Equal(t, map[string]bool{string(syncedContents[:sectorSize]): true, string(unsyncedContents[:sectorSize]): true}, sectors)
}

func TestBitFlipInvertsOneBit(t *testing.T) {
	flippedCount := 0
	for index, actual := range damageFile(t, workload.DiskBitFlipped) {
		flippedCount += bits.OnesCount8(actual ^ unsyncedContents[index])
	}
	assert.Equal(t, 1, flippedCount)
}

func TestPowerLossKeepsWhatAProcessHasSynced(t *testing.T) {
	nodeDirectory, diskDirectory := t.TempDir(), t.TempDir()
	command := exec.Command("sh", "-c", "echo synced >first && sync first && echo unsynced >>first && echo unsynced >second")
	command.Dir, command.Env = diskDirectory, append(GetEnvironment(nodeDirectory), os.Environ()...)
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- errors.Join(ObserveSyncs(), command.Run())
	}()
	require.NoError(t, <-result)

	require.NoError(t, DamageDisk(nodeDirectory, diskDirectory, workload.DiskUnsyncedLost, 1))
	for name, expected := range map[string]string{"first": "synced\n", "second": ""} {
		actual, err := os.ReadFile(filepath.Join(diskDirectory, name))
		require.NoError(t, err)
		assert.Equal(t, expected, string(actual), name)
	}
}
