package reconciler

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	metricstest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// startEmptyPeer sends the reports of a replica at the address "other" that has no stream.
func (f *fixture) startEmptyPeer() (isLagging *atomic.Bool) {
	isLagging = new(atomic.Bool)
	isLagging.Store(true)
	f.replacementAddress.Store(new("other"))
	go func() {
		for ; f.t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			payload, _ := (&enforcement.Report{FormatVersion: 1, IsLagging: isLagging.Load()}).MarshalVT()
			assert.NoError(f.t, f.tracker.HandleReport("replacement", payload))
		}
	}()
	return isLagging
}

func TestRedirectsWaitForTheEndOfAnyLagAndKeepTheStream(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		isPeerLagging := f.startEmptyPeer()
		var switches []*protocoltest.Switch
		for hostID := range uint64(20) {
			switches = append(switches, f.startSwitch(1+hostID))
		}
		time.Sleep(3 * time.Second)
		isPeerLagging.Store(false)
		f.confirmationAge.Store(int64(time.Second))
		time.Sleep(3 * time.Second)
		require.Zero(t, metricstest.ToFloat64(f.reconciler.metrics.redirects))

		f.confirmationAge.Store(0)
		time.Sleep(5 * time.Second)
		// No switch follows its redirect. With 14 of the 20 streams, the difference would be tolerated.
		require.EqualValues(t, 6, metricstest.ToFloat64(f.reconciler.metrics.redirects))
		require.EqualValues(t, len(switches), metricstest.ToFloat64(f.reconciler.metrics.switches))
	})
}

func TestSwitchesAreToldToStayOnlyWhileAllReplicasLagUnderALeader(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		isPeerLagging, s := f.startEmptyPeer(), f.startSwitch(1)
		waitForFlag := func(expected bool) {
			s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
				if message.Delta != nil {
					s.Acknowledge()
				}
				return message.IsClusterLagging == expected
			})
		}
		for _, setCause := range []func(isShared bool){
			isPeerLagging.Store,
			func(isShared bool) { f.lacksQuorum.Store(!isShared) },
			func(isShared bool) { f.contactAge.Store(map[bool]int64{false: int64(time.Minute)}[isShared]) },
		} {
			f.confirmationAge.Store(int64(time.Minute))
			waitForFlag(true)
			setCause(false)
			startTime := time.Now()
			waitForFlag(false)
			require.Less(t, time.Since(startTime), 2*heartbeatInterval)
			setCause(true)
		}
	})
}

func TestReplicaThatRestartsAloneDoesNotShareTheLagOfItsPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idlePeers, servingPeers := map[string]enforcement.Load{"peer": {}}, map[string]enforcement.Load{"peer": {StreamCount: 10_000}}
		var alone, together startupObserver
		require.False(t, alone.isStartingAlone(nil, time.Time{}))
		time.Sleep(2 * firstReportTimeout)
		require.True(t, alone.isStartingAlone(servingPeers, time.Time{}))
		require.False(t, together.isStartingAlone(idlePeers, time.Time{}))
		time.Sleep(firstReportTimeout)
		require.True(t, alone.isStartingAlone(servingPeers, time.Time{}))
		require.False(t, alone.isStartingAlone(servingPeers, time.Now()), "it has been current")
		require.False(t, together.isStartingAlone(servingPeers, time.Time{}), "the peer has only loaded its state first")
	})
}
