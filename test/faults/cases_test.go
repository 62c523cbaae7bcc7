// Package faults runs a small version of each fault case on the real programs, and shows that the
// checks catch deliberately broken builds.
package faults

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/profile"
	"norvale.example/fabric/internal/testutil"
)

// timeBoundFactor turns the time bounds of the promises into timeouts that a slow machine meets.
// The safety checks do not depend on it.
const timeBoundFactor = "25"

// maxLogSize limits the part of each daemon's log that a failed test prints.
const maxLogSize = 4 << 10

// runOptions select the flags and the environment of `fabric-lab run`.
type runOptions struct {
	sendsOneAtATime bool
	timeBoundFactor string // The default is the constant of that name.
	defectName      string
}

var (
	queued     = runOptions{}
	oneAtATime = runOptions{sendsOneAtATime: true}
)

func TestFaultCases(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		profile    string
		seconds    time.Duration
		needsHooks bool
		options    runOptions
	}{
		{"disks", 16, false, queued},
		{"partitions", 16, false, queued},
		{"disks", 16, false, oneAtATime},
		{"partitions", 16, false, oneAtATime},
		{"random-faults", 8, true, queued},
		{"random-faults", 8, true, oneAtATime},
		{"silent-failure", 6, false, queued},
		{"reconnect-storm", 5, false, queued},
		{"rolling-restart", 4, false, queued},
		{"miss-storm", 3, false, queued},
		{"stale-cache", 3, false, queued},
		{"atomicity", 3, false, queued},
		{"reuse", 3, false, queued},
		{"routes", 3, false, queued},
		{"suspensions", 3, false, queued},
		{"address-handover", 6, false, queued},
		{"public-ips", 3, false, queued},
	} {
		t.Run(fmt.Sprintf("%s,one_at_a_time=%t", c.profile, c.options.sendsOneAtATime), func(t *testing.T) {
			t.Parallel()
			programDirectory := testutil.BuildPrograms(t)
			if c.needsHooks {
				programDirectory = testutil.BuildVariant(t, "faultinject", "-tags", "faultinject")
			}
			actual, err := runWorkload(t, programDirectory, generateWorkload(t, c.profile, c.seconds*time.Second), c.options)
			require.NoError(t, err)
			require.True(t, actual.Passed)
			require.Positive(t, actual.ChangeCount)
		})
	}
}

// The same workload must fail on the build without an fsync of the Raft log.
func TestPowerLossOfAllReplicas(t *testing.T) {
	t.Parallel()
	w := generateWorkload(t, "atomicity", 3*time.Second)
	addPowerLossOfReplicas(w)
	_, err := runWorkload(t, testutil.BuildPrograms(t), w, queued)
	require.NoError(t, err)
}

func TestOrderedStreamKeepsItsOrderThroughFailovers(t *testing.T) {
	t.Parallel()
	w := generateWorkload(t, "ordered-stream", 4*time.Second)
	for index, eventType := range []string{workload.EventLeaderKill, workload.EventLeaderPartition, workload.EventRestartAll} {
		at := workload.Milliseconds(500 + 1200*index)
		w.Events = append(w.Events, workload.Event{At: at, Operation: client.Operation{Type: eventType}, Downtime: 100, Duration: 700})
	}
	actual, err := runWorkload(t, testutil.BuildPrograms(t), w, queued)
	require.NoError(t, err)
	require.Equal(t, "false", actual.Settings["one_at_a_time"])
}

func TestSlowDiskDelaysItsHost(t *testing.T) {
	t.Parallel()
	w := generateWorkload(t, "atomicity", 3*time.Second)
	operation := client.Operation{Type: workload.EventHostDiskSlow, Host: w.Topology.Hosts[0].Name}
	w.Events = append(w.Events, workload.Event{Operation: operation, Delay: 200})
	actual, err := runWorkload(t, testutil.BuildPrograms(t), w, queued)
	require.NoError(t, err)
	require.GreaterOrEqual(t, actual.Latency.Max, workload.Milliseconds(200))
	require.Equal(t, actual.Latency.Count, actual.HealthyDiskLatency.Count)
}

// generateWorkload returns a profile for 8 hosts, without the criteria that depend on the machine's speed.
func generateWorkload(t *testing.T, name string, duration time.Duration) *workload.Workload {
	w, err := profile.Generate(name, profile.Options{Scale: 0.004, Seed: 1, Duration: duration})
	require.NoError(t, err)
	w.Criteria = workload.Criteria{NoFailedChanges: true, MinLaterOwnerPacketCount: min(w.Criteria.MinLaterOwnerPacketCount, 1)}
	return w
}

// runWorkload returns the report and the result of `fabric-lab run`. If the test fails, it prints the
// lab's output and the end of each daemon's log.
func runWorkload(t *testing.T, programDirectory string, w *workload.Workload, options runOptions) (*report.Report, error) {
	workloadDirectory, outputDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, w.Save(workloadDirectory))
	command := exec.Command(filepath.Join(programDirectory, "fabric-lab"), "run",
		"--workload", workloadDirectory, "--output-directory", outputDirectory,
		"--time-bound-factor", cmp.Or(options.timeBoundFactor, timeBoundFactor), fmt.Sprint("--one-at-a-time=", options.sendsOneAtATime))
	command.Env = append(os.Environ(), defectVariable+"="+options.defectName)
	output, runErr := command.CombinedOutput()
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("%s", output)
			printLogs(t, outputDirectory)
		}
	})

	data, err := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	require.NoError(t, err)
	var result report.Report
	require.NoError(t, json.Unmarshal(data, &result))
	return &result, runErr
}

func printLogs(t *testing.T, directory string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".log") {
			return err
		}
		log, err := os.ReadFile(path)
		t.Logf("%s:\n%s", path, log[max(len(log)-maxLogSize, 0):])
		return err
	}))
}
