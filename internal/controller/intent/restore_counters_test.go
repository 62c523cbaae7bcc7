package intent

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/testutil"
)

func TestRestoreSkipsTheRangeOfAnEarlierRestoreOnAFastClock(t *testing.T) {
	now, s := time.Unix(1_800_000_000, 0), NewState()
	s.AdvanceForRestore(now.Add(time.Hour))
	expected := s.Version() + uint64(time.Minute.Microseconds())
	s.AdvanceForRestoreAfter(now.Add(time.Minute), time.Minute, 0)
	require.GreaterOrEqual(t, s.Version(), expected)
	require.GreaterOrEqual(t, s.metadata.LastID, expected)
}

func TestKnownBugBackupFromBeforeARestoreOnAFastClockReusesItsVersion(t *testing.T) {
	creationTime, first, second := time.Unix(1_800_000_000, 0), NewState(), NewState()
	const clockLead = time.Hour
	first.AdvanceForRestoreAfter(creationTime.Add(clockLead), clockLead, 0)
	// The second restore is on a correct clock, which has almost reached the first reading.
	age := clockLead - 3*time.Microsecond
	second.AdvanceForRestoreAfter(creationTime.Add(age), age, 0)
	for _, name := range []string{"a", "b", "c"} {
		_, err := second.Apply(&Command{Actor: SystemActor, Operations: []apitypes.Operation{{Type: apitypes.OperationTenantCreate, Tenant: name}}})
		require.NoError(t, err)
	}
	testutil.ExpectKnownBug(t, "restore-after-fast-clock-reuses-versions", second.Version() != first.Version())
}

func TestDialingMachineReplacesItsPlaceholderNameFromLevel3(t *testing.T) {
	machine := Machine{HostID: 9, TunnelAddress: netip.MustParseAddrPort("192.0.2.1:6081")}
	for level, expected := range map[int]string{Level2: "unknown-9", Level3: "late"} {
		s := NewStateAtLevel(level)
		for _, name := range []string{"unknown-9", "late", "unknown-9"} {
			_, err := s.Apply(&Command{Observation: &Observation{MachineFaults: []MachineFault{{Machine: machine, HostName: name, Reason: ReasonUnregistered}}}})
			require.NoError(t, err)
		}
		require.Len(t, s.ListMachineFaults(), 1)
		require.Equal(t, expected, s.ListMachineFaults()[0].HostName)
	}
}
