package admission

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestedNetworkGetsOnlyItsAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var congestedID atomic.Uint64
		gate := CongestionGate{IsCongested: func(networkID uint64) bool { return networkID == congestedID.Load() }}
		growth := NetworkWrite{NetworkIDs: []uint64{7, 1}, OperationCount: 1, IsGrowth: true}
		countAdmitted := func(write NetworkWrite) (count int) {
			for range 10_000 {
				isAdmitted, isCongested := gate.TryAdmit(write)
				require.Equal(t, slices.Contains(write.NetworkIDs, congestedID.Load()), isCongested)
				if isAdmitted {
					count++
				}
			}
			return count
		}
		for range 2 { // Each congestion starts with the whole allowance.
			congestedID.Store(0)
			require.Equal(t, 10_000, countAdmitted(growth))
			congestedID.Store(1)
			require.Equal(t, congestionBurst, countAdmitted(growth))
			require.Equal(t, congestionBurst, countAdmitted(NetworkWrite{NetworkIDs: []uint64{1}, OperationCount: 1}))
			require.Equal(t, 10_000, countAdmitted(NetworkWrite{NetworkIDs: []uint64{2}, OperationCount: 1, IsGrowth: true}))
			time.Sleep(time.Second)
			require.Equal(t, congestionRate, countAdmitted(growth))
		}

		growth.OperationCount = 1000
		require.ErrorIs(t, gate.Wait(t.Context(), growth), ErrCongested)
		startTime := time.Now()
		time.AfterFunc(time.Second, func() { congestedID.Store(0) })
		require.NoError(t, gate.Wait(t.Context(), growth))
		require.WithinRange(t, time.Now(), startTime.Add(time.Second), startTime.Add(time.Second+maxCongestionPollInterval))
	})
}
