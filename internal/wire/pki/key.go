package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

const requestBlockType = "CERTIFICATE REQUEST"

// ErrInvalidRequest marks a signing request that is malformed or not signed by its own key.
var ErrInvalidRequest = errors.New("invalid certificate signing request")

// NewSigningRequest generates a private key and a signing request for its public key.
func NewSigningRequest() (keyPEM, requestPEM []byte, err error) {
	key, keyPEM, err := generateKey()
	if err != nil {
		return nil, nil, err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	if err != nil {
		return nil, nil, fmt.Errorf("create signing request: %w", err)
	}
	return keyPEM, encodePEM(requestBlockType, request), nil
}

func parseSigningRequest(requestPEM []byte) (*x509.CertificateRequest, error) {
	block, _ := pem.Decode(requestPEM)
	if block == nil || block.Type != requestBlockType {
		return nil, fmt.Errorf("%w: expected a PEM block of type %q", ErrInvalidRequest, requestBlockType)
	}
	request, err := x509.ParseCertificateRequest(block.Bytes)
	if err == nil {
		err = request.CheckSignature()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return request, nil
}

func generateKey() (key *ecdsa.PrivateKey, keyPEM []byte, err error) {
	key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, fmt.Errorf("generate private key: %w", err)
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, fmt.Errorf("encode private key: %w", err)
	}
	return key, encodePEM("PRIVATE KEY", encoded), nil
}

func encodePEM(blockType string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
}
