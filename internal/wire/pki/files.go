package pki

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"norvale.example/fabric/internal/platform/durable"
)

// The files in a credentials directory.
const (
	AuthorityFileName    = "ca.pem"
	AuthorityKeyFileName = "ca-key.pem"
	// NodeFileName holds the certificate and its key, so that one rename replaces both.
	NodeFileName = "node.pem"
)

// Bundle is the content of a node's credential files.
type Bundle struct {
	AuthorityPEM   []byte
	CertificatePEM []byte
	KeyPEM         []byte
}

// Save durably writes the bundle to directory, which it creates if necessary.
func (bundle Bundle) Save(directory string) error {
	// A replica of an earlier release sends its whole AuthorityFileName, which may have a key.
	if err := writeFile(directory, AuthorityFileName, extractCertificates(bundle.AuthorityPEM), 0o644); err != nil {
		return err
	}
	return writeNodeFile(directory, bundle.CertificatePEM, bundle.KeyPEM)
}

// Parse returns credentials that have no directory, and so cannot be renewed.
func (bundle Bundle) Parse() (*Credentials, error) {
	trust, err := parseTrustSet(bundle.AuthorityPEM, nil)
	if err != nil {
		return nil, fmt.Errorf("parse credentials: the bundle's authority %w", err)
	}
	return newCredentials("", trust, slices.Concat(bundle.CertificatePEM, bundle.KeyPEM))
}

// Save durably writes the authority to directory, which it creates if necessary.
func (authority *Authority) Save(directory string) error {
	k := authority.keyring.Load()
	if err := writeFile(directory, AuthorityKeyFileName, k.keyPEM, 0o600); err != nil {
		return err
	}
	return writeFile(directory, AuthorityFileName, k.trustPEM, 0o644)
}

// LoadAuthority reads the files that Authority.Save wrote to directory.
func LoadAuthority(directory string) (*Authority, error) {
	certificatePEM, err := os.ReadFile(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, fmt.Errorf("load authority: %w", err)
	}
	keyPEM, err := os.ReadFile(filepath.Join(directory, AuthorityKeyFileName))
	if err != nil {
		return nil, fmt.Errorf("load authority: %w", err)
	}
	return ParseAuthority(certificatePEM, keyPEM)
}

func writeNodeFile(directory string, certificatePEM, keyPEM []byte) error {
	directoryID, _ := ReadBinding(directory) // A missing or unreadable file must be replaceable.
	return writeFile(directory, NodeFileName, slices.Concat(certificatePEM, keyPEM, encodeBinding(directoryID)), 0o600)
}

func writeFile(directory, name string, content []byte, mode os.FileMode) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, name), content, mode)
}
