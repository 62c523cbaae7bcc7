package policyfile

import (
	"cmp"
	"slices"

	"norvale.example/fabric/client"
)

// indexResources returns resources, unchanged, by the name that normalize returns.
func indexResources[Resource any](resources []Resource, normalize func(*Resource) string) map[string]Resource {
	byName := make(map[string]Resource, len(resources))
	for _, resource := range resources {
		byName[normalize(new(resource))] = resource
	}
	return byName
}

func (p *tenantPlanner) planNetworks() {
	networks := indexResources(p.current.Networks, normalizeNetwork)
	for _, desired := range p.desired.networks.items {
		current, exists := networks[desired.name]
		operation := client.Operation{Type: client.OperationNetworkCreate, Network: &desired.resource}
		if exists {
			operation.Type, operation.ExpectedVersion = client.OperationNetworkUpdate, new(current.Version)
			desired.resource.CIDR = cmp.Or(desired.resource.CIDR, current.CIDR)
		}
		normalizeNetwork(&current)
		if p.addDifference(exists, "network", desired.name, compareFields(&current, &desired.resource)) {
			p.addOperation(desired.source, operation)
		}
	}
}

func (p *tenantPlanner) planRules() {
	rules := indexResources(p.current.Rules, normalizeRule)
	for _, desired := range p.desired.rules.items {
		current, exists := rules[desired.name]
		operation := client.Operation{Type: client.OperationRulePut, Rule: &desired.resource, ExpectedVersion: new(current.Version)}
		normalizeRule(&current)
		if p.addDifference(exists, "rule", desired.name, compareFields(&current, &desired.resource)) {
			p.addOperation(desired.source, operation)
		}
	}
}

// planPorts updates existing ports, then creates the ports with a chosen address, then those with an
// allocated address, so that no allocation takes an address that the policy assigns to another port.
func (p *tenantPlanner) planPorts() error {
	ports := indexResources(p.current.Ports, normalizePort)
	var withAddress, withoutAddress []item[client.Port]
	for _, desired := range p.desired.ports.items {
		if current, exists := ports[desired.name]; exists {
			if err := p.planPortUpdate(current, desired.resource, desired.source); err != nil {
				return err
			}
		} else if desired.resource.IP != "" {
			withAddress = append(withAddress, desired)
		} else {
			withoutAddress = append(withoutAddress, desired)
		}
	}
	for _, desired := range append(withAddress, withoutAddress...) {
		p.addChange(ActionCreate, "port", desired.name, compareFields(&client.Port{}, &desired.resource))
		p.addOperation(desired.source, client.Operation{Type: client.OperationPortCreate, Port: &desired.resource})
	}
	return nil
}

// planPortUpdate keeps the host, MAC and IP of the port unless the policy states them.
func (p *tenantPlanner) planPortUpdate(current, desired client.Port, origin source) error {
	if desired.Network != current.Network {
		return origin.newError("network", "port %q is in network %q, which cannot change: delete the port first", current.Name, current.Network)
	}
	expectedVersion := new(current.Version)
	addPortOperation := func(operation client.Operation) {
		operation.Name, operation.ExpectedVersion = current.Name, expectedVersion
		p.addOperation(origin, operation)
		expectedVersion = nil // The first operation changes the version.
	}
	normalizePort(&current)
	desired.Host, desired.MAC, desired.IP = cmp.Or(desired.Host, current.Host), cmp.Or(desired.MAC, current.MAC), cmp.Or(desired.IP, current.IP)
	if !p.addDifference(true, "port", current.Name, compareFields(&current, &desired)) {
		return nil
	}
	addPortOperation(client.Operation{
		Type: client.OperationPortUpdate, MAC: desired.MAC, IP: desired.IP,
		AdditionalIPs: append([]string{}, desired.AdditionalIPs...), Disabled: &desired.Disabled,
	})
	if !slices.Equal(current.Groups, desired.Groups) {
		addPortOperation(client.Operation{Type: client.OperationPortRegroup, Groups: desired.Groups})
	}
	if current.Host != desired.Host {
		addPortOperation(client.Operation{Type: client.OperationPortMove, Host: desired.Host})
	}
	return nil
}

func (p *tenantPlanner) normalizePeering(peering *client.Peering) string {
	return normalizePeering(p.desired.Tenant, peering)
}

func (p *tenantPlanner) validatePeerings() error {
	for _, desired := range p.desired.peerings.items {
		if state := desired.resource.State; state != "" && state != client.PeeringRequested {
			return desired.source.newError("state", "invalid value %q, expected active or requested", state)
		}
		if !isOwnedBy(p.desired.Tenant, desired.resource.A) {
			return desired.source.newError("a", "expected a or b to have the form %s/NETWORK", p.desired.Tenant)
		}
	}
	return nil
}

func (p *tenantPlanner) planPeerings() {
	tenant := p.desired.Tenant
	peerings := indexResources(p.current.Peerings, p.normalizePeering)
	for _, desired := range p.desired.peerings.items {
		// A request accepts the other side's request, if there is one.
		operation := client.Operation{Type: client.OperationPeeringRequest, A: desired.resource.A, B: desired.resource.B}
		current, exists := peerings[desired.name]
		state := client.PeeringRequested
		if desired.resource.State == "" && (p.Options.IsAdministrator || isOwnedBy(tenant, operation.B)) {
			operation.Type, state = client.OperationPeeringCreate, client.PeeringActive
		} else if isIncomingRequest(tenant, current) {
			state = client.PeeringActive
		}
		if current.State != client.PeeringActive && current.State != state {
			p.addDifference(exists, "peering", desired.name, []FieldChange{{"state", current.State, state}})
			p.addOperation(desired.source, operation)
		}
	}
}
