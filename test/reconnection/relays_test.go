package reconnection_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestFaultInAClusterWithRelaysResyncsOnlyTheSwitchesOfAFailedRelay(t *testing.T) {
	for name, inject := range replicaFaults {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			f := startFleetWithRelays(t, 3)
			f.requireServers(f.Relays...)
			f.requireLocalFault(f.Replicas[0], inject) // The leader.
			f.requireLocalFault(f.Relays[0], inject)
			f.requireServers(f.Relays...)
		})
	}
}

func TestVotersServeSwitchesOnlyWhileNoRelayDoes(t *testing.T) {
	for name, inject := range replicaFaults {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			f := startFleetWithRelays(t, 1)
			f.requireLocalFault(f.Relays[0], inject)
			f.requireServers(f.Relays...)
		})
	}
}

func TestSwitchesFollowTheAdditionAndRemovalOfRelays(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleet(t)
		relay := f.AddRelay("relay")
		time.Sleep(5 * time.Second)
		f.requireServers(relay)
		require.NoError(t, f.Client.RemoveReplica(t.Context(), "relay"))
		f.requireVersionWithin(f.addRule(), 2*time.Second)
		time.Sleep(10 * time.Second)
		f.requireBalance()
		f.hosts[0].update(func() { require.Empty(t, f.hosts[0].savedFallbacks) })
	})
}

func TestColdStartWithRelaysReachesNoVoter(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleetWithRelays(t, 3)
		for _, h := range f.hosts {
			h.stop()
		}
		version := f.addRule()
		for _, replica := range slices.Concat(f.Relays, f.Replicas) {
			require.NoError(t, replica.Stop())
		}
		f.takeWork()
		for index, h := range f.hosts {
			if index%10 == 0 {
				h.stored.Table, h.stored.CommitProof, h.savedFallbacks = flowtable.NewTable(h.stored.Table.HostID()), nil, nil
			}
			f.startHost(h)
		}
		for _, replica := range slices.Concat(f.Replicas, f.Relays) {
			replica.Start()
		}
		f.requireVersionWithin(version, catchUpBound)
		for _, h := range f.hosts {
			h.update(func() { require.NotContains(t, h.savedFallbacks, h.replicaAddress) })
		}
		time.Sleep(10 * time.Second)
		for index, actual := range f.takeWork() {
			require.LessOrEqual(t, actual.handshakeCount, 3, "host %d", index)
		}
	})
}
