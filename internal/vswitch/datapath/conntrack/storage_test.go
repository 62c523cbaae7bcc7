package conntrack

import (
	"encoding/binary"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

func newFileConfig(t testing.TB) Config {
	return Config{Path: filepath.Join(t.TempDir(), "connections"), ClusterID: 7, Capacity: 10_000, PortLimit: 10_000}
}

// writeFile writes a header of this boot and then records, which are in format 1 if size is that format's.
func writeFile(t testing.TB, config Config, size int, records []byte) {
	headers, err := newFileHeaders(config)
	require.NoError(t, err)
	header := make([]byte, size)
	copy(header, headers.current)
	if size == format1RecordSize {
		copy(header, headers.format1)
	}
	require.NoError(t, os.WriteFile(config.Path, slices.Concat(header, records), 0o600))
}

// newFormat1Record returns an established TCP connection with the key newKey(1, packet.ProtocolTCP, flowIndex).
func newFormat1Record(flowIndex int) []byte {
	order := binary.NativeEndian
	encoded := append(order.AppendUint64(order.AppendUint64(nil, 1), 100), 10, 0, 0, 2, 10, 0, 0, 3)
	encoded = append(order.AppendUint16(order.AppendUint16(encoded, uint16(flowIndex)), 80), 6, 0, 0, 0)
	return append(append(order.AppendUint32(encoded, 86400), 3), make([]byte, 19)...)
}

func TestFileIsCurrentWithoutClose(t *testing.T) {
	config := newFileConfig(t)
	table := openTable(t, config)
	for flowIndex := range 3 * extentRecordCount {
		openTCP(table, newKey(1, packet.ProtocolTCP, flowIndex), 1)
	}
	kept, removed := newKey(1, packet.ProtocolTCP, 5), newKey(1, packet.ProtocolTCP, 4)
	table.RemoveEntries(1, func(key *Key) bool { return *key == removed })
	require.ErrorContains(t, openTable(t, config).CheckFile(), "lock")

	contents, err := os.ReadFile(config.Path)
	require.NoError(t, err)
	openCopy := func(clusterID uint64) *Table {
		config.Path, config.ClusterID = config.Path+".copy", clusterID
		require.NoError(t, os.WriteFile(config.Path, contents, 0o600))
		opened := openTable(t, config)
		require.NoError(t, opened.CheckFile())
		return opened
	}
	restarted := openCopy(7)
	require.Equal(t, table.Len(), restarted.Len())
	require.Equal(t, InvalidReply, trackPacket(restarted, newReply(kept).withSegment(ack, 1<<20, clientSequence), 1))
	require.True(t, trackReply(restarted, kept, 1))
	require.False(t, trackReply(restarted, removed, 1))

	require.Zero(t, openCopy(8).Len(), "entries of another cluster were loaded")
	contents[len(fileMagic)] ^= 1
	require.Zero(t, openCopy(7).Len(), "entries of another boot were loaded")
}

func TestReloadedEntriesAreChargedToTheirTenants(t *testing.T) {
	config := newFileConfig(t)
	table := Open(config)
	floodTable(table, 1, 1, 3000, true)
	floodTable(table, 1000, 65, 7000, true)
	require.NoError(t, table.Close())
	table = openTable(t, config)
	table.AssignTenants(getTenantID)
	floodTable(table, 1100, 65, 20_000, true)
	require.Equal(t, 3000, countEntries(table, 1))
}

func TestUpgradedEntriesSurviveAndLearnWindows(t *testing.T) {
	config := newFileConfig(t)
	var records []byte
	for flowIndex := range config.Capacity {
		records = append(records, newFormat1Record(flowIndex)...)
	}
	writeFile(t, config, format1RecordSize, records)
	require.NoError(t, os.WriteFile(config.Path+".new", slices.Repeat([]byte{1}, 4<<20), 0o600), "a killed conversion's file")
	require.NoError(t, Open(config).Close())
	config.DiscardFormat1 = true
	table := openTable(t, config)
	require.NoError(t, table.CheckFile())
	require.Equal(t, config.Capacity, table.Len())

	key := newKey(1, packet.ProtocolTCP, 9)
	require.True(t, trackReply(table, key, 1) && trackRequest(table, key, 1))
	require.Equal(t, InvalidReply, trackPacket(table, newReply(key).withSegment(ack, 1<<30, clientSequence), 1))
	require.Equal(t, AllowedAsReply, trackPacket(table, newReply(key).withSegment(ack, 1000<<14, clientSequence), 1),
		"the scale is unknown")
}

func TestFormat1FileOfUnknownClusterIsDiscarded(t *testing.T) {
	config := newFileConfig(t)
	writeFile(t, config, format1RecordSize, newFormat1Record(1))
	config.DiscardFormat1 = true
	require.Zero(t, openTable(t, config).Len())
}

// requireRecovery checks that table returns to its file while it is in use, and closes it.
func requireRecovery(t *testing.T, table *Table, config Config) {
	testutil.WaitUntil(t, "the file is usable", func() bool {
		floodTable(table, 2, 1, 10, true)
		p := newReply(newKey(2, packet.ProtocolUDP, 1<<16))
		table.Track(&p, 2, nil)
		require.Positive(t, p.RecordHint)
		table.Prefetch([]uint32{0, p.RecordHint})
		return table.CheckFile() == nil
	})
	floodTable(table, 3, 1, 2*extentRecordCount, true)
	expectedCount := table.Len()
	require.NoError(t, table.Close())
	require.Equal(t, expectedCount, openTable(t, config).Len())
}

func TestUnusableFileLeavesTableInMemoryUntilRepaired(t *testing.T) {
	for suffix, expectedCount := range map[string]int{"": 1, ".new": 0} {
		config := newFileConfig(t)
		writeFile(t, config, format1RecordSize, newFormat1Record(1))
		directory := config.Path + ".new"
		require.NoError(t, os.Mkdir(directory, 0o700))
		config.Path += suffix
		table := Open(config)
		require.ErrorContains(t, table.CheckFile(), config.Path)
		floodTable(table, 1, 1, 1500, true)
		require.Equal(t, expectedCount+1500, table.Len())
		require.NoError(t, os.Remove(directory))
		requireRecovery(t, table, config)
	}
}

func TestDeletedFileIsRecreatedWithItsEntries(t *testing.T) {
	config := newFileConfig(t)
	table := Open(config)
	floodTable(table, 1, 1, 100, true)
	require.NoError(t, os.Remove(config.Path))
	testutil.WaitUntil(t, "the file exists", func() bool {
		_, err := os.Stat(config.Path)
		return err == nil
	})
	require.NoError(t, table.Close()) // It waits for the copy.
	require.Equal(t, 100, openTable(t, config).Len())
}

func TestRenamedOrOverwrittenFileIsReplaced(t *testing.T) {
	for name, damageFile := range map[string]func(string) error{
		"rename": func(path string) error { return os.Rename(path, path+".old") },
		"truncation and extension": func(path string) error {
			if err := os.Truncate(path, 0); err != nil {
				return err
			}
			return os.Truncate(path, 1<<20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newFileConfig(t)
			table := Open(config)
			table.storage.recovery.mutex.Lock()
			require.NoError(t, damageFile(config.Path))
			table.storage.recovery.mutex.Unlock()
			testutil.WaitUntil(t, "the file has its header", func() bool {
				content, _ := os.ReadFile(config.Path)
				return len(content) > len(fileMagic) && string(content[:len(fileMagic)]) == fileMagic
			})
			floodTable(table, 1, 1, 100, true)
			require.NoError(t, table.Close())
			require.Equal(t, 100, openTable(t, config).Len())
		})
	}
}

func TestTableOutgrowsFileThatCannotGrow(t *testing.T) {
	config := newFileConfig(t)
	table := Open(config)
	defer table.storage.file.Close()
	require.NoError(t, os.Mkdir(config.Path+".new", 0o700))
	readOnlyFile, err := os.Open(config.Path)
	require.NoError(t, err)
	table.storage.mutex.Lock()
	table.storage.file = readOnlyFile
	table.storage.mutex.Unlock()
	floodTable(table, 1, 1, 3*extentRecordCount, true)
	require.Equal(t, 3*extentRecordCount, countEntries(table, 1))
	require.ErrorContains(t, table.CheckFile(), "extend connection file beyond 1024 records")
	require.NoError(t, os.Remove(config.Path+".new"))
	requireRecovery(t, table, config)
}

func TestRecordLayout(t *testing.T) {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		t.Skip("the expected bytes are little-endian")
	}
	require.EqualValues(t, recordSize, unsafe.Sizeof(record{}))
	records := make([]record, 1)
	actual := &records[0]
	actual.key.Set(1, 2, &packet.Tuple{
		SourceIP: packet.MapIPv4([4]byte{10, 0, 0, 2}), DestinationIP: packet.MapIPv4([4]byte{10, 0, 0, 3}), SourcePort: 3, DestinationPort: 4, Protocol: 6,
	})
	actual.expiresAt.Store(5)
	actual.sides[initiator] = tcpSide{end: 6, maxEnd: 7, maxWindow: 8, maxAcknowledgment: 9, hasAcknowledged: true}
	actual.sides[initiator].options = hasWindowScale | 7
	actual.sides[responder] = tcpSide{end: 10, options: isSACKPermitted}
	actual.last = lastSegment{end: 11, acknowledgment: 12, window: 13, kind: kindFIN, sender: responder, options: unknownOptions}
	actual.flags, actual.tcpState, actual.createdAt, actual.synEnd = isReplied, TCPCloseWait, 14, 15
	expected := `0100000000000000 0200000000000000 0000000000000000 0200000affff0000 0000000000000000 0300000affff0000
		0300 0400 06 000000 00000000 05000000
		06000000 07000000 08000000 09000000 01 17 0000  0a000000 00000000 00000000 00000000 00 20 0000
		0b000000 0c000000 0d00 04 01 3e 000000  0100 06 00 00000000 00000000 00000000 0e000000 0f000000`
	require.Equal(t, strings.Join(strings.Fields(expected), "")+strings.Repeat("00", 48), hex.EncodeToString(getBytes(records)))
	require.Equal(t, []recordFlags{1, 2, 4, 8, 16, 32, 64, 128, 256}, []recordFlags{
		isReplied, isCut, isReplicated, hasSYN, hasLearnedWindows, wasEstablished, hasFIN, isSimultaneousOpen, expectsChallengeACK,
	})
}

func FuzzOpen(f *testing.F) {
	f.Add(true, newFormat1Record(1))
	f.Add(false, slices.Repeat([]byte{6}, 2*recordSize))
	f.Add(false, slices.Repeat([]byte{0xff}, recordSize+1))
	f.Fuzz(func(t *testing.T, isFormat1 bool, records []byte) {
		config, size := newFileConfig(t), recordSize
		if isFormat1 {
			size = format1RecordSize
		}
		writeFile(t, config, size, records)
		table := openTable(t, config)
		require.NoError(t, table.CheckFile())
		for entry := range table.Scan(0, 0) {
			require.True(t, entry.IsValid())
			trackReply(table, entry.Key, 0)
			require.Equal(t, Allowed, openTCP(table, entry.Key, 0))
		}
		table.RemoveEntries(0, func(*Key) bool { return true })
		require.Zero(t, table.Len())
	})
}
