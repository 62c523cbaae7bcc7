package intent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

func TestLaterRestoreOfANewerBackupGetsAHigherVersion(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	// The cluster stems from a restore on a clock that was an hour ahead, and commits once a minute.
	restoreBackup := func(backupMinute, restoreMinute time.Duration, afterVersion uint64) uint64 {
		s := NewState()
		s.AdvanceForRestore(start.Add(time.Hour))
		for minute := range backupMinute {
			creation := apitypes.Operation{Type: apitypes.OperationTenantCreate, Tenant: fmt.Sprint("tenant-", int(minute))}
			_, err := s.Apply(&Command{Actor: SystemActor, Time: start.Add((minute + 1) * time.Minute), Operations: []apitypes.Operation{creation}})
			require.NoError(t, err)
		}
		s.AdvanceForRestoreAfter(start.Add(restoreMinute*time.Minute), (restoreMinute-backupMinute)*time.Minute, afterVersion)
		return s.Version()
	}
	require.Greater(t, restoreBackup(10, 12, 0), restoreBackup(1, 11, 0))
	// The newer backup is from after the clock has passed the counters, so only the operator knows of the other restore.
	earlierVersion := restoreBackup(1, 71, 0)
	require.Greater(t, restoreBackup(70, 72, earlierVersion), earlierVersion+epochRangeSize)
}
