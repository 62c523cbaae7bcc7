package replica

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus"
)

func FuzzDecodeWitness(f *testing.F) {
	codec := &witnessCodec{mac: hmac.New(sha256.New, []byte("secret"))}
	expected := consensus.Position{Epoch: 1, Term: 2, Index: 3}
	issued := codec.encodeWitness(expected)
	f.Add(issued)
	f.Add(issued[1:])
	for index := range issued {
		altered := bytes.Clone(issued)
		altered[index] ^= 1
		f.Add(altered)
	}
	f.Fuzz(func(t *testing.T, witness []byte) {
		actual, isAuthentic := codec.decodeWitness(witness)
		require.Equal(t, bytes.Equal(issued, witness), isAuthentic)
		if isAuthentic {
			require.Equal(t, expected, actual)
		}
	})
}
