package reconnection_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

// startFleetWithFewStandbys gives each replica descriptors for 31 connections: its 20 streams and 11 standbys, or 30 streams after a fault.
func startFleetWithFewStandbys(t *testing.T) *fleet {
	f := startFleet(t)
	for _, replica := range f.Replicas {
		require.NoError(t, replica.Stop())
		replica.Config.GetDescriptorLimit = func() int { return 66 }
		replica.Start()
		f.WaitUntilVoter(replica)
	}
	time.Sleep(20 * time.Second)
	return f
}

func TestSwitchesWithoutAStandbyLeaveASilentReplicaBeforeTheirStreamIsStale(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleetWithFewStandbys(t)
		status, err := f.Client.GetStatus(t.Context())
		require.NoError(t, err)
		isLeader := func(replica *controllertest.Replica) bool { return replica.Settings.Name == status.Leader }
		leaderIndex := slices.IndexFunc(f.Replicas, isLeader)
		f.Client = f.NewClient(f.Token, f.Replicas[leaderIndex])
		f.requireVersionWithin(f.addRule(), protocol.HeartbeatInterval) // Each switch has just had a message.

		testutil.GetSimulatedNetwork(t).StallHost(f.Replicas[(leaderIndex+1)%len(f.Replicas)].Settings.Address, faultDuration)
		f.requireVersionWithin(f.addRule(), protocol.StalenessLimit-200*time.Millisecond)
	})
}

func TestReturningSwitchKeepsItsFormerStreamAsTheStandby(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleetWithFewStandbys(t)
		failed := f.Replicas[2]
		maxResyncCounts := f.listMaxResyncCounts(failed)
		require.NoError(t, failed.Stop())
		time.Sleep(faultDuration)
		f.takeWork()
		failed.Start()
		time.Sleep(20 * time.Second)
		f.requireBalance()
		for index, actual := range f.takeWork() {
			if isDisplaced := maxResyncCounts[index] > 0; isDisplaced && actual.resyncCount > 0 {
				require.LessOrEqual(t, actual.handshakeCount, 1, "host %d", index)
			}
		}
	})
}
