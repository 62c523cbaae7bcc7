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
		expectedState         string
	}{
		"client's reset":       {afterMove: []Packet{tcpRequest.withSegment(rst, clientSequence, 0)}, expectedState: "unconfirmed"},
		"server's reset":       {afterMove: []Packet{allowedReply.withSegment(rst, serverSequence, 0)}, expectedState: "unconfirmed"},
		"denied reset":         {afterMove: []Packet{tcpReply.withSegment(rst, serverSequence, 0)}, expectedState: "established"},
		"two FINs":             {afterMove: []Packet{clientFIN, serverFIN}, expectedState: "closed"},
		"one FIN on each host": {beforeMove: []Packet{clientFIN}, afterMove: []Packet{serverFIN}, expectedState: "closed"},
		"retransmitted FIN":    {beforeMove: []Packet{clientFIN}, afterMove: []Packet{clientFIN}, expectedState: "established"},
	} {
		for _, portID := range []uint64{tcpKey.SourcePortID, tcpKey.DestinationPortID} {
			entry, table := getOnlyEntry(t, trackAfterHandshake(t, test.beforeMove...), 1), openTable(t, smallConfig)
			table.BeginHistory(portID, false, 1)
			for _, segment := range test.afterMove {
				trackPacket(table, segment, 1)
			}
			importEntry(table, entry, ImportSource{IsEarlierHost: true}, 2)
			table.CompleteHistory(portID)
			importEntry(table, entry, ImportSource{IsEarlierHost: true}, 2) // A retransmission.
			require.Equal(t, test.expectedState, new(getOnlyEntry(t, table, 2)).GetState(), "%s, portID=%d", name, portID)
			importEntry(table, entry, ImportSource{}, 2)
			require.True(t, table.Contains(tcpKey, 2), "%s: a migration's target may have a later connection with the same key", name)
		}
	}
}

func TestClosedDirectionsAreBoundedAndEndWithThePull(t *testing.T) {
	table := openTable(t, smallConfig)
	table.BeginHistory(1, false, 1)
	for _, expectedCount := range []int{maxClosedDirectionCount, 0} {
		for index := range maxClosedDirectionCount {
			trackPacket(table, newRequest(newKey(1, packet.ProtocolTCP, index)).withSegment(rst, 0, 0), 1)
		}
		require.Len(t, table.histories.byPortID[1].closedDirections, expectedCount)
		importEntry(table, newTCPEntry(newKey(1, packet.ProtocolTCP, 9999), TCPEstablished), ImportSource{IsEarlierHost: true}, 1)
		require.Equal(t, expectedCount > 0, getOnlyEntry(t, table, 1).IsUnverified, "expectedCount=%d", expectedCount)
		table.ForgetUntrackedCloses(1)
	}
}

func TestCloseDuringPullIsReportedOnlyForConnectionThatPrecedesTheArrival(t *testing.T) {
	for openedAt, expected := range map[Seconds]bool{1: true, 2: true, 3: false} {
		table, reset := openTable(t, smallConfig), tcpRequest.withSegment(rst, clientSequence, 0)
		table.BeginHistory(1, false, 2)
		openTCP(table, tcpKey, openedAt)
		_, isChanged := table.Track(&reset, 3, new(Entry))
		require.Equal(t, expected, isChanged, "openedAt=%d", openedAt)
	}
}

func TestAcknowledgmentsPassAfterThePullIfTheLastFINPrecedesIt(t *testing.T) {
	serverFIN := tcpReply.withSegment(fin|ack, serverSequence, clientSequence)
	entry, table := getOnlyEntry(t, trackAfterHandshake(t, serverFIN), 1), openTable(t, smallConfig)
	table.BeginHistory(tcpKey.SourcePortID, false, 1)
	trackPacket(table, tcpRequest.withSegment(fin|ack, clientSequence, serverSequence+1), 1)
	for range 2 { // The second import is a retransmission.
		importEntry(table, entry, ImportSource{IsEarlierHost: true}, 2)
		require.Equal(t, TCPLastACK, getOnlyEntry(t, table, 2).TCPState)
	}
	trackPacket(table, tcpReply.withSegment(ack, serverSequence+1, clientSequence+1), 2)
	require.Equal(t, TCPTimeWait, getOnlyEntry(t, table, 2).TCPState)
}

func TestUnconfirmedEntryCountsFromItsNextSegment(t *testing.T) {
	table := openTable(t, smallConfig)
	table.SetLimits(1, Limits{ConcurrentConnections: 1})
	importEntry(table, newTCPEntry(tcpKey, TCPEstablished), ImportSource{IsLate: true}, 1)
	table.ExemptEntries(1, func(*Key) bool { return true })
	require.True(t, trackRequest(table, newKey(1, packet.ProtocolUDP, 1), 1))
	require.EqualValues(t, 1, table.usages.get(1).countOpenEntries(exemptPath{}))
	require.Equal(t, OverConnectionLimit, trackPacket(table, tcpRequest.withSegment(syn, 1, 0), 1), "a new connection with the same key")
	require.Equal(t, AllowedAsReply, trackPacket(table, tcpReply.withSegment(ack, serverSequence, clientSequence), 80_000))
	require.Equal(t, "established", new(getOnlyEntry(t, table, 80_000)).GetState())
	require.False(t, trackRequest(table, newKey(1, packet.ProtocolUDP, 2), 80_000))
}

func TestDroppedResetOfLocalPortMakesImportUnconfirmed(t *testing.T) {
	for _, hasPath := range []bool{false, true} {
		table, reset := openTable(t, smallConfig), tcpRequest.withSegment(rst, clientSequence, 0)
		reset.IsAllowed, reset.IsSourceLocal = false, true
		table.BeginHistory(1, false, 1)
		if hasPath {
			trackPacket(table, reset, 1)
		} else {
			table.TrackUndeliverableSegment(tcpKey, &reset.TCP, 1, new(Entry))
		}
		importEntry(table, newTCPEntry(tcpKey, TCPEstablished), ImportSource{IsEarlierHost: true}, 1)
		require.True(t, getOnlyEntry(t, table, 1).IsUnverified, "hasPath=%t", hasPath)
	}
}
