package history

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/workload"
)

var testFlow = Flow{
	Header: Header{1 << 51, [6]byte{2, 0, 0, 0, 0, 9}, [4]byte{10, 0, 0, 2}, [4]byte{10, 0, 0, 3}, ProtocolUDP, 5000, 53},
	Host:   1, Index: 7, Kind: FlowProbe, IsReply: true,
}

// writeShards records two shards whose clocks differ by an hour. Each delivers the other's packet.
func writeShards(t *testing.T) []string {
	w := &workload.Workload{Topology: workload.Topology{Hosts: []workload.Host{{Name: "a"}, {Name: "b"}}}, Traffic: workload.Traffic{Duration: 1}}
	directories, origins := []string{t.TempDir(), t.TempDir()}, []time.Duration{time.Second, time.Hour}
	var writers [2]*Writer
	var packets [2]PacketID
	for index := range writers {
		var err error
		writers[index], err = Create(directories[index], index, w)
		require.NoError(t, err)
		packets[index] = writers[index].AddInjection(Injection{At: origins[index] + 10, Flow: writers[index].AddFlow(testFlow)})
	}
	writers[0].AddApplied(Applied{At: origins[0] - 5, Version: 3, Host: 1, Kind: AppliedRestored})
	writers[0].AddDelivery(Delivery{At: origins[0], Packet: packets[0] + 1})
	writers[1].AddRecord(Record{Fault: &Fault{Interval: Interval{origins[1] + 1, origins[1] + 2}}})
	for index, writer := range writers {
		writer.AddDelivery(Delivery{At: origins[index] + 20, Packet: packets[1-index], PortID: 4, Version: 3, DestinationMAC: testFlow.SourceMAC})
		require.NoError(t, writer.Close(Manifest{ShardCount: 2, Origin: origins[index], ClockError: time.Duration(index)}))
	}
	return directories
}

func TestLoadMergesShardsOnOneTimeAxis(t *testing.T) {
	directories := writeShards(t)
	actual, err := Load(directories[1], directories[0])
	require.NoError(t, err)
	assert.Equal(t, []Flow{testFlow, testFlow}, actual.Flows)
	assert.Equal(t, []Injection{{At: 10, Flow: 0}, {At: 10, Flow: 1}}, actual.Injections)
	assert.Equal(t, []Delivery{
		{Packet: UnknownPacket},
		{At: 20, Packet: 1, PortID: 4, Version: 3, DestinationMAC: testFlow.SourceMAC},
		{At: 20, Packet: 0, PortID: 4, Version: 3, DestinationMAC: testFlow.SourceMAC},
	}, actual.Deliveries)
	assert.Equal(t, []Applied{{At: -5, Version: 3, Host: 1, Kind: AppliedRestored}}, actual.Applied)
	assert.Equal(t, []Fault{{Interval: Interval{1, 2}}}, actual.Faults)
	assert.Equal(t, time.Duration(2), actual.ClockError)
}

func TestLoadRejectsIncompleteAndDamagedHistories(t *testing.T) {
	_, err := Load(writeShards(t)[0])
	assert.ErrorContains(t, err, "is shard 0 of 2")

	for _, c := range []struct{ file, contents, expected string }{
		{manifestFile, `{"format_version": 99}`, "format_version=99"},
		{recordFile, `{"fault": {"node": 2}}`, "host index 2"},
		{recordFile, `{"fault":`, "line 1"},
		{packetFile, "\x01\x80", "truncated"},
		{packetFile, "\x02\x00\x00", "undefined flow=0"},
	} {
		directories := writeShards(t)
		require.NoError(t, os.WriteFile(filepath.Join(directories[1], c.file), []byte(c.contents), 0o644))
		_, err := Load(directories...)
		assert.ErrorContains(t, err, c.expected)
	}
}

func FuzzAddPackets(f *testing.F) {
	var encoder packetEncoder
	encoder.appendFlow(&testFlow)
	encoder.appendInjection(Injection{At: 1})
	encoder.appendDelivery(&Delivery{At: 2})
	f.Add(encoder.buffer)
	f.Fuzz(func(t *testing.T, data []byte) {
		var h History
		if h.addPackets(data, 0) == nil {
			for _, injection := range h.Injections {
				require.Less(t, int(injection.Flow), len(h.Flows))
			}
		}
	})
}
