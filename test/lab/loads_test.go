package lab_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/check/checker"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/lab/workload"
)

// generateWorkload returns the directory of a workload for 8 hosts.
func generateWorkload(t *testing.T, profile string, flags ...string) string {
	directory := t.TempDir()
	runLab(t, append([]string{"generate", profile, "--scale", "0.004", "--duration", "3s", "--output-directory", directory}, flags...)...)
	return directory
}

func TestChecksPassBesideUnrecordedChanges(t *testing.T) {
	t.Parallel()
	directory := generateWorkload(t, "soak", "--no-host-churn")
	runLab(t, "run", "--workload", directory, "--output-directory", directory, "--final-tables", "4", relaxedTimeBounds)
	actual := readReport(t, directory)
	require.Positive(t, actual.UnrecordedChangeCount)
	require.Empty(t, actual.FaultCounts)
	require.Contains(t, actual.Checks, report.Check{Name: checker.CheckFinalTables, Status: report.StatusPassed, CheckedCount: 4})
	require.Positive(t, actual.Memory["switch"][0].MeanRSS)
}

func TestJitterDelaysChanges(t *testing.T) {
	t.Parallel()
	if err := testbed.CheckRequirements(); err != nil {
		t.Skipf("a TUN device is required: %v", err)
	}
	directory := generateWorkload(t, "reference", "--no-host-churn")
	runLab(t, "run", "--workload", directory, "--output-directory", directory, "--jitter", "20ms", relaxedTimeBounds)
	// A change takes at least four hops, whose delays have a median sum of 40 ms.
	require.Greater(t, readReport(t, directory).Latency.P50, workload.Milliseconds(20))
}
