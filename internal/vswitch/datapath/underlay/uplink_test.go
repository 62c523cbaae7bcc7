package underlay

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

var resolvedPeer = netio.Address{IP: [4]byte{192, 0, 2, 2}, Port: 9}

// A testUplink has a clock that advances only while the uplink is full.
type testUplink struct {
	*Uplink
	t   *testing.T
	now time.Duration
}

func openUplink(t *testing.T, address string) *testUplink {
	uplink, err := openUnderlay(t, address).NewUplink(func(count int) { t.Errorf("%d datagrams were refused", count) })
	require.NoError(t, err)
	t.Cleanup(uplink.Close)
	return &testUplink{Uplink: uplink, t: t}
}

// runWithLink calls test on a link of 192.0.2.0/24, on which only resolvedPeer has a neighbor entry.
func runWithLink(t *testing.T, test func(uplink *testUplink)) {
	datapathtest.RunInNamespace(t, func() {
		datapathtest.RunScript(t, `echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6
			ip link add uplink up type veth peer name peer; ip link set peer up
			ip address add 192.0.2.1/24 dev uplink; ip neighbor add 192.0.2.2 lladdr 02:00:00:00:00:02 dev uplink`)
		test(openUplink(t, "192.0.2.1:6081"))
	})
}

// stopLink gives the link a qdisc that sends one packet and then almost nothing.
func (l *testUplink) stopLink(qdisc string) {
	datapathtest.RunScript(l.t, `tc qdisc replace dev uplink root handle 1: tbf rate 8bit burst 1600 limit 100m
		tc qdisc replace dev uplink parent 1:1 handle 2: `+qdisc)
}

func (l *testUplink) sendDatagram(peer netio.Address, flowHash uint32, tos uint8, length int) (isSent bool) {
	if isSent = l.CanSend(l.now); isSent {
		l.Reserve(l.SelectRoute(peer, flowHash, tos, length, l.now), length)
		l.Flush(l.now)
	} else {
		l.now = l.GetRetryTime()
	}
	return isSent
}

func (l *testUplink) getQdiscState() (state struct{ Backlog, Drops int }) {
	var states []json.RawMessage
	require.NoError(l.t, json.Unmarshal([]byte(datapathtest.RunScript(l.t, "tc -s -j qdisc show dev uplink")), &states))
	require.NoError(l.t, json.Unmarshal(states[1], &state))
	return state
}

func TestBacklogInQdiscIsBounded(t *testing.T) {
	runWithLink(t, func(uplink *testUplink) {
		uplink.stopLink("pfifo limit 1000")
		for index := range uint32(10_000) {
			uplink.sendDatagram(resolvedPeer, index, 0, 50+int(index%1400))
		}
		state := uplink.getQdiscState()
		require.Zero(t, state.Drops)
		require.Positive(t, state.Backlog)
		require.Less(t, state.Backlog, minBacklogLimit)
		require.Empty(t, uplink.unresolvedPeers)

		datapathtest.RunScript(t, "tc qdisc delete dev uplink root")
		testutil.WaitUntil(t, "the uplink has room", func() bool { return uplink.sendDatagram(resolvedPeer, 0, 0, 100) })
	})
}

func TestUnresolvedNeighborsDoNotFillTheUplink(t *testing.T) {
	runWithLink(t, func(uplink *testUplink) {
		const peerCount = 60
		for index := uint32(0); index < 100*peerCount; {
			if uplink.sendDatagram(netio.Address{IP: [4]byte{192, 0, 2, byte(3 + index%peerCount)}, Port: 9}, index, 0, 1200) {
				index++
			}
			require.Less(t, uplink.now, 10*standingBacklogTime, "the time for which the uplink was full")
		}
		require.Len(t, uplink.unresolvedPeers, peerCount)

		// A peer that returns is subject to the limit again.
		uplink.stopLink("pfifo limit 1000")
		datapathtest.RunScript(t, "ip neighbor replace 192.0.2.3 lladdr 02:00:00:00:00:03 dev uplink")
		initialBacklog := uplink.getQdiscState().Backlog
		for range 1000 {
			uplink.sendDatagram(netio.Address{IP: [4]byte{192, 0, 2, 3}, Port: 9}, 0, 0, 1200)
		}
		require.Less(t, uplink.getQdiscState().Backlog, initialBacklog+recheckSize+minBacklogLimit)
	})
}

func TestDSCPDoesNotSelectThePriority(t *testing.T) {
	runWithLink(t, func(uplink *testUplink) {
		datapathtest.RunScript(t, `nft add table ip test; nft add chain ip test output '{ type filter hook output priority 0; }'
			nft add rule ip test output meta priority none counter; nft add rule ip test output ip dscp af42 counter
			nft add rule ip test output ip dscp cs6 meta priority 0:6 counter`)
		const tosCount = 192
		for tos := range uint8(tosCount) {
			for _, length := range []int{100, 200} {
				uplink.Reserve(uplink.SelectRoute(resolvedPeer, 0, tos, length, 0), length)
			}
		}
		uplink.Flush(0)
		require.NoError(t, uplink.sourcePorts[0].SendTo(nil, resolvedPeer))
		rules := datapathtest.RunScript(t, "nft list chain ip test output")
		require.Contains(t, rules, fmt.Sprintf("meta priority none counter packets %d ", 2*tosCount))
		require.Contains(t, rules, "af42 counter packets 8 ")
		require.Contains(t, rules, "0:6 counter packets 1 ")
	})
}

func TestQdiscDropsAreCounted(t *testing.T) {
	runWithLink(t, func(uplink *testUplink) {
		uplink.stopLink("pfifo limit 5")
		for range 20 {
			uplink.sendDatagram(resolvedPeer, 0, 0, 1400)
		}
		require.Positive(t, uplink.getQdiscState().Drops)
		require.EqualValues(t, uplink.getQdiscState().Drops, (&Underlay{config: Config{HasGuests: true}}).CountQdiscDrops())
	})
}

func TestBatchWithinHalfOfTheBudgetIsNeverFlushedEarly(t *testing.T) {
	runWithLink(t, func(uplink *testUplink) {
		require.True(t, uplink.CanSend(0))
		for batchIndex := range time.Duration(100) {
			for index := range uint32(200) {
				require.Positive(t, uplink.budget)
				uplink.Reserve(uplink.SelectRoute(resolvedPeer, index, 0, 100, 0), 100)
			}
			testutil.WaitUntil(t, "the link has taken the earlier batches", func() bool { return uplink.measureBacklog() == 0 })
			uplink.Flush(batchIndex * time.Second)
		}
	})
}

func TestLimitFollowsTheRateOfTheLink(t *testing.T) {
	uplink := Uplink{backlogLimit: minBacklogLimit}
	for _, step := range []struct{ bytesPerMillisecond, expected int }{{1 << 20, 2 << 20}, {1 << 30, maxBacklogLimit}, {1 << 10, minBacklogLimit}} {
		for range 100 {
			uplink.updateLimit(step.bytesPerMillisecond, time.Millisecond)
		}
		require.Equal(t, step.expected, uplink.backlogLimit)
	}
}
