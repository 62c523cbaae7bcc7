package hashchain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChainIsBoundedAndItsCopiesAreImmutable(t *testing.T) {
	var chain Chain
	chain.Append(1, []byte("first"))
	copied, expected := chain, chain.GetLastHash()
	for version := uint64(2); version <= retainedCount+1; version++ {
		chain.Append(version, nil)
	}
	require.Equal(t, expected, copied.GetHash(1))
	for version, isExpired := range map[uint64]bool{1: true, 2: false} {
		require.Equal(t, isExpired, chain.IsExpired(version), "version %d", version)
		require.Equal(t, isExpired, chain.GetHash(version) == 0, "version %d", version)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(uint64(2), []byte("0123456789abcdef"))
	f.Fuzz(func(t *testing.T, version uint64, encoded []byte) {
		if chain, err := Decode(version, encoded); err == nil {
			require.Equal(t, string(encoded), string(chain.Encode()))
			require.Zero(t, chain.GetHash(0))
		}
	})
}
