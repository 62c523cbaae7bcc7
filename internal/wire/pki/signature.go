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

// Each block type is also the purpose of the signed message.
const (
	proofBlockType        = "FABRIC FORMER IDENTITY"
	addressProofBlockType = "FABRIC IDENTITY AT ADDRESS"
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
	certificate, value, err := parseSignature(encoded)
	if err != nil {
		return err
	}
	return credentials.verifySignature(certificate, message, value)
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
	proofPEM, err := credentials.signProof(proofBlockType, requestPEM)
	return slices.Concat(requestPEM, proofPEM), err
}

// SignAddressProof returns a PEM block that states that the node had tunnelAddress. Whoever holds it can append it to any request.
func (credentials *Credentials) SignAddressProof(tunnelAddress string) ([]byte, error) {
	return credentials.signProof(addressProofBlockType, []byte(tunnelAddress))
}

func (credentials *Credentials) signProof(blockType string, content []byte) ([]byte, error) {
	encoded, err := credentials.SignMessage(append([]byte(blockType), content...))
	if err != nil {
		return nil, err
	}
	return encodePEM(blockType, encoded), nil
}

// VerifyIdentityProof returns the signer of a result of AppendIdentityProof, or of a request that is followed by the result
// of SignAddressProof for tunnelAddress. The signer's certificate may have expired.
func (credentials *Credentials) VerifyIdentityProof(signedPEM []byte, tunnelAddress string) (Identity, error) {
	_, proofPEM := pem.Decode(signedPEM)
	block, _ := pem.Decode(proofPEM)
	if block == nil || block.Type != proofBlockType && block.Type != addressProofBlockType {
		return Identity{}, fmt.Errorf("expected a second PEM block of type %q or %q", proofBlockType, addressProofBlockType)
	}
	content := bytes.TrimSuffix(signedPEM, proofPEM)
	if block.Type == addressProofBlockType {
		content = []byte(tunnelAddress)
	}
	certificate, value, err := parseSignature(block.Bytes)
	if err == nil {
		err = credentials.verifySignature(postponeExpiry(certificate), append([]byte(block.Type), content...), value)
	}
	if err != nil {
		return Identity{}, err
	}
	return parseIdentity(certificate)
}
