package tablestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/flowtable"
)

func replaceWithCopy(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, contents, 0o600)
}

func TestSaveAfterAFileFaultStoresAndMarksItsVersion(t *testing.T) {
	storePath, identityPath, markPath := filepath.Join("store", FileName), filepath.Join("store", "identity"), MarkFileName
	for name, fault := range map[string]struct {
		path   string
		inject func(path string) error
	}{
		"deleted store":     {storePath, os.Remove},
		"replaced store":    {storePath, replaceWithCopy},
		"deleted identity":  {identityPath, os.Remove},
		"replaced identity": {identityPath, replaceWithCopy},
		"deleted mark":      {markPath, os.Remove},
		"replaced mark":     {markPath, replaceWithCopy},
		"truncated mark":    {markPath, func(path string) error { return os.Truncate(path, 1) }},
		"extended mark":     {markPath, func(path string) error { return os.Truncate(path, 2*markSize) }},
	} {
		t.Run(name, func(t *testing.T) {
			const lastVersion = 6
			directory := t.TempDir()
			store, err := Open(filepath.Join(directory, "store"), testOwner, directory)
			require.NoError(t, err)
			for version := uint64(1); version <= lastVersion; version++ {
				if version%3 == 0 { // The previous Save has checked the current files.
					require.NoError(t, fault.inject(filepath.Join(directory, fault.path)))
				}
				table := flowtable.BuildTable(testOwner.HostID, version)
				require.NoError(t, store.Save(State{Table: table}, &flowtable.Delta{BaseVersion: version - 1, Version: version, Digest: table.Digest()}))
				mark, err := os.ReadFile(filepath.Join(directory, markPath))
				require.NoError(t, err)
				require.Equal(t, version, DecodeMarkVersion(mark, testOwner))
			}
			require.NoError(t, store.Close())

			store, err = Open(filepath.Join(directory, "store"), testOwner, directory)
			require.NoError(t, err)
			defer store.Close()
			state, err := store.Load()
			require.NoError(t, err)
			require.EqualValues(t, lastVersion, state.Table.Version())
		})
	}
}
