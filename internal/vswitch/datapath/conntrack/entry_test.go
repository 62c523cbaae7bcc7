package conntrack

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

func newTCPEntry(key Key, state TCPState) Entry {
	return Entry{Key: key, TCPState: state, IsReplied: state > TCPSYNSent, HasSYN: true, SYNEnd: clientSequence, ExpiresIn: 86400}
}

func importEntry(table *Table, entry Entry, source ImportSource, now Seconds) {
	table.Import(&entry, source, now)
}

func TestImportedEntryLearnsWindows(t *testing.T) {
	table := openTable(t, smallConfig)
	key := newKey(1, packet.ProtocolTCP, 1)
	request, reply := newRequest(key), newReply(key)
	entry := newTCPEntry(key, TCPEstablished)
	entry.TCPOptions = [2]TCPOptions{hasWindowScale | 4, hasWindowScale | 4}
	importEntry(table, entry, ImportSource{}, 1)
	// The target of a migration sees one direction, for any number of windows.
	for sequence := uint32(1 << 20); sequence <= 9<<20; sequence += 1 << 20 {
		require.Equal(t, AllowedAsReply, trackPacket(table, reply.withSegment(ack, sequence, sequence), 1))
	}
	trackPacket(table, request.withSegment(ack, 9<<20, 9<<20), 1)
	require.Equal(t, InvalidReply, trackPacket(table, reply.withSegment(ack, 10<<20, 9<<20), 1))
	require.Equal(t, InvalidReply, trackPacket(table, reply.withSegment(ack, 9<<20, 10<<20), 1))
	require.Equal(t, InvalidReply, trackPacket(table, reply.withSegment(rst, 8<<20, 0), 1))
	require.Equal(t, AllowedAsReply, trackPacket(table, reply.withSegment(ack, 9<<20+15_000, 9<<20+15_000), 1),
		"the client's segment was a retransmission, and the server has later data")

	importEntry(table, entry, ImportSource{}, 1)
	require.Equal(t, InvalidReply, trackPacket(table, reply.withSegment(ack, 10<<20, 10<<20), 1))
	importEntry(table, entry, ImportSource{HasUnseenPackets: true}, 1)
	require.Equal(t, AllowedAsReply, trackPacket(table, reply.withSegment(ack, 10<<20, 10<<20), 1))
}

func TestImportsConvergeInAnyOrder(t *testing.T) {
	key := newKey(1, packet.ProtocolTCP, 1)
	testutil.CheckProperty(t, func(t *rapid.T) {
		table := Open(smallConfig)
		defer table.Close()
		// Three successive connections have the same ports. The second is in the other direction.
		var history []Entry
		for index, direction := range []Key{key, key.Reverse(), key} {
			for _, state := range []TCPState{TCPSYNSent, TCPSYNReceived, TCPEstablished, TCPClosed} {
				entry := newTCPEntry(direction, state)
				entry.SYNEnd, entry.Age = uint32(index), Seconds(5000-10*index)
				history = append(history, entry)
			}
		}
		history = history[:rapid.IntRange(1, len(history)).Draw(t, "length")]
		for _, entry := range rapid.Permutation(history).Draw(t, "order") {
			importEntry(table, entry, ImportSource{IsEarlierHost: rapid.Bool().Draw(t, "isEarlierHost")}, 1)
		}
		expected, actual := history[len(history)-1], getOnlyEntry(t, table, 1)
		if expected.TCPState != TCPEstablished {
			expected.ExpiresIn = defaultTimeout
		}
		require.Equal(t, expected, actual)
	})
}

func TestReversedEntryWithoutSYNYields(t *testing.T) {
	for _, protocol := range []uint8{packet.ProtocolTCP, packet.ProtocolUDP} {
		for _, isEarlierHost := range []bool{false, true} {
			table := openTable(t, smallConfig)
			key := newKey(1, protocol, 1)
			openTCP(table, key, 1)
			reversed := getOnlyEntry(t, table, 1)
			reversed.Key, reversed.HasSYN = key.Reverse(), false
			importEntry(table, reversed, ImportSource{IsEarlierHost: isEarlierHost}, 1)
			require.Equal(t, protocol == packet.ProtocolTCP || !isEarlierHost, getOnlyEntry(t, table, 1).Key == key)
		}
	}
}

func TestExpiredImportedEntriesDoNotCountAgainstLimit(t *testing.T) {
	table := openTable(t, Config{Capacity: 1000, PortLimit: 1000})
	table.SetLimits(1, Limits{ConcurrentConnections: 400})
	for flowIndex := range 400 {
		entry := Entry{Key: newKey(1, packet.ProtocolUDP, flowIndex), ExpiresIn: Seconds(100 - flowIndex%2*90)}
		importEntry(table, entry, ImportSource{}, 1)
	}
	for flowIndex := range 201 {
		require.Equal(t, flowIndex < 200, trackRequest(table, newKey(1, packet.ProtocolUDP, 400+flowIndex), 50), "flowIndex=%d", flowIndex)
	}
}
