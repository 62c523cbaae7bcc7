package reconnection_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestColdStartTakesFewHandshakesAndBytes(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleet(t)
		for _, h := range f.hosts {
			h.stop()
		}
		version := f.addRule()
		for _, replica := range f.Replicas {
			require.NoError(t, replica.Stop())
		}
		f.takeWork()
		for index, h := range f.hosts {
			if index%10 == 0 {
				h.stored.Table, h.stored.CommitProof = flowtable.NewTable(h.stored.Table.HostID()), nil
			}
			f.startHost(h)
		}
		for _, replica := range slices.Backward(f.Replicas) { // The first has no quorum for a while.
			replica.Start()
			time.Sleep(4 * time.Second)
		}
		require.Equal(t, hostCount, f.countHostsWith(version))
		for index, actual := range f.takeWork() {
			require.LessOrEqual(t, actual.handshakeCount, 3, "host %d", index)
			if index%10 != 0 {
				require.Less(t, actual.byteCount, 4000, "host %d", index)
			}
		}
		time.Sleep(10 * time.Second)
		f.requireBalance()
	})
}

func TestLostQuorumCausesNoHandshakeOrResync(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f, network := startFleet(t), testutil.GetSimulatedNetwork(t)
		network.SetFilter(func(packet simnet.Packet) bool {
			return packet.Source.Port() == controller.DefaultPeerPort || packet.Destination.Port() == controller.DefaultPeerPort
		})
		time.Sleep(25 * time.Second)
		for index, actual := range f.takeWork() {
			require.Zero(t, actual.handshakeCount+actual.resyncCount, "host %d", index)
		}
		network.SetFilter(nil)
		f.requireVersionWithin(f.addRule(), 2*time.Second)
	})
}

const faultDuration = 5 * time.Second

var replicaFaults = map[string]func(*testing.T, *controllertest.Replica){
	"stalled": func(t *testing.T, replica *controllertest.Replica) {
		testutil.GetSimulatedNetwork(t).StallHost(replica.Settings.Address, faultDuration)
	},
	"cut off from its peers": func(t *testing.T, replica *controllertest.Replica) {
		endTime := time.Now().Add(faultDuration)
		testutil.GetSimulatedNetwork(t).SetFilter(func(packet simnet.Packet) bool {
			isPeer := packet.Source.Port() == controller.DefaultPeerPort || packet.Destination.Port() == controller.DefaultPeerPort
			isAffected := packet.Source.Addr() == replica.Settings.Address || packet.Destination.Addr() == replica.Settings.Address
			return isPeer && isAffected && time.Now().Before(endTime)
		})
	},
	"restarted": func(t *testing.T, replica *controllertest.Replica) {
		require.NoError(t, replica.Stop())
		time.AfterFunc(faultDuration, replica.Start)
	},
}

// listMaxResyncCounts returns, for each host, the most resyncs that a fault of failed may cause.
func (f *fleet) listMaxResyncCounts(failed *controllertest.Replica) (counts []int) {
	for _, h := range f.hosts {
		h.update(func() { counts = append(counts, map[bool]int{true: 2}[h.replicaAddress == getSwitchAddress(failed)]) })
	}
	return counts
}

// requireLocalFault injects a fault into failed, which is a relay or the first voter. Only its switches may resync, and at most twice.
func (f *fleet) requireLocalFault(failed *controllertest.Replica, inject func(*testing.T, *controllertest.Replica)) {
	t, allowedCounts := f.t, f.listMaxResyncCounts(failed)
	require.Equal(t, len(f.Relays) == 0 || failed.Settings.IsRelay, slices.Contains(allowedCounts, 2))
	f.Client = f.NewClient(f.Token, f.Replicas[1:]...)
	inject(t, failed)
	for range 20 {
		f.requireVersionWithin(f.addRule(), 2*time.Second)
		time.Sleep(time.Second)
	}
	for index, actual := range f.takeWork() {
		require.LessOrEqual(t, actual.resyncCount, allowedCounts[index], "host %d", index)
	}
}

func TestReplicaFaultResyncsOnlyItsSwitchesAndAtMostTwice(t *testing.T) {
	for name, inject := range replicaFaults {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			f := startFleet(t)
			f.requireLocalFault(f.Replicas[0], inject) // The leader.
			f.requireBalance()
		})
	}
}

func TestReplicasWithTooFewDescriptorsServeWhatFitsAndRecover(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const lowLimit, capacity = 32, 15
		f := startFleet(t)
		var descriptorLimit atomic.Int64
		descriptorLimit.Store(1000)
		for _, replica := range f.Replicas {
			require.NoError(t, replica.Stop())
			replica.Config.GetDescriptorLimit = func() int { return int(descriptorLimit.Load()) }
			replica.Start()
			f.WaitUntilVoter(replica)
		}
		time.Sleep(20 * time.Second)
		expected, err := f.Client.GetStatus(t.Context())
		require.NoError(t, err)

		descriptorLimit.Store(lowLimit)
		time.Sleep(5 * time.Second)
		f.takeWork()
		for range 5 {
			version := f.addRule()
			time.Sleep(2 * time.Second)
			require.Equal(t, len(f.Replicas)*capacity, f.countHostsWith(version))
		}
		for index, actual := range f.takeWork() {
			require.Zero(t, actual.handshakeCount, "host %d", index)
		}
		descriptorLimit.Store(1000)
		f.requireVersionWithin(f.addRule(), catchUpBound)
		actual, err := f.Client.GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected.Leader, actual.Leader)
	})
}
