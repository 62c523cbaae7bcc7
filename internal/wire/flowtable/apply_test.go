package flowtable_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "norvale.example/fabric/internal/wire/flowtable"
	. "norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

func TestRemovingASegmentRemovesOnlyItsLocalPorts(t *testing.T) {
	// The host has 3 ports. Network 1 has more than that, and network 2 has fewer.
	table := putEntries(t, newPeeredTable(), NewPort(1, 13, localHostID).Encode())
	for networkID, expectedPortIDs := range map[uint64][]uint64{1: {11, 13}, 2: {21}} {
		update := table.GetSegment(networkID).EncodeRemoval()
		next, err := table.Apply(Delta{
			BaseVersion: table.Version(), Version: table.Version() + 1, Digest: table.Digest().Add(update.DigestChange), Updates: update.Encoded,
		})
		require.NoError(t, err)
		require.NoError(t, next.Audit())
		require.ElementsMatch(t, expectedPortIDs, next.ListChangedLocalPorts(table))
	}
}
