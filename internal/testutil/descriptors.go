package testutil

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// RedirectDescriptors makes this process's descriptors of the file at path refer to devicePath. /dev/null accepts
// writes and fails fdatasync, and /dev/full fails writes. The descriptors must stay open during the call.
func RedirectDescriptors(t testing.TB, path, devicePath string) {
	device, err := os.OpenFile(devicePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer device.Close()
	expected, err := os.Stat(path)
	require.NoError(t, err)
	links, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	for _, link := range links {
		if actual, err := os.Stat(link); err == nil && os.SameFile(expected, actual) {
			descriptor, _ := strconv.Atoi(filepath.Base(link))
			require.NoError(t, unix.Dup3(int(device.Fd()), descriptor, unix.O_CLOEXEC))
		}
	}
}
