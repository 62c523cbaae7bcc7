package intent

import (
	"math"
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
)

const (
	// pendingVersion stands for the version of a transaction in its prepared records, and in its history of values.
	pendingVersion = math.MaxUint64
	// minLargeWriteCount writes occupy the applier for about half a millisecond.
	minLargeWriteCount = 128
	// listItemsPerWrite groups or addresses cost about as much as one write.
	listItemsPerWrite = 8
	// An operation on a peering also writes the other side and two spans.
	extraWritesPerPeering = 3
)

// A preparation is the outcome of a transaction on a fork. It is only a cache: Apply has the same result without it.
type preparation struct {
	fork        *State
	rejection   *Error
	transaction *transaction // It awaits publishVersion, unless rejection is set.
}

// A RuleCounter returns the result of State.CountRules.
type RuleCounter func(actor Actor, tenant, network string) int

// ListLargeTransactions returns the transactions of a log entry that are worth a fork. In a batch that is at most the first
// transaction of each tenant, because it outdates the preparation of any later one.
func (c *Command) ListLargeTransactions(countRules RuleCounter) (transactions []*Command) {
	if isLargeTransaction(c.Actor, c.Operations, countRules) {
		return []*Command{c}
	}
	isLarge := func(transaction BatchTransaction) bool {
		return isLargeTransaction(c.Actor, transaction.Operations, countRules)
	}
	if c.Batch == nil || !slices.ContainsFunc(c.Batch.Transactions, isLarge) {
		return nil
	}
	hasTransaction := map[string]bool{} // By tenant name.
	for index := range c.Batch.Transactions {
		transaction := &c.Batch.Transactions[index]
		if len(transaction.Operations) == 0 || hasTransaction[transaction.Operations[0].Tenant] {
			continue
		}
		hasTransaction[transaction.Operations[0].Tenant] = true
		if isLarge(*transaction) {
			transaction.command = transaction.getCommand(c, new(Command))
			transactions = append(transactions, transaction.command)
		}
		if c.Actor.IsTenant() { // All its transactions fork its own tenant, whichever they name.
			break
		}
	}
	return transactions
}

func isLargeTransaction(actor Actor, operations []apitypes.Operation, countRules RuleCounter) bool {
	count := len(operations)
	for index := 0; index < len(operations) && count < minLargeWriteCount; index++ {
		operation := &operations[index]
		count += countListItems(operation) / listItemsPerWrite
		if operation.A != "" {
			count += extraWritesPerPeering
		}
		if operation.Type == apitypes.OperationTenantSuspend || operation.Type == apitypes.OperationTenantResume {
			return true // It compiles every port of the tenant.
		}
		if operation.Type == apitypes.OperationNetworkDelete {
			count += countRules(actor, operation.Tenant, operation.Name)
		}
	}
	return count >= minLargeWriteCount
}

// IsPreparable reports whether a replica will try to execute the transaction on a fork.
func (s *State) IsPreparable(actor Actor, operations []apitypes.Operation) bool {
	return isLargeTransaction(actor, operations, s.CountRules) &&
		s.findOnlyTenant(&Command{Actor: actor, Operations: operations}) != nil
}

// CountRules returns the number of rules in a network, or 0 if actor can read no such network.
func (s *State) CountRules(actor Actor, tenantName, networkName string) int {
	actor, _ = s.resolveActor(actor) // An unknown token has no role, and can read no tenant.
	if tenant, err := s.resolveTenant(actor, tenantName); err == nil {
		if network, exists := tenant.networks.Get(networkName); exists {
			return network.rules.Len()
		}
	}
	return 0
}

// Prepare executes command on s, which must be a new result of ForkForTransaction, and stores the outcome in command for one
// call of Apply. If it accepts the transaction, it returns the Change that Apply will complete with the version and the spans.
func (s *State) Prepare(command *Command) *Change {
	command.preparation = nil

	t := s.beginTransaction(command)
	t.version = pendingVersion
	rejection := t.execute()
	if s.IsInsufficient() || s.metadata.LastID != t.previousMetadata.LastID {
		return nil
	}
	command.preparation = &preparation{s, rejection, t}
	if rejection != nil {
		return nil
	}
	t.finishWrites()
	if s.IsInsufficient() {
		command.preparation = nil
		return nil
	}
	s.spanLog = s.takeSpanLog()
	t.preparedSpans = s.prepareSpans()
	for _, change := range t.networkChanges {
		s.rebuildConflictIndexes(change.NetworkID)
	}
	return t.change
}

// GetPreparedRejection returns the error of the transaction at the version of its fork, or nil.
func (c *Command) GetPreparedRejection() error {
	if c.preparation == nil || c.preparation.rejection == nil {
		return nil
	}
	return c.preparation.rejection
}

// IsPreparationOutdated reports whether Apply would have to discard what Prepare has stored in command.
func (s *State) IsPreparationOutdated(command *Command) bool {
	p := command.preparation
	return p != nil && (!p.fork.fork.reads.holdsIn(s) || !p.fork.matchesTenant(s.tenantsByID[p.fork.fork.tenant.ID]))
}

// takePreparation returns nil unless command has a valid preparation.
func (s *State) takePreparation(command *Command) *preparation {
	p := command.preparation
	if p == nil || s.IsPreparationOutdated(command) {
		return nil
	}
	command.preparation = nil
	s.addWork(workPerTransaction, 1)
	s.addWork(workPerStep, len(command.Operations))
	return p
}

// moveToState replaces a tenant of s with that of the transaction's fork, as if the transaction had run on s.
func (t *transaction) moveToState(s *State) {
	fork := t.State
	t.State, t.version = s, s.Version()+1
	tenantID := fork.fork.tenant.ID
	previous, next := s.tenantsByID[tenantID], fork.tenantsByID[tenantID]
	fork.copyForeignRequests(previous)
	for _, kind := range recordKinds {
		kind.installVersion(next, t.version)
	}
	t.indexForeignSides(tenantID, -1)
	s.setTenantIndex(next)
	s.tableGrowth += fork.tableGrowth
	s.addCounts(fork, +1)
	s.addCounts(fork.fork.outside, -1)
	for network := range collection.IterateValues(&previous.networks) {
		fork.networksByID[network.ID].inheritConflictIndexes(network)
		delete(s.networksByID, network.ID)
	}
	for id, network := range fork.networksByID {
		s.networksByID[id] = network
	}
	s.addWork(workPerStep, len(t.writes)+2*len(fork.networksByID))
	for _, write := range t.writes {
		write.kind.installWrite(t, write.previous, write.next)
	}
	t.indexForeignSides(tenantID, +1)
	for id, version := range t.awaitedTenantVersions {
		t.awaitedTenantVersions[id] = min(version, t.version)
	}
	s.spanLog = fork.spanLog // It includes what indexForeignSides has logged.
	s.setReservedIDs(tenantID, fork.getReservedIDs(tenantID))
}

// addCounts adds or subtracts the record counts and the table size of other.
func (s *State) addCounts(other *State, sign int) {
	s.tableSize += sign * other.tableSize
	for section, count := range other.recordCounts {
		s.recordCounts[section] += sign * count
	}
}
