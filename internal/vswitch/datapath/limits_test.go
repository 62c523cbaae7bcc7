package datapath

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
	"norvale.example/fabric/internal/wire/flowtable"
)

func (s *simulation) setLimits(pair *portPair, port flowtable.Port, limits flowtable.PortLimits) {
	port.Limits = limits
	s.putPairEntries(pair, port.Encode())
}

// runForOneSecond calls send at the start of each simulated millisecond.
func (s *simulation) runForOneSecond(send func()) {
	for range 1000 {
		end := s.readClock() + time.Millisecond
		send()
		s.runUntilIdle()
		s.idleTime += end - s.readClock()
	}
}

func TestPortLimitsBoundEachDirection(t *testing.T) {
	for reason, limits := range map[string]flowtable.PortLimits{
		"bit_rate_limit":    {BitsPerSecond: 1000 * 8 * 500, PacketsPerSecond: 2000},
		"packet_rate_limit": {BitsPerSecond: 2000 * 8 * 500, PacketsPerSecond: 1000},
	} {
		for index, name := range []string{"sender", "receiver", "receiver of tunnel frames"} {
			t.Run(fmt.Sprintf("%s of the %s", reason, name), func(t *testing.T) {
				s := newSimulation(t)
				pair := s.addPair(10, index/2)
				limited := []flowtable.Port{pair.sender, pair.receiver, pair.receiver}[index]
				data := pair.BuildUDP(1, allowedPort, make([]byte, 500-42))
				s.runForOneSecond(func() {
					// A tenant's own change to the port must not renew the burst.
					limited.Groups = []string{fmt.Sprint(s.readClock())}
					s.setLimits(pair, limited, limits)
					s.sendFrames(pair, 5, data)
				})
				require.InDelta(t, 1050, s.deliveredCounts[pair.receiver.ID], 2, "one second and the burst")

				s.setLimits(pair, limited, flowtable.PortLimits{})
				s.runForOneSecond(func() { s.sendFrames(pair, 5, data) })
				deliveredCount := s.deliveredCounts[pair.receiver.ID]
				require.Greater(t, deliveredCount, 6000)
				require.Equal(t, map[string]uint64{reason: uint64(10_000 - deliveredCount)}, s.hosts[0].GetStatistics().Drops)
			})
		}
	}
}

func TestDeniedFramesDoNotUseTheReceiversRate(t *testing.T) {
	s := newSimulation(t)
	pair := s.addPair(10, 1)
	s.setLimits(pair, pair.receiver, flowtable.PortLimits{PacketsPerSecond: 1000})
	s.runForOneSecond(func() {
		s.sendFrames(pair, 5, pair.BuildUDP(1, deniedPort, nil))
		s.sendFrames(pair, 5, pair.BuildUDP(allowedPort, 1, nil)) // It would be allowed as a reply.
		s.sendFrames(pair, 1, pair.BuildUDP(1, allowedPort, nil))
	})
	require.Equal(t, 1000, s.deliveredCounts[pair.receiver.ID])
}

func TestDelayedFramesObeyRevocation(t *testing.T) {
	s := newSimulation(t)
	pair, host := s.addPair(10, 1), s.hosts[0]
	s.setLimits(pair, pair.receiver, flowtable.PortLimits{PacketsPerSecond: 1000})
	s.sendFrames(pair, 80, pair.BuildUDP(1, allowedPort, nil))
	s.runUntilIdle()
	host.Publish(datapathtest.DeleteEntry(host.table, pair.networkID, allowRule.Encode()))
	s.runForOneSecond(func() {})
	require.Equal(t, 51, s.deliveredCounts[pair.receiver.ID])
	require.Equal(t, map[string]uint64{"ingress_denied": 29}, host.GetStatistics().Drops)
}

func TestPacketLimitCountsSegmentsThatFitTheTunnel(t *testing.T) {
	s := newSimulation(t)
	pair := s.addPair(10, 0)
	pair.receiver.Bindings = []flowtable.Binding{s.hosts[1].binding}
	s.putPairEntries(pair, pair.receiver.Encode(), serviceRule.Encode())
	s.setLimits(pair, pair.sender, flowtable.PortLimits{PacketsPerSecond: 1000})
	data := pair.BuildTCP(layers.TCP{DstPort: serviceTCPPort, ACK: true}, make([]byte, 65000))
	s.runForOneSecond(func() { s.socket = append(s.socket, inputFrame{data: data, origin: pair.origin, segmentSize: 32500}) })
	require.InDelta(t, 1050, s.hosts[0].GetStatistics().Counters["tunneled_packets"], 50)
}

func TestPacketLimitCountsEachFragment(t *testing.T) {
	s := newSimulation(t)
	pair := s.addPair(10, 0)
	pair.receiver.Bindings = []flowtable.Binding{s.hosts[1].binding}
	s.putPairEntries(pair, pair.receiver.Encode(), serviceRule.Encode())
	s.setLimits(pair, pair.sender, flowtable.PortLimits{PacketsPerSecond: 1000})
	const headerSize = 40
	data := pair.BuildTCP(layers.TCP{DstPort: serviceTCPPort, ACK: true}, make([]byte, 2*s.hosts[0].GetGuestMTU()-headerSize))
	s.runForOneSecond(func() { s.socket = append(s.socket, inputFrame{data: data, origin: pair.origin}) })
	require.InDelta(t, 1050, s.hosts[0].GetStatistics().Counters["tunneled_packets"], 50)
}

