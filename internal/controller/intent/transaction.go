package intent

import (
	"cmp"
	"slices"
)

// MaxOperationCount is the largest number of operations in one transaction.
const MaxOperationCount = 100_000

// A Change lists what one version wrote. All its lists are sorted by id and have no duplicates.
type Change struct {
	Version  uint64
	Networks []NetworkChange
	HostIDs  []uint64 // Hosts that were created, updated, fenced, unfenced or decommissioned.
}

// A NetworkChange lists the records of one network that a version created, updated or deleted, and the net
// change of the network's span.
type NetworkChange struct {
	NetworkID uint64
	// Affected is false if only the span changed, through a port in a peered network. Then the version does not
	// affect the hosts that stay in the span.
	Affected                   bool
	PortIDs, RuleIDs, PeerIDs  []uint64
	JoinedHostIDs, LeftHostIDs []uint64
}

// A transaction writes records directly into the state and keeps an undo log. Versions of tenants, span
// intervals and the history change only in commit, which cannot fail.
type transaction struct {
	*State
	command          *Command
	actor            Actor
	version          uint64
	previousMetadata metadata
	undoLog          []func()

	operationIndex int
	tenant         *tenantIndex // Of the current operation; nil if it has none.

	networkChanges       []NetworkChange
	networkChangeIndexes map[uint64]int
	writtenHostIDs       []uint64
	writtenTenantIDs     []uint64
	writtenRules         []writtenRule
	summaries            []operationSummary
	summaryTenantIDs     []uint64
}

func (s *State) beginTransaction(command *Command) *transaction {
	return &transaction{
		State: s, command: command, version: s.Version() + 1, previousMetadata: s.metadata,
		networkChangeIndexes: map[uint64]int{},
	}
}

func (t *transaction) execute() *Error {
	var err *Error
	if t.actor, err = t.resolveActor(t.command.Actor); err != nil {
		return err
	}
	operations := t.command.Operations
	if count := len(operations); count == 0 || count > MaxOperationCount {
		return newError(CodeInvalid, "operations", "the transaction has %d operations, expected 1 to %d", count, MaxOperationCount)
	}
	previousUsage := t.getActorUsage()
	for t.operationIndex = range operations {
		if err := t.executeOperation(&operations[t.operationIndex]); err != nil {
			err.OperationIndex = t.operationIndex
			return err
		}
	}
	// Only the final state is ever installed, so intermediate states may exceed a quota or have conflicts.
	if err := t.checkQuota(previousUsage); err != nil {
		return err
	}
	return t.checkRuleConflicts()
}

// writeRecord calls one of the replace methods of State and logs its inverse.
func writeRecord[R any](t *transaction, replace func(s *State, previous, next *R), previous, next *R) {
	replace(t.State, previous, next)
	t.undoLog = append(t.undoLog, func() { replace(t.State, next, previous) })
}

func (t *transaction) allocateID() uint64 {
	t.metadata.LastID++
	return t.metadata.LastID
}

// getNetworkChange returns a pointer that is valid until its next call.
func (t *transaction) getNetworkChange(networkID uint64) *NetworkChange {
	index, exists := t.networkChangeIndexes[networkID]
	if !exists {
		index = len(t.networkChanges)
		t.networkChangeIndexes[networkID] = index
		t.networkChanges = append(t.networkChanges, NetworkChange{NetworkID: networkID})
	}
	return &t.networkChanges[index]
}

// markNetworkAffected makes the version affect the whole span of the network.
func (t *transaction) markNetworkAffected(networkID uint64) *NetworkChange {
	change := t.getNetworkChange(networkID)
	change.Affected = true
	return change
}

func (t *transaction) addSummary(tenant *tenantIndex, summary operationSummary) {
	if tenant != nil {
		summary.tenantID, summary.tenantName = tenant.ID, tenant.Name
		t.summaryTenantIDs = append(t.summaryTenantIDs, tenant.ID)
	}
	if len(t.summaries) < maxSummaryCount {
		t.summaries = append(t.summaries, summary)
	}
}

func (t *transaction) rollBack() {
	for _, undo := range slices.Backward(t.undoLog) {
		undo()
	}
	t.metadata = t.previousMetadata
	t.changedSpanKeys = nil
}

func (t *transaction) commit() *Change {
	t.metadata.Version = t.version
	for _, tenantID := range sortUnique(t.writtenTenantIDs) {
		if tenant := t.tenantsByID[tenantID]; tenant != nil {
			next := *tenant.Tenant
			next.Version = t.version
			t.replaceTenant(tenant.Tenant, &next)
		}
	}
	t.commitSpans()

	slices.SortFunc(t.networkChanges, func(a, b NetworkChange) int { return cmp.Compare(a.NetworkID, b.NetworkID) })
	var affectedNetworkIDs []uint64
	for index := range t.networkChanges {
		change := &t.networkChanges[index]
		for _, ids := range []*[]uint64{&change.PortIDs, &change.RuleIDs, &change.PeerIDs, &change.JoinedHostIDs, &change.LeftHostIDs} {
			*ids = sortUnique(*ids)
		}
		if change.Affected {
			affectedNetworkIDs = append(affectedNetworkIDs, change.NetworkID)
		}
	}
	t.history.appendEntry(&historyEntry{
		version: t.version, time: t.command.Time, actor: t.actor,
		tenantIDs: sortUnique(t.summaryTenantIDs), networkIDs: affectedNetworkIDs,
		operationCount: len(t.command.Operations), summaries: t.summaries,
	})
	return &Change{Version: t.version, Networks: t.networkChanges, HostIDs: sortUnique(t.writtenHostIDs)}
}

func (t *transaction) commitSpans() {
	for _, key := range t.changedSpanKeys {
		network := t.networksByID[key.networkID]
		isMember := network != nil && network.spanCounts[key.hostID] > 0
		if !t.spans.setMembership(key, isMember, t.version) {
			continue
		}
		if change := t.getNetworkChange(key.networkID); isMember {
			change.JoinedHostIDs = append(change.JoinedHostIDs, key.hostID)
		} else {
			change.LeftHostIDs = append(change.LeftHostIDs, key.hostID)
		}
	}
	t.changedSpanKeys = nil
}

// listAffectedHosts must run before commit, while the intervals still hold the old spans and the
// reference counts already hold the new ones.
func (t *transaction) listAffectedHosts() []string {
	hostIDs := map[uint64]struct{}{}
	for _, change := range t.networkChanges {
		for hostID := range t.SpanHosts(change.NetworkID) {
			hostIDs[hostID] = struct{}{}
		}
		if network := t.networksByID[change.NetworkID]; network != nil {
			for hostID := range network.spanCounts {
				hostIDs[hostID] = struct{}{}
			}
		}
	}
	names := []string{}
	for hostID := range hostIDs {
		if host := t.hostsByID[hostID]; host != nil {
			names = append(names, host.Name)
		}
	}
	slices.Sort(names)
	return names
}

func sortUnique(ids []uint64) []uint64 {
	slices.Sort(ids)
	return slices.Compact(ids)
}
