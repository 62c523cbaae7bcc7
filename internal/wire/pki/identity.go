package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// Role is the kind of node that holds a certificate.
type Role string

// The roles of nodes.
const (
	RoleReplica Role = "replica"
	RoleHost    Role = "host"
)

// ServerName is a DNS name in every replica certificate. Nodes verify it instead of an address.
const ServerName = "controller.fabric.internal"

// identityScheme is the scheme of the URI SAN "fabric-v1://ROLE/ID/NAME". It holds the format
// version.
const identityScheme = "fabric-v1"

// Identity is the node that a certificate was issued to.
type Identity struct {
	Role Role
	Name string
	// ID is the numeric host id, which unlike Name is never reused. It is 0 for a replica.
	ID uint64
}

// GetPeerIdentity returns the identity of the peer of a connection that a configuration of Credentials has verified.
func GetPeerIdentity(state tls.ConnectionState) (Identity, error) {
	if !state.HandshakeComplete || len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("peer presented no verified certificate")
	}
	return parseIdentity(state.PeerCertificates[0])
}

func (identity Identity) formatURI() *url.URL {
	return &url.URL{
		Scheme: identityScheme,
		Host:   string(identity.Role),
		Path:   fmt.Sprintf("/%d/%s", identity.ID, identity.Name),
	}
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != identityScheme {
		return Identity{}, fmt.Errorf("certificate has URIs %q, expected one with scheme %q", certificate.URIs, identityScheme)
	}
	uri := certificate.URIs[0]
	role := Role(uri.Host)
	idText, name, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	id, err := strconv.ParseUint(idText, 10, 64)
	if err != nil || name == "" || (role != RoleReplica && role != RoleHost) {
		return Identity{}, fmt.Errorf("certificate has URI %q, expected %s://replica|host/ID/NAME", uri, identityScheme)
	}
	return Identity{Role: role, Name: name, ID: id}, nil
}
