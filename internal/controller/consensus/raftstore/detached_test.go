package raftstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendFailsIfRecoveryWouldMissAFile(t *testing.T) {
	detachments := map[string]func(path string) error{
		"removal": os.RemoveAll,
		"rename":  func(path string) error { return os.Rename(path, path+".old") },
	}
	for action, detach := range detachments {
		for _, name := range []string{".", "identity", "state", "state/log", "state/end-mark", "state/snapshot"} {
			f := newFixture(t)
			require.NoError(t, detach(filepath.Join(f.directory.Path(), name)))
			require.Error(t, f.Append(State{ID: 7}, nil), "%s of %s", action, name)
		}
	}
}
