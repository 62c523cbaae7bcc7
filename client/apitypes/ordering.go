package apitypes

import (
	"slices"
	"strings"
)

// An ordering key is the name of a tenant, or else starts with a slash.
const (
	providerKey = "/provider"
	// The creation of a public IP may name any pool, by its address or by omission.
	poolsKey    = "/pools"
	hostPrefix  = "/host/"
	tokenPrefix = "/token/"
	// The creation or deletion of a tenant or a network keeps its order with other tenants' references to that name. Two references
	// commute, and so do a reference and any other change of the owner, so each direction has its own key.
	definitionPrefix = "/definition/"
	referencePrefix  = "/reference/"
)

// BarrierKey is the ordering key that every refusal blocks.
const BarrierKey = "/barrier"

// OrderingKeys order a transaction in a batch or a Queue: it never passes a refused transaction that blocks a key that it awaits.
type OrderingKeys struct {
	Awaited, Blocked []string // Sorted.
}

// ListOrderingKeys returns the keys of a transaction.
func ListOrderingKeys(operations []Operation) OrderingKeys {
	keys := OrderingKeys{Blocked: []string{BarrierKey}}
	for index := range operations {
		keys.addWrites(&operations[index])
		keys.addReferences(&operations[index])
	}
	slices.Sort(keys.Awaited)
	slices.Sort(keys.Blocked)
	return OrderingKeys{slices.Compact(keys.Awaited), slices.Compact(keys.Blocked)}
}

func (k *OrderingKeys) addPair(awaited, blocked string) {
	k.Awaited, k.Blocked = append(k.Awaited, awaited), append(k.Blocked, blocked)
}

func (k *OrderingKeys) addExclusive(keys ...string) {
	k.Awaited, k.Blocked = append(k.Awaited, keys...), append(k.Blocked, keys...)
}

func (k *OrderingKeys) addWrites(operation *Operation) {
	switch {
	case operation.Tenant != "":
		k.addExclusive(operation.Tenant)
		if name := getDefinedName(operation); name != "" {
			k.addPair(referencePrefix+name, definitionPrefix+name)
		}
	case operation.Token != nil && operation.Token.Tenant != "":
		k.addExclusive(operation.Token.Tenant, tokenPrefix+operation.Token.Name)
	case operation.Token != nil:
		k.addExclusive(providerKey, tokenPrefix+operation.Token.Name)
	case operation.Type == OperationTokenDelete:
		k.addExclusive(providerKey, tokenPrefix+operation.Name)
	case operation.Type == OperationAddressPoolCreate, operation.Type == OperationAddressPoolDelete:
		k.addExclusive(providerKey, poolsKey)
	case operation.Type == OperationHostFence: // It waits only for the changes of its own host.
		k.addExclusive(hostPrefix + operation.Name)
	case operation.Type == OperationHostDecommission, operation.IsRestoreRelease():
		k.addExclusive(providerKey, hostPrefix+operation.Name, BarrierKey)
	default:
		k.addExclusive(providerKey, hostPrefix+operation.Name)
	}
}

// getDefinedName returns the "tenant" or "tenant/network" that operation creates or deletes, or "".
func getDefinedName(operation *Operation) string {
	switch {
	case operation.Type == OperationTenantCreate, operation.Type == OperationTenantDelete:
		return operation.Tenant
	case operation.Type == OperationNetworkCreate && operation.Network != nil:
		return operation.Tenant + "/" + operation.Network.Name
	case operation.Type == OperationNetworkDelete:
		return operation.Tenant + "/" + operation.Name
	default:
		return ""
	}
}

func (k *OrderingKeys) addReferences(operation *Operation) {
	k.addHostReference(operation.Host)
	for _, name := range operation.Hosts {
		k.addHostReference(name)
	}
	if operation.Port != nil {
		k.addHostReference(operation.Port.Host)
	}
	if operation.Token != nil {
		k.addHostReference(operation.Token.Host)
	}
	if operation.PublicIP != nil {
		k.Awaited = append(k.Awaited, poolsKey)
	}
	k.addNetworkReference(operation.Tenant, operation.A, operation.B)
	if operation.Rule != nil {
		k.addNetworkReference(operation.Tenant, operation.Tenant+"/"+operation.Rule.Network, operation.RemoteNetworkName)
	}
}

// addHostReference blocks no key, because only host_decommission frees the name, and that awaits BarrierKey.
func (k *OrderingKeys) addHostReference(name string) {
	if name != "" {
		k.Awaited = append(k.Awaited, hostPrefix+name)
	}
}

// addNetworkReference ignores a remoteNetwork that is empty or belongs to tenant.
func (k *OrderingKeys) addNetworkReference(tenant, localNetwork, remoteNetwork string) {
	if owner, _, isQualified := strings.Cut(remoteNetwork, "/"); isQualified && owner != tenant {
		k.addPair(definitionPrefix+owner, referencePrefix+owner)
		k.addPair(definitionPrefix+remoteNetwork, referencePrefix+remoteNetwork)
		k.addExclusive(getPeeringKey(localNetwork, remoteNetwork))
	}
}

func getPeeringKey(a, b string) string { return "/peering/" + min(a, b) + "/" + max(a, b) }
