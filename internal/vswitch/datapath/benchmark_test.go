package datapath

import (
	"fmt"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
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
					w.prefetchFlows(frames[index:][:frameGroupSize])
				}
				w.processInput(&frames[index])
			}
		})
	}
}
