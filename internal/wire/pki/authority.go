package pki

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	// DefaultLifetime is the validity period of a node certificate.
	DefaultLifetime = 90 * 24 * time.Hour

	authorityLifetime = 30 * 365 * 24 * time.Hour
	// maxClockSkew is subtracted from NotBefore, so that a node whose clock is behind the
	// issuer's accepts a new certificate.
	maxClockSkew = 7 * 24 * time.Hour
)

// generatedName is the common name of a generated CA.
const generatedName = "fabric cluster authority"

// Authority is the cluster certificate authority. Every replica holds it. It is safe for concurrent use.
type Authority struct{ keyring atomic.Pointer[keyring] }

// An issuer is one CA.
type issuer struct {
	certificate    *x509.Certificate
	key            *ecdsa.PrivateKey
	keyScalar      []byte
	certificatePEM []byte // With its chain.
	plainKeyPEM    []byte
}

// Subject describes a certificate to issue.
type Subject struct {
	Identity
	// Addresses are the IP addresses and DNS names at which API clients reach a replica.
	Addresses []string
	// Lifetime is DefaultLifetime if 0.
	Lifetime time.Duration
	// EnrolledVersion is optional. It is that of a host's latest enrollment, and tells its machines apart.
	EnrolledVersion uint64
}

// NewAuthority generates the authority of a new cluster.
func NewAuthority() (*Authority, error) { return NewNamedAuthority(generatedName) }

// NewNamedAuthority is NewAuthority for a CA that can follow another, whose subject must differ.
func NewNamedAuthority(commonName string) (*Authority, error) {
	key, keyPEM, err := generateKey()
	if err != nil {
		return nil, err
	}
	template := newTemplate(commonName, authorityLifetime)
	// The authority is never renewed, so it must be valid even if a clock that is far ahead creates it.
	template.NotBefore = time.Unix(0, 0)
	template.KeyUsage = x509.KeyUsageCertSign
	template.IsCA = true
	template.MaxPathLenZero = true
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create authority certificate: %w", err)
	}
	return ParseAuthority(encodePEM("CERTIFICATE", certificate), keyPEM)
}

// ParseAuthority is the inverse of CertificatePEM and KeyPEM.
func ParseAuthority(certificatePEM, keyPEM []byte) (*Authority, error) {
	parsed, err := parseKeyring(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("parse authority: %w", err)
	}
	authority := new(Authority)
	authority.keyring.Store(parsed)
	return authority, nil
}

func parseIssuer(certificatePEM, keyPEM []byte) (*issuer, error) {
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, err
	}
	key, isECDSA := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !isECDSA || !pair.Leaf.IsCA {
		return nil, fmt.Errorf("certificate %q is not an ECDSA CA certificate", pair.Leaf.Subject)
	}
	if err := checkSelfSignature(pair.Leaf); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", AuthorityFileName, err)
	}
	keyScalar, scalarErr := key.Bytes()
	encodedKey, encodingErr := x509.MarshalPKCS8PrivateKey(key)
	return &issuer{pair.Leaf, key, keyScalar, extractCertificates(certificatePEM), encodePEM("PRIVATE KEY", encodedKey)}, cmp.Or(scalarErr, encodingErr)
}

// checkSelfSignature accepts any intermediate CA, whose issuer's key is unknown.
func checkSelfSignature(certificate *x509.Certificate) error {
	hasOtherIssuerKey := len(certificate.AuthorityKeyId) > 0 && !bytes.Equal(certificate.AuthorityKeyId, certificate.SubjectKeyId)
	if hasOtherIssuerKey || !bytes.Equal(certificate.RawIssuer, certificate.RawSubject) {
		return nil
	}
	return certificate.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature)
}

// CertificatePEM returns the certificates that nodes and API clients trust, with their chains. It never contains a key.
func (authority *Authority) CertificatePEM() []byte { return authority.keyring.Load().trustPEM }

// KeyPEM returns the authority's private key, and its cluster id and rotation, if any.
func (authority *Authority) KeyPEM() []byte { return authority.keyring.Load().keyPEM }

// GetPublicID returns 16 bytes that identify the cluster. They are no secret, and outlast a restore and a rotation.
func (authority *Authority) GetPublicID() []byte { return authority.keyring.Load().publicID }

