package intent

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

func TestRestoresOfASupersededBackupStayOrderedAfterTheClockPassesTheEpoch(t *testing.T) {
	creationTime := time.Unix(1_800_000_000, 0)
	highestEpoch := uint64(creationTime.Add(time.Hour).UnixMicro())
	previous := highestEpoch + epochRangeSize
	for _, age := range []time.Duration{time.Minute, time.Hour + time.Millisecond, 2 * time.Hour, 100 * time.Hour} {
		s := NewState()
		s.AdvanceForRestoreAfter(creationTime.Add(age), age, highestEpoch)
		require.Greater(t, s.Version(), previous, "age=%s", age)
		previous = s.Version()
	}
}

func TestOnlyADeclarationInTheBackupOrForTheMachineEndsItsID(t *testing.T) {
	for _, test := range []struct {
		isInBackup     bool
		stoppedAddress string
		isResumed      bool
	}{{false, "192.0.2.8:6081", true}, {true, "192.0.2.8:6081", false}, {false, "192.0.2.9:6081", false}} {
		f := newMachineFixture(t, Level3)
		stopped := Machine{HostID: 99, TunnelAddress: netip.MustParseAddrPort(test.stoppedAddress)}
		f.AdvanceForRestore(time.Unix(1, 0))
		f.observe(Observation{MachineFaults: []MachineFault{{Machine: stopped, HostName: "late", Reason: ReasonUnregistered}}})
		require.NoError(t, f.decommission("late", test.stoppedAddress))
		if test.isInBackup {
			f.AdvanceForRestore(time.Unix(2, 0))
		}
		_, isForgotten := f.BuildForgottenMachineFault(99, "late", "192.0.2.9")
		require.Equal(t, test.isResumed, isForgotten, "%+v", test)
		f.addUnregisteredMachine("late")
		require.NoError(t, f.execute(apitypes.Operation{Type: apitypes.OperationHostEnroll, Name: "late", TunnelAddress: "192.0.2.9"}))
		require.Equal(t, test.isResumed, f.FindHost("late").ID == 99, "%+v", test)
	}
}
