package lab_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	allEventsWorkload = "testdata/all-events"
	// relaxedTimeBounds makes a run independent of the machine's speed.
	relaxedTimeBounds = "--time-bound-factor=20"
)

func readReport(t *testing.T, outputDirectory string) (result report.Report) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &result))
	return result
}

func TestRunReplaysEveryEventType(t *testing.T) {
	outputDirectory := t.TempDir()
	runLab(t, "run", "--workload", allEventsWorkload, "--output-directory", outputDirectory, relaxedTimeBounds)
	actual := readReport(t, outputDirectory)
	require.Equal(t, 7, actual.HostCount)
	require.Equal(t, 15, actual.ChangeCount)
	require.Zero(t, actual.FailedChangeCount)
	require.Zero(t, actual.ViolationCount)
	require.Positive(t, actual.ProbePacketCounts["steady"]["delivered"])
	for _, label := range []string{"steady", "deleted_port", "deleted_tenant"} {
		injectedCount := 0
		for _, count := range actual.ProbePacketCounts[label] {
			injectedCount += count
		}
		require.Equal(t, 600, injectedCount, label)
	}

	require.NoError(t, os.Remove(filepath.Join(outputDirectory, "report.json")))
	runLab(t, "check", outputDirectory)
	require.Equal(t, actual.PacketCounts, readReport(t, outputDirectory).PacketCounts)
}

func TestEmulatedHostsUndergoEveryEventType(t *testing.T) {
	t.Parallel()
	outputDirectory := t.TempDir()
	runLab(t, "run", "--workload", allEventsWorkload, "--output-directory", outputDirectory, "--real-hosts", "2", relaxedTimeBounds)
	actual := readReport(t, outputDirectory)
	require.Equal(t, 1, actual.Resources["emulator"].NodeCount)
	require.Equal(t, 2, actual.Resources["switch"].NodeCount)
	require.Zero(t, actual.FailedChangeCount)
	require.Zero(t, actual.ViolationCount)
	require.Positive(t, actual.ProbePacketCounts["steady"]["delivered"])
}

func TestRunAndCheckFailOnViolation(t *testing.T) {
	w, err := workload.Load(allEventsWorkload)
	require.NoError(t, err)
	probe := w.Traffic.ProbeFlows[0]
	probe.End, probe.InitialVerdict, probe.FinalVerdict = 200, workload.VerdictDrop, workload.VerdictDrop
	w.Events, w.Traffic = nil, workload.Traffic{Duration: probe.End, ProbeFlows: []workload.ProbeFlow{probe}}
	directory := t.TempDir()
	require.NoError(t, w.Save(directory))

	require.Contains(t, runFailingLab(t, "run", "--workload", directory, "--output-directory", directory, "--replicas", "1", relaxedTimeBounds), probe.Label)
	require.Positive(t, readReport(t, directory).ViolationCount)
	require.Contains(t, runFailingLab(t, "check", directory), probe.Label)
}

func TestRegionRunsWithTenantTokens(t *testing.T) {
	t.Parallel()
	workloadDirectory, outputDirectory := t.TempDir(), t.TempDir()
	runLab(t, "generate", "region-cold-start", "--scale", "0.001", "--duration", "3s", "--output-directory", workloadDirectory)
	w, err := workload.Load(workloadDirectory)
	require.NoError(t, err)
	w.Criteria.MaxHandshakeCount = 100 // A slow machine makes a switch dial again.
	require.NoError(t, w.Save(workloadDirectory))
	runLab(t, "run", "--workload", workloadDirectory, "--output-directory", outputDirectory, "--real-hosts", "6", "--tenant-tokens", relaxedTimeBounds)

	actual := readReport(t, outputDirectory)
	require.True(t, actual.Passed)
	require.Equal(t, 24, actual.EmulatedHostCount)
	require.GreaterOrEqual(t, actual.HandshakeCount, actual.EmulatedHostCount)
	require.Positive(t, actual.Spans["0000-0010"].HalfOfSwitches.Count)
	h, err := history.Load(outputDirectory)
	require.NoError(t, err)
	require.Greater(t, len(h.StatusReads), 9)
	tenantChangeCount := 0
	for _, transaction := range h.Transactions {
		// Only the administrator has a queue.
		if operation := transaction.Operations[0]; transaction.EventIndex != history.NoEvent &&
			operation.Type == client.OperationRulePut && strings.HasPrefix(operation.Tenant, "busy-") {
			require.Zero(t, transaction.QueueDelay)
			tenantChangeCount++
		}
	}
	require.Positive(t, tenantChangeCount)
}
