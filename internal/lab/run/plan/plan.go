// Package plan replays a workload's changes on the reference model ahead of a run. The result says
// which changes depend on each other and where every port is at every time.
//
// A plan only steers the load. The checker builds its own model from what was actually committed.
package plan

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/lab/workload"
)

// topologyVersion is the model version that holds the topology.
const topologyVersion = 1

// NoHost is the Placement.Host of a deleted port.
const NoHost = -1

// A Plan is the expected course of a run. Every shard computes an equal one. Apart from the ports'
// atomic fields it is immutable.
type Plan struct {
	Workload *workload.Workload
	Model    *model.Model
	// Topology creates the initial state. It has no event.
	Topology Step
	// Steps holds the changes in order of At.
	Steps []Step
	// Ports holds every port that ever exists.
	Ports []*Port

	portsByModel map[*model.Port]*Port
}

// A Step is one change.
type Step struct {
	EventIndex int
	// At is the event's time, or that of an earlier event of its tenant if that is later.
	At time.Duration
	model.Effect
	// Predecessors are the indexes of the steps that must be applied before this one. The tenant's previous step is first.
	Predecessors []int
	CreatedPorts []*Port
	// Placements has the new host of each port that the step writes or deletes.
	Placements []Placement
}

// A Placement is the host of a port after a step.
type Placement struct {
	Port *Port
	Host int
}

// A Port is one port from its creation to its deletion.
type Port struct {
	*model.Port
	Index int // In Plan.Ports.
	// CreatorIndex is the index of the step that creates the port, or -1 for the topology.
	CreatorIndex int
	// NeedsRead means that the port must be read before its deletion: the controller allocates an address, or a later read could
	// return another port of the same name. The checker infers the id of any other port.
	NeedsRead bool
	// IsDeletionSent is set before the deletion can take effect.
	IsDeletionSent atomic.Bool
	// Identity is nil until the lab has read it from the API.
	Identity atomic.Pointer[synthetic.Identity]
}

// New returns the plan of w.
func New(w *workload.Workload) (*Plan, error) {
	p := &Plan{Workload: w, Model: model.New(w.Topology.ListHostNames()), Steps: orderChanges(w.Events), portsByModel: map[*model.Port]*Port{}}
	p.Topology.EventIndex = history.NoEvent
	if err := p.applyStep(&p.Topology, -1, w.Topology.ListOperations()); err != nil {
		return nil, fmt.Errorf("topology.json: %w", err)
	}
	lastSteps := map[resource]int{}
	for index := range p.Steps {
		step := &p.Steps[index]
		event := &w.Events[step.EventIndex]
		operations := event.ListOperations()
		if event.Expect == workload.ExpectConflict {
			operations = nil
		}
		// An invalid change is still sent, and the controller's answer is recorded.
		_ = p.applyStep(step, index, operations)
		for _, r := range listResources(event, step.Effect) {
			if last, exists := lastSteps[r]; exists && last != index && !slices.Contains(step.Predecessors, last) {
				step.Predecessors = append(step.Predecessors, last)
			}
			lastSteps[r] = index
		}
	}
	p.markRequiredReads()
	return p, nil
}

func (p *Plan) markRequiredReads() {
	isReused := make(map[[2]string]bool, len(p.Ports))
	for _, port := range slices.Backward(p.Ports) {
		name := [2]string{port.Network.Tenant, port.Name}
		port.NeedsRead = isReused[name] || !port.IP.IsValid() || port.MAC == [6]byte{}
		isReused[name] = true
	}
}

// GetVersion returns the model version that includes every step up to and including time at.
func (p *Plan) GetVersion(at time.Duration) uint64 {
	return topologyVersion + uint64(p.CountSteps(at))
}

// CountSteps returns the number of steps up to and including time at.
func (p *Plan) CountSteps(at time.Duration) int {
	return sort.Search(len(p.Steps), func(index int) bool { return p.Steps[index].At > at })
}

// GetPort returns the Port of a port of p.Model, or nil for nil.
func (p *Plan) GetPort(port *model.Port) *Port { return p.portsByModel[port] }

func orderChanges(events []workload.Event) []Step {
	var steps []Step
	tenantTimes := map[string]time.Duration{}
	for index := range events {
		if event := &events[index]; event.IsChange() {
			tenantTimes[event.Tenant] = max(tenantTimes[event.Tenant], event.At.Duration())
			steps = append(steps, Step{EventIndex: index, At: tenantTimes[event.Tenant]})
		}
	}
	slices.SortFunc(steps, func(a, b Step) int { return cmp.Or(cmp.Compare(a.At, b.At), a.EventIndex-b.EventIndex) })
	return steps
}

func (p *Plan) applyStep(step *Step, index int, operations []client.Operation) (err error) {
	version := uint64(topologyVersion + index + 1)
	step.Effect, err = p.Model.Apply(version, operations, nil)
	for _, key := range step.Keys {
		if key.Kind != history.KindPort {
			continue
		}
		before, after := p.Model.FindPort(version-1, key.Tenant, key.Name), p.Model.FindPort(version, key.Tenant, key.Name)
		if before != nil && before != after {
			step.Placements = append(step.Placements, Placement{p.GetPort(before), NoHost})
		}
		if after == nil {
			continue
		}
		if p.GetPort(after) == nil {
			port := &Port{Port: after, Index: len(p.Ports), CreatorIndex: index}
			p.Ports, p.portsByModel[after], step.CreatedPorts = append(p.Ports, port), port, append(step.CreatedPorts, port)
		}
		step.Placements = append(step.Placements, Placement{p.GetPort(after), after.GetState(version).Host})
	}
	return err
}

// A resource is what changes must use in order: a tenant's queue of events or, if isStructure is
// set, the existence and peerings of its networks, which other tenants' changes depend on. A public address is one too.
type resource struct {
	tenant      string
	isStructure bool
	address     netip.Addr
}

func listResources(event *workload.Event, effect model.Effect) []resource {
	resources := []resource{{tenant: event.Tenant}}
	for _, address := range effect.Addresses {
		resources = append(resources, resource{address: address})
	}
	for _, operation := range event.ListOperations() {
		switch operation.Type {
		case client.OperationPeeringCreate, client.OperationPeeringDelete:
			peerTenant, _, _ := strings.Cut(operation.B, "/")
			resources = append(resources, resource{tenant: event.Tenant, isStructure: true}, resource{tenant: peerTenant, isStructure: true})
		case client.OperationTenantCreate, client.OperationTenantDelete:
			// Deleting a tenant ends its peerings, which frees their CIDRs for other peers.
			for _, network := range effect.Networks {
				if network.Tenant != "" {
					resources = append(resources, resource{tenant: network.Tenant, isStructure: true})
				}
			}
		}
	}
	return resources
}
