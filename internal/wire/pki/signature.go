package pki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"slices"
)

// proofBlockType is also the purpose of the signed message.
const proofBlockType = "FABRIC FORMER IDENTITY"

// A signature is encoded in DER. The message that carries it has the format version.
type signature struct {
	Certificate, Value []byte
}

// signMessage returns a signature of message that includes the node's certificate. message must
// start with a text that names its purpose, because the same key signs TLS handshakes.
func (credentials *Credentials) signMessage(message []byte) ([]byte, error) {
	pair := credentials.current.Load()
	value, err := crypto.SignMessage(pair.PrivateKey.(crypto.Signer), rand.Reader, message, crypto.SHA256)
	if err != nil {
		return nil, fmt.Errorf("sign message: %w", err)
	}
	return asn1.Marshal(signature{Certificate: pair.Leaf.Raw, Value: value})
}

func parseSignature(encoded []byte) (certificate *x509.Certificate, value []byte, err error) {
	var decoded signature
	if _, err := asn1.Unmarshal(encoded, &decoded); err != nil {
		return nil, nil, fmt.Errorf("parse signature: %w", err)
	}
	if certificate, err = x509.ParseCertificate(decoded.Certificate); err != nil {
		return nil, nil, fmt.Errorf("parse the signer's certificate: %w", err)
	}
	return certificate, decoded.Value, nil
}

func (credentials *Credentials) verifySignature(certificate *x509.Certificate, message, value []byte) error {
	if err := credentials.verifyClient(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}); err != nil {
		return fmt.Errorf("verify the signer's certificate: %w", err)
	}
	return certificate.CheckSignature(x509.ECDSAWithSHA256, message, value)
}

// AppendIdentityProof returns requestPEM followed by a PEM block with the node's signature of it. Earlier releases ignore that block.
func (credentials *Credentials) AppendIdentityProof(requestPEM []byte) ([]byte, error) {
	encoded, err := credentials.signMessage(formatProofMessage(requestPEM))
	if err != nil {
		return nil, err
	}
	return slices.Concat(requestPEM, encodePEM(proofBlockType, encoded)), nil
}

func formatProofMessage(requestPEM []byte) []byte {
	return append([]byte(proofBlockType), requestPEM...)
}

// VerifyIdentityProof returns the signer of a result of AppendIdentityProof. The signer's certificate may have expired.
func (credentials *Credentials) VerifyIdentityProof(signedPEM []byte) (Identity, error) {
	_, proofPEM := pem.Decode(signedPEM)
	block, _ := pem.Decode(proofPEM)
	if block == nil || block.Type != proofBlockType {
		return Identity{}, fmt.Errorf("expected a second PEM block of type %q", proofBlockType)
	}
	certificate, value, err := parseSignature(block.Bytes)
	if err == nil {
		err = credentials.verifySignature(postponeExpiry(certificate), formatProofMessage(bytes.TrimSuffix(signedPEM, proofPEM)), value)
	}
	if err != nil {
		return Identity{}, err
	}
	return parseIdentity(certificate)
}
