package conntrack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// reverseExchange makes port 1 answer a request whose rule is revoked.
func reverseExchange(t *testing.T, table *Table, flowIndex int) Verdict {
	answer := newRequest(newKey(1, packet.ProtocolUDP, flowIndex))
	require.True(t, trackRequest(table, answer.Reverse(), 1))
	answer.IsToService = true
	return trackPacket(table, answer, 1)
}

func connectToOtherPeer(table *Table, now Seconds) bool {
	key := newKey(1, packet.ProtocolUDP, 9)
	key.DestinationPortID++
	return trackRequest(table, key, now)
}

func openLimitedTable(t *testing.T) *Table {
	table := openTable(t, smallConfig)
	table.SetLimits(1, Limits{ConcurrentConnections: 1})
	return table
}

func TestReversedExchangeCountsOnlyAgainstConnectionsToItsPeer(t *testing.T) {
	table := openLimitedTable(t)
	require.Equal(t, Allowed, reverseExchange(t, table, 1))
	require.Equal(t, OverConnectionLimit, reverseExchange(t, table, 2))
	require.True(t, trackRequest(table, newKey(1, packet.ProtocolUDP, 1), 2))
	require.True(t, trackReply(table, newKey(1, packet.ProtocolUDP, 1), 3))
	table.ExemptEntries(1, func(*Key) bool { return false })
	require.True(t, connectToOtherPeer(table, 3))
}

func TestImportedReversedExchangeDoesNotCount(t *testing.T) {
	source, target := openLimitedTable(t), openLimitedTable(t)
	reverseExchange(t, source, 1)
	for range 2 {
		importEntry(target, getOnlyEntry(t, source, 1), ImportSource{}, 1)
	}
	require.False(t, trackRequest(target, newKey(1, packet.ProtocolUDP, 2), 1), "a connection to the same peer")
	require.True(t, connectToOtherPeer(target, 1))
	require.EqualValues(t, 1, target.usages.get(1).countOpenEntries(exemptPath{}))
}

func TestIdleConnectionThatItsInitiatorClosedDoesNotCount(t *testing.T) {
	table := openLimitedTable(t)
	require.Equal(t, Allowed, openTCP(table, tcpKey, 1))
	table.MarkOrphanedEntries(1, 100)
	require.False(t, connectToOtherPeer(table, 100), "an idle connection without a FIN")
	trackPacket(table, tcpRequest.withSegment(fin|ack, clientSequence, serverSequence), 100)
	table.MarkOrphanedEntries(1, 99+orphanTimeout)
	require.False(t, connectToOtherPeer(table, 99+orphanTimeout))
	table.MarkOrphanedEntries(1, 100+orphanTimeout)
	require.True(t, connectToOtherPeer(table, 100+orphanTimeout))
	require.Equal(t, AllowedAsReply, trackPacket(table, tcpReply.withSegment(ack, serverSequence, clientSequence+1), 200))
	require.EqualValues(t, 2, table.usages.get(1).countOpenEntries(exemptPath{}))
}

func TestCutExchangeThatItsPeerRefreshesDoesNotCountUntilItResumes(t *testing.T) {
	table, key := openLimitedTable(t), newKey(1, packet.ProtocolUDP, 1)
	require.True(t, trackRequest(table, key, 1))
	require.Equal(t, Denied, trackPacket(table, Packet{Key: key.Reverse()}, 2))
	table.ExemptEntries(1, func(*Key) bool { return false })
	require.Equal(t, Denied, trackPacket(table, Packet{Key: key.Reverse()}, 3))
	require.False(t, trackRequest(table, newKey(1, packet.ProtocolUDP, 2), 3), "a connection to the same peer")
	require.True(t, connectToOtherPeer(table, 3))
	require.True(t, trackReply(table, key, 4))
	require.EqualValues(t, 2, table.usages.get(1).countOpenEntries(exemptPath{}))
}

func TestIdleConnectionWithBlockedFINDoesNotCount(t *testing.T) {
	const end = clientSequence + 1000 // The request fills the window.
	for name, test := range map[string]struct {
		acknowledgment        uint32
		window                uint16
		isImported, isCounted bool
	}{
		"unacknowledged data": {acknowledgment: end - 1, window: 1000},
		"zero window":         {acknowledgment: end},
		"acknowledged data":   {acknowledgment: end, window: 1000, isCounted: true},
		"unknown windows":     {acknowledgment: end, window: 1000, isImported: true, isCounted: true},
	} {
		t.Run(name, func(t *testing.T) {
			table := openLimitedTable(t)
			require.Equal(t, Allowed, openTCP(table, tcpKey, 1))
			table.ExtendSegment(&tcpKey, end, 1)
			reply := tcpReply.withSegment(ack, serverSequence, test.acknowledgment)
			reply.TCP.Window = test.window
			require.Equal(t, AllowedAsReply, trackPacket(table, reply, 1))
			if test.isImported {
				entry := getOnlyEntry(t, table, 1)
				table = openLimitedTable(t)
				importEntry(table, entry, ImportSource{}, 1)
			}
			table.MarkOrphanedEntries(1, orphanTimeout)
			require.False(t, connectToOtherPeer(table, orphanTimeout))
			table.MarkOrphanedEntries(1, 1+orphanTimeout)
			require.Equal(t, !test.isCounted, connectToOtherPeer(table, 1+orphanTimeout))
			require.Equal(t, AllowedAsReply, trackPacket(table, tcpReply.withSegment(ack, serverSequence, end), 100))
		})
	}
}

func TestRefusedReversalStaysExemptWhenItIsRepeated(t *testing.T) {
	table := openLimitedTable(t)
	require.True(t, connectToOtherPeer(table, 1))
	require.Equal(t, OverConnectionLimit, reverseExchange(t, table, 1))
	table.SetLimits(1, Limits{ConcurrentConnections: 2})
	answer := newRequest(newKey(1, packet.ProtocolUDP, 1))
	answer.IsToService = true
	require.Equal(t, Allowed, trackPacket(table, answer, 2))
	require.EqualValues(t, 1, table.usages.get(1).countOpenEntries(exemptPath{}))
}
