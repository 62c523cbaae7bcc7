package pki

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzIdentityProofNeedsTheKeyOfACertificateOfTheCluster(f *testing.F) {
	authority, expiredSubject := createAuthority(f), hostSubject
	expiredSubject.Lifetime = -time.Hour
	replica := issueCredentials(f, authority, replicaSubject)
	signNewRequest := func(issuer *Authority) (requestPEM, signedPEM []byte) {
		_, requestPEM, err := NewSigningRequest()
		require.NoError(f, err)
		signedPEM, err = issueCredentials(f, issuer, expiredSubject).AppendIdentityProof(requestPEM)
		require.NoError(f, err)
		return requestPEM, signedPEM
	}
	requestPEM, signedPEM := signNewRequest(authority)
	otherRequestPEM, foreignPEM := signNewRequest(createAuthority(f))
	identity, err := replica.VerifyIdentityProof(signedPEM)
	require.NoError(f, err)
	require.Equal(f, hostSubject.Identity, identity)
	f.Add(signedPEM)
	for _, invalidPEM := range [][]byte{nil, requestPEM, foreignPEM, slices.Concat(otherRequestPEM, signedPEM[len(requestPEM):])} {
		_, err := replica.VerifyIdentityProof(invalidPEM)
		require.Error(f, err)
		f.Add(invalidPEM)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, err := replica.VerifyIdentityProof(input)
		require.True(t, err != nil || bytes.HasPrefix(input, requestPEM))
	})
}
