package controller_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/controller/intent"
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

func newModifiedAuthority(t *testing.T, modify func(*x509.Certificate)) *pki.Authority {
	original, err := pki.NewAuthority()
	require.NoError(t, err)
	pair, err := tls.X509KeyPair(original.CertificatePEM(), original.KeyPEM())
	require.NoError(t, err)
	modify(pair.Leaf)
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	require.NoError(t, err)
	authority, err := pki.ParseAuthority(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), original.KeyPEM())
	require.NoError(t, err)
	return authority
}

func TestRestoreAcceptsAnExpiredCA(t *testing.T) {
	authority := newModifiedAuthority(t, func(c *x509.Certificate) { c.NotAfter = time.Now().AddDate(0, -1, 0) })
	path := filepath.Join(t.TempDir(), "backup")
	_, err := backup.Save(path, func(file io.Writer) error {
		return backup.Write(file, backup.Manifest{CreatedAt: time.Now().AddDate(0, -2, 0)}, authority, intent.NewState().Snapshot(), nil)
	})
	require.NoError(t, err)
	_, err = controller.Restore(t.Context(), t.TempDir(), newValidSettings(), path, 0, nil)
	require.NoError(t, err)
}

func TestInitializeRefusesAnUnusableCA(t *testing.T) {
	for expected, modify := range map[string]func(*x509.Certificate){
		"is after":               func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Hour) },
		"is before":              func(c *x509.Certificate) { c.NotBefore = time.Now().Add(24 * time.Hour) },
		"not authorized to sign": func(c *x509.Certificate) { c.PermittedDNSDomains = []string{"norvale.example"} },
		"127.0.0.1": func(c *x509.Certificate) {
			c.ExcludedIPRanges = []*net.IPNet{{IP: net.IP{127, 0, 0, 0}, Mask: net.CIDRMask(8, 32)}}
		},
		"api.norvale.example":    func(c *x509.Certificate) { c.PermittedDNSDomains = []string{pki.ServerName} },
		"incompatible key usage": func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} },
	} {
		settings := newValidSettings()
		settings.DNSNames = []string{"api.norvale.example"}
		assertInitializeRefuses(t, settings, newModifiedAuthority(t, modify), expected)
	}
}

func TestInitializeRefusesAnUnreachableSwitchAddress(t *testing.T) {
	for _, address := range []string{"0.0.0.0", "::", "224.0.0.1", "255.255.255.255"} {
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

func TestInitializeRefusesANonASCIIDNSName(t *testing.T) {
	settings := newValidSettings()
	settings.DNSNames = []string{"bücher.test"}
	assertInitializeRefuses(t, settings, nil, "invalid DNS name")
}

// A VM's definition names its port's device and MAC. In a rebuilt cluster, those must not belong to another tenant's port.
func TestRebuiltClusterReusesNoDeviceNameOrMAC(t *testing.T) {
	t.Parallel()
	var ports []client.Port
	for _, tenant := range []string{"acme", "globex"} {
		api := controllertest.StartCluster(t, 1).Client
		_, err := api.Commit(t.Context(),
			client.Operation{Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{{Name: "web", CIDR: "10.0.0.0/24"}}},
			client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &client.Port{Name: "vm", Network: "web"}})
		require.NoError(t, err)
		port, err := api.GetPort(t.Context(), tenant, "vm")
		require.NoError(t, err)
		require.LessOrEqual(t, len(fmt.Sprintf("fp%x", port.ID)), 15, "the length of a device name")
		ports = append(ports, port)
	}
	require.NotEqual(t, ports[0].ID, ports[1].ID)
	require.NotEqual(t, ports[0].MAC, ports[1].MAC)
}
