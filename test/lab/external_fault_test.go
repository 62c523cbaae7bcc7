package lab_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// setPartition makes the machines of isolatedShards and all others but machine 0 send their frames for each other to an unused MAC
// address, or ends that. It returns the Unix times before and after.
func (run shardedRun) setPartition(t *testing.T, isolatedShards []int, isActive bool) [2]float64 {
	getUnixTime := func() float64 { return float64(time.Now().UnixNano()) / float64(time.Second) }
	startTime := getUnixTime()
	for source := 1; source < len(run.machines); source++ {
		for target := 1; target < len(run.machines); target++ {
			if slices.Contains(isolatedShards, source) == slices.Contains(isolatedShards, target) {
				continue
			}
			command := "ip neighbor delete %s dev eth0"
			if isActive {
				command = "ip neighbor replace %s dev eth0 lladdr 02:00:00:00:00:99 nud permanent"
			}
			require.NoError(t, run.machines[source].RunScript(command, run.addresses[target]))
		}
	}
	return [2]float64{startTime, getUnixTime()}
}

// Shards 1 to 3 have the voters, of which the first leads. Shards 4 and 5 have the switches.
func TestExternalFaultExemptsOnlyWhatItDeclares(t *testing.T) {
	t.Parallel()
	workloadDirectory := t.TempDir()
	runLab(t, "generate", "reference", "--scale", "0.005", "--change-rate", "20", "--packet-rate", "2000", "--duration", "10s",
		"--no-host-churn", "--output-directory", workloadDirectory)
	for name, test := range map[string]struct {
		faultType                      string
		declaredShards, isolatedShards []int
		expectedError                  string
	}{
		"the leader and half of the switches are cut off": {"partition", []int{1, 5}, []int{1, 5}, ""},
		"the switches lose packets":                       {"packet_loss", []int{5}, []int{5}, ""},
		"other machines lose packets than declared":       {"packet_loss", []int{2}, []int{5}, "was not delivered"},
		"the partition has no effect":                     {"partition", []int{5}, nil, "a fault was ineffective"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			faultFile := filepath.Join(t.TempDir(), "fault.json")
			run := startShards(t, 6, "--workload", workloadDirectory, "--dedicated-machines", "--external-fault", faultFile, relaxedTimeBounds)
			testutil.WaitUntil(t, "the replay begins", func() bool { return strings.Contains(run.shards[0].readOutput(), "replaying") })
			time.Sleep(time.Second) // The origin follows that line by 260 ms.
			start := run.setPartition(t, test.isolatedShards, true)
			time.Sleep(2 * time.Second)
			end := run.setPartition(t, test.isolatedShards, false)
			content, err := json.Marshal(map[string]any{"type": test.faultType, "shards": test.declaredShards, "start": start, "end": end})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(faultFile, content, 0o600))

			err = run.shards[0].waitForExit()
			if test.expectedError != "" {
				require.EqualError(t, err, "exit status 1")
				require.Contains(t, run.shards[0].readOutput(), test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Positive(t, readReport(t, run.outputDirectories[0]).PacketCounts["lost_to_fault"])
		})
	}
}
