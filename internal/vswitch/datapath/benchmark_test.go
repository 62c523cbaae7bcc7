package datapath

import (
	"fmt"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

type discardingPorts struct{ portWriter }

func (discardingPorts) addFrame(*frame, uint64) {}

// BenchmarkPipeline measures the stages of a small packet from the tunnel, without system calls.
func BenchmarkPipeline(b *testing.B) {
	for _, flowCount := range []int{8, 10_000} {
		b.Run(fmt.Sprint("flows=", flowCount), func(b *testing.B) {
			f := newFixture(b, 1)
			w := f.hosts[1].workers[0]
			w.ports, w.state = discardingPorts{w.ports}, w.datapath.publisher.current.Load()
			w.beginTracking()
			origin := flowcache.Origin{
				SourcePortID: f.client.ID, DestinationPortID: f.server.ID, TunnelSource: f.hosts[0].config.TunnelAddress.Addr().As4(), IsTunnel: true,
			}
			frames := make([]inputFrame, flowCount)
			for index := range frames {
				frames[index] = inputFrame{data: f.request.BuildUDP(layers.UDPPort(index), allowedPort, nil), origin: origin}
			}
			for index := 0; b.Loop(); index = (index + 1) % flowCount {
				if index%frameGroupSize == 0 {
					w.commitCounts()
					w.prefetchFlows(frames[index:][:frameGroupSize])
				}
				w.processInput(&frames[index])
			}
		})
	}
}

// BenchmarkProbe measures what answering a probe takes from a busy worker, its system calls and the loopback delivery included.
func BenchmarkProbe(b *testing.B) {
	const burstSize = 64
	host := newFixture(b, 1).hosts[0]
	request := packet.Probe{
		ID: 1, Length: packet.MinProbeLength, ReplyPort: host.config.SyntheticPeerAddress.Port(),
		Status: &packet.ProbeStatus{ClusterTag: host.clusterTag, Interval: time.Second},
	}.Encode()
	var workTime time.Duration
	for b.Loop() {
		for range burstSize {
			host.sendDatagram(host.config.TunnelAddress, request)
		}
		start := time.Now()
		for host.workers[0].processBatch([]uint64{tunnelToken}) {
		}
		workTime += time.Since(start)
		for range burstSize {
			host.receiveDatagram()
		}
	}
	b.ReportMetric(float64(workTime.Nanoseconds())/float64(b.N*burstSize), "ns/probe")
}
