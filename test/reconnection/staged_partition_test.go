package reconnection_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
)

// A replica that loses its peers first can still answer its switches' requests for a heartbeat, and lose them before it reports its isolation.
func TestFailoverDoesNotDependOnWhenAnIsolatedReplicaLosesItsSwitches(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const failoverBound, outageDuration = 450 * time.Millisecond, 2 * time.Second
		f, network := startFleet(t), testutil.GetSimulatedNetwork(t)
		isReplica := func(address netip.AddrPort) bool {
			return slices.ContainsFunc(f.Replicas, func(replica *controllertest.Replica) bool { return replica.Settings.Address == address.Addr() })
		}
		for _, switchDelay := range []time.Duration{0, 200 * time.Millisecond, 240 * time.Millisecond, outageDuration} {
			for offset, role := range []string{"leader", "follower"} {
				status, err := f.Client.GetStatus(t.Context())
				require.NoError(t, err)
				leaderIndex := slices.IndexFunc(f.Replicas, func(replica *controllertest.Replica) bool { return replica.Settings.Name == status.Leader })
				failed, survivor := f.Replicas[(leaderIndex+offset)%len(f.Replicas)], f.Replicas[(leaderIndex+2)%len(f.Replicas)]
				queue := f.NewClient(f.Token, failed, survivor).NewQueue(client.QueueOptions{})
				commitRule := func(priority int) uint64 {
					rule := &client.Rule{Name: "rule", Network: "main", Direction: "ingress", Priority: priority, Action: "allow"}
					submission, err := queue.Submit(t.Context(), client.Operation{Type: client.OperationRulePut, Tenant: "blue", Rule: rule})
					require.NoError(t, err)
					version, err := submission.WaitForVersion(t.Context())
					require.NoError(t, err)
					return version
				}
				commitRule(1)
				startTime := time.Now()
				network.SetFilter(func(packet simnet.Packet) bool {
					isAffected := packet.Source.Addr() == failed.Settings.Address || packet.Destination.Addr() == failed.Settings.Address
					elapsed := time.Since(startTime)
					return isAffected && elapsed < outageDuration && (elapsed >= switchDelay || isReplica(packet.Source) && isReplica(packet.Destination))
				})
				version := commitRule(2)
				for f.countHostsWith(version) < len(f.hosts) && time.Since(startTime) < outageDuration {
					time.Sleep(time.Millisecond)
				}
				require.Less(t, time.Since(startTime), failoverBound, "role=%s, switchDelay=%s", role, switchDelay)
				queue.Close()
				time.Sleep(10 * time.Second)
			}
		}
	})
}