// runWithLimitedPort runs test with a limit of 1 Mbit/s on each port in turn. fragments are those of the largest datagram.
func runWithLimitedPort(t *testing.T, test func(t *testing.T, s *simulation, pair *portPair, fragments [][]byte)) {
	for index, name := range []string{"sender", "receiver", "receiver of tunnel frames"} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			pair := s.addPair(10, index/2)
			s.setLimits(pair, []flowtable.Port{pair.sender, pair.receiver, pair.receiver}[index], flowtable.PortLimits{BitsPerSecond: 1_000_000})
			test(t, s, pair, splitFrame(t, pair.BuildUDP(1, allowedPort, make([]byte, 65_507)), s.hosts[0].GetGuestMTU()))
		})
	}
}

func TestLargeDatagramPassesAtTheRateOfTheLimit(t *testing.T) {
	runWithLimitedPort(t, func(t *testing.T, s *simulation, pair *portPair, fragments [][]byte) {
		// Both datagrams have the same id.
		for range 2 {
			clear(s.deliveredCounts)
			start := s.readClock()
			for _, fragment := range fragments {
				s.sendFrames(pair, 1, fragment)
			}
			s.runForOneSecond(func() {
				allowedBitCount := int((s.readClock() - start + scheduler.BurstTime).Microseconds())
				require.LessOrEqual(t, s.deliveredCounts[pair.receiver.ID], 1+allowedBitCount/(8*len(fragments[0])))
			})
			require.Equal(t, len(fragments), s.deliveredCounts[pair.receiver.ID])
		}
	})
}

func TestRepeatedFragmentsDoNotWaitWithoutBound(t *testing.T) {
	for index := range 2 {
		s := newSimulation(t)
		pair := s.addPair(10, 0)
		s.setLimits(pair, pair.sender, flowtable.PortLimits{BitsPerSecond: 1_000_000})
		fragments := splitFrame(t, pair.BuildUDP(1, allowedPort, make([]byte, 5000)), s.hosts[0].GetGuestMTU())
		s.sendFrames(pair, 1, fragments[0])
		s.sendFrames(pair, 100, fragments[index])
		s.runForOneSecond(func() {})
		require.GreaterOrEqual(t, s.hosts[0].GetStatistics().Drops["bit_rate_limit"], uint64(100-maxAdmittedSize/len(fragments[index])))
	}
}

// addPeeredSender returns a pair with the receiver of pair, and a sender of another tenant on host 0.
func (s *simulation) addPeeredSender(pair *portPair, senderID uint64) *portPair {
	peered := &portPair{
		networkID: senderID, origin: flowcache.Origin{SourcePortID: senderID},
		sender: datapathtest.NewPort(senderID, "10.1.0.2", s.hosts[0].binding), receiver: pair.receiver,
	}
	peered.Flow = datapathtest.NewFlow(peered.sender, peered.receiver)
	network, receiverNetwork := datapathtest.NewNetwork(senderID, "10.1.0.0/24"), datapathtest.NewNetwork(pair.networkID, "10.0.0.0/24")
	s.putPairEntries(peered, network.Encode(), peered.sender.Encode(), flowtable.Peer{NetworkID: pair.networkID, CIDRs: receiverNetwork.CIDRs}.Encode())
	s.putPairEntries(pair, flowtable.Peer{NetworkID: network.ID, CIDRs: network.CIDRs}.Encode())
	return peered
}

// runWithTwoTenants runs test in both orders of two tenants that send to one port of 1 Mbit/s. fragments are those of a datagram of first.
func runWithTwoTenants(t *testing.T, test func(t *testing.T, s *simulation, first, second *portPair, fragments [][]byte)) {
	for index, name := range []string{"datagram of the port's tenant", "datagram of a peered tenant"} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			pair := s.addPair(10, 1)
			s.setLimits(pair, pair.receiver, flowtable.PortLimits{BitsPerSecond: 1_000_000})
			pairs := []*portPair{pair, s.addPeeredSender(pair, 20)}
			test(t, s, pairs[index], pairs[1-index], splitFrame(t, pairs[index].BuildUDP(1, allowedPort, make([]byte, 65_000)), s.hosts[0].GetGuestMTU()))
		})
	}
}

func TestLargeDatagramDropsNoFramesOfAnotherTenant(t *testing.T) {
	runWithTwoTenants(t, func(t *testing.T, s *simulation, first, second *portPair, fragments [][]byte) {
		for _, fragment := range fragments {
			s.sendFrames(first, 1, fragment)
		}
		const frameCount, intervalMilliseconds = 50, 20
		elapsedMilliseconds := 0
		s.runForOneSecond(func() {
			if elapsedMilliseconds++; elapsedMilliseconds%intervalMilliseconds == 0 {
				s.sendNumberedFrame(second, 1)
			}
		})
		require.Equal(t, frameCount, bytes.Count(s.lastBytes, []byte{1}))
		require.Equal(t, frameCount+len(fragments), s.deliveredCounts[first.receiver.ID])
	})
}

func TestDatagramDoesNotBlockItsQueueWhileAnotherTenantUsesTheRate(t *testing.T) {
	runWithTwoTenants(t, func(t *testing.T, s *simulation, first, second *portPair, fragments [][]byte) {
		for _, fragment := range fragments {
			s.sendFrames(first, 1, fragment)
		}
		start, data := s.readClock(), second.BuildUDP(1, allowedPort, make([]byte, 200))
		key := sourceKey{portID: first.receiver.ID, tenantID: first.networkID, kind: toLimitedPort}
		s.runForOneSecond(func() {
			s.sendFrames(second, 1, data)
			if s.readClock()-start > 3*scheduler.MaxDelay {
				require.False(t, s.worker.sources.byKey[key].HasFrames())
			}
		})
	})
}
