package hashchain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChainIsBoundedAndItsCopiesAreImmutable(t *testing.T) {
	var chain Chain
	chain.Append(1, []byte("first"))
	copied, expected := chain, chain.GetLastHash()
	for version := uint64(2); version <= minRetainedCount+1; version++ {
		chain.Append(version, nil)
	}
	require.Equal(t, expected, copied.GetHash(1))
	for version, isExpired := range map[uint64]bool{1: true, 2: false} {
		require.Equal(t, isExpired, chain.IsExpired(version), "version %d", version)
		require.Equal(t, isExpired, chain.GetHash(version) == 0, "version %d", version)
	}
}

func TestChainRetainsTheLargerOfACountAndATime(t *testing.T) {
	const changeRate = 1000
	var chain Chain
	appendVersions := func(count int, getSeconds func(version uint64) int64) {
		for range count {
			version := chain.Version() + 1
			chain.RecordTime(Checkpoint{version, getSeconds(version)})
			chain.Append(version, nil)
		}
	}
	for range 20 {
		appendVersions(77*changeRate, func(version uint64) int64 { return int64(version / changeRate) })
		oldest := max(chain.Version(), retentionSeconds*changeRate+1) - retentionSeconds*changeRate
		require.NotZero(t, chain.GetHash(oldest))
		require.False(t, chain.IsExpired(oldest))
		require.LessOrEqual(t, len(chain.hashes), (retentionSeconds+2*checkpointIntervalSeconds)*changeRate)
	}
	require.True(t, chain.IsExpired(1))

	appendVersions(1000, func(version uint64) int64 { return int64(version%2) * 1e6 }) // Two proposers' clocks disagree.
	require.LessOrEqual(t, len(chain.checkpoints), maxCheckpointCount)
	require.Len(t, chain.hashes, minRetainedCount)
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
