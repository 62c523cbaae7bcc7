package client

import "slices"

// growthKeyPrefix precedes a tenant's name in a key that only the queue uses.
const growthKeyPrefix = "/growth/"

// isPortGrowth reports whether no deletion of a rule or a peering can change what operation does.
func isPortGrowth(operation Operation) bool {
	isGrowth := operation.Type == OperationPortCreate || operation.Type == OperationPortMove || operation.Type == OperationMigrationBegin
	return isGrowth && operation.ExpectedVersion == nil
}

func isPolicyRevocation(operation Operation) bool {
	return operation.Type == OperationRuleDelete || operation.Type == OperationPeeringDelete
}

func matchesAll(operations []Operation, matches func(Operation) bool) bool {
	return !slices.ContainsFunc(operations, func(operation Operation) bool { return !matches(operation) })
}

// listKeys applies QueueOptions.PrioritizeRevocations to the ordering keys: growth blocks another key than its tenant's, which
// everything but a revocation awaits.
func (q *Queue) listKeys(operations []Operation) OrderingKeys {
	keys := ListOrderingKeys(operations)
	if !q.options.PrioritizeRevocations || matchesAll(operations, isPolicyRevocation) {
		return keys
	}
	isGrowth := matchesAll(operations, isPortGrowth)
	for _, key := range slices.Clone(keys.Awaited) {
		if index := slices.Index(keys.Blocked, key); index >= 0 && isGrowth {
			keys.Blocked[index] = growthKeyPrefix + key
		}
		keys.Awaited = append(keys.Awaited, growthKeyPrefix+key)
	}
	return keys
}
