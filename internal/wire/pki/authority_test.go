package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// createIntermediate returns an authority that another CA has signed.
func createIntermediate(t *testing.T, lifetime time.Duration) *Authority {
	root := createAuthority(t)
	key, keyPEM, err := generateKey()
	require.NoError(t, err)
	template := newTemplate("intermediate", lifetime)
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	certificate, err := x509.CreateCertificate(rand.Reader, template, root.keyring.Load().certificate, key.Public(), root.keyring.Load().key)
	require.NoError(t, err)
	authority, err := ParseAuthority(encodePEM("CERTIFICATE", certificate), keyPEM)
	require.NoError(t, err)
	return authority
}

func TestCertificateEndsWithItsAuthority(t *testing.T) {
	authority := createIntermediate(t, DefaultLifetime/2)
	require.Equal(t, authority.keyring.Load().certificate.NotAfter, issueCredentials(t, authority, hostSubject).GetCertificate().NotAfter)
}

func TestDamagedKeyIdentifierIsRefused(t *testing.T) {
	for _, intact := range []*Authority{createAuthority(t), createIntermediate(t, authorityLifetime)} {
		replica := issueCredentials(t, intact, replicaSubject)
		require.NoError(t, intact.CheckCredentials(replica, replicaSubject.Identity))
		encoded := bytes.Clone(intact.keyring.Load().certificate.Raw)
		encoded[bytes.Index(encoded, intact.keyring.Load().certificate.SubjectKeyId)] ^= 1
		damaged, err := ParseAuthority(encodePEM("CERTIFICATE", encoded), intact.KeyPEM())
		if err == nil {
			err = damaged.CheckCredentials(replica, replicaSubject.Identity)
		}
		require.ErrorContains(t, err, AuthorityFileName+" is damaged")
	}
}

func TestDamagedExpiryOfTheAuthorityIsRefused(t *testing.T) {
	intact := createAuthority(t)
	directory := issueCredentials(t, intact, replicaSubject).directory
	encoded := bytes.Clone(intact.keyring.Load().certificate.Raw)
	encoded[bytes.Index(encoded, []byte(intact.keyring.Load().certificate.NotAfter.UTC().Format("060102150405Z")))] = '1'
	require.NoError(t, os.WriteFile(filepath.Join(directory, AuthorityFileName), encodePEM("CERTIFICATE", encoded), 0o600))
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	require.ErrorContains(t, credentials.CheckIssuer(), AuthorityFileName+" is damaged")
}
