package conntrack

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

var (
	sharedID      = flowtable.NewOutsideID(7, true)
	smallBlock    = PortBlock{1024, 1055}
	shardedConfig = Config{Capacity: 5 * minShardCapacity, PortLimit: 5 * minShardCapacity}
)

const smallBlockSize = 32

func newSharedKey(protocol uint8, guestPort int) Key {
	key := newKey(1, protocol, guestPort)
	if key.DestinationPortID = sharedID; protocol == packet.ProtocolICMP {
		key.DestinationPort = key.SourcePort
	}
	return key
}

// sendShared returns the verdict and the public port of a packet of the guest.
func sendShared(table *Table, key Key, block PortBlock, flags uint8, sequence uint32, now Seconds) (Verdict, uint16) {
	p := newRequest(key).withSegment(flags, sequence, serverSequence)
	p.Block, p.ICMPType = block, packet.ICMPEchoRequest
	verdict, _ := table.Track(&p, now, new(Entry))
	return verdict, p.PublicPort
}

func openShared(t *testing.T, table *Table, key Key, now Seconds) (publicPort uint16) {
	t.Helper()
	verdict, publicPort := sendShared(table, key, smallBlock, syn, clientSequence-1, now)
	require.Equal(t, Allowed, verdict)
	require.True(t, smallBlock.Contains(publicPort))
	trackPacket(table, newReply(key).withSegment(syn|ack, serverSequence-1, clientSequence), now)
	sendShared(table, key, smallBlock, ack, clientSequence, now)
	return publicPort
}

// findGuestPort returns the port to which a reply for publicPort goes, or -1.
func findGuestPort(table *Table, key Key, publicPort uint16, now Seconds) int {
	reply := key.Reverse()
	reply.DestinationIP, reply.DestinationPort = packet.MapIPv4([4]byte{203, 0, 113, 5}), publicPort
	if key.Protocol == packet.ProtocolICMP {
		reply.SourcePort = publicPort
	}
	if address, port, found := table.FindPrivateEnd(&reply, now); found && address == key.SourceIP {
		return int(port)
	}
	return -1
}

func TestEachRemoteEndHasTheWholeBlock(t *testing.T) {
	for _, protocol := range []uint8{packet.ProtocolTCP, packet.ProtocolUDP, packet.ProtocolICMP} {
		table := openTable(t, shardedConfig)
		for remoteIndex := range uint64(20) {
			for guestPort := range smallBlockSize + 1 {
				key := newSharedKey(protocol, guestPort)
				key.DestinationIP.Low += remoteIndex
				verdict, publicPort := sendShared(table, key, smallBlock, syn, 0, 1)
				if guestPort == smallBlockSize {
					require.Equal(t, PortsExhausted, verdict)
					continue
				}
				require.True(t, smallBlock.Contains(publicPort))
				require.Equal(t, guestPort, findGuestPort(table, key, publicPort, 1))
				require.Equal(t, publicPort, table.FindPublicPort(&key, 1))
			}
		}
		require.Equal(t, 20*smallBlockSize, table.Len())
	}
}

func TestOnlyAClosedTCPConnectionGivesUpItsPublicPort(t *testing.T) {
	table := openTable(t, shardedConfig)
	var publicPorts []uint16
	for guestPort := range smallBlockSize {
		publicPorts = append(publicPorts, openShared(t, table, newSharedKey(packet.ProtocolTCP, guestPort), 1))
	}
	closed, next := newSharedKey(packet.ProtocolTCP, 5), newSharedKey(packet.ProtocolTCP, 100)
	sendShared(table, closed, smallBlock, fin|ack, clientSequence, 1000)
	verdict, _ := sendShared(table, next, smallBlock, syn, 0, 2000)
	require.Equal(t, PortsExhausted, verdict, "a half-closed connection keeps its port")

	trackPacket(table, newReply(closed).withSegment(fin|ack, serverSequence, clientSequence+1), 2000)
	sendShared(table, closed, smallBlock, ack, clientSequence+1, 2000)
	require.Equal(t, publicPorts[5], openShared(t, table, next, 2000))
	require.Equal(t, 100, findGuestPort(table, next, publicPorts[5], 2000))
	verdict, _ = sendShared(table, closed, smallBlock, ack, clientSequence+1, 2000)
	require.Equal(t, Untranslatable, verdict)
}

func TestRepeatedSYNKeepsThePortWhoseTimeWaitItHasReset(t *testing.T) {
	table, key := openTable(t, shardedConfig), newSharedKey(packet.ProtocolTCP, 0)
	for guestPort := 1; guestPort < smallBlockSize; guestPort++ {
		openShared(t, table, newSharedKey(packet.ProtocolTCP, guestPort), 1)
	}
	const formerAcknowledgment = 777
	_, expected := sendShared(table, key, smallBlock, syn, clientSequence-1, 1)
	require.True(t, trackPacket(table, newReply(key).withSegment(ack, 5, formerAcknowledgment), 1).Passes())
	sendShared(table, key, smallBlock, rst, formerAcknowledgment, 1)
	verdict, _ := sendShared(table, newSharedKey(packet.ProtocolTCP, 100), smallBlock, syn, 0, 1)
	require.Equal(t, PortsExhausted, verdict)
	require.Equal(t, expected, openShared(t, table, key, 1))
}

