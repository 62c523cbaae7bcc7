package pki

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"github.com/zeebo/xxh3"
)

// clusterBlockType is the PEM block of a cluster id. It follows the authority's key, so joins and backups carry it.
const clusterBlockType = "FABRIC CLUSTER ID"

// AssignClusterID returns the same CA as the authority of a new cluster. Its nodes accept no certificate that the CA
// has issued for another cluster. A generated authority belongs to one cluster, and has the empty id.
func (authority *Authority) AssignClusterID() (*Authority, error) {
	key, err := x509.MarshalPKCS8PrivateKey(authority.key)
	if err != nil {
		return nil, fmt.Errorf("encode the authority's key: %w", err)
	}
	return ParseAuthority(authority.certificatePEM, append(encodePEM("PRIVATE KEY", key), encodePEM(clusterBlockType, []byte(rand.Text()))...))
}

func parseClusterID(keyPEM []byte) string {
	for block, rest := pem.Decode(keyPEM); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == clusterBlockType {
			return string(block.Bytes)
		}
	}
	return ""
}

// addClusterID puts the cluster id into template, and returns the parent with which to sign it.
func (authority *Authority) addClusterID(template *x509.Certificate, role Role) *x509.Certificate {
	template.Subject.SerialNumber = authority.clusterID
	parent := *authority.certificate
	if role == RoleHost && authority.clusterID != "" {
		// Switches of every release derive the owner of their devices and their tunnel tag from the authority key identifier.
		parent.SubjectKeyId = []byte(authority.clusterID)
	}
	return &parent
}

func getClusterID(certificate *x509.Certificate) string { return certificate.Subject.SerialNumber }

func checkClusterID(certificate *x509.Certificate, expected string) error {
	if actual := getClusterID(certificate); actual != expected {
		return fmt.Errorf("certificate of %q has cluster id %q, expected %q", certificate.Subject.CommonName, actual, expected)
	}
	return nil
}

// GetClusterHash returns the number by which the switch with a host certificate identifies its cluster.
func GetClusterHash(certificate *x509.Certificate) uint64 {
	return xxh3.Hash(certificate.AuthorityKeyId)
}
