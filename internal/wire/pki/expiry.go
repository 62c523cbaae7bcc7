package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"

	"norvale.example/fabric/internal/platform/wallclock"
)

// WithoutExpiryCheck returns a copy of a result of NewServerConfig that also identifies a client whose certificate has
// expired. The caller must compare the certificate's NotAfter before it grants anything.
func WithoutExpiryCheck(config *tls.Config) *tls.Config {
	relaxed := config.Clone()
	relaxed.VerifyConnection = func(state tls.ConnectionState) error {
		state.PeerCertificates = []*x509.Certificate{postponeExpiry(state.PeerCertificates[0])}
		return config.VerifyConnection(state)
	}
	return relaxed
}

// postponeExpiry returns an unexpired copy of certificate. The signature covers the encoded certificate, which the copy shares.
func postponeExpiry(certificate *x509.Certificate) *x509.Certificate {
	unexpired := *certificate
	if expiryTime := wallclock.Now().Add(authorityLifetime); expiryTime.After(certificate.NotAfter) {
		unexpired.NotAfter = expiryTime
	}
	return &unexpired
}

// ParseCertificate returns the first certificate in certificatePEM.
func ParseCertificate(certificatePEM []byte) (*x509.Certificate, error) {
	for block, rest := pem.Decode(certificatePEM); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			return x509.ParseCertificate(block.Bytes)
		}
	}
	return nil, errors.New("certificatePEM contains no certificate")
}
