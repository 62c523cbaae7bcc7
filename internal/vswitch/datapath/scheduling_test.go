package datapath

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
	"norvale.example/fabric/internal/wire/flowtable"
)

// The simulated cost of a lookup or output, and the additional cost of a cache miss.
const (
	operationCost = time.Microsecond
	missCost      = 50 * time.Microsecond
)

// A simulation runs the worker of host 0 on a scripted socket. Its clock advances only with counted work and idleTime.
type simulation struct {
	*fixture
	portWriter
	worker   *worker
	socket   []inputFrame
	idleTime time.Duration
	// deliveredCounts and deliveryTimes are by port id.
	deliveredCounts map[uint64]int
	deliveryTimes   map[uint64]time.Duration
	// lastBytes has the last byte of each delivered frame.
	lastBytes []byte
}

func newSimulation(t *testing.T) *simulation {
	s := &simulation{fixture: newFixture(t, 1), deliveredCounts: map[uint64]int{}, deliveryTimes: map[uint64]time.Duration{}}
	s.worker = s.hosts[0].workers[0]
	s.portWriter = s.worker.ports
	s.worker.ports, s.worker.synthetic, s.worker.timer.readClock = s, s, s.readClock
	return s
}

func (s *simulation) readClock() time.Duration {
	counts := &s.worker.counters.current
	operationCount := counts[cacheHits] + counts[deliveredPackets] + counts[tunneledPackets]
	return s.idleTime + time.Duration(operationCount)*operationCost + time.Duration(counts[cacheMisses])*missCost
}

func (s *simulation) readFrames(frames []inputFrame) (batch []inputFrame, hasMore bool) {
	count := min(len(s.socket), 1024)
	frames = append(frames, s.socket[:count]...)
	s.socket = s.socket[count:]
	return frames, len(s.socket) > 0
}

func (s *simulation) addFrame(f *frame, portID uint64) {
	s.deliveredCounts[portID]++
	s.lastBytes = append(s.lastBytes, f.data[len(f.data)-1])
	s.deliveryTimes[portID] = s.readClock()
	s.portWriter.addFrame(f, portID)
}

func (s *simulation) runBatch() (hasMore bool) {
	return s.worker.processBatch([]uint64{syntheticToken})
}

func (s *simulation) runUntilIdle() {
	for hasMore := true; hasMore; {
		hasMore = s.runBatch()
	}
}

// A portPair is the only network of a tenant, with a sender on any host and a receiver on host 0.
type portPair struct {
	datapathtest.Flow
	networkID        uint64
	sender, receiver flowtable.Port
	origin           flowcache.Origin
}

func (s *simulation) addPair(senderID uint64, senderHostIndex int) *portPair {
	binding := s.hosts[senderHostIndex].binding
	pair := &portPair{
		networkID: senderID, origin: flowcache.Origin{SourcePortID: senderID},
		sender:   datapathtest.NewPort(senderID, "10.0.0.2", binding),
		receiver: datapathtest.NewPort(senderID+1, "10.0.0.3", s.hosts[0].binding),
	}
	pair.Flow = datapathtest.NewFlow(pair.sender, pair.receiver)
	if senderHostIndex != 0 {
		pair.origin.IsTunnel, pair.origin.DestinationPortID = true, pair.receiver.ID
		pair.origin.TunnelSource = binding.TunnelAddress.Addr().As4()
	}
	network := datapathtest.NewNetwork(pair.networkID, "10.0.0.0/24")
	s.putPairEntries(pair, network.Encode(), pair.sender.Encode(), pair.receiver.Encode(), allowRule.Encode())
	return pair
}

func (s *simulation) putPairEntries(pair *portPair, entries ...flowtable.Entry) {
	host := s.hosts[0]
	host.table = datapathtest.PutEntries(host.table, pair.networkID, entries...)
	host.Publish(host.table)
}

func (s *simulation) sendFrames(pair *portPair, count int, data []byte) {
	for range count {
		s.socket = append(s.socket, inputFrame{data: data, origin: pair.origin})
	}
}

