package admission

import (
	"slices"
	"sync"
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

// The tenant stays within the default limit of 500 transactions a second.
func TestTenantCannotUseUpTheAllowanceOfOperators(t *testing.T) {
	for _, isGrowth := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			gate := CongestionGate{IsCongested: func(uint64) bool { return true }}
			write := NetworkWrite{NetworkIDs: []uint64{1}, OperationCount: 1, IsGrowth: isGrowth}
			var requests sync.WaitGroup
			var delayedCount atomic.Int64
			for index := range 1500 {
				time.Sleep(2 * time.Millisecond)
				requests.Go(func() { _ = gate.Wait(t.Context(), write) })
				if index >= 1000 && index%10 == 0 {
					requests.Go(func() {
						time.Sleep(5 * time.Millisecond) // Between two tokens.
						startTime, trusted := time.Now(), write
						trusted.IsTrusted = true
						if err := gate.Wait(t.Context(), trusted); err != nil || time.Since(startTime) > 0 {
							delayedCount.Add(1)
						}
					})
				}
			}
			requests.Wait()
			require.Zero(t, delayedCount.Load())
		})
	}
}
