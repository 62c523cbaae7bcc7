package traffic

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload"
)

const firstEphemeralPort = 1024

// A flowOrigin says which part of the workload a flow belongs to; see history.Flow.
type flowOrigin struct {
	kind  history.FlowKind
	index uint32
}

func (o flowOrigin) isProbe() bool {
	return o.kind == history.FlowProbe || o.kind == history.FlowConfirmation || o.kind == history.FlowOutside
}

// A flow is a 5-tuple that a port sends. The zero value sends nothing.
type flow struct {
	flowOrigin
	source, destination *plan.Port
	// These replace the addresses of the ports. destinationIP is set if destination is nil.
	sourceIP, destinationIP     netip.Addr
	protocol                    uint8
	sourcePort, destinationPort uint16
	spoofedField                spoofedField

	// sourceIndex caches source.Index, which saves a cache miss per packet. It is valid once hasSent is set.
	hasSent     bool
	sourceIndex int32
	// recorded is set once the flow has sent from recordedHost, a host of this shard.
	recordedHost int32
	recorded     *recordedFlow
	// reply is set once a port of this shard has received a bidirectional flow.
	reply *recordedFlow
	// Each end is established once a segment with an acknowledgment has been delivered to it.
	isSourceEstablished, isDestinationEstablished bool
}

// A generator produces the packets of the whole fabric as a function of the plan and of time alone.
// Every shard runs an equal one and keeps the packets of its own hosts.
type generator struct {
	plan       *plan.Plan
	traffic    *workload.Traffic
	population *population
	random     *rand.Rand
	emitPacket func(f *flow, host int32)
	// hasEmulatedHosts saves other runs two cache misses per packet.
	hasEmulatedHosts bool

	now       time.Duration
	version   uint64
	nextSteps []plan.Step
	// hosts holds the last host of each port, also after its deletion.
	hosts  []int32
	exists []bool

	activeFlows []flow
	// packetDebt is the number of first packets of new flows that the packet rate has yet to cover.
	packetDebt   int
	nextProbes   []probe
	activeProbes []*activeProbe
}

func newGenerator(p *plan.Plan, population *population, probes []probe, emitPacket func(*flow, int32)) *generator {
	traffic := &p.Workload.Traffic
	g := &generator{
		plan: p, traffic: traffic, population: population, random: newRandom(traffic.Seed, generatorSequence), emitPacket: emitPacket,
		nextSteps: p.Steps, hosts: make([]int32, len(p.Ports)), exists: make([]bool, len(p.Ports)),
		activeFlows: make([]flow, traffic.ActiveFlowCount), nextProbes: probes, hasEmulatedHosts: slices.Contains(population.isEmulated, true),
	}
	g.applyStep(&p.Topology)
	for index := range g.activeFlows {
		g.activeFlows[index] = g.drawBackgroundFlow()
	}
	return g
}

// advanceTime emits the packets that are due from g.now until end.
func (g *generator) advanceTime(end time.Duration) {
	for ; len(g.nextSteps) > 0 && g.nextSteps[0].At <= end; g.nextSteps = g.nextSteps[1:] {
		g.applyStep(&g.nextSteps[0])
	}
	g.emitProbes(end)
	if len(g.activeFlows) > 0 {
		g.emitBackground(end)
	}
	for index := range g.traffic.Phases {
		phase := &g.traffic.Phases[index]
		for range (schedule{phase.Start.Duration(), phase.End.Duration(), phase.NewFlowsPerSecond}).countBetween(g.now, end) {
			f := g.drawPhaseFlow(index)
			g.sendPacket(&f)
		}
	}
	g.now = end
}

func (g *generator) applyStep(step *plan.Step) {
	g.version = step.Version
	for _, placement := range step.Placements {
		if g.exists[placement.Port.Index] = placement.Host != plan.NoHost; placement.Host != plan.NoHost {
			g.hosts[placement.Port.Index] = int32(placement.Host)
		}
	}
}

