package policyfile

import (
	"cmp"

	"norvale.example/fabric/client"
)

var networkKind = &kind[client.Network]{
	name:      "network",
	normalize: normalizeNetwork,
	planWrite: planNetwork,
	planDeletion: func(_ *tenantPlanner, network *client.Network) (*client.Operation, error) {
		return &client.Operation{Type: client.OperationNetworkDelete, Name: network.Name, ExpectedVersion: &network.Version}, nil
	},
	isDeletedLast: true, // After rules have moved out.
}

func normalizeNetwork(_ string, network *client.Network) string {
	network.DNSDomain = client.NormalizeDNSName(network.DNSDomain)
	return network.Name
}

func planNetwork(p *tenantPlanner, c change[client.Network]) error {
	operation := client.Operation{Type: client.OperationNetworkCreate, Network: &c.resource}
	if c.exists {
		operation.Type, operation.ExpectedVersion = client.OperationNetworkUpdate, &c.current.Version
		c.resource.CIDR = cmp.Or(c.resource.CIDR, c.current.CIDR)
	}
	if c.recordDifference(p) {
		p.addOperation(c.source, operation)
	}
	return nil
}
