package pki

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenewalKeepsTheEnrollmentOfAnotherHostOrCluster(t *testing.T) {
	authority, otherHost := createAuthority(t), Subject{Identity: Identity{Role: RoleHost, Name: "host-2", ID: 8}}
	directory := t.TempDir()
	enrollHost := func(issuer *Authority, subject Subject) {
		bundle, err := issuer.Issue(subject)
		require.NoError(t, err)
		require.NoError(t, bundle.Save(directory))
	}
	enrollHost(authority, hostSubject)
	running, err := LoadCredentials(directory)
	require.NoError(t, err)
	sign := func(_ context.Context, requestPEM []byte) ([]byte, error) {
		return authority.SignRequest(requestPEM, hostSubject)
	}

	for issuer, subject := range map[*Authority]Subject{authority: otherHost, createAuthority(t): hostSubject} {
		enrollHost(issuer, subject)
		require.ErrorContains(t, running.RenewCertificate(t.Context(), sign), "another node or cluster")
		stored, err := LoadCredentials(directory)
		require.NoError(t, err)
		require.NoError(t, stored.CheckIssuer())
		require.Equal(t, subject.Identity, stored.Identity())
	}
	enrollHost(authority, hostSubject)
	require.NoError(t, running.RenewCertificate(t.Context(), sign))
	require.NoError(t, os.Truncate(filepath.Join(directory, NodeFileName), 0))
	require.NoError(t, running.RenewCertificate(t.Context(), sign))
}
