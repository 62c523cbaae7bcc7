package deployment

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster"
)

func TestWriteDiskRollsBackOnlyThePrefixAndKeepsInodes(t *testing.T) {
	directory := t.TempDir()
	server := &Server{Node: cluster.NewNode(directory, "", nil), DataDirectory: filepath.Join(directory, "data")}
	sparse := File{Data: slices.Concat([]byte("head"), make([]byte, 3*chunkSize), []byte("tail")), Size: 5 * chunkSize}
	short := File{Data: []byte("new"), Size: 3}
	require.NoError(t, server.WriteDisk(DiskImage{"state/log": short, "state/later": short, "settings": short}, ""))
	before, err := os.Stat(filepath.Join(server.DataDirectory, "state/log"))
	require.NoError(t, err)

	require.NoError(t, server.WriteDisk(DiskImage{"state/log": sparse, "settings": sparse}, "state/"))

	actual, err := server.ReadDisk()
	require.NoError(t, err)
	require.Equal(t, DiskImage{"state/log": sparse, "settings": short}, actual)
	after, err := os.Stat(filepath.Join(server.DataDirectory, "state/log"))
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after))
}
