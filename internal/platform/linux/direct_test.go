package linux

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlignedSectorIsOverwritten(t *testing.T) {
	path, zeros := filepath.Join(t.TempDir(), "file"), make([]byte, SectorSize)
	require.NoError(t, os.WriteFile(path, slices.Concat(zeros, zeros, zeros), 0o600))
	file, err := OpenForSectorWrites(path)
	require.NoError(t, err)
	defer file.Close()
	ones := AllocateAligned(SectorSize)
	copy(ones, bytes.Repeat([]byte{1}, SectorSize))
	_, err = file.WriteAt(ones, SectorSize)
	require.NoError(t, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, slices.Concat(zeros, ones, zeros), actual)
}
