package pki

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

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

func TestRenewalOutlastsAFailedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, subject := createAuthority(t), Subject{Identity: hostSubject.Identity, Lifetime: 10 * time.Minute}
		credentials := issueCredentials(t, authority, subject)
		original, path := credentials.GetCertificate(), filepath.Join(credentials.directory, NodeFileName)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Mkdir(path, 0o700)) // No file can replace a directory.
		go credentials.RunRenewal(t.Context(), slog.New(slog.DiscardHandler), func(_ context.Context, requestPEM []byte) ([]byte, error) {
			return authority.SignRequest(requestPEM, subject)
		})

		time.Sleep(subject.Lifetime + time.Minute)
		synctest.Wait()
		renewed := credentials.GetCertificate()
		require.True(t, renewed.NotAfter.After(time.Now()))
		require.Same(t, original, credentials.GetStoredCertificate())

		require.NoError(t, os.Remove(path))
		time.Sleep(hostCheckInterval)
		synctest.Wait()
		reloaded, err := LoadCredentials(credentials.directory)
		require.NoError(t, err)
		require.True(t, reloaded.GetCertificate().Equal(renewed))
		require.Same(t, renewed, credentials.GetStoredCertificate())
	})
}