func (i *issuer) deriveSecret(purpose string) []byte {
	mac := hmac.New(sha256.New, i.keyScalar)
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// DeriveSecrets returns a 32-byte secret for purpose from each trusted CA. Use the first, and accept all: another replica may be one
// step of a rotation ahead or behind.
func (authority *Authority) DeriveSecrets(purpose string) (secrets [][]byte) {
	for _, listed := range authority.keyring.Load().listIssuers() {
		secrets = append(secrets, listed.deriveSecret(purpose))
	}
	return secrets
}

// DeriveClusterSecrets is DeriveSecrets, but differs between the clusters that share an imported CA. For a generated authority the
// two are equal.
func (authority *Authority) DeriveClusterSecrets(purpose string) [][]byte {
	return authority.DeriveSecrets(purpose + authority.keyring.Load().clusterID)
}

// SignRequest issues a certificate for subject with the public key of requestPEM.
func (authority *Authority) SignRequest(requestPEM []byte, subject Subject) (certificatePEM []byte, err error) {
	k := authority.keyring.Load()
	return k.signRequest(k.issuer, requestPEM, subject)
}

func (k *keyring) signRequest(signer *issuer, requestPEM []byte, subject Subject) (certificatePEM []byte, err error) {
	request, err := parseSigningRequest(requestPEM)
	if err != nil {
		return nil, err
	}
	template := subject.buildTemplate()
	if _, err := parseIdentity(template); err != nil {
		return nil, err
	}
	if template.NotAfter.After(signer.certificate.NotAfter) {
		template.NotAfter = signer.certificate.NotAfter // The certificate is unusable from then on, and its expiry is monitored.
	}
	template.Subject.SerialNumber = k.clusterID
	parent := *signer.certificate
	if subject.Role == RoleHost {
		parent.SubjectKeyId = k.hostKeyID
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, &parent, request.PublicKey, signer.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %s %q: %w", subject.Role, subject.Name, err)
	}
	return encodePEM("CERTIFICATE", certificate), nil
}

// CheckCredentials returns an error unless the authority issued credentials to expected.
func (authority *Authority) CheckCredentials(credentials *Credentials, expected Identity) error {
	path := filepath.Join(credentials.directory, NodeFileName)
	if actual := credentials.identity; actual != expected {
		return fmt.Errorf("%s belongs to %s %q, expected %s %q", path, actual.Role, actual.Name, expected.Role, expected.Name)
	}
	certificate, k := credentials.GetCertificate(), authority.keyring.Load()
	issuer := k.findIssuer(certificate).certificate
	if err := certificate.CheckSignatureFrom(issuer); err != nil {
		return fmt.Errorf("%s is damaged or belongs to another cluster: %w", path, err)
	}
	// The signed certificate has a copy of what the authority puts into others.
	if !bytes.Equal(certificate.RawIssuer, issuer.RawSubject) || !bytes.Equal(certificate.AuthorityKeyId, issuer.SubjectKeyId) {
		return fmt.Errorf("%s is damaged: it has subject %q and key identifier %x, but %s was issued by %q and %x",
			AuthorityFileName, issuer.Subject, issuer.SubjectKeyId, path, certificate.Issuer, certificate.AuthorityKeyId)
	}
	if err := checkClusterID(certificate, k.clusterID); err != nil {
		return fmt.Errorf("%s is damaged or %s belongs to another cluster: %w", AuthorityKeyFileName, path, err)
	}
	return nil
}

// CheckUsable returns an error if nodes would now refuse the authority's certificate for subject, a replica, because of its validity period or constraints.
func (authority *Authority) CheckUsable(subject Subject) error {
	k := authority.keyring.Load()
	return k.checkUsable(k.issuer, subject)
}

func (k *keyring) checkUsable(signer *issuer, subject Subject) error {
	bundle, err := k.issueBundle(signer, subject)
	if err != nil {
		return err
	}
	certificate, err := ParseCertificate(bundle.CertificatePEM)
	if err != nil {
		return err
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), CurrentTime: wallclock.Now(), DNSName: ServerName}
	options.Roots.AddCert(signer.certificate)
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := certificate.Verify(options); err != nil {
			return fmt.Errorf("the CA %q in %s cannot issue a valid certificate: %w", signer.certificate.Subject, AuthorityFileName, err)
		}
	}
	return nil
}

// Issue generates a private key and a certificate for subject.
func (authority *Authority) Issue(subject Subject) (Bundle, error) {
	k := authority.keyring.Load()
	return k.issueBundle(k.issuer, subject)
}

func (k *keyring) issueBundle(signer *issuer, subject Subject) (Bundle, error) {
	keyPEM, requestPEM, err := NewSigningRequest()
	if err != nil {
		return Bundle{}, err
	}
	certificatePEM, err := k.signRequest(signer, requestPEM, subject)
	if err != nil {
		return Bundle{}, err
	}
	return Bundle{AuthorityPEM: k.trustPEM, CertificatePEM: certificatePEM, KeyPEM: keyPEM}, nil
}

func (subject Subject) buildTemplate() *x509.Certificate {
	template := newTemplate(subject.Name, cmp.Or(subject.Lifetime, DefaultLifetime))
	template.URIs = []*url.URL{subject.formatURI()}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if subject.EnrolledVersion != 0 {
		template.Subject.OrganizationalUnit = []string{fmt.Sprintf(enrollmentFormat, subject.EnrolledVersion)}
	}
	if subject.Role != RoleReplica {
		return template
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	template.DNSNames = []string{ServerName}
	for _, address := range subject.Addresses {
		if ip, err := netip.ParseAddr(address); err == nil {
			template.IPAddresses = append(template.IPAddresses, ip.AsSlice())
		} else {
			template.DNSNames = append(template.DNSNames, address)
		}
	}
	return template
}

func newTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	now := wallclock.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             now.Add(-maxClockSkew),
		NotAfter:              now.Add(lifetime),
		BasicConstraintsValid: true,
	}
}
