package controller_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/wire/pki"
)

func newValidSettings() controller.Settings {
	return controller.Settings{Name: "replica", Address: netip.MustParseAddr("127.0.0.1"), APIPort: 1, PeerPort: 2, SwitchPort: 3}
}

func assertInitializeRefuses(t *testing.T, settings controller.Settings, authority *pki.Authority, expected string) {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "data")
	assert.ErrorContains(t, controller.Initialize(directory, settings, controller.ClusterCredentials{Authority: authority}), expected)
	assert.NoDirExists(t, directory)
}

func TestInitializeRefusesAnUnusableCA(t *testing.T) {
	original, err := pki.NewAuthority()
	require.NoError(t, err)
	for expected, modify := range map[string]func(*x509.Certificate){
		"is after":               func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Hour) },
		"is before":              func(c *x509.Certificate) { c.NotBefore = time.Now().Add(24 * time.Hour) },
		"not authorized to sign": func(c *x509.Certificate) { c.PermittedDNSDomains = []string{"norvale.example"} },
		"incompatible key usage": func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} },
	} {
		pair, err := tls.X509KeyPair(original.CertificatePEM(), original.KeyPEM())
		require.NoError(t, err)
		modify(pair.Leaf)
		encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
		require.NoError(t, err)
		authority, err := pki.ParseAuthority(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), original.KeyPEM())
		require.NoError(t, err)
		assertInitializeRefuses(t, newValidSettings(), authority, expected)
	}
}

func TestInitializeRefusesAnUnreachableSwitchAddress(t *testing.T) {
	for _, address := range []string{"0.0.0.0", "::", "224.0.0.1"} {
		settings := newValidSettings()
		settings.SwitchIP = netip.MustParseAddr(address)
		assertInitializeRefuses(t, settings, nil, "invalid switch address")
	}
}

func TestInitializeRefusesAnInvalidName(t *testing.T) {
	for _, name := range []string{"a/b", "..", "a\n"} {
		settings := newValidSettings()
		settings.Name = name
		assertInitializeRefuses(t, settings, nil, "invalid replica name")
	}
}
