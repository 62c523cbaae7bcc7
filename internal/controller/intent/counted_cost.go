package intent

import "norvale.example/fabric/internal/wire/flowtable"

// The proposer estimates a batch on an earlier state, which a tenant can enlarge meanwhile through another replica. So Apply
// counts what each transaction has done, in record writes, and stops at the limit that the entry states. Unlike Work, the count
// depends on no cache or preparation. It reads neither hosts nor another tenant, which a refusal must not reveal.

// maxCountedBatchCost is the Batch.MaxCost that this release proposes. Any release may change it.
const maxCountedBatchCost = 16 << 10

// The weights of the count are results of Apply.
const (
	// The writes that the size of an operation already shows.
	freeWritesPerOperation = 2
	// A write encodes and indexes the whole record again.
	tableBytesPerWrite = 256
	// A host that joins or leaves a span, or an earlier version that a scope lists.
	elementsPerWrite = 32
	// A network of another tenant whose peers change.
	foreignNetworkCost = 500
)

// countExecutionCost returns the cost of a tenant's operations, whether they were accepted or rejected.
func (t *transaction) countExecutionCost() (cost int) {
	if !t.actor.IsTenant() {
		return 0
	}
	for _, write := range t.writes {
		cost += 1 + write.kind.measureEntry(write.previous)/tableBytesPerWrite
	}
	// The conflict check suspends the rules that name a deleted network.
	if len(t.deletedNetworks) > 0 && len(t.writtenRules) > 0 {
		cost += t.tenantsByID[t.actor.TenantID].rules.Len()
	}
	return max(0, cost-freeWritesPerOperation*len(t.command.Operations))
}

// countCommitCost returns the cost of the spans and scopes of a tenant's accepted transaction. Ports bound the hosts of a span.
func (t *transaction) countCommitCost() (cost int) {
	if !t.actor.IsTenant() {
		return 0
	}
	tenant := t.tenantsByID[t.actor.TenantID]
	for index := range t.networkChanges {
		change := &t.networkChanges[index]
		switch network := t.networksByID[change.NetworkID]; {
		case !change.Affected || network == nil:
		case network.tenant != tenant:
			cost += foreignNetworkCost
		case len(change.selectEntries(flowtable.KindPeer)) > 0:
			cost += network.ports.Len() / elementsPerWrite
		default:
			cost += len(change.selectEntries(flowtable.KindPort)) * network.peers.Len() / elementsPerWrite
		}
	}
	if len(t.awaitedTenantVersions) > 0 {
		cost += t.countNetworkVersions(tenant) / elementsPerWrite
	}
	return cost
}
