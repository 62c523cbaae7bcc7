package tablestore

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil/fixtures"
)

func TestTableStoreOfEachRelease(t *testing.T) {
	fixtures.RunForEachVersion(t, checkReleasedTableStore)
}

func checkReleasedTableStore(t *testing.T, formatVersion int) {
	const clusterIDOffset, identityOffset, hostID = 24, 40, 2
	path := filepath.Join(fixtures.ExtractFiles(t, formatVersion), "switch", "state", FileName)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	store, err := Open(filepath.Dir(path), Owner{ClusterID: binary.LittleEndian.Uint64(contents[clusterIDOffset:]), HostID: hostID})
	require.NoError(t, err)
	defer store.Close()

	// Load refuses a copy, so the header gets the identity of the extracted file.
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	identity, err := store.directory.GetIdentity(file)
	require.NoError(t, err)
	copy(contents[identityOffset:], identity[:])
	setChecksums(contents[:sectorSize], 0)
	require.NoError(t, os.WriteFile(path, contents, 0o600))

	state, err := store.Load()
	require.NoError(t, err)
	assert.Len(t, state.CommitProof, map[int]int{1: 41, 2: 57, 3: 57}[formatVersion])
	actual := client.HostTable{Version: state.Table.Version(), Digest: state.Table.Digest().String()}
	for segment := range state.Table.Segments() {
		for entry := range segment.All() {
			value, err := entry.Decode()
			require.NoError(t, err)
			key := entry.Key()
			actual.Entries = append(actual.Entries, client.TableEntry{
				NetworkID: segment.NetworkID(), Kind: key.Kind.String(), ID: key.ID, Value: value,
			})
		}
	}
	expected := fixtures.ReadResponse[client.HostTable](t, formatVersion, "/v1/hosts/host-1/table")
	for index := range expected.Entries {
		expected.Entries[index].Network = "" // Only the controller knows the name.
	}
	fixtures.AssertIncludes(t, expected, actual, "table")
}
