package liveness

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const oneWayDelay = time.Millisecond

// A testNetwork passes encoded probes between switches in virtual time.
type testNetwork struct {
	t        *testing.T
	mutex    sync.Mutex
	switches map[netio.Address]*testSwitch
	log      bytes.Buffer
}

// The fields of a testSwitch are guarded by its network's mutex.
type testSwitch struct {
	*Monitor
	address netio.Address
	// isBlocked drops the probes for the switch, and dropCount only the next ones.
	isBlocked, isRelease030 bool
	dropCount               int
	// requestCount counts the requests that the switch has sent.
	requestCount int
	lastRequest  packet.Probe
}

func runInNetwork(t *testing.T, test func(t *testing.T, network *testNetwork)) {
	synctest.Test(t, func(t *testing.T) { test(t, &testNetwork{t: t, switches: make(map[netio.Address]*testSwitch)}) })
}

func (n *testNetwork) addSwitch() *testSwitch {
	index := len(n.switches) + 1
	added := &testSwitch{address: netio.Address{IP: [4]byte{10, 0, byte(index >> 8), byte(index)}, Port: packet.GenevePort}}
	added.Monitor = NewMonitor(Config{
		ClusterTag: 1, TunnelPort: packet.GenevePort, MonitorsTunnels: true, OnChange: func(uint64) {},
		Send:   func(peer netio.Address, probe packet.Probe) { n.sendProbe(added, peer, probe) },
		Logger: slog.New(slog.NewTextHandler(&n.log, nil)),
	})
	n.t.Cleanup(added.Close)
	n.switches[added.address] = added
	return added
}

func (n *testNetwork) addGateways(count int, hosts ...*testSwitch) (gateways []*testSwitch, addresses []netio.Address) {
	for range count {
		gateway := n.addSwitch()
		gateway.SetServingGateway(true)
		gateways, addresses = append(gateways, gateway), append(addresses, gateway.address)
	}
	for _, host := range hosts {
		host.SetGateways(addresses)
	}
	return gateways, addresses
}

// update runs a function that reads or changes the fields of switches.
func (n *testNetwork) update(function func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	function()
}

func (n *testNetwork) sendProbe(sender *testSwitch, peer netio.Address, sent packet.Probe) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	probe, _ := packet.ParseProbe(sent.Encode()[packet.TunnelHeaderSize:])
	if !probe.IsReply {
		sender.requestCount++
		sender.lastRequest = probe
	}
	receiver := n.switches[peer]
	if receiver.dropCount--; receiver.isBlocked || receiver.dropCount >= 0 {
		return
	}
	isRelease030 := receiver.isRelease030
	time.AfterFunc(oneWayDelay, func() {
		if probe.IsReply {
			receiver.HandleReply(sender.address.IP, probe, true)
			return
		}
		probe.IsReply, probe.Status = true, receiver.AnswerRequest(sender.address, probe.Status, true)
		if isRelease030 {
			probe.Status = nil
		}
		n.sendProbe(receiver, sender.address, probe)
	})
}

// sendTraffic sends a packet every 10 ms. With isAnswered, the peer's traffic arrives too.
func (s *testSwitch) sendTraffic(peer *testSwitch, isAnswered bool, duration time.Duration) {
	observer := s.NewObserver()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
		observer.NoteSent(peer.address, s.readClock())
		if isAnswered {
			observer.NoteReceived(peer.address.IP, s.readClock())
		}
	}
	synctest.Wait()
}

func TestDeadGatewayIsNoticedWithinOneSecond(t *testing.T) {
	for _, isAnswered := range []bool{false, true} {
		for offset := time.Duration(0); offset < time.Second; offset += 130 * time.Millisecond {
			runInNetwork(t, func(t *testing.T, network *testNetwork) {
				host := network.addSwitch()
				gateways, addresses := network.addGateways(3, host)
				host.sendTraffic(gateways[1], isAnswered, 3*time.Second+offset)
				require.Equal(t, addresses, host.GetLiveGateways())
				network.update(func() { gateways[1].isBlocked = true })
				host.sendTraffic(gateways[1], false, time.Second+10*time.Millisecond)
				require.Equal(t, []netio.Address{addresses[0], addresses[2]}, host.GetLiveGateways())
				network.update(func() { gateways[1].isBlocked = false })
				host.sendTraffic(gateways[0], true, time.Second)
				require.Equal(t, addresses, host.GetLiveGateways())
			})
		}
	}
}

