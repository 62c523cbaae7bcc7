package intent

import (
	"cmp"
	"slices"
	"strings"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
)

// unknownNetworkPrefix and a port's name stand for the network of a port that an earlier operation may have created.
const unknownNetworkPrefix = "/"

// appendAffectedNetworks appends the networks that operation may affect. It omits the peers of a deleted network, and the former
// network of a rule that an earlier operation has put, for which that operation was counted.
func (e *costEstimator) appendAffectedNetworks(
	names []networkName, tenant *tenantIndex, operation *apitypes.Operation, target operationTarget,
) []networkName {
	addNetwork := func(name string) { names = append(names, networkName{operation.Tenant, name}) }
	switch kind, _, _ := strings.Cut(operation.Type, "_"); {
	case operation.Type == apitypes.OperationPortCreate && operation.Port != nil:
		addNetwork(operation.Port.Network)
		collection.SetMapValue(&e.createdPorts, [2]string{operation.Tenant, operation.Port.Name}, true)
	case kind == "port" || kind == "migration":
		if e.createdPorts[[2]string{operation.Tenant, operation.Name}] {
			addNetwork(unknownNetworkPrefix + operation.Name)
		} else if target.port != nil {
			addNetwork(e.state.networksByID[target.port.NetworkID].Name)
		}
	case kind == "rule":
		if operation.Rule != nil {
			addNetwork(operation.Rule.Network)
		}
		if target.rule != nil {
			addNetwork(e.state.networksByID[target.rule.NetworkID].Name)
		}
	case operation.Type == apitypes.OperationNetworkUpdate && operation.Network != nil:
		addNetwork(operation.Network.Name)
	case kind == "peering" && e.mayBeActivePeering(tenant, operation):
		e.hasActivePeering = true
		for _, qualifiedName := range [...]string{operation.A, operation.B} {
			tenantName, name, _ := strings.Cut(qualifiedName, "/")
			names = append(names, networkName{tenantName, name})
		}
	}
	return names
}

// estimateDeliveries returns impliedCost.deliveryCount for the affected networks of one transaction. It reorders names.
func (e *costEstimator) estimateDeliveries(names []networkName) int {
	slices.SortFunc(names, func(a, b networkName) int {
		return cmp.Or(strings.Compare(a.tenant, b.tenant), strings.Compare(a.network, b.network))
	})
	if names = slices.Compact(names); len(names) < 2 { // The widest network does not count.
		return 0
	}
	totalSize, maxSize := 0, 0
	for _, name := range names {
		size := e.estimateSpanSize(name)
		totalSize, maxSize = totalSize+size, max(maxSize, size)
	}
	return totalSize - maxSize
}

// estimateSpanSize reads neither hosts nor the size of a peer, which a tenant must not learn from a refusal.
func (e *costEstimator) estimateSpanSize(name networkName) int {
	if e.hasActivePeering || strings.HasPrefix(name.network, unknownNetworkPrefix) {
		return wideSpanSize
	}
	portCount := len(e.createdPorts)
	if network, exists := e.findTenant(name.tenant).networks.Get(name.network); exists {
		if network.peers.Len() > 0 {
			return wideSpanSize
		}
		portCount += network.ports.Len()
	}
	return min(portCount, wideSpanSize)
}
