package process

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func startScript(t *testing.T, niceIncrement int, script string) (child *Process, logFile string) {
	t.Helper()
	launcher := NewLauncher(Scheduling{NiceIncrement: niceIncrement})
	t.Cleanup(launcher.Close)
	logFile = filepath.Join(t.TempDir(), "log")
	child, err := launcher.Start(Command{Program: "/bin/sh", Arguments: []string{"-c", script}, LogFile: logFile})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, child.Kill()) })
	return child, logFile
}

func TestWaitReportsExitStatusAndLogHoldsOutput(t *testing.T) {
	child, logFile := startScript(t, 0, "echo output; echo error >&2; exit 3")
	require.EqualError(t, child.Wait(t.Context()), "exit status 3")
	actual, err := os.ReadFile(logFile)
	require.NoError(t, err)
	require.Equal(t, "output\nerror\n", string(actual))
}

func TestKillEndsStoppedProcess(t *testing.T) {
	child, _ := startScript(t, 0, "exec sleep 3600")
	require.NoError(t, child.Stop())
	require.True(t, child.IsRunning())
	require.NoError(t, child.Kill())
	require.False(t, child.IsRunning())
	require.EqualError(t, child.Wait(t.Context()), "terminated by SIGKILL")
}

func TestChildInheritsBatchPolicy(t *testing.T) {
	child, _ := startScript(t, 1, "exec sleep 3600")
	attributes, err := unix.SchedGetAttr(child.PID, 0)
	require.NoError(t, err)
	require.EqualValues(t, unix.SCHED_BATCH, attributes.Policy)
}

func TestStartNamesMissingProgram(t *testing.T) {
	launcher := NewLauncher(Scheduling{})
	defer launcher.Close()
	program := filepath.Join(t.TempDir(), "missing")
	_, err := launcher.Start(Command{Program: program, LogFile: os.DevNull})
	require.ErrorIs(t, err, os.ErrNotExist)
	require.ErrorContains(t, err, program)
}
