package injection

import (
	"bytes"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/platform/faultinject"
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
	imagePath, err := faultinject.GetImagePath(nodeDirectory, path)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Dir(imagePath), 0o700))
	require.NoError(t, os.WriteFile(imagePath, syncedContents, 0o600))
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
