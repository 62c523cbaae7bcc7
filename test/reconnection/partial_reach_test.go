package reconnection_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
)

// No relay can pass a commit proof on or become current here, so each switch must dial the voters again.
func TestSwitchesRedialRestartedVotersWhileTheRelaysDeferThem(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleetWithRelays(t, manyRelayCount)
		cutPeerLinks(t, f.Replicas, slices.Concat(f.Replicas, f.Relays))
		time.Sleep(3 * time.Second)
		for _, voter := range f.Replicas {
			require.NoError(t, voter.Stop())
		}
		cutPeerLinks(t, f.Replicas, f.Relays)
		for _, voter := range f.Replicas {
			voter.Start()
		}
		f.requireVersionWithin(f.addRule(), catchUpBound)
	})
}

func isSwitchPacket(packet simnet.Packet) bool {
	return packet.Source.Port() == controller.DefaultSwitchPort || packet.Destination.Port() == controller.DefaultSwitchPort
}

func involvesAny(packet simnet.Packet, replicas []*controllertest.Replica) bool {
	return hasAddress(replicas, packet.Source) || hasAddress(replicas, packet.Destination)
}

func TestSwitchesThatReachOnlyOneRelayKeepTheBound(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleetWithRelays(t, manyRelayCount)
		testutil.GetSimulatedNetwork(t).SetFilter(func(packet simnet.Packet) bool {
			return isSwitchPacket(packet) && !involvesAny(packet, f.Relays[:1])
		})
		f.requireVersionWithin(f.addRule(), 2*time.Second)
	})
}

func TestKnownBugSwitchThatReachesNoVoterFindsACurrentRelaySlowly(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startFleetWithRelays(t, manyRelayCount)
		testutil.GetSimulatedNetwork(t).SetFilter(func(packet simnet.Packet) bool {
			if isSwitchPacket(packet) {
				return involvesAny(packet, f.Replicas)
			}
			return involvesAny(packet, f.Relays[1:])
		})
		version := f.addRule()
		time.Sleep(2 * time.Second)
		hasKeptBound := f.countHostsWith(version) == hostCount
		f.requireVersionWithin(version, manyRelayCount*time.Second)
		testutil.ExpectKnownBug(t, "paced-switch-finds-relay-slowly", hasKeptBound)
	})
}
