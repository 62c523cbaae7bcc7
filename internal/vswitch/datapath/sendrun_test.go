package datapath

import (
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const runSegmentSize = 1000

var allowTCPRule = datapathtest.NewIngressRule(2, packet.ProtocolTCP, allowedPort)

// newTCPSimulation establishes a connection from the client whose next sequence number is 1 in both directions.
func newTCPSimulation(t *testing.T) *simulation {
	s := newSimulation(t)
	s.putEntries(allowTCPRule.Encode())
	s.queueRequest(s.request.BuildTCP(layers.TCP{SrcPort: 1000, DstPort: allowedPort, SYN: true, Window: 65535}, nil))
	s.runUntilIdle()
	s.processReply(layers.TCP{SYN: true, Ack: 1})
	return s
}

func (s *simulation) queueRequest(data []byte) {
	s.socket = append(s.socket, inputFrame{data: data, origin: flowcache.Origin{SourcePortID: s.client.ID}})
}

func (s *simulation) queueSegments(firstIndex, count int) {
	for index := firstIndex; index < firstIndex+count; index++ {
		tcp := layers.TCP{SrcPort: 1000, DstPort: allowedPort, ACK: true, Seq: uint32(1 + index*runSegmentSize), Ack: 1, Window: 65535}
		data := s.request.BuildTCP(tcp, make([]byte, runSegmentSize))
		data[packet.EthernetHeaderSize+6] = 0x40 // The DF bit.
		s.queueRequest(data)
	}
}

func (s *simulation) processReply(tcp layers.TCP) {
	tcp.SrcPort, tcp.DstPort, tcp.ACK, tcp.Window = allowedPort, 1000, true, 65535
	s.socket = append(s.socket, inputFrame{data: s.reply.BuildTCP(tcp, nil), origin: flowcache.Origin{
		SourcePortID: s.server.ID, DestinationPortID: s.client.ID, IsTunnel: true, TunnelSource: s.hosts[1].binding.TunnelAddress.Addr().As4(),
	}})
	s.runUntilIdle()
}

func TestConsecutiveSegmentsShareOneLookupAndAreAllTracked(t *testing.T) {
	const segmentCount = 40
	s := newTCPSimulation(t)
	s.queueSegments(0, segmentCount)
	s.runUntilIdle()
	require.EqualValues(t, 1+segmentCount, s.worker.counters.current[tunneledPackets])
	require.EqualValues(t, 1, s.worker.counters.current[cacheHits])

	s.processReply(layers.TCP{Seq: 1, Ack: 1 + segmentCount*runSegmentSize})
	require.Empty(t, s.hosts[0].GetStatistics().Drops)
	s.processReply(layers.TCP{Seq: 1, Ack: 2 + segmentCount*runSegmentSize})
	require.Equal(t, map[string]uint64{"invalid_reply": 1}, s.hosts[0].GetStatistics().Drops)
}

func TestConsecutiveSegmentObeysSourceCheckAndRevocation(t *testing.T) {
	s := newTCPSimulation(t)
	s.queueSegments(0, 2)
	s.socket[1].data[11]++ // The source MAC.
	s.queueSegments(1, 2)
	s.socket[3].origin.SourcePortID = s.server.ID
	s.queueSegments(2, 1)
	s.runUntilIdle()
	s.hosts[0].deleteEntry(allowTCPRule.Encode())
	s.queueSegments(3, 2)
	s.runUntilIdle()
	require.Equal(t, map[string]uint64{"spoofed_source": 1, "unknown_port": 1, "ingress_denied": 2}, s.hosts[0].GetStatistics().Drops)
}
