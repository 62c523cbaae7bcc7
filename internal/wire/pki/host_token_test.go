package pki

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newHostCredentials returns a host of a new cluster.
func newHostCredentials(t testing.TB) *Credentials {
	authority, err := NewAuthority()
	require.NoError(t, err)
	key, request, err := NewSigningRequest()
	require.NoError(t, err)
	certificate, err := authority.SignRequest(request, Subject{Identity: Identity{Role: RoleHost, Name: "host-1", ID: 7}, Lifetime: time.Hour})
	require.NoError(t, err)
	credentials, err := Bundle{AuthorityPEM: authority.CertificatePEM(), CertificatePEM: certificate, KeyPEM: key}.Parse()
	require.NoError(t, err)
	return credentials
}

func FuzzVerifyHostToken(f *testing.F) {
	credentials := newHostCredentials(f)
	token, err := credentials.NewHostToken(time.Now())
	require.NoError(f, err)
	subject, err := credentials.VerifyHostToken(token)
	require.NoError(f, err)
	require.Equal(f, credentials.Identity(), subject.Identity)

	otherCluster := newHostCredentials(f)
	f.Add(token)
	f.Add(hostTokenPrefix + "1.")
	f.Fuzz(func(t *testing.T, token string) {
		_, err := otherCluster.VerifyHostToken(token)
		require.Error(t, err)
	})
}
