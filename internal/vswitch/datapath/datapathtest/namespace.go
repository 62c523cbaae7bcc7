package datapathtest

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const namespaceVariable = "FABRIC_TEST_HAS_NAMESPACE"

// RunInNamespace repeats the top-level test t in a process with its own network namespace, where it calls test.
func RunInNamespace(t *testing.T, test func()) {
	if os.Getenv(namespaceVariable) != "" {
		RunScript(t, "ip link set lo up")
		test()
		return
	}
	command := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := command.CombinedOutput()
	if errors.Is(err, os.ErrPermission) {
		t.Skip("SKIPPED: a network namespace needs root")
	}
	require.NoError(t, err, "%s", output)
}

// RunScript returns the output of a shell script, which must succeed.
func RunScript(t *testing.T, script string) string {
	t.Helper()
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}
