package conntrack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

var (
	tcpKey               = newKey(1, packet.ProtocolTCP, 1)
	tcpRequest, tcpReply = newRequest(tcpKey), newReply(tcpKey)
)

// trackAfterHandshake returns a table with one connection, on which segments have passed.
func trackAfterHandshake(t *testing.T, segments ...Packet) *Table {
	table := openTable(t, smallConfig)
	openTCP(table, tcpKey, 1)
	for index, segment := range segments {
		require.True(t, trackPacket(table, segment, 1).Passes(), "segment %d", index)
	}
	return table
}

func TestHandshakeSurvivesLateSegmentsOfResetConnection(t *testing.T) {
	clientReset, serverReset := tcpRequest.withSegment(rst, clientSequence, 0), tcpReply.withSegment(rst, serverSequence, 0)
	newSYN := tcpRequest.withSegment(syn, 9_000_000, 0)
	for name, segments := range map[string][]Packet{
		"reset by the server": {serverReset, newSYN, serverReset},
		"reset by the client": {clientReset, newSYN, tcpReply.withSegment(ack, serverSequence, clientSequence), clientReset},
	} {
		t.Run(name, func(t *testing.T) {
			table := trackAfterHandshake(t, append(segments,
				tcpReply.withSegment(syn|ack, 7_000_000, 9_000_001), tcpRequest.withSegment(ack, 9_000_001, 7_000_001))...)
			require.Equal(t, TCPEstablished, getOnlyEntry(t, table, 1).TCPState)
			require.Equal(t, AllowedAsReply, trackPacket(table, tcpReply.withSegment(ack, 7_000_001, 9_000_001), 60))
		})
	}
}

func TestResponderCannotReopenResetConnection(t *testing.T) {
	table := trackAfterHandshake(t, tcpRequest.withSegment(rst, clientSequence, 0), tcpReply.withSegment(syn|ack, serverSequence-1, clientSequence))
	require.Equal(t, TCPClosed, getOnlyEntry(t, table, 1).TCPState)
}

func TestResetAfterUnacknowledgedDataCloses(t *testing.T) {
	data := tcpRequest.withSegment(ack, clientSequence+100, serverSequence)
	for offset, expected := range map[uint32]TCPState{50: TCPEstablished, 100: TCPClosed, 101: TCPEstablished} {
		table := trackAfterHandshake(t,
			data, tcpReply.withSegment(ack, serverSequence, clientSequence), tcpRequest.withSegment(rst, clientSequence+offset, 0))
		require.Equal(t, expected, getOnlyEntry(t, table, 1).TCPState, "offset=%d", offset)
	}
}

func TestRetransmittedFINLeavesConnectionHalfClosed(t *testing.T) {
	clientFIN := tcpRequest.withSegment(fin|ack, clientSequence, serverSequence)
	original, copied := trackAfterHandshake(t, clientFIN), openTable(t, smallConfig)
	importEntry(copied, getOnlyEntry(t, original, 1), ImportSource{}, 1)
	for _, table := range []*Table{original, copied} {
		trackPacket(table, clientFIN, 1)
		trackPacket(table, tcpReply.withSegment(ack, serverSequence, clientSequence+1), 1)
		require.Equal(t, TCPCloseWait, getOnlyEntry(t, table, 1).TCPState)
		trackPacket(table, tcpReply.withSegment(fin|ack, serverSequence, clientSequence+1), 1)
		require.Equal(t, TCPLastACK, getOnlyEntry(t, table, 1).TCPState)
	}
}

func TestExpiredEntriesGoBeforeLiveOnes(t *testing.T) {
	table := openTable(t, Config{Capacity: 1000, PortLimit: 1000})
	floodTable(table, 1, 1, 600, true)
	floodTable(table, 1000, 4, 400, false)
	table.shards[0].sweepIndex = 0
	for flowIndex := range 400 {
		trackRequest(table, newKey(1, packet.ProtocolUDP, flowIndex), 200)
	}
	for flowIndex := range 600 {
		require.True(t, table.Contains(newKey(1, packet.ProtocolUDP, 1<<16+flowIndex), 200))
	}
}
