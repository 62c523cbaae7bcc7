package flowlog

import (
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// quietPortID stands for the port of one tenant, and all larger ids for the ports of another.
const quietPortID = 1

// floodLog begins maxPortFlowCount flows on each of portCount ports, one port after the other.
func floodLog(log *Log, portCount uint64) {
	for portIndex := range portCount {
		for flowNumber := range maxPortFlowCount {
			addPacket(log, quietPortID+1+portIndex, flowNumber)
		}
	}
}

func TestKnownBugRotationErasesRecordsOfAnotherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "flows")
		log, _, stop := startLog(t, path)
		log.output.maxSize = maxFileSize / 64
		addPacket(log, quietPortID, 0)
		time.Sleep(time.Second)
		quietRecord := parsedRecord{"flow", 0, quietPortID, 1}
		require.Equal(t, []parsedRecord{quietRecord}, readRecords(t, path))
		floodLog(log, 1)
		stop()
		require.Zero(t, log.GetStatistics().LostPacketCount)
		records := append(readRecords(t, path+rotatedSuffix), readRecords(t, path)...)
		testutil.ExpectKnownBug(t, "flow-log-is-shared-by-tenants", slices.Contains(records, quietRecord))
	})
}

func TestKnownBugFloodingPortsExcludeFlowsOfAnotherTenant(t *testing.T) {
	log := New("", testutil.NewLogger(t))
	floodLog(log, 45)
	addPacket(log, quietPortID, 0)
	testutil.ExpectKnownBug(t, "flow-log-is-shared-by-tenants", log.CountLostPackets(quietPortID) == 0)
}
