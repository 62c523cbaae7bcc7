package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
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

func TestManySmallOwnersLeaveMemoryForASecondRequest(t *testing.T) {
	const requestSize, ownerCount = 32 << 10, 60
	pool := NewMemoryPoolWithReserve(128<<20, 1.5, 16<<20)
	for owner := range uint64(ownerCount) {
		for pool.ReserveRequest(owner, requestSize) {
		}
	}
	require.True(t, pool.ReserveRequest(ownerCount, requestSize))
	testutil.ExpectKnownBug(t, "idle-uploads-refuse-all-tenants", pool.ReserveRequest(ownerCount, requestSize))
}