func TestGatewayMustBeServingAndReachableInBothDirections(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *testNetwork) {
		host := network.addSwitch()
		gateways, addresses := network.addGateways(3, host)
		gateways[0].SetServingGateway(false)
		host.sendTraffic(gateways[0], true, 100*time.Millisecond)
		require.Equal(t, addresses[1:], host.GetLiveGateways())

		host.sendTraffic(gateways[1], true, time.Second)
		network.update(func() { gateways[1].isBlocked = true })
		host.sendTraffic(gateways[1], true, 11*time.Second)
		require.Equal(t, addresses[2:], host.GetLiveGateways(), "its traffic does not prove that it receives any")

		network.update(func() { gateways[2].isBlocked = true })
		host.sendTraffic(gateways[2], false, time.Second)
		require.Equal(t, addresses[:1], host.GetLiveGateways(), "without a live gateway, those that answer are used")

		network.update(func() { gateways[0].isBlocked = true })
		host.sendTraffic(gateways[0], false, 2*time.Second)
		require.Equal(t, addresses, host.GetLiveGateways(), "if none answers, all are used")
	})
}

func TestGatewayThatStopsServingTellsItsUsers(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *testNetwork) {
		host := network.addSwitch()
		gateways, addresses := network.addGateways(2, host)
		host.sendTraffic(gateways[0], true, time.Second)
		gateways[0].SetServingGateway(false)
		host.sendTraffic(gateways[0], true, time.Second)
		require.Equal(t, addresses, host.GetLiveGateways(), "its traffic postpones the check")
		gateways[0].NoteGatewayUser(host.address)
		time.Sleep(4 * oneWayDelay)
		require.Equal(t, addresses[1:], host.GetLiveGateways())

		require.False(t, gateways[0].recordUser(host.address), "within notificationInterval")
		_, failedCount := host.CountGateways()
		require.Equal(t, 1, failedCount)
		time.Sleep(2 * withdrawalTime)
		require.False(t, gateways[0].recordUser(host.address), "after withdrawalTime")
		_, failedCount = host.CountGateways()
		require.Zero(t, failedCount, "an idle host reports no outdated result")
	})
}

func TestOnlySilentPeersInUseAreProbed(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *testNetwork) {
		host, other := network.addSwitch(), network.addSwitch()
		gateways, _ := network.addGateways(3, host)
		requireRequestCount := func(maxCount int, phase string) {
			network.update(func() {
				require.LessOrEqual(t, host.requestCount, maxCount, phase)
				host.requestCount = 0
			})
		}
		time.Sleep(time.Hour)
		requireRequestCount(0, "idle")
		host.sendTraffic(other, true, 25*time.Second)
		requireRequestCount(0, "answered traffic")
		host.sendTraffic(gateways[0], true, time.Minute)
		requireRequestCount(7, "answered traffic to a gateway")
		network.update(func() { gateways[1].isBlocked, other.isBlocked = true, true })
		host.sendTraffic(gateways[1], false, time.Second)
		host.sendTraffic(other, false, time.Second)
		time.Sleep(2 * idleTimeout)
		requireRequestCount(200, "after the last traffic")
		time.Sleep(time.Hour)
		requireRequestCount(0, "idle again")
		require.Nil(t, host.findPeer(other.address))
	})
}

func TestBlockedTunnelIsReportedOncePerOutage(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *testNetwork) {
		host, other := network.addSwitch(), network.addSwitch()
		other.isRelease030 = true
		for outageCount := range 2 {
			network.update(func() { other.isBlocked, other.dropCount = false, 2*attemptCount*outageCount })
			host.sendTraffic(other, false, time.Minute)
			require.Empty(t, host.ListUnreachablePeers())
			isReachable, err := host.CheckPeer(t.Context(), other.address)
			require.NoError(t, err)
			require.True(t, isReachable)
			require.Equal(t, outageCount, strings.Count(network.log.String(), "answers no probe"))

			network.update(func() { other.isBlocked = true })
			host.sendTraffic(other, false, 8*time.Second)
			require.Equal(t, []netip.AddrPort{netip.MustParseAddrPort("10.0.0.2:6081")}, host.ListUnreachablePeers())
			isReachable, err = host.CheckPeer(t.Context(), other.address)
			require.NoError(t, err)
			require.False(t, isReachable)
			require.Equal(t, outageCount+1, strings.Count(network.log.String(), "answers no probe"))
		}
	})
}

