package client

import "slices"

// BarrierOrderingKey is the ordering key of a transaction that must follow all earlier ones. Every refusal blocks it.
const BarrierOrderingKey = "/barrier"

// ListOrderingKeys returns the sorted keys of a transaction. In a batch or a Queue, it never passes a refused transaction with which
// it shares a key. A key is the name of a tenant, or else starts with a slash.
func ListOrderingKeys(operations []Operation) []string {
	const providerKey, hostPrefix, tokenPrefix = "/provider", "/host/", "/token/"
	keys := make([]string, 0, len(operations))
	for index := range operations {
		switch operation := &operations[index]; {
		case operation.Tenant != "":
			keys = append(keys, operation.Tenant)
		case operation.Token != nil && operation.Token.Tenant != "":
			keys = append(keys, operation.Token.Tenant, tokenPrefix+operation.Token.Name)
		case operation.Token != nil:
			keys = append(keys, providerKey, tokenPrefix+operation.Token.Name)
		case operation.Type == OperationTokenDelete:
			keys = append(keys, providerKey, tokenPrefix+operation.Name)
		case operation.Type == OperationHostFence: // It waits only for the changes of its own host.
			keys = append(keys, hostPrefix+operation.Name)
		case operation.Type == OperationHostDecommission, operation.IsRestoreRelease():
			keys = append(keys, providerKey, hostPrefix+operation.Name, BarrierOrderingKey)
		default:
			keys = append(keys, providerKey, hostPrefix+operation.Name)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
