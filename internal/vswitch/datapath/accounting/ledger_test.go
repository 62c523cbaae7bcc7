package accounting

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/wire/flowtable"
)

const hostID, networkID, tenantID = 1, 2, 3

// A harness is one host, and a controller that keeps the largest value of each record.
type harness struct {
	t              require.TestingT
	config         Config
	ledger         *Ledger
	meter          *Meter
	table          *flowtable.Table
	stored         map[uint64]uint64
	acknowledgedID uint64
}

func newHarness(t *testing.T, assertions require.TestingT) *harness {
	directory := t.TempDir()
	h := &harness{t: assertions, stored: make(map[uint64]uint64), table: flowtable.NewTable(hostID), config: Config{
		ClusterID: 7, LivePath: filepath.Join(directory, "live"), CheckpointPath: filepath.Join(directory, "checkpoint"),
		ReadClock: func() time.Duration { return 0 }, Logger: testutil.NewLogger(t),
	}}
	h.ledger, h.meter = Open(h.config), NewMeter()
	t.Cleanup(func() { h.ledger.Close() })
	return h
}

// killSwitch writes no checkpoint.
func (h *harness) killSwitch() {
	h.ledger.Close()
	h.ledger, h.meter = Open(h.config), NewMeter()
}

func (h *harness) isLocal(portID uint64) bool {
	_, isLocal := h.table.GetLocalEndpoint(portID)
	return isLocal
}

func (h *harness) bindPort(portID, boundHostID uint64) {
	port := datapathtest.NewPort(portID, "10.0.0."+string(rune('0'+portID)), flowtable.Binding{HostID: boundHostID})
	h.table = datapathtest.PutEntries(h.table, networkID, port.Encode())
	h.ledger.RemoveDepartedPorts(h.table, []uint64{portID})
}

func (h *harness) sendBytes(portID, byteCount uint64) {
	if !h.isLocal(portID) {
		h.bindPort(portID, hostID)
	}
	index := h.meter.Acquire(&AccountKey{SourcePortID: portID, TenantID: tenantID})
	h.meter.Add(index, Forwarded, Count{1, byteCount})
	h.ledger.Commit(h.meter, h.table, 0)
}

// collectReport returns the size of the report and the controller's total.
func (h *harness) collectReport(isStored, isAcknowledged bool) (recordCount int, total uint64) {
	report := h.ledger.ReportUsage(h.acknowledgedID, h.isLocal)
	if isStored {
		for _, record := range report.Records {
			h.stored[record.CounterId] = max(h.stored[record.CounterId], record.InternalSentBytes)
		}
	}
	if isStored && isAcknowledged {
		h.acknowledgedID = report.Id
	}
	for _, byteCount := range h.stored {
		total += byteCount
	}
	return len(report.Records), total
}

func (h *harness) collectTotal() uint64 {
	_, total := h.collectReport(true, true)
	return total
}

func TestUsageIsExactAcrossCrashesMovesAndLostReports(t *testing.T) {
	testutil.CheckProperty(t, func(property *rapid.T) {
		h := newHarness(t, property)
		var expected uint64
		drawPortID := func(t *rapid.T) uint64 { return rapid.Uint64Range(2, 4).Draw(t, "port") }
		property.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				byteCount := rapid.Uint64Range(1, 1500).Draw(t, "bytes")
				h.sendBytes(drawPortID(t), byteCount)
				expected += byteCount
			},
			"move":       func(t *rapid.T) { h.bindPort(drawPortID(t), hostID+1) },
			"kill":       func(*rapid.T) { h.killSwitch() },
			"checkpoint": func(t *rapid.T) { require.NoError(t, h.ledger.WriteCheckpoint()) },
			"collect": func(t *rapid.T) {
				_, total := h.collectReport(rapid.Bool().Draw(t, "stored"), rapid.Bool().Draw(t, "acknowledged"))
				require.LessOrEqual(t, total, expected)
			},
		})
		require.Equal(property, expected, h.collectTotal())
		for portID := range uint64(3) {
			h.bindPort(portID+2, hostID+1)
		}
		recordCount, _ := h.collectReport(true, true)
		require.Zero(property, recordCount)
		require.Empty(property, h.ledger.records)
	})
}

func TestPowerLossCostsOnlyWhatIsNeitherCollectedNorInTheCheckpoint(t *testing.T) {
	h := newHarness(t, t)
	h.sendBytes(2, 1)
	h.sendBytes(3, 10)
	require.NoError(t, h.ledger.WriteCheckpoint())
	h.sendBytes(2, 100)
	h.collectTotal()
	h.sendBytes(3, 1000)
	require.NoError(t, os.Remove(h.config.LivePath))
	h.killSwitch()
	h.sendBytes(2, 5) // It must not be hidden below the collected 101.
	require.EqualValues(t, 116, h.collectTotal())
}

func TestRestartContinuesTheRecordOfAPort(t *testing.T) {
	h := newHarness(t, t)
	for range 3 {
		h.sendBytes(2, 10)
		h.killSwitch()
		h.collectTotal()
		h.collectTotal()
	}
	require.Len(t, h.stored, 1)
}

func TestTruncatedLiveFileLosesNothingWhileTheSwitchRuns(t *testing.T) {
	h := newHarness(t, t)
	h.sendBytes(2, 1)
	require.NoError(t, os.Truncate(h.config.LivePath, 0))
	h.sendBytes(2, 10)
	require.EqualValues(t, 11, h.collectTotal())
	require.NoFileExists(t, h.config.LivePath)
}

func TestFilesOfAnotherClusterAreIgnored(t *testing.T) {
	h := newHarness(t, t)
	h.sendBytes(2, 1)
	require.NoError(t, h.ledger.WriteCheckpoint())
	h.config.ClusterID++
	h.killSwitch()
	h.sendBytes(3, 10)
	h.killSwitch()
	require.EqualValues(t, 10, h.collectTotal())
}

func FuzzDamagedFilesAddNoUsage(f *testing.F) {
	f.Add([]byte("damaged"))
	f.Add(make([]byte, 200))
	f.Fuzz(func(t *testing.T, content []byte) {
		h := newHarness(t, t)
		require.NoError(t, os.WriteFile(h.config.LivePath, content, 0o600))
		require.NoError(t, os.WriteFile(h.config.CheckpointPath, content, 0o600))
		h.killSwitch()
		h.sendBytes(2, 1)
		h.killSwitch()
		require.EqualValues(t, 1, h.collectTotal())
	})
}

func TestMeterFreesAnAccountAfterItsLastCount(t *testing.T) {
	h := newHarness(t, t)
	rule := RuleKey{NetworkID: networkID, ID: 9}
	for range 3 {
		index := h.meter.Acquire(&AccountKey{Rules: [2]RuleKey{rule}})
		h.meter.Release(index)
		h.meter.Add(index, Forwarded, Count{1, 10})
		h.ledger.Commit(h.meter, h.table, 0)
		require.Zero(t, h.meter.Len())
	}
	require.Len(t, h.meter.accounts, 2)
	require.EqualValues(t, 30, h.ledger.ReportRuleHits(networkID).Rules[0].ByteCount)
	h.ledger.removeDeletedRules(func() *flowtable.Table { return h.table })
	require.Empty(t, h.ledger.rules)
}
