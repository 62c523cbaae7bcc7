package flowlog

import (
	"bufio"
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

var emptyTable = flowtable.NewTable(1)

type parsedRecord struct {
	Type         string
	PortID       uint64 `json:"port_id"`
	SourcePortID uint64 `json:"source_port_id"`
	PacketCount  uint64 `json:"packet_count"`
}

// startLog requires a synctest bubble.
func startLog(t *testing.T, path string) (log *Log, warnings *testutil.Buffer, stop func()) {
	warnings = new(testutil.Buffer)
	log = New(path, slog.New(slog.NewTextHandler(warnings, nil)))
	ctx, cancel := context.WithCancel(t.Context())
	go log.Run(ctx, func() *flowtable.Table { return emptyTable })
	return log, warnings, func() {
		cancel()
		synctest.Wait()
	}
}

func addPacket(log *Log, portID uint64, flowNumber int) {
	key := Key{PortID: portID, SourcePortID: portID}
	key.Protocol, key.SourcePort, key.DestinationPort = packet.ProtocolUDP, uint16(flowNumber), uint16(flowNumber>>16)
	log.Add([]Event{{Key: key, PacketCount: 1, ByteCount: 60}}, emptyTable)
}

func readRecords(t *testing.T, path string) (records []parsedRecord) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan(); {
		var record parsedRecord
		require.NoError(t, json.Unmarshal(lines.Bytes(), &record))
		records = append(records, record)
	}
	return records
}

func TestFlowGetsOneRecordAtOnceAndOneForTheRestOfItsMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "flows")
		log, _, stop := startLog(t, path)
		defer stop()
		for range 50 {
			addPacket(log, 1, 1)
			time.Sleep(time.Second)
		}
		require.Equal(t, []parsedRecord{{"flow", 0, 1, 1}}, readRecords(t, path))
		time.Sleep(11 * time.Second)
		require.Equal(t, []parsedRecord{{"flow", 0, 1, 1}, {"flow", 0, 1, 49}}, readRecords(t, path))
		require.Empty(t, log.flows)
	})
}

// Azure/AKS#5788 and cilium/cilium#19202.
func TestOverloadedPortCountsItsLossesAndCostsOthersNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, floodRate, quietRate = 70, 5000, 20
		path := filepath.Join(t.TempDir(), "flows")
		log, warnings, stop := startLog(t, path)
		for second := range duration {
			for index := range floodRate {
				addPacket(log, 1, second*floodRate+index)
			}
			for index := range quietRate {
				addPacket(log, 2, second*quietRate+index)
			}
			time.Sleep(time.Second)
		}
		stop()
		var logged, lost [3]uint64
		for _, record := range readRecords(t, path) {
			if record.Type == "lost" {
				lost[record.PortID] += record.PacketCount
			} else {
				logged[record.SourcePortID] += record.PacketCount
			}
		}
		require.Equal(t, [...]uint64{duration * floodRate, duration * quietRate, 0}, [...]uint64{logged[1] + lost[1], logged[2], lost[2]})
		require.Positive(t, lost[1])
		require.Equal(t, lost[1], log.GetStatistics().LostPacketCount)
		require.Equal(t, 2, strings.Count(warnings.String(), "\n"))
	})
}

func TestManyFloodingPortsLeaveRoomForAnother(t *testing.T) {
	log := New("", testutil.NewLogger(t))
	for index := range maxPortFlowCount {
		for portID := range uint64(100) {
			addPacket(log, portID+2, index)
		}
	}
	for index := range 600 {
		addPacket(log, 1, index)
	}
	require.Zero(t, log.CountLostPackets(1))
}

func TestUnwritableOutputIsReportedOnceItWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "missing")
		log, warnings, stop := startLog(t, filepath.Join(directory, "flows"))
		addPacket(log, 1, 1)
		time.Sleep(2 * time.Second)
		require.Contains(t, warnings.String(), "no such file")
		require.NoError(t, os.Mkdir(directory, 0o700))
		stop()
		require.Equal(t, []parsedRecord{{"lost", 1, 0, 1}}, readRecords(t, filepath.Join(directory, "flows")))
	})
}

func TestOutputRotatesAndFollowsItsPath(t *testing.T) {
	file := output{path: filepath.Join(t.TempDir(), "flows"), maxSize: 200}
	defer file.close()
	writeLines := func(count int) {
		writtenCount, err := file.writeLines(make([]line, count), 1)
		require.NoError(t, err)
		require.Equal(t, count, writtenCount)
	}
	writeLines(3)
	writeLines(2)
	require.Len(t, readRecords(t, file.path+rotatedSuffix), 3)
	require.Len(t, readRecords(t, file.path), 2)
	require.NoError(t, os.Remove(file.path))
	writeLines(1)
	require.Len(t, readRecords(t, file.path), 1)
}
