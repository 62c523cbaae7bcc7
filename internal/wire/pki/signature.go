package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"fmt"
)

// A signature is encoded in DER. The message that carries it has the format version.
type signature struct {
	Certificate, Value []byte
}

// SignMessage returns a signature of message that includes the node's certificate. message must
// start with a text that names its purpose, because the same key signs TLS handshakes.
func (credentials *Credentials) SignMessage(message []byte) ([]byte, error) {
	pair := credentials.current.Load()
	value, err := crypto.SignMessage(pair.PrivateKey.(crypto.Signer), rand.Reader, message, crypto.SHA256)
	if err != nil {
		return nil, fmt.Errorf("sign message: %w", err)
	}
	return asn1.Marshal(signature{Certificate: pair.Leaf.Raw, Value: value})
}

// VerifyMessage returns an error unless encoded is the result of SignMessage for message, with a certificate that a replica would accept.
func (credentials *Credentials) VerifyMessage(message, encoded []byte) error {
	var decoded signature
	if _, err := asn1.Unmarshal(encoded, &decoded); err != nil {
		return fmt.Errorf("parse signature: %w", err)
	}
	certificate, err := x509.ParseCertificate(decoded.Certificate)
	if err != nil {
		return fmt.Errorf("parse the signer's certificate: %w", err)
	}
	if err := credentials.verifyClient(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}); err != nil {
		return fmt.Errorf("verify the signer's certificate: %w", err)
	}
	return certificate.CheckSignature(x509.ECDSAWithSHA256, message, decoded.Value)
}
