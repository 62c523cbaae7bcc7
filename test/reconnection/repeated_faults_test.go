package reconnection_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
)

// The cost of a failover grows with the failed replica's switches, so each fault must find them spread again.
func TestRepeatedSilentFaultsEachMoveOnlyOneReplicasShare(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const (
			hostCount, faultCount         = 120, 8
			maxShare                      = hostCount/3 + hostCount/10
			outageDuration, faultInterval = 2500 * time.Millisecond, 4900 * time.Millisecond
		)
		f, network := startFleetWithSize(t, hostCount, 0), testutil.GetSimulatedNetwork(t)
		for faultIndex := range faultCount {
			status, err := f.Client.GetStatus(t.Context())
			require.NoError(t, err)
			leaderIndex := slices.IndexFunc(f.Replicas, func(replica *controllertest.Replica) bool { return replica.Settings.Name == status.Leader })
			failed := f.Replicas[(leaderIndex+faultIndex%2)%len(f.Replicas)]
			maxResyncCounts := f.listMaxResyncCounts(failed)
			if endTime := time.Now().Add(outageDuration); faultIndex%4 < 2 {
				network.StallHost(failed.Settings.Address, outageDuration)
			} else {
				network.SetFilter(func(packet simnet.Packet) bool {
					isAffected := packet.Source.Addr() == failed.Settings.Address || packet.Destination.Addr() == failed.Settings.Address
					return isAffected && time.Now().Before(endTime)
				})
			}
			time.Sleep(faultInterval)
			for index, actual := range f.takeWork() {
				require.LessOrEqual(t, actual.resyncCount, maxResyncCounts[index], "fault %d, host %d", faultIndex, index)
			}
			counts := f.countHostsByReplica()
			for _, count := range counts {
				require.LessOrEqual(t, count, maxShare, "after fault %d: %v", faultIndex, counts)
			}
		}
	})
}
