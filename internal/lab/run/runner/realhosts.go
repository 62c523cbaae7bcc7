package runner

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/run/plan"
)

const (
	// A network counts as large above this span.
	largeSpan = 100
	// These are the numbers of real hosts that a network gets before the next one gets any.
	largeNetworkHostCount, busyNetworkHostCount = 6, 4
)

// A hostSelection chooses the hosts that run as processes.
type hostSelection struct {
	isEmulated []bool // By host index.
	realCount  int
	random     *rand.Rand
}

// selectEmulatedHosts returns, by host index, which hosts are emulated if realCount are real. All are real if realCount is 0.
// Packets flow only among real hosts, so those are chosen in groups that share a network. Every shard makes the same choice.
func selectEmulatedHosts(p *plan.Plan, realCount int) []bool {
	hostCount := len(p.Workload.Topology.Hosts)
	if realCount == 0 || realCount >= hostCount {
		return make([]bool, hostCount)
	}
	s := hostSelection{isEmulated: slices.Repeat([]bool{true}, hostCount), random: rand.New(rand.NewPCG(uint64(p.Workload.Traffic.Seed), 0))}
	gateways := p.Model.GatewayTable.ListSpan(p.Topology.Version)
	s.addHosts(gateways, len(gateways), realCount)
	for _, hosts := range listProbeHosts(p) {
		s.addHosts(hosts, len(hosts), max(realCount/4, min(realCount, 2)))
	}
	faultyHosts := listFaultyHosts(p)
	s.addHosts(faultyHosts, min(realCount, len(faultyHosts))/10, realCount)
	for _, span := range listLargeSpans(p) {
		s.addHosts(span, largeNetworkHostCount, realCount*3/4)
	}
	for _, network := range listBusyNetworks(p) {
		if s.realCount < realCount {
			s.addHosts(network.ListSpan(p.Topology.Version), busyNetworkHostCount, realCount)
		}
	}
	s.addHosts(s.random.Perm(hostCount), realCount, realCount)
	return s.isEmulated
}

// addHosts makes random hosts of candidates real, until count of them are or maxRealCount hosts are in total.
func (s *hostSelection) addHosts(candidates []int, count, maxRealCount int) {
	emulated := slices.DeleteFunc(slices.Clone(candidates), func(host int) bool { return !s.isEmulated[host] })
	s.random.Shuffle(len(emulated), func(a, b int) { emulated[a], emulated[b] = emulated[b], emulated[a] })
	missingCount := min(count-(len(candidates)-len(emulated)), maxRealCount-s.realCount, len(emulated))
	for _, host := range emulated[:max(0, missingCount)] {
		s.isEmulated[host] = false
		s.realCount++
	}
}

// listProbeHosts returns the distinct hosts of the two ends of each of the workload's probes, at its start.
func listProbeHosts(p *plan.Plan) (groups [][]int) {
	for _, probe := range p.Workload.Traffic.ProbeFlows {
		version := p.GetVersion(probe.Start.Duration())
		tenant, name, _ := strings.Cut(probe.Source, "/")
		if source := p.Model.FindPort(version, tenant, name); source != nil {
			destination := cmp.Or(source.Network.FindDestination(version, probe.DestinationIP), source)
			groups = append(groups, slices.Compact([]int{source.GetState(version).Host, destination.GetState(version).Host}))
		}
	}
	return groups
}

func listFaultyHosts(p *plan.Plan) []int {
	hostIndexes, isFaulty := p.Workload.Topology.IndexHosts(), map[int]bool{}
	for index := range p.Workload.Events {
		if event := &p.Workload.Events[index]; !event.IsChange() && event.Host != "" {
			isFaulty[hostIndexes[event.Host]] = true
		}
	}
	return slices.Sorted(maps.Keys(isFaulty))
}

// listLargeSpans returns the initial spans of the large networks, the largest first.
func listLargeSpans(p *plan.Plan) (spans [][]int) {
	for _, network := range p.Model.ListNetworks(p.Topology.Version) {
		if span := network.ListSpan(p.Topology.Version); len(span) > largeSpan {
			spans = append(spans, span)
		}
	}
	slices.SortStableFunc(spans, func(a, b []int) int { return len(b) - len(a) })
	return spans
}

// listBusyNetworks returns the initial networks, those with the most changes first.
func listBusyNetworks(p *plan.Plan) []*model.Network {
	changeCounts := map[*model.Network]int{}
	for index := range p.Steps {
		for _, network := range p.Steps[index].Networks {
			changeCounts[network]++
		}
	}
	networks := p.Model.ListNetworks(p.Topology.Version)
	slices.SortStableFunc(networks, func(a, b *model.Network) int { return changeCounts[b] - changeCounts[a] })
	return networks
}
