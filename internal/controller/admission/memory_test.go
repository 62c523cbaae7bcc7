package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeReservationsLeaveTheReserve(t *testing.T) {
	const capacity, reserveSize, requestSize = 128 << 20, 16 << 20, 32 << 10
	for _, headroomFactor := range []float64{0, 1.5} {
		pool := NewMemoryPoolWithReserve(capacity, headroomFactor, reserveSize)
		for pool.Reserve(1, requestSize) {
		}
		require.True(t, pool.ReserveRequest(1, requestSize), "an owner's bodies and waits leave memory for its small requests")
		for owner := range uint64(9) {
			for size := int64(4 << 20); size > 0; size /= 2 {
				for pool.Reserve(owner, size) {
				}
			}
		}
		require.True(t, pool.ReserveRequest(100, requestSize))
		require.True(t, pool.Reserve(100, 256<<10), "another owner gets memory for a response")
	}
}

// fillWithWaits gives each of ownerCount owners as many waiting requests of size bytes as pool admits.
func fillWithWaits(pool *MemoryPool, ownerCount uint64, size int64) (waits []*ClientWait) {
	for owner := range ownerCount {
		for pool.ReserveRequest(owner, size) {
			wait := &ClientWait{Owner: owner, Size: size, Interrupt: func() {}}
			pool.BeginClientWait(wait)
			waits = append(waits, wait)
		}
	}
	return waits
}

// endRequests ends the request of each wait, and returns the owners of the canceled ones.
func endRequests(pool *MemoryPool, waits []*ClientWait) (canceledOwners []uint64) {
	for _, wait := range waits {
		if pool.EndClientWait(wait) {
			canceledOwners = append(canceledOwners, wait.Owner)
		} else {
			pool.Release(wait.Owner, wait.Size)
		}
	}
	return canceledOwners
}

func TestManySmallOwnersLeaveMemoryForASecondRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, requestSize, ownerCount = 128 << 20, 32 << 10, 60
		pool := NewMemoryPoolWithReserve(capacity, 1.5, 16<<20)
		waits := fillWithWaits(pool, ownerCount, requestSize)
		time.Sleep(slowWaitDuration)
		require.True(t, pool.ReserveRequest(ownerCount, requestSize))
		require.True(t, pool.ReserveRequest(ownerCount, requestSize))
		require.True(t, pool.Reserve(ownerCount, 4<<20))
		require.Subset(t, []uint64{0}, endRequests(pool, waits), "only the largest owner loses requests")
		pool.Release(ownerCount, 2*requestSize+4<<20)
		require.EqualValues(t, capacity, pool.freeSize)
		require.Empty(t, pool.sizeByOwner)
		require.Empty(t, pool.waitsByOwner)
	})
}

func TestLargerOwnerCancelsOnlyStalledRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ownerCount = 64
		pool := NewMemoryPool(ownerCount, 0)
		var waits []*ClientWait
		for owner := range uint64(ownerCount) {
			require.True(t, pool.Reserve(owner, 1))
			waits = append(waits, &ClientWait{Owner: owner, Size: 1, EarlierDuration: time.Hour, Interrupt: func() {}})
			pool.BeginClientWait(waits[owner])
			if owner == 2 {
				time.Sleep(stalledWaitDuration)
			}
		}
		require.False(t, pool.Reserve(ownerCount, ownerCount/maxReclaimingShareCount+1))
		require.Zero(t, pool.freeSize, "nothing is canceled without pressure, or for an owner at its own limit")
		require.True(t, pool.Reserve(ownerCount, 2))
		require.True(t, pool.EnsureFreeSize(ownerCount, 1))
		require.False(t, pool.Reserve(ownerCount, 2))
		require.Equal(t, []uint64{0, 1, 2}, endRequests(pool, waits))
	})
}
