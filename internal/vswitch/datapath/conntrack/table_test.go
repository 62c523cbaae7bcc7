package conntrack

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

func openTable(t *testing.T, config Config) *Table {
	table, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, table.Close()) })
	return table
}

func newKey(portID uint64, protocol uint8, sourcePort int) Key {
	return Key{portID, 100, packet.Tuple{Protocol: protocol, SourcePort: uint16(sourcePort), DestinationPort: 80}}
}

func trackPacket(table *Table, p Packet, now Seconds) bool {
	passes, _ := table.Track(&p, now, new(Entry))
	return passes
}

func trackRequest(table *Table, key Key, now Seconds) bool {
	return trackPacket(table, Packet{Key: key, IsAllowed: true}, now)
}

func trackReply(table *Table, key Key, now Seconds) bool {
	return trackPacket(table, Packet{Key: key.Reverse(), IsReverseAllowed: true}, now)
}

func TestReplyPassesWithAnyTCPFlags(t *testing.T) {
	table := openTable(t, Config{Capacity: 1000, PortLimit: 1000})
	for requestFlags := range 256 {
		key := newKey(1, packet.ProtocolTCP, requestFlags)
		require.False(t, trackReply(table, key, 1))
		require.True(t, trackPacket(table, Packet{Key: key, TCPFlags: uint8(requestFlags), IsAllowed: true}, 1))
		for replyFlags := range 256 {
			require.True(t, trackPacket(table, Packet{Key: key.Reverse(), TCPFlags: uint8(replyFlags), IsReverseAllowed: true}, 1))
		}
	}
}

func TestEntryStoresNoVerdict(t *testing.T) {
	table := openTable(t, Config{Capacity: 10, PortLimit: 10})
	key := newKey(1, packet.ProtocolUDP, 1)
	require.False(t, trackPacket(table, Packet{Key: key}, 1))
	require.Zero(t, table.Len(), "a denied packet created an entry")
	trackRequest(table, key, 1)
	require.False(t, trackPacket(table, Packet{Key: key}, 1))
	require.False(t, trackPacket(table, Packet{Key: key.Reverse()}, 1))
	require.True(t, trackReply(table, key, 1))
}

func TestOnlySYNReversesRevokedConnection(t *testing.T) {
	table := openTable(t, Config{Capacity: 10, PortLimit: 10})
	key := newKey(1, packet.ProtocolTCP, 1)
	trackRequest(table, key, 1)
	revoked := Packet{Key: key, IsReverseAllowed: true}
	require.True(t, trackPacket(table, Packet{Key: key.Reverse(), TCPFlags: packet.FlagACK, IsAllowed: true}, 1))
	require.False(t, trackPacket(table, revoked, 1))
	require.True(t, trackPacket(table, Packet{Key: key.Reverse(), TCPFlags: packet.FlagSYN, IsAllowed: true}, 1))
	require.True(t, trackPacket(table, revoked, 1))
	require.Equal(t, 1, table.Len())
}

func TestOnlyEchoReplyAnswersEchoRequest(t *testing.T) {
	table := openTable(t, Config{Capacity: 10, PortLimit: 10})
	key := newKey(1, packet.ProtocolICMP, 80)
	trackPacket(table, Packet{Key: key, ICMPType: packet.ICMPEchoRequest, IsAllowed: true}, 1)
	require.False(t, trackPacket(table, Packet{Key: key.Reverse(), ICMPType: packet.ICMPEchoRequest, IsReverseAllowed: true}, 1))
	require.True(t, trackPacket(table, Packet{Key: key.Reverse(), ICMPType: packet.ICMPEchoReply, IsReverseAllowed: true}, 1))
}

func TestTCPStateSelectsTimeout(t *testing.T) {
	table := openTable(t, Config{Capacity: 10, PortLimit: 10})
	request := Packet{Key: newKey(1, packet.ProtocolTCP, 1), IsAllowed: true}
	reply := Packet{Key: request.Reverse(), IsReverseAllowed: true}
	for index, step := range []struct {
		packet          Packet
		flags           uint8
		expectedState   string
		expectedTimeout Seconds
	}{
		{request, packet.FlagSYN, "unreplied", 120},
		{reply, packet.FlagSYN | packet.FlagACK, "established", 86400},
		{reply, packet.FlagRST, "closed", 120},
		{request, packet.FlagACK, "closed", 120},
		{reply, packet.FlagACK, "established", 86400},
		{request, packet.FlagFIN | packet.FlagACK, "established", 86400},
		{reply, packet.FlagFIN | packet.FlagACK, "closed", 120},
		{request, packet.FlagACK, "closed", 120},
		{request, packet.FlagSYN, "unreplied", 120},
	} {
		step.packet.TCPFlags = step.flags
		trackPacket(table, step.packet, 1)
		actual := slices.Collect(table.Scan(1, 1))[0]
		require.Equal(t, step.expectedState, actual.State.String(), "step %d", index)
		require.Equal(t, step.expectedTimeout, actual.ExpiresIn, "step %d", index)
	}
}

