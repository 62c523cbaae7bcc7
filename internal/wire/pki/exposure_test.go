package pki

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestCombinedAuthorityFileExposesNoKey(t *testing.T) {
	original, root := createAuthority(t), createAuthority(t)
	combined := slices.Concat([]byte("Bag Attributes\n"), original.KeyPEM(), original.CertificatePEM(), root.CertificatePEM(), root.KeyPEM()[1:])
	expected := string(original.CertificatePEM()) + string(root.CertificatePEM())
	authority, err := ParseAuthority(combined, original.KeyPEM())
	require.NoError(t, err)
	assert.Equal(t, expected, string(authority.CertificatePEM()))

	bundle, err := authority.Issue(hostSubject)
	require.NoError(t, err)
	bundle.AuthorityPEM = combined
	assert.Equal(t, expected, string(loadBundle(t, bundle).GetAuthorityPEM()), "the response of an earlier release")
}

func TestLinkedKeyFileKeepsItsKey(t *testing.T) {
	authority := createAuthority(t)
	directory := issueCredentials(t, authority, replicaSubject).directory
	require.NoError(t, writeFile(directory, AuthorityFileName, slices.Concat(authority.CertificatePEM(), authority.KeyPEM()), 0o600))
	require.NoError(t, os.Symlink(AuthorityFileName, filepath.Join(directory, AuthorityKeyFileName)))
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	credentials.RemoveExposedKey(t.Context(), testutil.NewLogger(t))
	_, err = LoadAuthority(directory)
	require.NoError(t, err)
}

func FuzzExtractCertificates(f *testing.F) {
	authority := createAuthority(f)
	f.Add(slices.Concat(authority.CertificatePEM(), authority.KeyPEM()))
	f.Fuzz(func(t *testing.T, content []byte) {
		for block, rest := pem.Decode(extractCertificates(content)); block != nil; block, rest = pem.Decode(rest) {
			require.Equal(t, "CERTIFICATE", block.Type)
		}
	})
}