func (g *generator) emitBackground(end time.Duration) {
	duration := g.traffic.Duration.Duration()
	for range (schedule{0, duration, g.traffic.NewFlowsPerSecond}).countBetween(g.now, end) {
		f := &g.activeFlows[g.random.IntN(len(g.activeFlows))]
		*f = g.drawBackgroundFlow()
		g.sendPacket(f)
		g.packetDebt++
	}
	for g.packetDebt -= (schedule{0, duration, g.traffic.PacketsPerSecond}).countBetween(g.now, end); g.packetDebt < 0; g.packetDebt++ {
		f := &g.activeFlows[g.population.flowIndexes.drawItem(g.random)]
		if g.hasEmulatedHosts && f.source != nil && (g.isOnEmulatedHost(f.source) || g.isOnEmulatedHost(f.destination)) {
			*f = g.drawBackgroundFlow()
		}
		g.sendPacket(f)
	}
}

func (g *generator) sendPacket(f *flow) {
	if f.source == nil {
		return
	}
	if !f.hasSent {
		f.sourceIndex = int32(f.source.Index)
	}
	g.emitPacket(f, g.hosts[f.sourceIndex])
	f.hasSent = true
}

// isUsable reports whether port exists and is on a real host.
func (g *generator) isUsable(port *plan.Port) bool {
	return g.exists[port.Index] && !g.isOnEmulatedHost(port)
}

func (g *generator) isOnEmulatedHost(port *plan.Port) bool {
	return g.population.isEmulated[g.hosts[port.Index]]
}

func (g *generator) drawBackgroundFlow() flow {
	if g.random.Float64() < g.traffic.CrossTenantProbeShare {
		if f := g.drawFlow(&g.population.ports, g.isUsable, g.findUnpeeredDestination); f.source != nil {
			f.kind = history.FlowCrossTenant
			return f
		}
	}
	return g.drawFlow(&g.population.ports, g.isUsable, g.findConnectedDestination)
}

func (g *generator) drawPhaseFlow(phaseIndex int) flow {
	sources := &g.population.phaseSources[phaseIndex]
	isSource := func(port *plan.Port) bool { return g.isUsable(port) && sources.isHostSelected[g.hosts[port.Index]] }
	f := g.drawFlow(&sources.ports, isSource, g.findConnectedDestination)
	f.flowOrigin = flowOrigin{history.FlowPhase, uint32(phaseIndex)}
	if g.traffic.Phases[phaseIndex].DestinationPorts == workload.PortsUniform {
		f.destinationPort = drawPort(g.random, nil)
	}
	return f
}

// drawFlow returns the zero flow if it finds no source that has a destination.
func (g *generator) drawFlow(sources *distribution[*plan.Port], isSource func(*plan.Port) bool, findDestination func(*plan.Port) *plan.Port) flow {
	var destination *plan.Port
	source := sources.findItem(g.random, func(source *plan.Port) bool {
		if isSource(source) {
			destination = findDestination(source)
		}
		return destination != nil
	})
	return flow{
		source: source, destination: destination, protocol: g.population.protocols.drawItem(g.random),
		sourcePort: drawEphemeralPort(g.random), destinationPort: drawPort(g.random, g.traffic.ServicePorts),
	}
}

func (g *generator) findConnectedDestination(source *plan.Port) *plan.Port {
	destinations := g.population.drawDestinations(g.random, source.Network, g.version)
	return destinations.findItem(g.random, func(port *plan.Port) bool { return port != source && g.isUsable(port) })
}

func (g *generator) findUnpeeredDestination(source *plan.Port) *plan.Port {
	return g.population.ports.findItem(g.random, func(port *plan.Port) bool {
		return g.isUsable(port) && port.Network.Tenant != source.Network.Tenant && !slices.Contains(source.Network.ListPeers(g.version), port.Network)
	})
}

// drawPort returns one of choices, or any port from 1 to 65535 if there are none.
func drawPort(random *rand.Rand, choices []uint16) uint16 {
	if len(choices) == 0 {
		return uint16(1 + random.IntN(math.MaxUint16))
	}
	return choices[random.IntN(len(choices))]
}

func drawEphemeralPort(random *rand.Rand) uint16 {
	return uint16(firstEphemeralPort + random.IntN(math.MaxUint16+1-firstEphemeralPort))
}

// A schedule is evenly spaced events, the first of them at start.
type schedule struct {
	start, end time.Duration
	perSecond  float64
}

// countBetween returns the number of events at times from <= t < to.
func (s schedule) countBetween(from, to time.Duration) int {
	countBefore := func(t time.Duration) int {
		return int(math.Ceil((min(max(t, s.start), s.end) - s.start).Seconds() * s.perSecond))
	}
	return countBefore(to) - countBefore(from)
}
