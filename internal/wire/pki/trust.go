package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"norvale.example/fabric/internal/platform/durable"
)

// A trustSet is the immutable set of CAs that a node accepts.
type trustSet struct {
	// content starts with the certificate of the CA that signs.
	content      []byte
	certificates []*x509.Certificate
	roots        *x509.CertPool
	// lifetimes has, by raw subject, a context that ends when the CA leaves the node's set.
	lifetimes map[string]lifetime
}

type lifetime struct {
	context.Context
	end context.CancelFunc
}

// parseTrustSet skips what is no certificate. previous, which may be nil, has the lifetimes that continue.
func parseTrustSet(content []byte, previous *trustSet) (*trustSet, error) {
	set := &trustSet{content: content, roots: x509.NewCertPool(), lifetimes: map[string]lifetime{}}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if block.Type != "CERTIFICATE" || err != nil {
			continue
		}
		set.roots.AddCert(certificate)
		set.certificates = append(set.certificates, certificate)
		var current lifetime
		if previous != nil {
			current = previous.lifetimes[string(certificate.RawSubject)]
		}
		if current.Context == nil {
			current.Context, current.end = context.WithCancel(context.Background())
		}
		set.lifetimes[string(certificate.RawSubject)] = current
	}
	if len(set.certificates) == 0 {
		return nil, errors.New("contains no PEM certificate")
	}
	return set, nil
}

// hasSigned ignores validity periods.
func (set *trustSet) hasSigned(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(set.certificates, func(parent *x509.Certificate) bool { return certificate.CheckSignatureFrom(parent) == nil })
}

// GetAuthorityPEM returns the certificates that the node trusts. The result must not be modified.
func (credentials *Credentials) GetAuthorityPEM() []byte { return credentials.trust.Load().content }

// AfterRetirement is context.AfterFunc for the time at which the node stops trusting the CA of certificate, which it has verified.
func (credentials *Credentials) AfterRetirement(certificate *x509.Certificate, function func()) (stop func() bool) {
	current, isTrusted := credentials.trust.Load().lifetimes[string(certificate.RawIssuer)]
	if !isTrusted {
		current.Context, current.end = context.WithCancel(context.Background())
		current.end()
	}
	return context.AfterFunc(current, function)
}

// FollowAuthority makes the node trust exactly the CAs in authorityPEM, and gets it a certificate of the first. It returns nil once
// both are stored, and ignores a step below an earlier call's. After a crash at any point, the directory has usable credentials.
func (credentials *Credentials) FollowAuthority(ctx context.Context, step uint64, authorityPEM []byte, sign SignFunc) error {
	credentials.followMutex.Lock()
	defer credentials.followMutex.Unlock()
	if step < credentials.followedStep {
		return fmt.Errorf("the CA has rotation step %d, expected at least %d", step, credentials.followedStep)
	}
	previous := credentials.trust.Load()
	next, err := parseTrustSet(authorityPEM, previous)
	if err != nil {
		return fmt.Errorf("authorityPEM %w", err)
	}
	if stored := credentials.GetStoredCertificate(); !next.hasSigned(stored) {
		return fmt.Errorf("the stored certificate is from %q, which is retired: enroll or join again", stored.Issuer)
	}
	credentials.followedStep = step
	credentials.trust.Store(next)
	for subject, former := range previous.lifetimes {
		if _, isTrusted := next.lifetimes[subject]; !isTrusted {
			former.end()
		}
	}
	err = durable.RunExclusively(ctx, credentials.directory, func() error {
		if credentials.isReplaced() {
			return credentials.newReplacedError()
		}
		return writeFile(credentials.directory, AuthorityFileName, extractCertificates(authorityPEM), 0o644)
	})
	isCurrent := func() bool { return credentials.GetStoredCertificate().CheckSignatureFrom(next.certificates[0]) == nil }
	if err != nil || isCurrent() {
		return err
	}
	if err := credentials.RenewCertificate(ctx, sign); err != nil || isCurrent() {
		return err
	}
	return fmt.Errorf("the renewed certificate is from %q, expected %q", credentials.GetCertificate().Issuer, next.certificates[0].Subject)
}

// An installation is what a replica has taken from its Authority.
type installation struct {
	keyring *keyring
	// publicCertificate, in PhaseReissued, is from the former CA. It is replaced together with nodeCertificate.
	publicCertificate, nodeCertificate *tls.Certificate
	isStored                           bool
}

// InstallAuthority is FollowAuthority for a replica, which also stores the keys. It returns the step that is then in force and
// stored. It has no effect unless the authority has advanced, or a write has failed. Calls must not overlap.
func (credentials *Credentials) InstallAuthority(ctx context.Context, authority *Authority, subject Subject) (step uint64, _ error) {
	k, previous := authority.keyring.Load(), credentials.installed.Load()
	if k.step == 0 || previous != nil && previous.keyring == k && previous.isStored && previous.nodeCertificate == credentials.current.Load() {
		return k.step, nil
	}
	next := installation{keyring: k}
	if k.phase == PhaseReissued {
		bundle, err := k.issueBundle(k.other, subject)
		if err != nil {
			return 0, err
		}
		pair, err := tls.X509KeyPair(bundle.CertificatePEM, bundle.KeyPEM)
		if err != nil {
			return 0, err
		}
		next.publicCertificate = &pair
	}
	credentials.installed.Store(new(next))
	err := writeFile(credentials.directory, AuthorityKeyFileName, k.keyPEM, 0o600)
	// A failed disk must not keep the replica trusting a retired CA.
	err = errors.Join(err, credentials.FollowAuthority(ctx, k.step, k.trustPEM, func(_ context.Context, requestPEM []byte) ([]byte, error) {
		return k.signRequest(k.issuer, requestPEM, subject)
	}))
	if err == nil && k.phase == PhasePrepared {
		err = k.checkUsable(k.other, subject)
	}
	if err != nil {
		return 0, err
	}
	next.nodeCertificate, next.isStored = credentials.current.Load(), true
	credentials.installed.Store(&next)
	return k.step, nil
}

// NewPublicServerConfig is NewServerConfig for hosts and API clients, which may not trust a new CA until the former one is retired.
func (credentials *Credentials) NewPublicServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	config := credentials.NewServerConfig(clientAuth)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if installed := credentials.installed.Load(); installed != nil && installed.publicCertificate != nil {
			return installed.publicCertificate, nil
		}
		return credentials.current.Load(), nil
	}
	return config
}
