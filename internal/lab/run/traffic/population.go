package traffic

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload"
)

// maxDrawCount bounds the draws that look for an acceptable item.
const maxDrawCount = 32

// A distribution draws items in proportion to their weights.
type distribution[T any] struct {
	items             []T
	cumulativeWeights []float64
	totalWeight       float64
}

func (d *distribution[T]) addItem(item T, weight float64) {
	d.totalWeight += weight
	d.items, d.cumulativeWeights = append(d.items, item), append(d.cumulativeWeights, d.totalWeight)
}

// drawItem requires at least one item.
func (d *distribution[T]) drawItem(random *rand.Rand) T {
	index, _ := slices.BinarySearch(d.cumulativeWeights, random.Float64()*d.totalWeight)
	return d.items[index]
}

// findItem returns a random acceptable item, or the zero value if it finds none. The later draws
// are uniform, because an unacceptable item can hold nearly all of the weight.
func (d *distribution[T]) findItem(random *rand.Rand, isAcceptable func(T) bool) (none T) {
	for drawIndex := 0; drawIndex < maxDrawCount && len(d.items) > 0; drawIndex++ {
		item := d.drawItem(random)
		if drawIndex >= maxDrawCount/2 {
			item = d.items[random.IntN(len(d.items))]
		}
		if isAcceptable(item) {
			return item
		}
	}
	return none
}

// A population holds the distributions of a workload's traffic. It is immutable. The port
// distributions have every port that is ever on a real host, with a Zipf weight by its rank in one permutation.
type population struct {
	isEmulated   []bool // By host index.
	ports        distribution[*plan.Port]
	networkPorts map[*model.Network]*distribution[*plan.Port]
	phaseSources []phaseSource
	flowIndexes  distribution[int32]
	protocols    distribution[uint8]
}

// A phaseSource holds the ports that can be a phase's source while they are on a selected host.
type phaseSource struct {
	ports          distribution[*plan.Port]
	isHostSelected []bool
}

func getZipfWeight(rank int, exponent float64) float64 { return math.Pow(float64(rank+1), -exponent) }

func newPopulation(p *plan.Plan, isEmulated []bool) *population {
	traffic := &p.Workload.Traffic
	result := &population{isEmulated: isEmulated, networkPorts: map[*model.Network]*distribution[*plan.Port]{}}
	visitsRealHost := findVisitingPorts(p, func(host int) bool { return !isEmulated[host] })
	ports := slices.DeleteFunc(slices.Clone(p.Ports), func(port *plan.Port) bool { return !visitsRealHost[port.Index] })
	for rank, index := range newRandom(traffic.Seed, permutationSequence).Perm(len(ports)) {
		port, weight := ports[index], getZipfWeight(rank, traffic.PortZipfExponent)
		if result.networkPorts[port.Network] == nil {
			result.networkPorts[port.Network] = &distribution[*plan.Port]{}
		}
		result.ports.addItem(port, weight)
		result.networkPorts[port.Network].addItem(port, weight)
	}
	for _, phase := range traffic.Phases {
		result.phaseSources = append(result.phaseSources, newPhaseSource(p, phase, result.ports.items))
	}
	for rank := range traffic.ActiveFlowCount {
		result.flowIndexes.addItem(int32(rank), getZipfWeight(rank, traffic.FlowZipfExponent))
	}
	for _, name := range slices.Sorted(maps.Keys(traffic.ProtocolShares)) {
		if share := traffic.ProtocolShares[name]; share > 0 {
			result.protocols.addItem(model.ProtocolNumbers[name], share)
		}
	}
	if len(result.protocols.items) == 0 {
		result.protocols.addItem(history.ProtocolUDP, 1)
	}
	return result
}

func newPhaseSource(p *plan.Plan, phase workload.Phase, rankedPorts []*plan.Port) phaseSource {
	var source phaseSource
	for _, host := range p.Workload.Topology.Hosts {
		source.isHostSelected = append(source.isHostSelected, len(phase.SourceRacks) == 0 || slices.Contains(phase.SourceRacks, host.Rack))
	}
	visitsSelectedHost := findVisitingPorts(p, func(host int) bool { return source.isHostSelected[host] })
	tenants := slices.Sorted(slices.Values(phase.SourceTenants))
	for rank, port := range rankedPorts {
		if _, isListed := slices.BinarySearch(tenants, port.Network.Tenant); visitsSelectedHost[port.Index] && (isListed || len(tenants) == 0) {
			source.ports.addItem(port, getZipfWeight(rank, p.Workload.Traffic.PortZipfExponent))
		}
	}
	return source
}

// findVisitingPorts returns, by port index, whether the port is ever on a host that satisfies isSelected.
func findVisitingPorts(p *plan.Plan, isSelected func(host int) bool) []bool {
	isVisiting := make([]bool, len(p.Ports))
	markPorts := func(step *plan.Step) {
		for _, placement := range step.Placements {
			if placement.Host != plan.NoHost && isSelected(placement.Host) {
				isVisiting[placement.Port.Index] = true
			}
		}
	}
	markPorts(&p.Topology)
	for index := range p.Steps {
		markPorts(&p.Steps[index])
	}
	return isVisiting
}

// drawUniformPort returns one of ports that exists on a real host at version, or nil if it finds none. ports may be nil.
func (p *population) drawUniformPort(random *rand.Rand, ports *distribution[*plan.Port], version uint64) *plan.Port {
	for drawIndex := 0; ports != nil && drawIndex < min(maxDrawCount, 4*len(ports.items)); drawIndex++ {
		port := ports.items[random.IntN(len(ports.items))]
		if state := port.GetState(version); state != nil && !p.isEmulated[state.Host] {
			return port
		}
	}
	return nil
}

// drawDestinations returns the ports of network or of one of its peers, in proportion to their weight.
func (p *population) drawDestinations(random *rand.Rand, network *model.Network, version uint64) *distribution[*plan.Port] {
	selected := p.networkPorts[network]
	totalWeight := selected.totalWeight
	for _, peer := range network.ListPeers(version) {
		if ports := p.networkPorts[peer]; ports != nil {
			if totalWeight += ports.totalWeight; random.Float64()*totalWeight < ports.totalWeight {
				selected = ports
			}
		}
	}
	return selected
}

// Independent random sequences of one seed.
const (
	permutationSequence = iota
	generatorSequence
	confirmationSequence
	boundarySequence
	routeSequence
)

func newRandom(seed workload.Seed, sequence uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(seed), sequence))
}
