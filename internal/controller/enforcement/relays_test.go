package enforcement

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startWithRelays runs the voters "leader" and "follower", and relays whose name is "relay-" and an index.
func startWithRelays(t *testing.T, relayCount int) (n *network, relays []*Tracker) {
	n = newNetwork(t, "leader", "follower")
	for index := range relayCount {
		n.relayNames = append(n.relayNames, fmt.Sprint("relay-", index))
		relays = append(relays, n.startTracker(n.relayNames[index]))
	}
	n.trackers["leader"].SetForwarding(true)
	for _, tracker := range n.trackers {
		go tracker.Run(t.Context())
	}
	advanceTime(2 * reportTimeout)
	return n, relays
}

func TestReportsGrowLinearlyWithTheRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const relayCount, duration = 12, time.Second
		n, relays := startWithRelays(t, relayCount)
		var mutex sync.Mutex
		counts := map[string]int{}
		n.onSend.Store(new(func(recipient string) {
			mutex.Lock()
			defer mutex.Unlock()
			counts[recipient]++
		}))
		for version := range uint64(duration / time.Millisecond) {
			for index, relay := range relays {
				relay.RecordAcknowledgment(uint64(1+index), 1+version)
				relay.flushNow()
			}
			advanceTime(time.Millisecond)
		}
		n.onSend.Store(nil)
		require.LessOrEqual(t, counts["relay-0"], 2*int(duration/keepaliveInterval))
		require.Less(t, counts["follower"], maxRelayReportRate+2*maxReportRate)

		advanceTime(2 * keepaliveInterval)
		for _, name := range []string{"leader", "follower", "relay-0"} {
			require.EqualValues(t, duration/time.Millisecond, n.trackers[name].GetAppliedVersion(relayCount), name)
		}
	})
}

func TestRelayLearnsOfAnotherRelaysStallOnlyFromTheLeader(t *testing.T) {
	for silentName, expected := range map[string][]uint64{"relay-1": {1}, "leader": nil} {
		synctest.Test(t, func(t *testing.T) {
			n, relays := startWithRelays(t, 2)
			connectHosts(relays[1], 1)
			advanceTime(2 * keepaliveInterval)
			require.Equal(t, 1, relays[0].ListLoads(time.Now())["relay-1"].StreamCount)
			require.Empty(t, relays[0].ListStalledHosts(time.Now()))

			n.mutedName.Store(&silentName)
			advanceTime(stallTimeout + 3*keepaliveInterval)
			require.Equal(t, expected, relays[0].ListStalledHosts(time.Now()), silentName)
		})
	}
}

func TestNetworkIsCongestedOnlyIfMostRelaysSaySo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, relays := startWithRelays(t, 3)
		for index, networkIDs := range [][]uint64{{7, 8}, {7}, nil} {
			connectHosts(relays[index], uint64(1+index))
			relays[index].SetCondition(Condition{CongestedNetworkIDs: slices.Clone(networkIDs)})
		}
		advanceTime(2 * keepaliveInterval)
		require.Equal(t, map[uint64]bool{7: true}, n.trackers["follower"].FindCongestedNetworks())

		n.mutedName.Store(new("relay-1"))
		advanceTime(2 * reportTimeout)
		require.Empty(t, n.trackers["follower"].FindCongestedNetworks())
	})
}

func TestNewLeaderPacesTheStreamsThatItForwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const relayCount, hostCount, electionTimeout = 12, 12_000, 300 * time.Millisecond
		n, relays := startWithRelays(t, relayCount)
		n.trackers["leader"].SetForwarding(false)
		for hostID := range uint64(hostCount) {
			relays[hostID%relayCount].SetStream(&Stream{
				HostId: 1 + hostID, State: StreamState_APPLYING, ProcessId: 1, InstallationId: 1, TunnelAddress: "192.0.2.100:6081", SoftwareVersion: "development",
			})
		}
		advanceTime(time.Second)
		require.Nil(t, relays[1].ListStreams(1)["relay-0"])

		n.sentByteCount.Store(0)
		n.trackers["follower"].SetForwarding(true)
		advanceTime(electionTimeout)
		require.Less(t, n.sentByteCount.Load(), int64(3<<20))
		advanceTime(2 * time.Second)
		require.Greater(t, n.sentByteCount.Load(), int64(7<<20))
		for _, relay := range relays[1:] {
			require.Len(t, relay.CountStreams(), relayCount+2)
			require.Equal(t, hostCount/relayCount, relay.CountStreams()["relay-0"])
		}

		// The unclosed streams no longer fit into the first report.
		for _, name := range n.relayNames {
			n.trackers["follower"].ResendState(name)
		}
		advanceTime(keepaliveInterval)
		require.False(t, relays[9].HasCompleteReport("follower"))
		advanceTime(2 * time.Second)
		require.True(t, relays[9].HasCompleteReport("follower"))
	})
}
