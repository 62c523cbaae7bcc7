package schedule

import (
	"context"
	"fmt"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// policy is the schedule's own record of the resources.
type policy struct {
	resources []*oracle.Resource
	// allocations holds every public IP whose creation was attempted.
	allocations                              []*oracle.Resource
	nameCount, virtualIPCount, publicIPCount int
}

func (p *policy) allocateName(kind string) string {
	p.nameCount++
	return fmt.Sprintf("%s-%d", kind, p.nameCount)
}

// listActive returns the active resources that deletionType deletes. A nil ancestor selects all.
func (p *policy) listActive(deletionType string, ancestor *oracle.Resource) []*oracle.Resource {
	return filterItems(p.resources, func(x *oracle.Resource) bool {
		return x.Deletion.Type == deletionType && x.IsActive() && (ancestor == nil || x.BelongsTo(ancestor))
	})
}

// A creation collects the operations of a transaction that creates resources.
type creation struct {
	policy     *policy
	operations []client.Operation
	resources  []*oracle.Resource
	flows      []*flow
}

func (c *creation) addResource(operation, deletion client.Operation, parents ...*oracle.Resource) *oracle.Resource {
	if len(parents) > 0 {
		operation.Tenant = parents[0].Deletion.Tenant
	}
	deletion.Tenant = operation.Tenant
	x := &oracle.Resource{Deletion: deletion, Parents: parents}
	c.operations, c.resources = append(c.operations, operation), append(c.resources, x)
	return x
}

func (c *creation) addTenant(kind string) *oracle.Resource {
	operation := client.Operation{Type: client.OperationTenantCreate, Tenant: c.policy.allocateName(kind)}
	return c.addResource(operation, client.Operation{Type: client.OperationTenantDelete})
}

// addNetwork adds a network with one port on each of hostNames.
func (c *creation) addNetwork(tenant *oracle.Resource, hostNames ...string) (network *oracle.Resource, ports []*oracle.Resource) {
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

func (c *creation) addRule(network *oracle.Resource, protocol string) *oracle.Resource {
	name := c.policy.allocateName("rule")
	rule := buildAllowRule(name, network.Deletion.Name, protocol, 1000+c.policy.nameCount)
	x := c.addResource(client.Operation{Type: client.OperationRulePut, Rule: &rule},
		client.Operation{Type: client.OperationRuleDelete, Name: name}, network)
	x.Rule = rule
	return x
}

// addOutsideRule adds a rule that also admits addresses which no port has.
func (c *creation) addOutsideRule(network *oracle.Resource) *oracle.Resource {
	rule := c.addRule(network, client.ProtocolUDP)
	rule.Rule.RemoteCIDR = "0.0.0.0/0"
	c.operations[len(c.operations)-1].Rule.RemoteCIDR = rule.Rule.RemoteCIDR
	return rule
}

// addRing adds a rule, and a flow from each port to the next.
func (c *creation) addRing(network *oracle.Resource, ports []*oracle.Resource) {
	rule := c.addRule(network, client.ProtocolUDP)
	for index, source := range ports {
		if destination := ports[(index+1)%len(ports)]; destination != source {
			c.flows = append(c.flows, &flow{Flow: oracle.Flow{Source: source, Destination: destination, Rule: rule}})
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
		if err == nil && x.Deletion.Type == client.OperationPortDelete {
			err = r.callWithTimeout(requestTimeout, func(ctx context.Context) (err error) {
				x.Port, err = saved.replica.Client.GetPort(ctx, x.Deletion.Tenant, x.Deletion.Name)
				return err
			})
		}
		x.CreatedStep = r.stepIndex
	}
	return err == nil
}

// addToPolicy commits c, and makes its resources the subject of later changes and probes.
func (r *run) addToPolicy(c *creation) (isAdded bool) {
	if isAdded = r.commitCreation(c); isAdded {
		r.policy.resources = append(r.policy.resources, c.resources...)
		r.prober.addFlows(c.flows...)
	}
	return isAdded
}
