package replica

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/wire/pki"
)

func FuzzDecodeCommitProof(f *testing.F) {
	authority, err := pki.NewAuthority()
	require.NoError(f, err)
	codec := newCommitProofCodec(authority)
	// Every worker process must have the same keys.
	codec.keys.Store(&commitProofKeys{0, []hash.Hash{hmac.New(sha256.New, []byte("cluster"))}, []hash.Hash{hmac.New(sha256.New, []byte("secret"))}})
	position := consensus.Position{Epoch: 1, Term: 2, Index: 3}
	claims := map[string]commitProofClaim{}
	for index, claim := range []commitProofClaim{{Position: position}, {position, 4, 5}, {position, 4, 5}} {
		issued := codec.encodeClaim(claim, index == 2)
		claims[string(issued)] = claim
		f.Add(issued)
		for index := range issued {
			altered := bytes.Clone(issued)
			altered[index] ^= 1
			f.Add(altered)
			f.Add(issued[:index])
		}
	}
	f.Fuzz(func(t *testing.T, commitProof []byte) {
		expected, isIssued := claims[string(commitProof)]
		actual, isAuthentic := codec.decodeClaim(commitProof)
		require.Equal(t, isIssued, isAuthentic)
		if isAuthentic {
			require.Equal(t, expected, actual)
		}
	})
}

func TestOnlyAProofOfThisClusterCountsWithoutACertificate(t *testing.T) {
	generated, err := pki.NewAuthority()
	require.NoError(t, err)
	newImportedCodec := func() *commitProofCodec {
		imported, err := generated.AssignClusterID()
		require.NoError(t, err)
		return newCommitProofCodec(imported)
	}
	own, other, claim := newImportedCodec(), newImportedCodec(), commitProofClaim{Position: consensus.Position{Term: 2, Index: 3}}
	observedCount := 0
	observe := func(consensus.Position) bool {
		observedCount++
		return true
	}
	require.True(t, own.observeUnauthenticated(other.encodeClaim(claim, true), observe), "a foreign proof needs no Hello")
	require.False(t, own.observeUnauthenticated(other.encodeClaim(claim, false), observe), "a proof of level 3 needs a Hello")
	require.Zero(t, observedCount)
	for range 2 {
		require.True(t, own.observeUnauthenticated(own.encodeClaim(claim, true), observe))
	}
	require.Equal(t, 1, observedCount)

	codec := newCommitProofCodec(generated)
	require.Equal(t, codec.encodeClaim(claim, false), codec.encodeClaim(claim, true))
}

func TestCommitProofsOutlastEachStepOfARotationButNotTheirKey(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	lagging, err := pki.ParseAuthority(authority.CertificatePEM(), authority.KeyPEM())
	require.NoError(t, err)
	ahead, behind := newCommitProofCodec(authority), newCommitProofCodec(lagging)
	claim := commitProofClaim{consensus.Position{Term: 2, Index: 3}, 4, 5}
	original := ahead.encodeClaim(claim, true)
	for _, phase := range []pki.Phase{pki.PhasePrepared, pki.PhaseReissued, pki.PhaseSteady} {
		keys, err := authority.BuildNextStep(phase, nil)
		require.NoError(t, err)
		require.NoError(t, authority.Advance(keys))
		require.True(t, ahead.isFromThisCluster(claim, behind.encodeClaim(claim, true)), phase)
		require.True(t, behind.isFromThisCluster(claim, ahead.encodeClaim(claim, true)), phase)
		_, isAuthentic := ahead.decodeClaim(original)
		require.Equal(t, phase != pki.PhaseSteady, isAuthentic, phase)
		require.NoError(t, lagging.Advance(keys))
	}
}
