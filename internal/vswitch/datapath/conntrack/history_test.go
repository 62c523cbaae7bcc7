package conntrack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

func TestImportSkipsConnectionThatClosedWithoutAnEntry(t *testing.T) {
	allowedReply := tcpReply
	allowedReply.IsAllowed = true
	clientFIN, serverFIN := tcpRequest.withSegment(fin|ack, clientSequence, serverSequence), allowedReply.withSegment(fin|ack, serverSequence, 0)
	for name, test := range map[string]struct {
		beforeMove, afterMove []Packet
		isImported, isClosed  bool
	}{
		"client's reset":       {afterMove: []Packet{tcpRequest.withSegment(rst, clientSequence, 0)}},
		"server's reset":       {afterMove: []Packet{allowedReply.withSegment(rst, serverSequence, 0)}},
		"denied reset":         {afterMove: []Packet{tcpReply.withSegment(rst, serverSequence, 0)}, isImported: true},
		"two FINs":             {afterMove: []Packet{clientFIN, serverFIN}, isImported: true, isClosed: true},
		"one FIN on each host": {beforeMove: []Packet{clientFIN}, afterMove: []Packet{serverFIN}, isImported: true, isClosed: true},
		"retransmitted FIN":    {beforeMove: []Packet{clientFIN}, afterMove: []Packet{clientFIN}, isImported: true},
	} {
		for _, portID := range []uint64{tcpKey.SourcePortID, tcpKey.DestinationPortID} {
			entry, table := getOnlyEntry(t, trackAfterHandshake(t, test.beforeMove...), 1), openTable(t, smallConfig)
			table.BeginHistory(portID, 1)
			for _, segment := range test.afterMove {
				trackPacket(table, segment, 1)
			}
			importEntry(table, entry, ImportSource{IsEarlierHost: true}, 2)
			table.CompleteHistory(portID)
			importEntry(table, entry, ImportSource{IsEarlierHost: true}, 2) // A retransmission.
			require.Equal(t, test.isImported, table.Contains(tcpKey, 2), "%s, portID=%d", name, portID)
			if test.isImported {
				require.Equal(t, test.isClosed, getOnlyEntry(t, table, 2).TCPState.isClosed(), "%s, portID=%d", name, portID)
			}
			importEntry(table, entry, ImportSource{}, 2)
			require.True(t, table.Contains(tcpKey, 2), "%s: a migration's target may have a later connection with the same key", name)
		}
	}
}

func TestClosedDirectionsAreBoundedAndEndWithThePull(t *testing.T) {
	table := openTable(t, smallConfig)
	table.BeginHistory(1, 1)
	for _, expectedCount := range []int{maxClosedDirectionCount, 0} {
		for index := range maxClosedDirectionCount {
			trackPacket(table, newRequest(newKey(1, packet.ProtocolTCP, index)).withSegment(rst, 0, 0), 1)
		}
		require.Len(t, table.histories.byPortID[1].closedDirections, expectedCount)
		table.ForgetUntrackedCloses(1)
	}
}

func TestCloseDuringPullIsReportedOnlyForConnectionThatPrecedesTheArrival(t *testing.T) {
	for openedAt, expected := range map[Seconds]bool{1: true, 2: true, 3: false} {
		table, reset := openTable(t, smallConfig), tcpRequest.withSegment(rst, clientSequence, 0)
		table.BeginHistory(1, 2)
		openTCP(table, tcpKey, openedAt)
		_, isChanged := table.Track(&reset, 3, new(Entry))
		require.Equal(t, expected, isChanged, "openedAt=%d", openedAt)
	}
}

func TestAcknowledgmentsPassAfterThePullIfTheLastFINPrecedesIt(t *testing.T) {
	serverFIN := tcpReply.withSegment(fin|ack, serverSequence, clientSequence)
	entry, table := getOnlyEntry(t, trackAfterHandshake(t, serverFIN), 1), openTable(t, smallConfig)
	table.BeginHistory(tcpKey.SourcePortID, 1)
	trackPacket(table, tcpRequest.withSegment(fin|ack, clientSequence, serverSequence+1), 1)
	for range 2 { // The second import is a retransmission.
		importEntry(table, entry, ImportSource{IsEarlierHost: true}, 2)
		require.Equal(t, TCPLastACK, getOnlyEntry(t, table, 2).TCPState)
	}
	trackPacket(table, tcpReply.withSegment(ack, serverSequence+1, clientSequence+1), 2)
	require.Equal(t, TCPTimeWait, getOnlyEntry(t, table, 2).TCPState)
}