func TestReplyNeedsTheIDAndAddressOfTheCheck(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *testNetwork) {
		host := network.addSwitch()
		gateways, addresses := network.addGateways(2, host)
		gateways[0].isBlocked = true
		forged := packet.Probe{IsReply: true, Status: &packet.ProbeStatus{ClusterTag: 1, IsServingGateway: true}}
		require.False(t, host.HandleReply(addresses[0].IP, forged, true), "before any check")
		host.sendTraffic(gateways[0], false, time.Second)
		forged.ID = host.lastRequest.ID + 2
		require.False(t, host.HandleReply(addresses[0].IP, forged, true))
		forged.ID = host.lastRequest.ID
		require.False(t, host.HandleReply(addresses[1].IP, forged, true))
		require.Equal(t, addresses[1:], host.GetLiveGateways())
		require.True(t, host.HandleReply(addresses[0].IP, forged, true))
		require.Equal(t, addresses, host.GetLiveGateways())
	})
}

func TestOnlySwitchesOfTheClusterCountAsLoad(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *testNetwork) {
		gateway := network.addSwitch()
		require.Nil(t, gateway.AnswerRequest(netio.Address{}, &packet.ProbeStatus{ClusterTag: 2}, true))
		for range 3000 {
			time.Sleep(time.Millisecond)
			require.Zero(t, gateway.AnswerRequest(netio.Address{}, &packet.ProbeStatus{ClusterTag: 1, Interval: time.Minute}, false).Interval)
		}
	})
}

// No host receives traffic from the gateway, which is the worst case.
func TestGatewayLimitsTheRequestsOfARegion(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *testNetwork) {
		hosts := make([]*testSwitch, 30_000)
		for index := range hosts {
			hosts[index] = network.addSwitch()
		}
		_, addresses := network.addGateways(1, hosts...)
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
		countRequests := func(secondCount int) (count int) {
			for range secondCount {
				for index, host := range hosts {
					host.recordSent(addresses[0])
					if index%300 == 0 {
						time.Sleep(10 * time.Millisecond)
					}
				}
			}
			network.update(func() {
				for _, host := range hosts {
					count, host.requestCount = count+host.requestCount, 0
				}
			})
			return count / secondCount
		}
		countRequests(23)
		require.InDelta(t, 0.85*maxRequestRate, countRequests(7), 0.15*maxRequestRate)
	})
}

func TestWatcherFollowsPublishedValues(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *testNetwork) {
		const subjectCount = 2*packet.MaxProbeItemCount + 1
		host, first, second := network.addSwitch(), network.addSwitch(), network.addSwitch()
		requireValues := func(delay time.Duration, firstValue, secondValue uint32) {
			t.Helper()
			time.Sleep(delay)
			require.Equal(t, []Value{{1, firstValue, true}, {2, secondValue, true}}, host.ListValues(subjectCount))
		}
		firstKey, secondKey := packet.ItemKey{SubjectID: subjectCount, PortID: 1}, packet.ItemKey{SubjectID: subjectCount, PortID: 2}
		first.PublishValue(firstKey, 5)
		second.PublishValue(secondKey, 0)
		for subjectID := range uint64(subjectCount) {
			host.SetSources(subjectID+1, []Source{{1, first.address}, {2, second.address}})
		}
		requireValues(100*time.Millisecond, 5, 0)
		time.Sleep(time.Minute)
		second.PublishValue(secondKey, 6)
		requireValues(attemptInterval+5*oneWayDelay, 5, 6)

		time.Sleep(200 * time.Millisecond)
		network.update(func() { host.dropCount = 2 })
		first.PublishValue(firstKey, 7)
		requireValues(2*notificationInterval+5*oneWayDelay, 7, 6)

		network.update(func() { first.isBlocked = true })
		second.PublishValue(secondKey, 1)
		requireValues(500*time.Millisecond, 0, 1)
		second.WithdrawValue(secondKey)
		requireValues(200*time.Millisecond, 0, 0)

		for subjectID := range uint64(subjectCount) {
			host.SetSources(subjectID+1, nil)
		}
		time.Sleep(2*idleTimeout + time.Minute)
		host.mutex.Lock()
		defer host.mutex.Unlock()
		require.Empty(t, host.peers)
		require.Zero(t, host.watchedPeerCount)
	})
}
