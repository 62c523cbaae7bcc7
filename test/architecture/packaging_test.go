package architecture_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRemovalOfPackageStopsEveryUnit(t *testing.T) {
	preRemovalScript, err := os.ReadFile("../../packaging/debian/prerm")
	require.NoError(t, err)
	unitPaths, err := filepath.Glob("../../packaging/systemd/*.service")
	require.NoError(t, err)
	require.NotEmpty(t, unitPaths)
	for _, path := range unitPaths {
		unit, err := os.ReadFile(path)
		require.NoError(t, err)
		if staysActive := !bytes.Contains(unit, []byte("Type=oneshot")) || bytes.Contains(unit, []byte("RemainAfterExit")); staysActive {
			assert.Regexp(t, `systemctl (stop|disable --now) .*`+filepath.Base(path), string(preRemovalScript))
		}
	}
}
