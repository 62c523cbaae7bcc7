package pki

import (
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// clusterBlockType is the PEM block of a cluster id. It follows the authority's key, so joins and backups carry it.
const clusterBlockType = "FABRIC CLUSTER ID"

// AssignClusterID returns the same CA as the authority of a new cluster. Its nodes accept no certificate that the CA
// has issued for another cluster. A generated authority belongs to one cluster, and has the empty id.
func (authority *Authority) AssignClusterID() (*Authority, error) {
	signer := authority.keyring.Load().issuer
	return ParseAuthority(signer.certificatePEM, slices.Concat(signer.plainKeyPEM, encodePEM(clusterBlockType, []byte(rand.Text()))))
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
