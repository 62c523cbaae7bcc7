package pki

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/wallclock"
)

var rotationPhases = []Phase{PhasePrepared, PhaseReissued, PhaseSteady}

// A rotatingReplica has its own Authority, in a directory.
type rotatingReplica struct {
	*Credentials
	authority *Authority
}

func startReplica(t *testing.T, directory string) rotatingReplica {
	authority, err := LoadAuthority(directory)
	require.NoError(t, err)
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	require.NoError(t, authority.CheckCredentials(credentials, replicaSubject.Identity))
	_, err = credentials.InstallAuthority(t.Context(), authority, replicaSubject)
	require.NoError(t, err)
	return rotatingReplica{credentials, authority}
}

func createReplica(t *testing.T, authority *Authority) rotatingReplica {
	directory := issueCredentials(t, authority, replicaSubject).directory
	require.NoError(t, authority.Save(directory))
	return startReplica(t, directory)
}

func (r rotatingReplica) installStep(t *testing.T, keys []byte) {
	require.NoError(t, r.authority.Advance(keys))
	_, err := r.InstallAuthority(t.Context(), r.authority, replicaSubject)
	require.NoError(t, err)
}

func (r rotatingReplica) buildStep(t *testing.T, phase Phase) []byte {
	keys, err := r.authority.BuildNextStep(phase, nil)
	require.NoError(t, err)
	return keys
}

func (r rotatingReplica) updateHost(t *testing.T, host *Credentials) {
	step, _ := r.authority.GetStep()
	require.NoError(t, host.FollowAuthority(t.Context(), step, r.authority.CertificatePEM(), func(_ context.Context, requestPEM []byte) ([]byte, error) {
		return r.authority.SignRequest(requestPEM, hostSubject)
	}))
}

func requireMutualTrust(t *testing.T, a, b *Credentials) {
	t.Helper()
	for _, pair := range [][2]*Credentials{{a, b}, {b, a}} {
		_, err := runHandshake(t, pair[0], pair[1])
		require.NoError(t, err)
	}
}

func TestReplicasOfAdjacentStepsAcceptEachOtherAfterAnyCrash(t *testing.T) {
	authority := createAuthority(t)
	ahead, behind := createReplica(t, authority), createReplica(t, authority)
	for _, phase := range slices.Concat(rotationPhases, rotationPhases) {
		keys := ahead.buildStep(t, phase)
		ahead.installStep(t, keys)
		requireMutualTrust(t, ahead.Credentials, behind.Credentials)
		// The files are written in this order.
		for writtenCount := range 4 {
			directory := t.TempDir()
			for index, name := range []string{AuthorityKeyFileName, AuthorityFileName, NodeFileName} {
				source := behind.directory
				if index < writtenCount {
					source = ahead.directory
				}
				content, err := os.ReadFile(filepath.Join(source, name))
				require.NoError(t, err)
				require.NoError(t, writeFile(directory, name, content, 0o600))
			}
			restarted := startReplica(t, directory)
			requireMutualTrust(t, restarted.Credentials, ahead.Credentials)
			requireMutualTrust(t, restarted.Credentials, behind.Credentials)
		}
		behind.installStep(t, keys)
	}
}

func TestRotationKeepsIdentifiersAndRevokesEverySecret(t *testing.T) {
	imported, err := createAuthority(t).AssignClusterID()
	require.NoError(t, err)
	for _, leaked := range []*Authority{createAuthority(t), imported} {
		replica, host, address := createReplica(t, leaked), issueCredentials(t, leaked, hostSubject), netip.MustParseAddrPort("192.0.2.1:6081")
		clusterHash, forgedHost := GetClusterHash(host.GetCertificate()), issueCredentials(t, leaked, hostSubject)
		retired := make(chan struct{})
		replica.AfterRetirement(forgedHost.GetCertificate(), func() { close(retired) })
		var earlierPEM []byte
		for _, phase := range rotationPhases {
			require.Len(t, replica.trust.Load().lifetimes, len(replica.authority.ListCertificates()))
			earlierPEM = replica.authority.CertificatePEM()
			replica.installStep(t, replica.buildStep(t, phase))
			grant, err := replica.authority.SignGrant(1, address, 1)
			require.NoError(t, err)
			require.NoError(t, host.VerifyGrant(grant, 1, address), "a host that lacks the step verifies a grant")
			if phase != PhasePrepared {
				replica.updateHost(t, host)
			}
		}
		<-retired
		require.Error(t, host.FollowAuthority(t.Context(), 2, earlierPEM, nil), "a lagging replica must not undo the retirement")

		host, err = LoadCredentials(host.directory)
		require.NoError(t, err)
		_, err = runHandshake(t, host, replica.Credentials)
		require.NoError(t, err)
		require.Equal(t, clusterHash, GetClusterHash(host.GetCertificate()))
		require.Equal(t, leaked.GetPublicID(), replica.authority.GetPublicID())
		require.NoError(t, leaked.CheckSuccessor(replica.authority))
		require.Error(t, replica.authority.CheckSuccessor(leaked))
		require.NotContains(t, replica.authority.DeriveClusterSecrets("a"), leaked.DeriveClusterSecrets("a")[0])

		forgedReplica := issueCredentials(t, leaked, replicaSubject)
		forgedHost.trust.Store(host.trust.Load())
		forgedReplica.trust.Store(host.trust.Load())
		for _, pair := range [][2]*Credentials{{forgedHost, replica.Credentials}, {forgedReplica, replica.Credentials}, {host, forgedReplica}} {
			_, err = runHandshake(t, pair[0], pair[1])
			require.Error(t, err)
		}
		grant, err := leaked.SignGrant(1, address, 1)
		require.NoError(t, err)
		require.Error(t, host.VerifyGrant(grant, 1, address))
		token, err := forgedHost.NewHostToken(wallclock.Now())
		require.NoError(t, err)
		_, err = replica.VerifyHostToken(token)
		require.Error(t, err)
	}
}

func TestStepsKeepTheirOrder(t *testing.T) {
	authority := createAuthority(t)
	for _, phase := range []Phase{PhaseReissued, PhaseSteady} {
		_, err := authority.BuildNextStep(phase, nil)
		require.ErrorContains(t, err, "cannot follow")
	}
	_, err := authority.BuildNextStep(PhasePrepared, createAuthority(t))
	require.ErrorContains(t, err, "another subject")
	replica := createReplica(t, authority)
	first := replica.buildStep(t, PhasePrepared)
	replica.installStep(t, first)
	replica.installStep(t, replica.buildStep(t, PhaseReissued))
	replica.installStep(t, first) // A replay of the log.
	step, phase := replica.authority.GetStep()
	require.Equal(t, []any{uint64(2), PhaseReissued}, []any{step, phase})
}

func FuzzParseRotatedAuthority(f *testing.F) {
	keys, err := createAuthority(f).BuildNextStep(PhasePrepared, nil)
	require.NoError(f, err)
	f.Add(findBlock(keys, rotationBlockType))
	f.Fuzz(func(t *testing.T, record []byte) {
		if authority, err := ParseAuthority(nil, slices.Concat(encodePEM(rotationBlockType, record), keys)); err == nil {
			require.NotEmpty(t, authority.CertificatePEM())
		}
	})
}
