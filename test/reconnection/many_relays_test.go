package reconnection_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
)

const manyRelayCount = 15

func hasAddress(replicas []*controllertest.Replica, address netip.AddrPort) bool {
	return slices.ContainsFunc(replicas, func(replica *controllertest.Replica) bool { return replica.Settings.Address == address.Addr() })
}

// cutPeerLinks drops the packets between the replicas of first and those of second.
func cutPeerLinks(t *testing.T, first, second []*controllertest.Replica) {
	testutil.GetSimulatedNetwork(t).SetFilter(func(packet simnet.Packet) bool {
		isPeer := packet.Source.Port() == controller.DefaultPeerPort || packet.Destination.Port() == controller.DefaultPeerPort
		return isPeer && (hasAddress(first, packet.Source) && hasAddress(second, packet.Destination) ||
			hasAddress(second, packet.Source) && hasAddress(first, packet.Destination))
	})
}

func TestLostQuorumCausesNoConnectionFromTheSwitchesOfRelays(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleetWithRelays(t, 3)
		cutPeerLinks(t, f.Replicas, f.Replicas)
		time.Sleep(10 * time.Second)
		testutil.GetSimulatedNetwork(t).SetFilter(nil)
		time.Sleep(5 * time.Second)
		f.requireVersionWithin(f.addRule(), 2*time.Second)
		for index, actual := range f.takeWork() {
			require.Zero(t, actual.dialCount+actual.resyncCount, "host %d", index)
		}
	})
}

func TestSwitchesLeaveRelaysThatHaveLostOnlyTheLeader(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleetWithRelays(t, manyRelayCount)
		cutPeerLinks(t, f.Replicas[:1], f.Relays)
		f.requireVersionWithin(f.addRule(), 2*time.Second)
	})
}

func TestAttemptsDoNotGrowWithTheRelaysWhileNoReplicaIsCurrent(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const outageDuration = 4 * time.Second
		f := startFleetWithRelays(t, manyRelayCount)
		cutPeerLinks(t, f.Replicas, slices.Concat(f.Replicas, f.Relays))
		time.Sleep(outageDuration)
		for index, actual := range f.takeWork() {
			// Three relays, three voters, and then one attempt a second.
			require.LessOrEqual(t, actual.dialCount, 6+int(outageDuration.Seconds()), "host %d", index)
		}
		testutil.GetSimulatedNetwork(t).SetFilter(nil)
		f.requireVersionWithin(f.addRule(), catchUpBound)
	})
}

// Some switches have both their stream and their standby in that zone.
func TestSilentZoneOfRelaysKeepsTheBound(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleetWithSize(t, 5*hostCount, manyRelayCount)
		zone := f.Relays[:manyRelayCount/3]
		testutil.GetSimulatedNetwork(t).SetFilter(func(packet simnet.Packet) bool {
			return hasAddress(zone, packet.Source) || hasAddress(zone, packet.Destination)
		})
		f.requireVersionWithin(f.addRule(), 2*time.Second)
	})
}
