package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const fragmentSize = 1400

// newFragment returns one of count fragments. The first byte of its frame is index. A tenant has 1,000 port ids.
func newFragment(portID uint64, id uint16, index, count int) Fragment {
	header := &packet.Header{FragmentID: id, FragmentOffset: index * fragmentSize, MoreFragments: index < count-1, End: fragmentSize}
	frame := make([]byte, fragmentSize)
	frame[0] = byte(index)
	return Fragment{&flowcache.Origin{SourcePortID: portID}, 1 + portID/1000, header, frame}
}

func newFirst(destinationPort uint16) (first First) {
	first.DestinationPort = destinationPort
	return first
}

func TestFloodDisplacesOnlyItsOwnFragments(t *testing.T) {
	for _, portCount := range []uint64{1, 65, 900} {
		var tracker Tracker
		// The other tenant's port holds more than any one of the flooding ports.
		const heldCount, floodCount = 100, 20_000
		for id := range uint16(heldCount / 2) {
			tracker.AddLater(newFragment(1, id, 1, 2), 1)
		}
		tracker.AddLater(newFragment(1999, 0, 1, 2), 1)
		for id := range uint16(floodCount) {
			tracker.AddLater(newFragment(1000+uint64(id)%portCount, id, 1, 2), 1)
		}
		for id := range uint16(heldCount / 2) {
			tracker.AddLater(newFragment(1, heldCount/2+id, 1, 2), 1)
		}
		require.LessOrEqual(t, tracker.ledger.GetAccount(1000).Size(), maxPortSize)
		require.LessOrEqual(t, tracker.ledger.GetTotalSize(), maxTotalSize)
		for id := range uint16(heldCount) {
			require.Len(t, tracker.AddFirst(newFragment(1, id, 0, 2), First{}, 1), 1)
		}
		require.Len(t, tracker.AddFirst(newFragment(1999, 0, 0, 2), First{}, 1), 1, "a quiet port of the flooding tenant")

		require.EqualValues(t, floodCount, tracker.GetDiscardCount(1+timeout))
		require.Nil(t, tracker.ledger.SelectVictim())
		require.Zero(t, tracker.ledger.GetTotalSize())
	}
}

func TestReusedIDGetsItsOwnPortsInAnyOrder(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		var tracker Tracker
		for port := range uint16(4) {
			count := rapid.IntRange(2, 6).Draw(t, "count")
			foundCount := 0
			addLater := func(index int) {
				if first, found := tracker.AddLater(newFragment(1, 7, index, count), 1); found {
					require.Equal(t, port, first.DestinationPort)
					foundCount++
				}
			}
			for _, index := range rapid.Permutation([]int{0, 1, 2, 3, 4, 5}[:count]).Draw(t, "order") {
				if index > 0 {
					addLater(index)
					continue
				}
				for _, held := range tracker.AddFirst(newFragment(1, 7, 0, count), newFirst(port), 1) {
					addLater(int(held[0]))
				}
			}
			require.Equal(t, count-1, foundCount)
			require.Zero(t, tracker.ledger.GetTotalSize())
		}
	})
}

func TestOverlapWithIncompleteDatagramAwaitsItsOwnFirstFragment(t *testing.T) {
	var tracker Tracker
	tracker.AddFirst(newFragment(1, 7, 0, 3), newFirst(80), 1)
	for _, expected := range []bool{true, false} {
		_, found := tracker.AddLater(newFragment(1, 7, 2, 3), 1)
		require.Equal(t, expected, found)
	}
	_, found := tracker.AddLater(newFragment(1, 7, 1, 3), 1)
	require.True(t, found, "a duplicate must not stop the rest of its datagram")
	require.Len(t, tracker.AddFirst(newFragment(1, 7, 0, 3), newFirst(22), 1), 1)
}

func TestFirstFragmentReleasesBoundedWork(t *testing.T) {
	var tracker Tracker
	for range maxHeldCount + 5 {
		tracker.AddLater(newFragment(1, 7, 1, 2), 1)
	}
	require.Len(t, tracker.AddFirst(newFragment(1, 7, 0, 2), First{}, 1), maxHeldCount)
	require.EqualValues(t, 5, tracker.GetDiscardCount(1))
}

func TestFragmentWithoutItsFirstDoesNotJoinLaterDatagram(t *testing.T) {
	for laterCount, expectedCount := range map[uint16]int{30: 1, 40: 0} {
		var tracker Tracker
		tracker.AddLater(newFragment(1, 0, 1, 2), 1)
		for id := range laterCount {
			tracker.AddFirst(newFragment(1, 1+id, 0, 2), First{}, 1)
			tracker.AddLater(newFragment(1, 1+id, 1, 2), 1)
		}
		require.Len(t, tracker.AddFirst(newFragment(1, 0, 0, 2), First{}, 1), expectedCount)
		require.EqualValues(t, 1-expectedCount, tracker.GetDiscardCount(1))
	}
}
