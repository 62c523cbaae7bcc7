package daemon

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
)

// Only the monitor thread prints the scheduler's trace to stderr. With a full pipe it stays in that system call, and the child
// cannot exit, because its stdout is the same pipe.
func TestTheMonitorIsTheSecondThread(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	require.NoError(t, err)

	child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.list=.")
	child.Env = append(os.Environ(), "GODEBUG=schedtrace=1")
	child.Stdout, child.Stderr = writer, writer
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The end of the test's context kills it.

	taskDirectory := fmt.Sprintf("/proc/%d/task/", child.Process.Pid)
	testutil.WaitUntil(t, "the second thread writes to stderr", func() bool {
		directory, err := os.Open(taskDirectory)
		require.NoError(t, err)
		defer directory.Close()
		threadIDs, err := directory.Readdirnames(0)
		require.NoError(t, err)
		if len(threadIDs) < 2 {
			return false
		}
		systemCall, err := os.ReadFile(taskDirectory + threadIDs[1] + "/syscall")
		require.NoError(t, err)
		return strings.HasPrefix(string(systemCall), fmt.Sprintf("%d %#x ", unix.SYS_WRITE, unix.Stderr))
	})
}
