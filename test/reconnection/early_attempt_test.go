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

func TestSwitchesWithoutAStandbyLeaveASilentReplicaBeforeTheirStreamIsStale(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const descriptorLimit = 72 // For 34 connections: the 20 streams of a replica, and 14 standbys.
		f := startFleet(t)
		for _, replica := range f.Replicas {
			require.NoError(t, replica.Stop())
			replica.Config.GetDescriptorLimit = func() int { return descriptorLimit }
			replica.Start()
			f.WaitUntilVoter(replica)
		}
		time.Sleep(20 * time.Second)
		status, err := f.Client.GetStatus(t.Context())
		require.NoError(t, err)
		isLeader := func(replica *controllertest.Replica) bool { return replica.Settings.Name == status.Leader }
		leaderIndex := slices.IndexFunc(f.Replicas, isLeader)
		f.Client = f.NewClient(f.Token, f.Replicas[leaderIndex])
		f.requireVersionWithin(f.addRule(), 100*time.Millisecond) // Each switch has just had a message.

		testutil.GetSimulatedNetwork(t).StallHost(f.Replicas[(leaderIndex+1)%len(f.Replicas)].Settings.Address, faultDuration)
		f.requireVersionWithin(f.addRule(), protocol.StalenessLimit-200*time.Millisecond)
	})
}
