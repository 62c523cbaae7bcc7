package conntrack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

func TestStaleHintAdmitsNoReply(t *testing.T) {
	table := Open(Config{Capacity: 64, PortLimit: 64})
	defer table.Close()
	isPassed := func(p *Packet, now Seconds) bool {
		verdict, _ := table.Track(p, now, new(Entry))
		return verdict.Passes()
	}
	request := Packet{Key: NewKey(1, 2, &packet.Tuple{Protocol: packet.ProtocolUDP, SourcePort: 1, DestinationPort: 2}), IsAllowed: true}
	reply := Packet{Key: request.Reverse(), IsReverseAllowed: true}
	require.True(t, isPassed(&request, 1))
	require.True(t, isPassed(&reply, 1))
	reply.PreviousHint = reply.RecordHint
	require.True(t, isPassed(&reply, 1))
	require.False(t, isPassed(&reply, 1000), "the record has expired")
	for range 1000 {
		request.SourcePort++
		require.True(t, isPassed(&request, 1000))
	}
	require.False(t, isPassed(&reply, 1000), "the record has another connection")
}
