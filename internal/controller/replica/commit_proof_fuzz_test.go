package replica

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus"
)

func FuzzDecodeCommitProof(f *testing.F) {
	codec := &commitProofCodec{clusterMAC: hmac.New(sha256.New, []byte("cluster")), authorityMAC: hmac.New(sha256.New, []byte("secret"))}
	position := consensus.Position{Epoch: 1, Term: 2, Index: 3}
	claims := map[string]commitProofClaim{}
	for _, claim := range []commitProofClaim{{Position: position}, {position, 4, 5}} {
		issued := codec.encodeClaim(claim)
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
