package reconciler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
)

func TestConsecutiveUpdatesForTheSameHostsAreQueuedOnce(t *testing.T) {
	newDelivery := func(encoded string, digest uint64, hostCount int) delivery {
		return delivery{flowtable.Update{Encoded: []byte(encoded), DigestChange: flowtable.Digest{Low: digest}}, hostCount}
	}
	var change Change
	buffer := []byte("a-b-c-d-e-")
	for index, hostIDs := range [][]uint64{{1, 2}, nil, {1, 2}, {1, 3}, {1, 2}} {
		update := flowtable.Update{Encoded: buffer[2*index:][:1], DigestChange: flowtable.Digest{Low: 1 << index}}
		change.AddUpdate(update, slices.Values(hostIDs), len(hostIDs))
	}
	require.Equal(t, []delivery{newDelivery("ac", 1+4, 2), newDelivery("d", 8, 2), newDelivery("e", 16, 2)}, change.deliveries)
	require.Equal(t, []uint64{1, 2, 1, 3, 1, 2}, change.hostIDs)
	require.Equal(t, "a-b-c-d-e-", string(buffer))
}
