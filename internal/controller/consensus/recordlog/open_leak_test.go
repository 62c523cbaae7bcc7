package recordlog

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"go.uber.org/zap/zaptest"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
)

// A lack of descriptors cannot be timed, so the directory loses its read permission between the library's two opens of it.
func TestKnownBugFailedOpenLeaksAGoroutine(t *testing.T) {
	f := newFixture(t, 100)
	runtime.LockOSThread() // This thread drops the capabilities of root, and ends with the test.
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	require.NoError(t, os.WriteFile(filepath.Join(f.path, "logged-as-unknown"), nil, 0o600))
	defer func() { require.NoError(t, os.Chmod(f.path, 0o700)) }()
	logger := zaptest.NewLogger(t).WithOptions(zap.Hooks(func(zapcore.Entry) error { return os.Chmod(f.path, 0o300) }))
	pprof.Do(t.Context(), pprof.Labels("directory", f.path), func(context.Context) {
		_, err := wal.Open(logger, f.path, new(walpb.Snapshot))
		require.ErrorContains(t, err, "OpenDir")
	})
	var profile strings.Builder
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&profile, 1))
	testutil.ExpectKnownBug(t, "descriptor-exhaustion-leaks-segment-lock", !strings.Contains(profile.String(), f.path))
	testutil.WaitUntil(t, "the goroutine has created its file", func() bool {
		_, err := os.Stat(filepath.Join(f.path, "0.tmp"))
		return err == nil
	})
}
