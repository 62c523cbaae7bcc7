package vswitch

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil/fixtures"
	"norvale.example/fabric/internal/wire/pki"
)

func TestCredentialsOfEachRelease(t *testing.T) {
	fixtures.RunForEachVersion(t, checkReleasedCredentials)
}

func checkReleasedCredentials(t *testing.T, formatVersion int) {
	directory := filepath.Join(fixtures.ExtractFiles(t, formatVersion), "switch", "credentials")
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(t, err)
	assert.Equal(t, pki.Identity{Role: pki.RoleHost, Name: "host-1", ID: 2}, credentials.Identity())
	addresses, err := readAddressFile(directory)
	require.NoError(t, err)
	assert.Equal(t, []string{"127.0.9.1:7445"}, addresses.Controllers)
	assert.Equal(t, "127.0.9.11:6081", addresses.TunnelAddress.String())
}
