package schedule

import (
	"context"
	"fmt"
	"slices"

	"norvale.example/fabric/client"
)

// A resource is a tenant, network, port, rule or peering. Its name is used once, and each rule opens
// a UDP port of its own, so nothing but a restore allows a revoked flow again.
type resource struct {
	// deletion is the operation that deletes the resource. Its type tells the kind.
	deletion client.Operation
	// parents holds the resources whose deletion includes this one.
	parents []*resource
	// createdStep is 0 unless the creation is known to be saved. deletedStep is set if a deletion may be.
	createdStep, deletedStep int

	port client.Port
	rule client.Rule
	// hasUnknownPlacement means that a move of the port may still commit at any time.
	hasUnknownPlacement bool
}

// isActive reports whether the resource is known to exist.
func (x *resource) isActive() bool {
	return x.createdStep != 0 && x.deletedStep == 0 && !slices.ContainsFunc(x.parents, func(p *resource) bool { return !p.isActive() })
}

// belongsTo reports whether the resource is ancestor or one of its descendants.
func (x *resource) belongsTo(ancestor *resource) bool {
	return x == ancestor || slices.ContainsFunc(x.parents, func(parent *resource) bool { return parent.belongsTo(ancestor) })
}

// policy is the schedule's own record of the resources.
type policy struct {
	resources []*resource
	nameCount int
}

func (p *policy) allocateName(kind string) string {
	p.nameCount++
	return fmt.Sprintf("%s-%d", kind, p.nameCount)
}

// listActive returns the active resources that deletionType deletes. A nil ancestor selects all.
func (p *policy) listActive(deletionType string, ancestor *resource) []*resource {
	return filterItems(p.resources, func(x *resource) bool {
		return x.deletion.Type == deletionType && x.isActive() && (ancestor == nil || x.belongsTo(ancestor))
	})
}

// A creation collects the operations of a transaction that creates resources.
type creation struct {
	policy     *policy
	operations []client.Operation
	resources  []*resource
	flows      []*flow
}

func (c *creation) addResource(operation, deletion client.Operation, parents ...*resource) *resource {
	if len(parents) > 0 {
		operation.Tenant = parents[0].deletion.Tenant
	}
	deletion.Tenant = operation.Tenant
	x := &resource{deletion: deletion, parents: parents}
	c.operations, c.resources = append(c.operations, operation), append(c.resources, x)
	return x
}

func (c *creation) addTenant(kind string) *resource {
	operation := client.Operation{Type: client.OperationTenantCreate, Tenant: c.policy.allocateName(kind)}
	return c.addResource(operation, client.Operation{Type: client.OperationTenantDelete})
}

// addNetwork adds a network with one port on each of hostNames.
func (c *creation) addNetwork(tenant *resource, hostNames ...string) (network *resource, ports []*resource) {
	name := c.policy.allocateName("network")
	cidr := fmt.Sprintf("10.%d.%d.0/24", c.policy.nameCount/256, c.policy.nameCount%256)
	network = c.addResource(client.Operation{Type: client.OperationNetworkCreate, Network: &client.Network{Name: name, CIDR: cidr}},
		client.Operation{Type: client.OperationNetworkDelete, Name: name}, tenant)
	for _, hostName := range hostNames {
		port := client.Port{Name: c.policy.allocateName("port"), Network: name, Host: hostName}
		ports = append(ports, c.addResource(client.Operation{Type: client.OperationPortCreate, Port: &port},
			client.Operation{Type: client.OperationPortDelete, Name: port.Name}, network))
	}
	return network, ports
}

func (c *creation) addRule(network *resource, protocol string) *resource {
	name := c.policy.allocateName("rule")
	rule := buildAllowRule(name, network.deletion.Name, protocol, 1000+c.policy.nameCount)
	x := c.addResource(client.Operation{Type: client.OperationRulePut, Rule: &rule},
		client.Operation{Type: client.OperationRuleDelete, Name: name}, network)
	x.rule = rule
	return x
}

// addRing adds a rule, and a flow from each port to the next.
func (c *creation) addRing(network *resource, ports []*resource) {
	rule := c.addRule(network, client.ProtocolUDP)
	for index, source := range ports {
		if destination := ports[(index+1)%len(ports)]; destination != source {
			c.flows = append(c.flows, &flow{source: source, destination: destination, rule: rule})
		}
	}
}

func buildAllowRule(name, network, protocol string, destinationPort int) client.Rule {
	return client.Rule{
		Name: name, Network: network, Direction: client.DirectionIngress, Priority: 100, Action: client.ActionAllow,
		Protocol: protocol, PortMin: &destinationPort, PortMax: &destinationPort,
	}
}

// commitCreation commits c and reads the ids and addresses of its ports. It reports whether both succeeded.
func (r *run) commitCreation(c *creation) bool {
	saved, err := r.commitOperations(c.operations...)
	for _, x := range c.resources {
		if err == nil && x.deletion.Type == client.OperationPortDelete {
			err = r.callWithTimeout(requestTimeout, func(ctx context.Context) (err error) {
				x.port, err = saved.replica.Client.GetPort(ctx, x.deletion.Tenant, x.deletion.Name)
				return err
			})
		}
		x.createdStep = r.stepIndex
	}
	return err == nil
}

// addToPolicy commits c, and makes its resources the subject of later changes and probes.
func (r *run) addToPolicy(c *creation) {
	if r.commitCreation(c) {
		r.policy.resources = append(r.policy.resources, c.resources...)
		r.prober.addFlows(c.flows...)
	}
}
