package traffic

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/run/plan"
)

// A boundary probe is one packet that differs in a single field from a packet with the other verdict.
// Random traffic almost never has a wrong source address or a port at the edge of a range.
const (
	boundaryInterval = 50 * time.Millisecond
	// maxBoundaryDrawCount is high because few draws hit a port range that decides.
	maxBoundaryDrawCount = 256
)

// A spoofedField is the source address that a flow takes from its destination port.
type spoofedField uint8

const (
	spoofedMAC spoofedField = iota + 1
	spoofedIP
)

func listBoundaryProbes(p *plan.Plan, population *population) []probe {
	var probes []probe
	random := newRandom(p.Workload.Traffic.Seed, boundarySequence)
	for start := time.Duration(0); start < p.Workload.Traffic.Duration.Duration() && len(p.Ports) > 0; start += boundaryInterval {
		// Only on one host is the sender's check the only one.
		isLocal := start/boundaryInterval%2 == 0
		version := p.GetVersion(start)
		for _, f := range append(findRangeEdge(population, version, random), findSpoofedFlows(population, version, isLocal, random)...) {
			probes = append(probes, probe{schedule: schedule{start, start + tickInterval, 1}, first: f, flowCount: 1})
		}
	}
	return probes
}

// drawRuleFlow returns a flow between two connected ports to the lowest port of a rule of either's network.
func drawRuleFlow(p *population, version uint64, random *rand.Rand) (f flow, match model.Match, found bool) {
	source := p.drawUniformPort(random, &p.ports, version)
	if source == nil {
		return flow{}, match, false
	}
	networks := append([]*model.Network{source.Network}, source.Network.ListPeers(version)...)
	network := networks[random.IntN(len(networks))]
	destination := p.drawUniformPort(random, p.networkPorts[network], version)
	rules := []*model.Network{network, source.Network}[random.IntN(2)].ListRules(version)
	if destination == nil || len(rules) == 0 {
		return flow{}, match, false
	}
	match = rules[random.IntN(len(rules))].Match
	f = flow{
		flowOrigin: flowOrigin{kind: history.FlowBoundary},
		source:     source, destination: destination,
		protocol: cmp.Or(match.Protocol, history.ProtocolUDP), sourcePort: drawEphemeralPort(random), destinationPort: uint16(match.PortMin),
	}
	return f, match, f.source != f.destination
}

func (f *flow) isAllowed(version uint64) bool {
	return model.IsAllowed(version, f.source.Port, f.destination.Port, f.protocol, f.destinationPort)
}

// findRangeEdge returns two flows to adjacent ports that have different verdicts, or none.
func findRangeEdge(p *population, version uint64, random *rand.Rand) []flow {
	for range maxBoundaryDrawCount {
		below, match, found := drawRuleFlow(p, version, random)
		port := []int{match.PortMin - 1, match.PortMax}[random.IntN(2)]
		if !found || port < 0 || port == math.MaxUint16 {
			continue
		}
		above := below
		below.destinationPort, above.destinationPort = uint16(port), uint16(port+1)
		if below.isAllowed(version) != above.isAllowed(version) {
			return []flow{below, above}
		}
	}
	return nil
}

// findSpoofedFlows returns two flows that would be allowed with their own source addresses, or none.
func findSpoofedFlows(p *population, version uint64, isLocal bool, random *rand.Rand) []flow {
	for range maxBoundaryDrawCount {
		f, _, found := drawRuleFlow(p, version, random)
		if found && isLocal == (f.source.GetState(version).Host == f.destination.GetState(version).Host) && f.isAllowed(version) {
			flows := []flow{f, f}
			flows[0].spoofedField, flows[1].spoofedField = spoofedMAC, spoofedIP
			return flows
		}
	}
	return nil
}