func TestIdleUDPExchangeGivesUpItsPublicPortOnlyInAFullBlock(t *testing.T) {
	table := openTable(t, shardedConfig)
	for guestPort := range smallBlockSize {
		sendShared(table, newSharedKey(packet.ProtocolUDP, guestPort), smallBlock, 0, 0, Seconds(1+guestPort))
	}
	require.Equal(t, smallBlockSize, table.Len())
	for guestPort := 1; guestPort < smallBlockSize; guestPort++ {
		sendShared(table, newSharedKey(packet.ProtocolUDP, guestPort), smallBlock, 0, 0, 40)
	}
	idle := newSharedKey(packet.ProtocolUDP, 0)
	expected := table.FindPublicPort(&idle, 40)
	_, actual := sendShared(table, newSharedKey(packet.ProtocolUDP, 100), smallBlock, 0, 0, 40)
	require.Equal(t, expected, actual)
}

func TestReplacedBlockTranslatesNoPacketToItsPorts(t *testing.T) {
	table, nextBlock := openTable(t, smallConfig), PortBlock{2048, 3071}
	stream, exchange := newSharedKey(packet.ProtocolTCP, 1), newSharedKey(packet.ProtocolUDP, 1)
	openShared(t, table, stream, 1)
	_, formerPort := sendShared(table, exchange, smallBlock, 0, 0, 1)

	verdict, _ := sendShared(table, stream, nextBlock, ack, clientSequence, 1)
	require.Equal(t, Untranslatable, verdict)
	_, publicPort := sendShared(table, exchange, nextBlock, 0, 0, 1)
	require.True(t, nextBlock.Contains(publicPort))
	require.Equal(t, -1, findGuestPort(table, exchange, formerPort, 1))
}

func TestProtocolWithoutPortsIsUntranslatable(t *testing.T) {
	const protocolGRE = 47
	verdict, _ := sendShared(openTable(t, smallConfig), newSharedKey(protocolGRE, 0), smallBlock, 0, 0, 1)
	require.Equal(t, Untranslatable, verdict)
}

func TestPublicPortSurvivesARestartAndATransfer(t *testing.T) {
	config, key := shardedConfig, newSharedKey(packet.ProtocolTCP, 9)
	config.Path = filepath.Join(t.TempDir(), "connections")
	first := Open(config)
	publicPort := openShared(t, first, key, 1)
	require.NoError(t, first.Close())

	restarted, other := openTable(t, config), openTable(t, shardedConfig)
	for entry := range restarted.Scan(0, 1) {
		other.Import(&entry, ImportSource{}, 1)
	}
	for _, table := range []*Table{restarted, other} {
		require.Equal(t, 9, findGuestPort(table, key, publicPort, 1))
		_, actual := sendShared(table, key, smallBlock, ack, clientSequence, 1)
		require.Equal(t, publicPort, actual)
	}
}

func TestImportKeepsOneConnectionPerPublicPort(t *testing.T) {
	earlier := Entry{Key: newSharedKey(packet.ProtocolTCP, 1), PublicPort: 1030, TCPState: TCPEstablished, ExpiresIn: 100, Age: 50}
	later := Entry{Key: newSharedKey(packet.ProtocolTCP, 2), PublicPort: 1030, TCPState: TCPEstablished, ExpiresIn: 100, Age: 5}
	closed := Entry{Key: newSharedKey(packet.ProtocolTCP, 3), PublicPort: 1030, TCPState: TCPTimeWait, ExpiresIn: 100}
	for _, entries := range [][]Entry{{earlier, later, closed}, {closed, later, earlier}} {
		table := openTable(t, shardedConfig)
		for _, entry := range entries {
			table.Import(&entry, ImportSource{}, 100)
		}
		require.Equal(t, 1, table.Len())
		require.Equal(t, 2, findGuestPort(table, later.Key, 1030, 100))
	}
}

func TestOutsideSYNFloodEvictsNoEstablishedConnection(t *testing.T) {
	const capacity, establishedCount, laterCount = 1000, 700, 200
	table := openTable(t, Config{Capacity: capacity, PortLimit: capacity})
	sendFlood := func(first int) {
		for index := range 2 * capacity {
			key := newKey(flowtable.NewOutsideID(7, false), packet.ProtocolTCP, first+index)
			trackPacket(table, newRequest(key).withSegment(syn, 0, 0), 1)
			trackPacket(table, newReply(key).withSegment(syn|ack, 0, 1), 1)
		}
	}
	// The largest tenant keeps opening connections in the table that the flood has filled.
	for index := range establishedCount + laterCount {
		if index >= establishedCount && index%50 == 0 {
			sendFlood(index * 100)
		}
		openTCP(table, newKey(1, packet.ProtocolTCP, index), 1)
	}
	require.Equal(t, capacity, table.Len())
	require.Len(t, slices.Collect(table.Scan(1, 1)), establishedCount+laterCount)
}
