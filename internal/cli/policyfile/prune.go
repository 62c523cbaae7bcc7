package policyfile

import (
	"cmp"
	"strings"

	"norvale.example/fabric/client"
)

// checkPrunedNetworksUnused rejects a policy that uses a network that pruning would delete. Deleting the
// network would otherwise silently delete rules and peerings that the policy lists.
func (p *tenantPlanner) checkPrunedNetworksUnused() (err error) {
	checkNetwork := func(origin source, fieldName, network string) {
		if p.Options.Prune && p.desired.networks.isPruned(network) {
			err = cmp.Or(err, origin.newError(fieldName, "network %q is not listed in networks, so pruning would delete it", network))
		}
	}
	for _, port := range p.desired.ports.items {
		checkNetwork(port.source, "network", port.resource.Network)
	}
	for _, rule := range p.desired.rules.items {
		checkNetwork(rule.source, "network", rule.resource.Network)
	}
	for _, peering := range p.desired.peerings.items {
		for _, side := range []string{peering.resource.A, peering.resource.B} {
			if network, isOwned := strings.CutPrefix(side, p.desired.Tenant+"/"); isOwned {
				checkNetwork(peering.source, "", network)
			}
		}
	}
	return err
}

func (p *tenantPlanner) pruneNetworkContents() {
	for _, rule := range p.current.Rules {
		if p.desired.rules.isPruned(rule.Name) {
			p.addDeletion("rule", rule.Name, client.Operation{Type: client.OperationRuleDelete, Name: rule.Name, ExpectedVersion: &rule.Version})
		}
	}
	for _, port := range p.current.Ports {
		if p.desired.ports.isPruned(port.Name) {
			p.addDeletion("port", port.Name, client.Operation{Type: client.OperationPortDelete, Name: port.Name, ExpectedVersion: &port.Version})
		}
	}
	for _, peering := range p.current.Peerings {
		sides := peering
		if name := p.normalizePeering(&sides); p.desired.peerings.isPruned(name) && !isIncomingRequest(p.desired.Tenant, peering) {
			p.addDeletion("peering", name, client.Operation{Type: client.OperationPeeringDelete, A: sides.A, B: sides.B, ExpectedVersion: &peering.Version})
		}
	}
}

func (p *tenantPlanner) pruneNetworks() {
	for _, network := range p.current.Networks {
		if p.desired.networks.isPruned(network.Name) {
			p.addDeletion("network", network.Name, client.Operation{Type: client.OperationNetworkDelete, Name: network.Name, ExpectedVersion: &network.Version})
		}
	}
}

func (p *tenantPlanner) addDeletion(kind, name string, operation client.Operation) {
	p.addChange(ActionDelete, kind, name, nil)
	p.addOperation(source{}, operation)
}
