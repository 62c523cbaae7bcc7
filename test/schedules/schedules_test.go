// Package schedules_test runs a few random schedules and the upgrade on the real programs.
package schedules_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/run/schedule"
	"norvale.example/fabric/internal/testutil"
)

const (
	// exitCodeNoHistory is that of scripts/build-release without the release's commit.
	exitCodeNoHistory = 3
	logTailSize       = 8000
)

// runLab runs one command of fabric-lab, and prints the ends of its logs if the test fails.
func runLab(t *testing.T, arguments ...string) (summary schedule.Summary) {
	t.Helper()
	if err := deployment.RunIsolated(exec.Command("sh", "-c", "nft add table ip probe")); err != nil {
		t.Skipf("user namespaces and nft are required: %v", err)
	}
	directory := t.TempDir()
	program := filepath.Join(testutil.BuildVariant(t, "faultinject", "-tags", "faultinject"), "fabric-lab")
	arguments = append(arguments, "--output-directory", directory, "--timeout", testutil.Timeout.String())
	output, runErr := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	t.Logf("%s", output)
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(directory, "seed-*", "*.log"))
		for _, path := range paths {
			if content, _ := os.ReadFile(path); t.Failed() {
				t.Logf("%s:\n%s", path, content[max(0, len(content)-logTailSize):])
			}
		}
	})
	report, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(report, &summary))
	require.Zero(t, summary.ErrorCount)
	require.Equal(t, summary.ViolationCount > 0, runErr != nil, "exit status: %v", runErr)
	return summary
}

func requireNoViolation(t *testing.T, summary schedule.Summary, countNames ...string) {
	t.Helper()
	require.Zero(t, summary.ViolationCount)
	for _, name := range append(countNames, "enforced_answers", "consecutive_canary_packets", "required_writes", "state_comparisons") {
		require.Positive(t, summary.Counts[name], name)
	}
}

func TestSchedulesFindNoViolation(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, runLab(t, "schedules", "--seed", "1", "--count", "4", "--parallel", "4"))
}

func buildRelease(t *testing.T, commit string) (programDirectory string) {
	programDirectory = filepath.Join(testutil.GetModuleRoot(t), "out", "test-bin", "release-"+commit)
	script := filepath.Join(testutil.GetModuleRoot(t), "scripts", "build-release")
	output, err := exec.Command(script, programDirectory, commit).CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == exitCodeNoHistory {
		t.Skipf("%s", output)
	}
	require.NoError(t, err, "%s", output)
	return programDirectory
}

func TestUpgradeFromThePreviousReleaseKeepsEveryConnection(t *testing.T) {
	t.Parallel()
	summary := runLab(t, "upgrade", "--release-directory", buildRelease(t, "3a5bb6d"))
	requireNoViolation(t, summary, "connections", "tcp_segments")
	require.Positive(t, summary.Actions["refusal of feature_level_set"])
	require.Equal(t, 1, summary.Actions["feature-level set"])
}

func TestSchedulesFindTheRevokedPacketsOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	releaseDirectory := buildRelease(t, "766c48d")
	// About a third of all seeds find one. Which ones do depends on timing, so the test does not name a seed.
	const firstSeed, seedCount = 9, 40
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		summary := runLab(t, "schedules", "--no-relays", "--program-directory", releaseDirectory, "--seed", strconv.Itoa(seed))
		if violation := summary.Schedules[0].Violation; violation != nil && violation.Check == "revoked_packets" {
			return
		}
	}
	t.Fatalf("%d schedules found no revoked packet", seedCount)
}
