package pki

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCredentialsLoadWhileTheirFileIsReplaced(t *testing.T) {
	authority := createAuthority(t)
	directory := issueCredentials(t, authority, replicaSubject).directory
	renewedPath := filepath.Join(issueCredentials(t, authority, replicaSubject).directory, NodeFileName)
	var renewals sync.WaitGroup
	t.Cleanup(renewals.Wait)
	renewals.Go(func() {
		for t.Context().Err() == nil {
			assert.NoError(t, unix.Renameat2(unix.AT_FDCWD, renewedPath, unix.AT_FDCWD, filepath.Join(directory, NodeFileName), unix.RENAME_EXCHANGE))
		}
	})
	for range 500 {
		_, err := LoadCredentials(directory)
		require.NoError(t, err)
	}
}
