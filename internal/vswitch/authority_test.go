package vswitch

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/pki"
)

func TestCertificateThatOutlivesItsAuthorityIsNotDamaged(t *testing.T) {
	replica := newFakeReplica(t)
	directory := replica.newHostConfig(1).CredentialsDirectory
	pair, err := tls.X509KeyPair(replica.authority.CertificatePEM(), replica.authority.KeyPEM())
	require.NoError(t, err)
	pair.Leaf.NotAfter = time.Now().Add(pki.DefaultLifetime / 2)
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	require.NoError(t, err)
	authorityPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	require.NoError(t, os.WriteFile(filepath.Join(directory, pki.AuthorityFileName), authorityPEM, 0o600))
	_, err = loadHostCredentials(directory)
	require.NoError(t, err)

	path := filepath.Join(directory, pki.NodeFileName)
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, replaceInCertificate("host/1/", "host/3/")(intact), 0o600))
	_, err = loadHostCredentials(directory)
	require.Error(t, err)
}
