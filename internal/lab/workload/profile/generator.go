package profile

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

type milliseconds = workload.Milliseconds

// minChangeRate keeps small clusters under change load.
const minChangeRate = 40

var (
	servicePorts = []uint16{22, 53, 80, 443, 3306, 5432, 6379, 8080}
	groupNames   = []string{"web", "app", "db", "cache", "admin"}
)

// A generator builds one workload. It applies each operation to a model, so that later operations
// are valid. The changes of one tenant must be added in time order.
type generator struct {
	*workload.Workload
	Options
	random *rand.Rand
	model  *model.Model
	err    error // The first error of the model.

	background []*tenant // From the busiest to the least busy.
	nameCount  int       // Makes the names of ports, rules and new tenants unique.
	rackSize   int
	lostZone   string // While it is set, no port is bound to a host of this zone.
}

func newGenerator(options Options) *generator {
	g := &generator{Workload: &workload.Workload{}, Options: options, random: rand.New(rand.NewPCG(uint64(options.Seed), 0))}
	g.Topology.FormatVersion = workload.FormatVersion
	g.Topology.Peerings = []workload.Peering{}
	g.Criteria = workload.Criteria{NoFailedChanges: true, MaxPropagation: 2000}
	g.Traffic = workload.Traffic{
		Seed:                  workload.Seed(options.Seed),
		Duration:              workload.ToMilliseconds(options.Duration),
		PortZipfExponent:      0.9,
		FlowZipfExponent:      1,
		ActiveFlowCount:       g.scaleCount(200_000, 500),
		PacketsPerSecond:      cmp.Or(options.PacketRate, float64(g.scaleCount(100_000, 500))),
		NewFlowsPerSecond:     float64(g.scaleCount(5000, 50)),
		CrossTenantProbeShare: 0.05,
		ProtocolShares:        map[string]float64{client.ProtocolTCP: 0.75, client.ProtocolUDP: 0.2, client.ProtocolICMP: 0.05},
		ServicePorts:          servicePorts,
	}
	return g
}

// scaleCount returns count at the generator's scale, and at least minCount.
func (g *generator) scaleCount(count, minCount int) int {
	return max(int(math.Round(float64(count)*g.Scale)), minCount)
}

// getTime returns the time at which the given share of the run has passed.
func (g *generator) getTime(share float64) milliseconds {
	return milliseconds(math.Round(share * float64(g.Traffic.Duration)))
}

func (g *generator) drawBool(probability float64) bool {
	return g.random.Float64() < probability
}

func (g *generator) drawTime(lowest, highest milliseconds) milliseconds {
	return lowest + milliseconds(g.random.IntN(int(highest-lowest)+1))
}

// drawArrivals returns the times of a Poisson process.
func (g *generator) drawArrivals(start, end milliseconds, ratePerSecond float64) []milliseconds {
	var arrivals []milliseconds
	for at := start; ; {
		if at += milliseconds(g.random.ExpFloat64() * 1000 / ratePerSecond); at >= end {
			return arrivals
		}
		arrivals = append(arrivals, workload.ToMilliseconds(at.Duration()))
	}
}

// drawIndex returns an index with a probability proportional to its increment in cumulativeWeights.
func (g *generator) drawIndex(cumulativeWeights []float64) int {
	index, _ := slices.BinarySearch(cumulativeWeights, g.random.Float64()*cumulativeWeights[len(cumulativeWeights)-1])
	return index
}

func accumulateWeights(count int, getWeight func(index int) float64) []float64 {
	cumulative, sum := make([]float64, count), 0.0
	for index := range cumulative {
		sum += getWeight(index)
		cumulative[index] = sum
	}
	return cumulative
}

func drawElement[T any](g *generator, values []T) T {
	return values[g.random.IntN(len(values))]
}

// removeElement removes and returns a random element of *values.
func removeElement[T any](g *generator, values *[]T) T {
	index := g.random.IntN(len(*values))
	value := (*values)[index]
	*values = slices.Delete(*values, index, index+1)
	return value
}

func (g *generator) drawHost() string {
	return drawElement(g, g.Topology.Hosts).Name
}

// drawHosts returns count different hosts, or all if there are fewer.
func (g *generator) drawHosts(count int) []string {
	var names []string
	for _, index := range g.random.Perm(len(g.Topology.Hosts))[:min(count, len(g.Topology.Hosts))] {
		names = append(names, g.Topology.Hosts[index].Name)
	}
	return names
}

func (g *generator) applyOperations(operations ...client.Operation) {
	_, err := g.model.Apply(1, operations, nil) // Only the latest state is needed, so all operations share a version.
	g.err = cmp.Or(g.err, err)
}

// addChange appends one transaction of one tenant.
func (g *generator) addChange(at milliseconds, label string, operations ...client.Operation) {
	g.applyOperations(operations...)
	event := workload.Event{At: at, Label: label, Operation: operations[0]}
	if len(operations) > 1 {
		event.Operation, event.Operations = client.Operation{Type: workload.EventTransaction, Tenant: operations[0].Tenant}, operations
	}
	g.Events = append(g.Events, event)
}

// addFault appends a fault event with the given optional fields.
func (g *generator) addFault(at milliseconds, eventType string, fields workload.Event) {
	fields.At, fields.Type, fields.Label = at, eventType, "fault"
	g.Events = append(g.Events, fields)
}

func (g *generator) addHostFault(at milliseconds, eventType, host string, fields workload.Event) {
	fields.Host = host
	g.addFault(at, eventType, fields)
}
