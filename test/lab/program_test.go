// Package lab_test runs the fabric-lab program as its users do.
package lab_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster/process"
	"norvale.example/fabric/internal/testutil"
)

// A program is a process that ends with the test at the latest.
type program struct {
	*process.Process
	t       *testing.T
	logFile string
}

func getLabPath(t *testing.T) string { return filepath.Join(testutil.BuildPrograms(t), "fabric-lab") }

func startProgram(t *testing.T, path string, arguments ...string) *program {
	t.Helper()
	launcher := process.NewLauncher(process.Scheduling{})
	t.Cleanup(launcher.Close)
	started := &program{t: t, logFile: filepath.Join(t.TempDir(), "output")}
	var err error
	started.Process, err = launcher.Start(process.Command{Program: path, Arguments: arguments, Environment: os.Environ(), LogFile: started.logFile})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, started.Kill())
		if t.Failed() {
			t.Logf("output of %v:\n%s", arguments, started.readOutput())
		}
	})
	return started
}

func (p *program) waitForExit() error {
	ctx, cancel := context.WithTimeout(p.t.Context(), 5*testutil.Timeout)
	defer cancel()
	return p.Wait(ctx)
}

func (p *program) readOutput() string {
	output, err := os.ReadFile(p.logFile)
	require.NoError(p.t, err)
	return string(output)
}

func runLab(t *testing.T, arguments ...string) (output string) {
	t.Helper()
	lab := startProgram(t, getLabPath(t), arguments...)
	require.NoError(t, lab.waitForExit())
	return lab.readOutput()
}

func runFailingLab(t *testing.T, arguments ...string) (output string) {
	t.Helper()
	lab := startProgram(t, getLabPath(t), arguments...)
	require.EqualError(t, lab.waitForExit(), "exit status 1")
	return lab.readOutput()
}

func TestDemoPasses(t *testing.T) {
	output := runLab(t, "demo")
	require.Contains(t, output, `conflicts_with="allow-db"`)
	require.Contains(t, output, "lists host-0001 as pending")
	require.Contains(t, output, "(outside), from 203.0.113.0: ")
	require.Contains(t, output, "All scenarios passed")
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	directory := t.TempDir()
	run := []string{"run", "--workload", allEventsWorkload, "--output-directory", directory}
	for expected, arguments := range map[string][]string{
		"--hosts=-1":              {"up", "--hosts", "-1", "--directory", directory},
		"no-such-profile":         {"generate", "no-such-profile", "--output-directory", directory},
		"has no complete history": {"check", t.TempDir()},
		"topology.json":           {"run", "--workload", t.TempDir(), "--output-directory", directory},
		"replica count is 2":      slices.Concat(run, []string{"--replicas", "2"}),
		"switch CPU count is -1":  slices.Concat(run, []string{"--switch-cpus", "-1"}),
		"4 dedicated machines":    slices.Concat(run, []string{"--dedicated-machines"}),
		"shard index is 1":        slices.Concat(run, []string{"--shard-index", "1"}),
		"both have the address":   slices.Concat(run, []string{"--addresses", "127.0.0.1,127.0.0.1"}),
	} {
		require.Contains(t, runFailingLab(t, arguments...), expected)
	}
}
