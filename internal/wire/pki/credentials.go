package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/platform/wallclock"
)

// Credentials are a node's current certificate and the authority that it trusts. They are safe
// for concurrent use.
type Credentials struct {
	directory string
	identity  Identity
	clusterID string
	trust     atomic.Pointer[trustSet]
	current   atomic.Pointer[tls.Certificate]
	// unsaved is nil unless the latest renewal could not write its file.
	unsaved      atomic.Pointer[unsavedRenewal]
	renewalMutex sync.Mutex

	followMutex  sync.Mutex
	followedStep uint64
	// installed is nil on a host, and before the first rotation.
	installed atomic.Pointer[installation]
}

// LoadCredentials reads the files that Bundle.Save wrote to directory.
func LoadCredentials(directory string) (*Credentials, error) {
	authorityPath := filepath.Join(directory, AuthorityFileName)
	authorityPEM, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	trust, err := parseTrustSet(authorityPEM, nil)
	if err != nil {
		return nil, fmt.Errorf("load credentials: %s %w", authorityPath, err)
	}
	nodePath := filepath.Join(directory, NodeFileName)
	// A renewal can replace the file at any time, so the certificate and the key must come from one read.
	nodePEM, err := os.ReadFile(nodePath)
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	credentials, err := newCredentials(directory, trust, nodePEM)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", nodePath, err)
	}
	return credentials, nil
}

func newCredentials(directory string, trust *trustSet, nodePEM []byte) (*Credentials, error) {
	pair, err := tls.X509KeyPair(nodePEM, nodePEM)
	if err != nil {
		return nil, err
	}
	identity, err := parseIdentity(pair.Leaf)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{directory: directory, identity: identity, clusterID: getClusterID(pair.Leaf)}
	credentials.trust.Store(trust)
	credentials.current.Store(&pair)
	return credentials, nil
}

// Identity returns the node's identity, which renewal never changes.
func (credentials *Credentials) Identity() Identity { return credentials.identity }

// GetCertificate returns the node's current certificate.
func (credentials *Credentials) GetCertificate() *x509.Certificate {
	return credentials.current.Load().Leaf
}

// NewServerConfig returns the TLS configuration of a replica's listener. Unless clientAuth is tls.NoClientCert,
// it requires a certificate of the authority. That may be not yet valid: a wrong clock issued it, and a host needs it to get another.
func (credentials *Credentials) NewServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	config := newBaseConfig()
	config.ClientCAs = credentials.trust.Load().roots
	if clientAuth != tls.NoClientCert {
		// Nodes never resume a session, so a ticket for them is wasted work in a reconnect storm.
		config.SessionTicketsDisabled = true
		config.ClientAuth, config.VerifyConnection = tls.RequireAnyClientCert, credentials.verifyClient
	}
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return credentials.current.Load(), nil
	}
	return config
}

func (credentials *Credentials) verifyClient(state tls.ConnectionState) error {
	certificate, now := state.PeerCertificates[0], wallclock.Now()
	if now.Before(certificate.NotBefore) {
		now = certificate.NotBefore
	}
	return credentials.verifyCertificate(certificate, now)
}

func (credentials *Credentials) verifyCertificate(certificate *x509.Certificate, now time.Time) error {
	_, err := certificate.Verify(x509.VerifyOptions{
		Roots:       credentials.trust.Load().roots,
		CurrentTime: now,
		KeyUsages:   []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	return cmp.Or(err, checkClusterID(certificate, credentials.clusterID))
}

// CheckIssuer returns an error unless the trusted authority has signed the node's certificate. Either may have expired.
func (credentials *Credentials) CheckIssuer() error {
	certificate := credentials.GetCertificate()
	err := credentials.verifyCertificate(certificate, certificate.NotAfter)
	// At that time only the authority can have expired, which package x509 reports after it has verified the signature.
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired && invalid.Cert != certificate {
		if err := checkSelfSignature(invalid.Cert); err != nil {
			return fmt.Errorf("%s is damaged: %w", AuthorityFileName, err)
		}
		return nil
	}
	return err
}

// NewClientConfig returns the TLS configuration with which a node connects to any replica. It has the CAs of this moment.
func (credentials *Credentials) NewClientConfig() *tls.Config {
	config := newBaseConfig()
	config.RootCAs = credentials.trust.Load().roots
	config.ServerName = ServerName
	config.VerifyConnection = func(state tls.ConnectionState) error {
		// The parent of an intermediate CA is trusted too, and must not vouch for a retired one.
		if slices.ContainsFunc(state.VerifiedChains, func(chain []*x509.Certificate) bool { return len(chain) > 2 }) {
			return fmt.Errorf("the replica's certificate is from %q, which is not the cluster's CA", state.PeerCertificates[0].Issuer)
		}
		return checkClusterID(state.PeerCertificates[0], credentials.clusterID)
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return credentials.current.Load(), nil
	}
	return config
}

func newBaseConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		Time:       wallclock.Now,
		// Receivers need whole messages, so small initial records only add system calls.
		DynamicRecordSizingDisabled: true,
	}
}
