package traffic

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/run/plan"
)

// A probe sends flowCount flows round robin. They differ from the first only in the source port.
type probe struct {
	schedule
	first           flow
	flowCount       int
	isBidirectional bool
	// gateway is the host that gets the packets if first.source is nil.
	gateway int32
}

type activeProbe struct {
	probe
	flows     []flow
	sentCount int
}

// listProbes returns the workload's own, outside, confirmation, boundary and routed probes, in order of their start.
func listProbes(p *plan.Plan, population *population) ([]probe, error) {
	outsideProbes, err := listOutsideProbes(p)
	if err != nil {
		return nil, err
	}
	probes := slices.Concat(listConfirmations(p, population), listBoundaryProbes(p, population), listRoutedProbes(p, population), outsideProbes)
	for index, specification := range p.Workload.Traffic.ProbeFlows {
		start := specification.Start.Duration()
		tenant, name, _ := strings.Cut(specification.Source, "/")
		source := p.GetPort(p.Model.FindPort(p.GetVersion(start), tenant, name))
		if source == nil {
			// An event at exactly start_ms may have deleted it.
			source = p.GetPort(p.Model.FindPort(p.GetVersion(start-1), tenant, name))
		}
		if source == nil {
			return nil, fmt.Errorf("traffic.json: probe_flows[%d]: source=%q does not exist at start_ms=%v", index, specification.Source, specification.Start)
		}
		probes = append(probes, probe{
			schedule: schedule{start, specification.End.Duration(), specification.PacketsPerSecond},
			first: flow{
				flowOrigin: flowOrigin{history.FlowProbe, uint32(index)},
				source:     source, destinationIP: specification.DestinationIP, protocol: model.ProtocolNumbers[specification.Protocol],
				sourcePort: specification.SourcePort, destinationPort: specification.DestinationPort,
			},
			flowCount:       max(1, specification.FlowCount),
			isBidirectional: specification.Bidirectional,
		})
	}
	slices.SortStableFunc(probes, func(a, b probe) int { return cmp.Compare(a.start, b.start) })
	return probes, nil
}

func (g *generator) emitProbes(end time.Duration) {
	for ; len(g.nextProbes) > 0 && g.nextProbes[0].start < end; g.nextProbes = g.nextProbes[1:] {
		started := &activeProbe{probe: g.nextProbes[0]}
		started.flows = slices.Repeat([]flow{started.first}, started.flowCount)
		for index := range started.flows {
			started.flows[index].sourcePort += uint16(index)
		}
		g.activeProbes = append(g.activeProbes, started)
	}
	for _, active := range g.activeProbes {
		for range active.countBetween(g.now, end) {
			if f := &active.flows[active.sentCount%len(active.flows)]; f.source != nil {
				g.sendPacket(f)
			} else {
				g.emitPacket(f, active.gateway)
			}
			active.sentCount++
		}
	}
	g.activeProbes = slices.DeleteFunc(g.activeProbes, func(active *activeProbe) bool { return active.end <= end })
}

// findBidirectionalFlow returns the flow of an active bidirectional probe, or nil.
func (g *generator) findBidirectionalFlow(origin flowOrigin, sourcePort uint16) *flow {
	for _, active := range g.activeProbes {
		if index := int(sourcePort - active.first.sourcePort); active.isBidirectional && active.first.flowOrigin == origin && index < len(active.flows) {
			return &active.flows[index]
		}
	}
	return nil
}