func TestFloodDelaysAnotherTenantByBoundedWork(t *testing.T) {
	for name, buildFrame := range map[string]func(flow datapathtest.Flow, index int) []byte{
		"new flows": func(flow datapathtest.Flow, index int) []byte {
			return flow.BuildUDP(layers.UDPPort(index), allowedPort, nil)
		},
		"denied flows": func(flow datapathtest.Flow, index int) []byte {
			return flow.BuildUDP(layers.UDPPort(index), deniedPort, nil)
		},
		"one flow": func(flow datapathtest.Flow, _ int) []byte { return flow.BuildUDP(1, allowedPort, make([]byte, 1400)) },
		"fragments": func(flow datapathtest.Flow, index int) []byte {
			flow.ID = uint16(index / 2)
			return splitFrame(t, flow.BuildUDP(1, allowedPort, make([]byte, 1500)), 1000)[1-index%2]
		},
		"DHCP": func(flow datapathtest.Flow, _ int) []byte {
			request, err := dhcpv4.NewDiscovery(flow.SourceMAC[:])
			require.NoError(t, err)
			flow.DestinationIP = netip.MustParseAddr("255.255.255.255")
			return flow.BuildUDP(dhcpv4.ClientPort, dhcpv4.ServerPort, request.ToBytes())
		},
	} {
		for hostIndex := range 2 {
			t.Run(fmt.Sprintf("%s from host %d", name, hostIndex), func(t *testing.T) {
				s := newSimulation(t)
				// The ids are equal modulo 251, as in a small hash table of ports.
				flooder, victim := s.addPair(10, hostIndex), s.addPair(10+251, hostIndex)
				for round := range 5 {
					for index := range 3000 {
						s.sendFrames(flooder, 1, buildFrame(flooder.Flow, 3000*round+index))
					}
					s.sendFrames(victim, 1, victim.BuildUDP(1, allowedPort, nil))
					start := s.readClock()
					require.True(t, s.runBatch(), "the flood leaves a backlog")
					s.runBatch()
					require.Equal(t, round+1, s.deliveredCounts[victim.receiver.ID])
					require.Less(t, s.deliveryTimes[victim.receiver.ID]-start, maxDrainTime+2*clockReadInterval*missCost)
				}
			})
		}
	}
}

func TestOnlyFramesBeyondTheQueueSizeAreDropped(t *testing.T) {
	s := newSimulation(t)
	pair := s.addPair(10, 1)
	s.sendFrames(pair, 10_000, pair.BuildUDP(1, allowedPort, make([]byte, 1400)))
	s.runUntilIdle()
	deliveredCount := s.deliveredCounts[pair.receiver.ID]
	require.InEpsilon(t, scheduler.MaxPortQueueSize/1442, deliveredCount, 0.1)
	require.Equal(t, map[string]uint64{"overload": uint64(10_000 - deliveredCount)}, s.hosts[0].GetStatistics().Drops)
}

func TestTinySegmentsAreSentInBoundedBatches(t *testing.T) {
	s := newSimulation(t)
	s.putEntries(datapathtest.NewIngressRule(2, 0, 0).Encode())
	data := s.request.BuildTCP(layers.TCP{ACK: true}, make([]byte, 65_000))
	s.socket = []inputFrame{{data: data, origin: flowcache.Origin{SourcePortID: s.client.ID}, segmentSize: 8}}
	for hasMore := true; hasMore; {
		previousCount := s.worker.counters.current[tunneledPackets]
		hasMore = s.runBatch()
		require.LessOrEqual(t, s.worker.counters.current[tunneledPackets]-previousCount, uint64(clockReadInterval*maxPartSegmentCount))
	}
	require.EqualValues(t, 8125, s.worker.counters.current[tunneledPackets])
}

func TestPublishEndsTheCurrentBatch(t *testing.T) {
	s := newSimulation(t)
	pair, host := s.addPair(10, 1), s.hosts[0]
	s.sendFrames(pair, 1000, pair.BuildUDP(1, allowedPort, nil))
	published := make(chan bool)
	s.worker.timer.readClock = func() time.Duration {
		if s.deliveredCounts[pair.receiver.ID] > 0 {
			s.worker.timer.readClock = s.readClock
			go func() {
				host.Publish(datapathtest.DeleteEntry(host.table, pair.networkID, allowRule.Encode()))
				published <- true
			}()
			testutil.WaitUntil(t, "the table is stored", func() bool { return !host.publisher.isCurrent(s.worker.state) })
		}
		return s.readClock()
	}
	s.runUntilIdle()
	testutil.Receive(t, published)
	require.Equal(t, clockReadInterval, s.deliveredCounts[pair.receiver.ID])
	require.EqualValues(t, 1000-clockReadInterval, host.GetStatistics().Drops["ingress_denied"], "queued frames obey the revocation")
}

