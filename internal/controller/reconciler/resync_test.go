package reconciler

import (
	"testing"
	"time"

	metricstest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/resync"
	"norvale.example/fabric/internal/testutil"
)

func TestLargeResyncsTakeTurnsAndASilentSwitchLosesItsTurn(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		version := f.putRules(1, 1, 5000)
		size := int64(len(f.segments[1].EncodeAddition().Encoded))
		budget := f.reconciler.resyncTransfers
		require.True(t, budget.TryAcquire(resync.BudgetSize))
		silent, waiting := f.newSwitch(1), f.newSwitch(2)
		silent.Connect(f.address)
		time.Sleep(2 * responseTimeout)
		stream, _ := f.tracker.GetStream(1)
		require.Equal(t, enforcement.StreamState_APPLYING, stream.GetState())

		budget.Release(size)
		waiting.Connect(f.address)
		time.Sleep(resync.ReservationTimeout / 2)
		require.EqualValues(t, 1, metricstest.ToFloat64(f.reconciler.metrics.resyncs))
		f.waitForAppliedVersion(2, waiting.Synchronize(version).Version)
		time.Sleep(time.Millisecond)
		require.True(t, budget.TryAcquire(size))
	})
}
