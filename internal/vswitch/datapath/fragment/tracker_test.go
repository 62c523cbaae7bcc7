package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

func TestFloodDisplacesOnlyItsOwnFragments(t *testing.T) {
	var tracker Tracker
	quiet, flooding := flowcache.Origin{SourcePortID: 1}, flowcache.Origin{SourcePortID: 2}
	require.False(t, tracker.AddLater(quiet, &packet.Header{}, []byte("held"), 1))
	for id := range uint16(2000) {
		tracker.AddLater(flooding, &packet.Header{FragmentID: id}, make([]byte, 1400), 1)
	}
	require.LessOrEqual(t, tracker.ports[2].heldSize, maxHeldSize)
	require.Equal(t, [][]byte{[]byte("held")}, tracker.AddFirst(quiet, &packet.Header{}, 1))

	require.EqualValues(t, 2000, tracker.GetDiscardCount(1+timeout))
	require.Empty(t, tracker.ports)
	require.Zero(t, tracker.heldSize)
}

func TestReusedIDGetsLatestPorts(t *testing.T) {
	var tracker Tracker
	for _, port := range []uint16{80, 22} {
		var first, later packet.Header
		first.DestinationPort = port
		tracker.AddFirst(flowcache.Origin{}, &first, 1)
		require.True(t, tracker.AddLater(flowcache.Origin{}, &later, nil, 1))
		require.Equal(t, port, later.DestinationPort)
	}
}
