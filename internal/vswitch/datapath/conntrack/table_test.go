package conntrack

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const syn, ack, fin, rst = packet.FlagSYN, packet.FlagACK, packet.FlagFIN, packet.FlagRST

// The first data bytes of the connections of openTCP.
const clientSequence, serverSequence = 1001, 5001

var smallConfig = Config{Capacity: 100, PortLimit: 100}

func openTable(t testing.TB, config Config) *Table {
	table := Open(config)
	t.Cleanup(func() { require.NoError(t, table.Close()) })
	return table
}

func newKey(portID uint64, protocol uint8, flowIndex int) Key {
	return NewKey(portID, 100, &packet.Tuple{
		SourceIP: packet.MapIPv4([4]byte{10, 0, 0, 2}), DestinationIP: packet.MapIPv4([4]byte{10, 0, 0, 3}),
		Protocol: protocol, SourcePort: uint16(flowIndex), DestinationPort: uint16(80 + flowIndex>>16),
	})
}

// getTenantID gives each tenant 1,000 port ids.
func getTenantID(key *Key) uint64 { return 1 + key.SourcePortID/1000 }

func newRequest(key Key) Packet {
	return Packet{Key: key, SourceTenantID: getTenantID(&key), IsAllowed: true, IsSourceLocal: true}
}

func newReply(key Key) Packet { return Packet{Key: key.Reverse(), IsReverseAllowed: true} }

func (p Packet) withSegment(flags uint8, sequence, acknowledgment uint32) Packet {
	p.TCP = packet.TCPSegment{Flags: flags, Sequence: sequence, Acknowledgment: acknowledgment, Window: 1000}
	return p
}

func trackPacket(table *Table, p Packet, now Seconds) Verdict {
	verdict, _ := table.Track(&p, now, new(Entry))
	return verdict
}

func trackRequest(table *Table, key Key, now Seconds) bool {
	return trackPacket(table, newRequest(key).withSegment(ack, clientSequence, serverSequence), now).Passes()
}

func trackReply(table *Table, key Key, now Seconds) bool {
	return trackPacket(table, newReply(key).withSegment(ack, serverSequence, clientSequence), now).Passes()
}

// openTCP returns the verdict of the SYN.
func openTCP(table *Table, key Key, now Seconds) Verdict {
	verdict := trackPacket(table, newRequest(key).withSegment(syn, clientSequence-1, 0), now)
	trackPacket(table, newReply(key).withSegment(syn|ack, serverSequence-1, clientSequence), now)
	trackRequest(table, key, now)
	return verdict
}

func getOnlyEntry(t require.TestingT, table *Table, now Seconds) Entry {
	entries := slices.Collect(table.Scan(0, now))
	require.Len(t, entries, 1)
	return entries[0]
}

func TestEntryStoresNoVerdict(t *testing.T) {
	table := openTable(t, smallConfig)
	key := newKey(1, packet.ProtocolUDP, 1)
	require.Equal(t, Denied, trackPacket(table, Packet{Key: key}, 1))
	require.Zero(t, table.Len(), "a denied packet created an entry")
	trackRequest(table, key, 1)
	require.Equal(t, Denied, trackPacket(table, Packet{Key: key}, 1))
	require.Equal(t, Denied, trackPacket(table, Packet{Key: key.Reverse()}, 1))
	require.True(t, trackReply(table, key, 1))
}

func TestOnlySYNCreatesTCPEntry(t *testing.T) {
	table := openTable(t, smallConfig)
	for flags := range uint8(64) {
		key := newKey(1, packet.ProtocolTCP, int(flags))
		require.Equal(t, Allowed, trackPacket(table, newRequest(key).withSegment(flags, 0, 0), 1))
		require.Equal(t, flags&^(packet.FlagPSH|packet.FlagURG) == syn, table.Contains(key, 1), "flags=%#x", flags)
	}
}

func TestOnlySYNReversesCutTCPConnection(t *testing.T) {
	table := openTable(t, smallConfig)
	key := newKey(1, packet.ProtocolTCP, 80)
	openTCP(table, key, 1)
	require.True(t, trackRequest(table, key.Reverse(), 1))
	require.False(t, trackReply(table, key.Reverse(), 1))
	openTCP(table, key.Reverse(), 1)
	require.True(t, trackReply(table, key.Reverse(), 1))
	require.Equal(t, 1, table.Len())
}

func TestCutUDPEntryLivesWhileResponderSends(t *testing.T) {
	table := openTable(t, smallConfig)
	key := newKey(1, packet.ProtocolUDP, 40000)
	trackRequest(table, key, 1)
	now := Seconds(1)
	for ; now < 10*answeredTimeout; now += answeredTimeout - 1 {
		require.True(t, trackRequest(table, key.Reverse(), now))
		require.False(t, trackReply(table, key.Reverse(), now))
	}
	trackRequest(table, key.Reverse(), now+1)
	require.True(t, trackReply(table, key.Reverse(), now+1))
}

func TestOnlyEchoReplyAnswersEchoRequest(t *testing.T) {
	table := openTable(t, smallConfig)
	key := newKey(1, packet.ProtocolICMP, 80)
	trackEcho := func(p Packet, icmpType uint8) Verdict {
		p.ICMPType = icmpType
		return trackPacket(table, p, 1)
	}
	for _, direction := range []Key{key, key.Reverse()} {
		require.Equal(t, Denied, trackEcho(newReply(direction), packet.ICMPEchoReply))
		trackEcho(newRequest(direction), packet.ICMPEchoRequest)
		require.Equal(t, Denied, trackEcho(newReply(direction), packet.ICMPEchoRequest))
		require.Equal(t, AllowedAsReply, trackEcho(newReply(direction), packet.ICMPEchoReply))
	}
	require.Equal(t, 2, table.Len())
}

