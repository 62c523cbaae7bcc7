package intent

import (
	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
)

// A replica applies a batch without interruption, and charges it only afterwards. So the cost that the size of a batch does not
// show is estimated from the records, and bounded. Apply uses the estimates only for the entries of feature level 3.

// An impliedCost is an upper bound on the cost of transactions beyond that of their own operations.
type impliedCost struct {
	recordCount int // The records that the applier may write or index again. Each takes up to 8 µs.
	segmentSize int // The bytes of the whole segments that a peering or a repeated join sends, and of large ports.
	// deliveryCount sums the spans of a transaction's affected networks, except the widest, which the length of a batch bounds.
	deliveryCount int
}

var (
	maxBatchCost = impliedCost{recordCount: 16 << 10, segmentSize: 32 << 20, deliveryCount: 512 * wideSpanSize}
	// maxLightCost is what one tenant may add to a batch that other tenants have filled.
	maxLightCost = impliedCost{recordCount: 256, segmentSize: 256 << 10, deliveryCount: wideSpanSize}
	// hiddenNetworkCost stands for a network that the actor cannot read, so that a refusal does not reveal its size.
	hiddenNetworkCost = impliedCost{recordCount: hiddenNetworkRecordCount, segmentSize: 8 << 20}
)

const (
	// portsPerRecord hosts that join or leave one span cost as much as a record. Ports bound the hosts, which a tenant must not learn.
	portsPerRecord = 32
	// So does one host that joins or leaves spansPerRecord spans.
	spansPerRecord = 4
	// So do networkVersionsPerRecord networks that addEarlierVersions lists.
	networkVersionsPerRecord = 32
	// wideSpanSize stands for the span of a network that may be on every host.
	wideSpanSize = 2048
)

func (c impliedCost) add(other impliedCost) impliedCost {
	return impliedCost{c.recordCount + other.recordCount, c.segmentSize + other.segmentSize, c.deliveryCount + other.deliveryCount}
}

func (c impliedCost) exceeds(limit impliedCost) bool {
	return c.recordCount > limit.recordCount || c.segmentSize > limit.segmentSize || c.deliveryCount > limit.deliveryCount
}

// A BatchBudget admits the transactions of one batch, in order, before any of them is applied.
type BatchBudget struct {
	costEstimator
	totalCost     impliedCost
	costsByPayer  map[string]impliedCost // It has a key for each payer with an admitted transaction.
	refusedPayers map[string]bool
	// isLevel3Result leaves out the operations of later levels, which an entry of that level can name as an unknown type.
	isLevel3Result bool
}

// NewBatchBudget returns a budget that is valid until s changes.
func (s *State) NewBatchBudget(actor Actor) *BatchBudget {
	budget := &BatchBudget{costEstimator: s.newCostEstimator(actor)}
	budget.hiddenNetworkCost, budget.byTenant = hiddenNetworkCost, map[string]tenantWrites{}
	return budget
}

// AdmitTransaction returns nil, or the refusal of a transaction that belongs into a later batch. It admits the first one with a cost,
// unless that needs a preparation, which only the first transaction of a payer gets.
func (b *BatchBudget) AdmitTransaction(operations []apitypes.Operation) *Error {
	var cost impliedCost
	if !b.skipOrdinaryChange(operations) {
		cost = b.estimateTransaction(operations)
	}
	for index := range operations {
		if descriptor := getDescriptor(&operations[index]); descriptor.level > Level3 && !b.isLevel3Result {
			cost.recordCount += descriptor.estimateCost(b.state, b.actor, &operations[index]) / listItemsPerWrite
		}
	}
	payer := b.state.GetPayer(b.actor, operations)
	previousCost, hasTransaction := b.costsByPayer[payer]
	totalCost, payerCost := b.totalCost.add(cost), previousCost.add(cost)
	isExcessive := cost != (impliedCost{}) && totalCost != cost && totalCost.exceeds(maxBatchCost) && payerCost.exceeds(maxLightCost)
	if isExcessive || b.refusedPayers[payer] || hasTransaction && needsPreparation(operations, cost) {
		collection.SetMapValue(&b.refusedPayers, payer, true)
		return newBatchLimitError()
	}
	b.totalCost = totalCost
	collection.SetMapValue(&b.costsByPayer, payer, payerCost)
	return nil
}

// skipOrdinaryChange reports whether a transaction is one change of a port or rule that has no implied cost, whatever its record
// holds: its tenant is small, and has no peering. Most changes are, and reading their records would delay the applier.
func (b *BatchBudget) skipOrdinaryChange(operations []apitypes.Operation) bool {
	const maxSmallTableSize = 4 << 10
	if b.isLevel3Result || len(operations) != 1 {
		return false
	}
	operation := &operations[0]
	if kind := getDescriptor(operation).kind; kind != portKind && kind != ruleKind {
		return false
	}
	tenant, writes := b.findTenant(operation.Tenant), b.byTenant[operation.Tenant]
	writes.tableSize += getAddedTableSize(operation)
	if tenant.tableSize+writes.tableSize > maxSmallTableSize || tenant.peerings.Len()+writes.peeringCount > 0 ||
		b.state.countNetworkVersions(tenant)+writes.networkCount >= networkVersionsPerRecord {
		return false
	}
	// What later transactions of the batch assume of this one.
	writes.ruleCount, writes.departureCount, writes.mayHaveMovedRule = writes.ruleCount+1, writes.departureCount+1, true
	writes.maxPortItemCount = max(writes.maxPortItemCount, countListItems(operation))
	writes.maxPortSize = max(writes.maxPortSize, getAddedTableSize(operation))
	b.byTenant[operation.Tenant] = writes
	return true
}

// needsPreparation reports whether one transaction indexes more than a whole batch may, including the lists in its operations.
func needsPreparation(operations []apitypes.Operation, cost impliedCost) bool {
	itemCount := 0
	for index := range operations {
		itemCount += countListItems(&operations[index])
	}
	return cost.recordCount+itemCount/listItemsPerWrite > maxBatchCost.recordCount
}

// listLevel3Refusals returns the refusal of each transaction of a batch, or nil. The proposing replica has applied the same budget,
// but to an earlier state, which a tenant can enlarge meanwhile through another replica. Later entries have Batch.MaxCost instead.
func (s *State) listLevel3Refusals(actor Actor, entry *Command) []*Error {
	refusals := make([]*Error, len(entry.Batch.Transactions))
	if s.HasLevel(Level3) && entry.loggedFormatVersion < Level4 && actor.IsTenant() {
		budget := s.NewBatchBudget(actor)
		budget.isLevel3Result = true
		for index := range refusals {
			refusals[index] = budget.AdmitTransaction(entry.Batch.Transactions[index].Operations)
		}
	}
	return refusals
}
