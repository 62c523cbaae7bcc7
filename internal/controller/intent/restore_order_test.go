package intent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/testutil"
)

func TestLaterRestoreOfANewerBackupGetsAHigherVersion(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	// The cluster stems from a restore on a clock that was an hour ahead, and commits once a minute.
	restoreBackup := func(backupMinute, restoreMinute time.Duration) uint64 {
		s := NewState()
		s.AdvanceForRestore(start.Add(time.Hour))
		for minute := range backupMinute {
			creation := apitypes.Operation{Type: apitypes.OperationTenantCreate, Tenant: fmt.Sprint("tenant-", int(minute))}
			_, err := s.Apply(&Command{Actor: SystemActor, Time: start.Add((minute + 1) * time.Minute), Operations: []apitypes.Operation{creation}})
			require.NoError(t, err)
		}
		s.AdvanceForRestoreAfter(start.Add(restoreMinute*time.Minute), (restoreMinute-backupMinute)*time.Minute, 0)
		return s.Version()
	}
	require.Greater(t, restoreBackup(10, 12), restoreBackup(1, 11))
	// The newer backup is from after the clock has passed the counters.
	testutil.ExpectKnownBug(t, "newer-backup-restores-to-lower-epoch", restoreBackup(70, 72) > restoreBackup(1, 71))
}
