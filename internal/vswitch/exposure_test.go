package vswitch

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

func TestSwitchRemovesTheKeyFromItsAuthorityFile(t *testing.T) {
	t.Parallel()
	replica := newFakeReplica(t)
	config, segment := replica.newEnrolledConfig()
	path := filepath.Join(config.CredentialsDirectory, pki.AuthorityFileName)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	keyPEM, _, err := pki.NewSigningRequest()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(keyPEM, expected...), 0o600))

	startSwitch(t, config)
	replica.synchronizeSwitch(segment)
	testutil.WaitUntil(t, "the file has only the certificate", func() bool {
		actual, err := os.ReadFile(path)
		return err == nil && bytes.Equal(expected, actual)
	})
}
