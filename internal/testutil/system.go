package testutil

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster/loopback"
)

// builds records the directories that this process has built into.
var builds = struct {
	sync.Mutex
	isComplete map[string]bool
}{isComplete: map[string]bool{}}

// BuildPrograms builds the four programs as `make build` does and returns their directory.
func BuildPrograms(t testing.TB) (binDirectory string) {
	t.Helper()
	return BuildVariant(t, "default")
}

// BuildVariant builds the four programs with additional `go build` flags, once per process and
// name, and returns their directory.
func BuildVariant(t testing.TB, name string, buildFlags ...string) (binDirectory string) {
	t.Helper()
	moduleRoot := GetModuleRoot(t)
	binDirectory = filepath.Join(moduleRoot, "out", "test-bin", name)
	builds.Lock()
	defer builds.Unlock()
	if builds.isComplete[binDirectory] {
		return binDirectory
	}

	// The test processes of other packages may build into the same directory.
	require.NoError(t, os.MkdirAll(binDirectory, 0o755))
	lock := flock.New(binDirectory + ".lock")
	require.NoError(t, lock.Lock())
	defer lock.Close()

	arguments := append([]string{"build", "-trimpath", "-buildvcs=false", "-o", binDirectory}, buildFlags...)
	command := exec.Command("go", append(arguments, "./cmd/...")...)
	command.Dir = moduleRoot
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", command, output)
	builds.isComplete[binDirectory] = true
	return binDirectory
}

// GetModuleRoot returns the directory that contains go.mod.
func GetModuleRoot(t testing.TB) string {
	t.Helper()
	output, err := exec.Command("go", "env", "GOMOD").Output()
	require.NoError(t, err)
	return filepath.Dir(strings.TrimSpace(string(output)))
}

// ReserveLoopback reserves a block of loopback addresses until the test ends.
func ReserveLoopback(t testing.TB) *loopback.Block {
	t.Helper()
	block, err := loopback.Reserve()
	require.NoError(t, err)
	t.Cleanup(func() { block.Close() })
	return block
}