func TestTCPStateSelectsTimeout(t *testing.T) {
	table := openTable(t, smallConfig)
	key := newKey(1, packet.ProtocolTCP, 1)
	request, reply := newRequest(key), newReply(key)
	for index, step := range []struct {
		packet          Packet
		expectedState   string
		expectedTimeout Seconds
	}{
		{request.withSegment(syn, 100, 0), "unreplied syn_sent", 120},
		{reply.withSegment(syn|ack, 500, 101), "established syn_recv", 120},
		{request.withSegment(ack, 101, 501), "established established", 86400},
		{reply.withSegment(rst, 100_000, 0), "established established", 86400},
		{request.withSegment(fin|ack, 101, 501), "established fin_wait", 86400},
		{reply.withSegment(ack, 501, 102), "established close_wait", 86400},
		{reply.withSegment(fin|ack, 501, 102), "closed last_ack", 120},
		{request.withSegment(ack, 102, 502), "closed time_wait", 120},
		{reply.withSegment(rst, 502, 0), "closed close", 10},
		{request.withSegment(syn, 9000, 0), "unreplied syn_sent", 120},
	} {
		trackPacket(table, step.packet, 1)
		actual := getOnlyEntry(t, table, 1)
		require.Equal(t, step.expectedState, actual.GetState()+" "+actual.TCPState.String(), "step %d", index)
		require.Equal(t, step.expectedTimeout, actual.ExpiresIn, "step %d", index)
	}
}

func TestInsertionsReclaimExpiredEntries(t *testing.T) {
	table := openTable(t, Config{Capacity: 1 << 16, PortLimit: 1 << 16})
	for flowIndex := range 50_000 {
		trackRequest(table, newKey(1, packet.ProtocolUDP, flowIndex), Seconds(flowIndex/10))
	}
	require.Less(t, table.storage.recordCount, 2*10*int(defaultTimeout))
}

func TestTableEqualsMapModel(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		table := Open(Config{Capacity: rapid.SampledFrom([]int{30, 1 << 14}).Draw(t, "capacity"), PortLimit: 10})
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
					model[key] = connection{answeredTimeout, now + answeredTimeout}
				}
			case trackRequest(table, key, now) && isLive:
				model[key] = connection{model[key].timeout, now + model[key].timeout}
			default:
				model[key] = connection{defaultTimeout, now + defaultTimeout}
			}
		}
	})
}

func TestConcurrentUseKeepsCounts(t *testing.T) {
	table := openTable(t, Config{Capacity: 1 << 14, PortLimit: 6000})
	var workers sync.WaitGroup
	for workerIndex := range 4 {
		workers.Go(func() {
			for flowIndex := workerIndex; flowIndex < 40_000; flowIndex += 4 {
				assert.Equal(t, Allowed, openTCP(table, newKey(uint64(1+flowIndex%3), packet.ProtocolTCP, flowIndex), 1))
			}
		})
	}
	table.ForgetWindows(1)
	workers.Wait()
	require.Equal(t, 1<<14, table.Len())
	table.RemoveEntries(0, func(*Key) bool { return true })
	require.Zero(t, table.Len())
	require.Empty(t, table.usages.ports)
}

func BenchmarkTrack(b *testing.B) {
	for name, protocol := range map[string]uint8{"tcp": packet.ProtocolTCP, "udp": packet.ProtocolUDP} {
		b.Run(name, func(b *testing.B) {
			table := openTable(b, Config{Capacity: 1 << 20, PortLimit: 1 << 18})
			p := newRequest(newKey(1, protocol, 1)).withSegment(ack, clientSequence, serverSequence)
			openTCP(table, p.Key, 1)
			for b.Loop() {
				table.Track(&p, 1, nil)
			}
		})
	}
	b.Run("new", func(b *testing.B) {
		table := openTable(b, Config{Capacity: 1 << 20, PortLimit: 1 << 18})
		p := newRequest(newKey(1, packet.ProtocolUDP, 1))
		for flowIndex := 0; b.Loop(); flowIndex++ {
			p.SourcePort, p.DestinationPort = uint16(flowIndex), uint16(flowIndex>>16)
			table.Track(&p, 1, nil)
		}
	})
}

func TestHashSpreadsSimilarKeys(t *testing.T) {
	seed := hashSeed{0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f, 0x165667b19e3779f9, 0x85ebca77c2b2ae63}
	var bucketCounts [1 << 16]int
	var shardCounts [maxShardCount]int
	for flowIndex := range bucketCounts {
		key := newKey(1, packet.ProtocolUDP, flowIndex&0xff|flowIndex>>8<<16)
		reverse, hash := key.Reverse(), key.getHash(&seed)
		require.Equal(t, hash, reverse.getHash(&seed))
		bucketCounts[uint16(hash)]++
		shardCounts[hash>>28]++
	}
	require.Less(t, slices.Max(bucketCounts[:]), 12)
	require.InEpsilon(t, slices.Min(shardCounts[:]), slices.Max(shardCounts[:]), 0.1)
}