func (s *simulation) sendNumberedFrame(pair *portPair, number byte) {
	s.sendFrames(pair, 1, pair.BuildUDP(1, allowedPort, bytes.Repeat([]byte{number}, 64)))
}

// runBatchDuringPublish runs a batch whose table is replaced with table before it reads the socket.
func (s *simulation) runBatchDuringPublish(t *testing.T, table *flowtable.Table) {
	host, published := s.hosts[0], make(chan bool)
	s.worker.timer.readClock = func() time.Duration {
		s.worker.timer.readClock = s.readClock
		go func() {
			host.Publish(table)
			published <- true
		}()
		testutil.WaitUntil(t, "the table is stored", func() bool { return !host.publisher.isCurrent(s.worker.state) })
		return s.readClock()
	}
	s.runBatch()
	testutil.Receive(t, published)
}

func TestFrameThatPrecedesItsPortIsNotDeliveredOutOfOrder(t *testing.T) {
	for hostIndex := range 2 {
		s := newSimulation(t)
		host := s.hosts[0]
		formerTable := host.table
		pair := s.addPair(10, hostIndex)
		host.Publish(formerTable)
		s.sendNumberedFrame(pair, 1)
		s.runBatchDuringPublish(t, host.table)
		for _, number := range []byte{2, 3} {
			s.sendNumberedFrame(pair, number)
			s.runUntilIdle()
		}
		require.Equal(t, []byte{2, 3}, s.lastBytes)
		require.Equal(t, map[string]uint64{"unknown_port": 1}, host.GetStatistics().Drops)
	}
}

func TestFrameForAnUnknownPortDoesNotReorderItsSendersOtherFrames(t *testing.T) {
	s := newSimulation(t)
	pair := s.addPair(10, 1)
	stalePair := *pair
	stalePair.origin.DestinationPortID++
	s.sendNumberedFrame(&stalePair, 0)
	s.sendNumberedFrame(pair, 1)
	s.runBatchDuringPublish(t, s.hosts[0].table)
	s.sendNumberedFrame(pair, 2)
	s.runUntilIdle()
	require.Equal(t, []byte{1, 2}, s.lastBytes)
}

func TestSourcesAreBounded(t *testing.T) {
	s := newSimulation(t)
	pair := s.addPair(10, 1)
	data := pair.BuildUDP(1, allowedPort, nil)
	for range 1000 {
		s.sendFrames(pair, 1, data)
		pair.origin.SourcePortID++
	}
	s.runUntilIdle()
	require.Len(t, s.worker.sources.byKey, 1, "unknown ids get no source")
	s.worker.sources.pruneCount = 1
	s.runBatch()
	require.Empty(t, s.worker.sources.byKey)
}

func TestOnlyBoundedWorkOfAnIdleWorkerIsUnscheduled(t *testing.T) {
	s := newSimulation(t)
	pair := s.addPair(10, 1)
	s.sendFrames(pair, maxUnscheduledFrameCount, pair.BuildUDP(0, allowedPort, nil))
	require.False(t, s.runBatch())
	require.Equal(t, maxUnscheduledFrameCount, s.deliveredCounts[pair.receiver.ID])
	require.Empty(t, s.worker.sources.byKey)

	for sourcePort := range layers.UDPPort(maxUnscheduledFrameCount) {
		s.sendFrames(pair, 1, pair.BuildUDP(1+sourcePort, allowedPort, nil))
	}
	require.True(t, s.runBatch(), "expensive frames are queued")
	s.runUntilIdle()
	require.Equal(t, 2*maxUnscheduledFrameCount, s.deliveredCounts[pair.receiver.ID])
}