func TestFloodEvictsOnlyItsOwnEntries(t *testing.T) {
	for _, config := range []Config{{Capacity: 1000, PortLimit: 100}, {Capacity: 100, PortLimit: 1000}} {
		table := openTable(t, config)
		for sourcePort := range 40 {
			trackRequest(table, newKey(1, packet.ProtocolUDP, sourcePort), 1)
		}
		for sourcePort := range 5000 {
			key := newKey(2, packet.ProtocolUDP, sourcePort)
			require.True(t, trackRequest(table, key, 2) && trackReply(table, key, 2))
		}
		require.Len(t, slices.Collect(table.Scan(1, 2)), 40)
		require.Equal(t, min(config.Capacity, 40+config.PortLimit), table.Len())

		trackRequest(table, newKey(3, packet.ProtocolUDP, 1), 2)
		require.True(t, trackReply(table, newKey(3, packet.ProtocolUDP, 1), 2), "a full table must admit a new port")
	}
}

func TestInsertionsReclaimExpiredEntries(t *testing.T) {
	table := openTable(t, Config{Capacity: 1 << 16, PortLimit: 1 << 16})
	for second := range 10000 {
		trackRequest(table, newKey(1, packet.ProtocolUDP, second), Seconds(second))
	}
	require.Less(t, len(table.records), 2*int(defaultTimeout))
}

func TestTableEqualsMapModel(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		table, err := Open(Config{Capacity: 30, PortLimit: 10})
		require.NoError(t, err)
		defer table.Close()
		type connection struct{ timeout, expiresAt Seconds }
		model := map[Key]connection{}
		var now Seconds
		for range 200 {
			now += Seconds(rapid.IntRange(0, 40).Draw(t, "elapsed"))
			key := newKey(rapid.Uint64Range(1, 3).Draw(t, "portID"), packet.ProtocolUDP, rapid.IntRange(0, 9).Draw(t, "sourcePort"))
			isLive := model[key].expiresAt > now
			switch {
			case rapid.Bool().Draw(t, "isReply"):
				require.Equal(t, isLive, trackReply(table, key, now))
				if isLive {
					model[key] = connection{establishedTimeout, now + establishedTimeout}
				}
			case trackRequest(table, key, now) && isLive:
				model[key] = connection{model[key].timeout, now + model[key].timeout}
			default:
				model[key] = connection{defaultTimeout, now + defaultTimeout}
			}
		}
	})
}

func TestFileIsCurrentWithoutClose(t *testing.T) {
	const connectionCount = 3 * extentRecordCount
	config := Config{Path: filepath.Join(t.TempDir(), "connections"), Capacity: 10000, PortLimit: connectionCount - 5}
	table := openTable(t, config)
	for sourcePort := range connectionCount {
		trackRequest(table, newKey(1, packet.ProtocolTCP, sourcePort), 1)
	}
	_, err := Open(config)
	require.ErrorContains(t, err, "lock")

	content, err := os.ReadFile(config.Path)
	require.NoError(t, err)
	openCopy := func() *Table {
		config.Path += ".copy"
		require.NoError(t, os.WriteFile(config.Path, content, 0o600))
		return openTable(t, config)
	}
	restarted := openCopy()
	require.Equal(t, slices.Collect(table.Scan(0, 1)), slices.Collect(restarted.Scan(0, 1)))
	require.True(t, trackReply(restarted, newKey(1, packet.ProtocolTCP, 5), 1))
	require.False(t, trackReply(restarted, newKey(1, packet.ProtocolTCP, 4), 1), "an evicted entry returned")

	content[len(fileMagic)] ^= 1
	require.Zero(t, openCopy().Len(), "entries of another boot were loaded")
}
