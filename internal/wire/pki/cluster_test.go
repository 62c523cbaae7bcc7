package pki

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClustersWithOneCARefuseEachOther(t *testing.T) {
	authorities := []*Authority{createAuthority(t)}
	for index := range 2 {
		next, err := authorities[index].AssignClusterID()
		require.NoError(t, err)
		directory := t.TempDir()
		require.NoError(t, next.Save(directory))
		next, err = LoadAuthority(directory)
		require.NoError(t, err)
		authorities = append(authorities, next)
	}
	for _, replicaAuthority := range authorities {
		for _, hostAuthority := range authorities {
			replica, host := issueCredentials(t, replicaAuthority, replicaSubject), issueCredentials(t, hostAuthority, hostSubject)
			proofPEM, err := host.AppendIdentityProof(encodePEM("CERTIFICATE REQUEST", nil))
			require.NoError(t, err)
			_, proofErr := replica.VerifyIdentityProof(proofPEM)
			_, handshakeErr := runHandshake(t, host, replica)
			for index, err := range []error{
				handshakeErr,
				host.NewClientConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{replica.GetCertificate()}}),
				proofErr,
				hostAuthority.CheckCredentials(replica, replicaSubject.Identity),
			} {
				require.Equal(t, replicaAuthority == hostAuthority, err == nil, "check %d: %v", index, err)
			}
		}
	}
}
