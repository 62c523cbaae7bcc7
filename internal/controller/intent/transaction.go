package intent

import (
	"cmp"
	"slices"
	"sort"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

// MaxOperationCount is the largest number of operations in one transaction.
const MaxOperationCount = 100_000

// A Change lists what one version wrote. All its lists are sorted by id and have no duplicates.
type Change struct {
	Version        uint64
	Networks       []NetworkChange
	HostIDs        []uint64        // Hosts that were created, updated, fenced, unfenced or decommissioned.
	writtenRecords []writtenRecord // A deleted one is a nil pointer.
	// AwaitsOtherHosts is true if the version requires a recent version of hosts that neither version affects.
	AwaitsOtherHosts bool
	// HasEarlierScope is false if the version awaits only the spans of the affected Networks. See State.ReadLastScope.
	HasEarlierScope bool
	// Compiled is for the compiler, which may set it between Prepare and Apply.
	Compiled any
}

type writtenRecord struct {
	id     uint64
	record any
}

// FindWrittenRecord returns nil unless the version created or updated a record of type R with id.
func FindWrittenRecord[R any](change *Change, id uint64) (record *R) {
	index, exists := slices.BinarySearchFunc(change.writtenRecords, id, func(written writtenRecord, id uint64) int { return cmp.Compare(written.id, id) })
	if exists {
		record, _ = change.writtenRecords[index].record.(*R)
	}
	return record
}

// A NetworkChange is the effect of a version on the segment and the span of one network.
type NetworkChange struct {
	NetworkID uint64
	// Affected is false if only the span changed, through a port in a peered network. Then the version does not
	// affect the hosts that stay in the span.
	Affected bool
	// Entries lists, by kind and id, the entries of the segment that may have changed, apart from that of the network.
	Entries                    []flowtable.Key
	JoinedHostIDs, LeftHostIDs []uint64
}

// selectEntries requires that the entries are sorted.
func (c *NetworkChange) selectEntries(kind flowtable.Kind) []flowtable.Key {
	start := sort.Search(len(c.Entries), func(index int) bool { return c.Entries[index].Kind >= kind })
	return c.Entries[start:sort.Search(len(c.Entries), func(index int) bool { return c.Entries[index].Kind > kind })]
}

// sortEntries sorts keys in place, and removes duplicates.
func sortEntries(keys []flowtable.Key) []flowtable.Key {
	slices.SortFunc(keys, func(a, b flowtable.Key) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ID, b.ID)) })
	return slices.Compact(keys)
}

// A transaction writes records directly into the state and keeps an undo log. Versions of tenants, span
// intervals and the history change only in publishVersion, which cannot fail.
type transaction struct {
	*State
	command             *Command
	actor               Actor
	version             uint64
	previousMetadata    metadata
	writes              []recordWrite // The undo log.
	previousReservedIDs map[uint64]idRange

	executionCost int // Set by execute.

	operationIndex int
	tenant         *tenantIndex // Of the current operation; nil if it has none.

	networkChanges       []NetworkChange
	networkChangeIndexes map[uint64]int // Of all but the first.
	writtenHostIDs       []uint64
	resumedHostIDs       []uint64 // See resumeFormerID.
	writtenTenantIDs     []uint64
	mappedTenantIDs      map[uint64]bool // Those whose operations changed the gateways' table.
	notifiedTenantIDs    []uint64
	writtenRules         []writtenRule
	suspendedRules       []*Rule                   // Removed from a conflictIndex until the conflict check ends.
	oldestRules          map[networkBucket][]*Rule // See listOldestRules.
	summaries            []history.Summary
	deferredChecks       []deferredCheck
	namedAddresses       map[networkName]namedAddresses // Built on first use.
	heldAddresses        []heldAddress
	deletedNetworks      map[uint64]*networkIndex
	orphanedNetworks     []*networkIndex // The deleted networks that may still have rules.

	// These determine the earlier versions that the version awaits.
	departedHostIDs       []uint64
	departureVersion      uint64
	awaitedTenantVersions map[uint64]uint64

	// The results of finishWrites.
	change        *Change
	encodedValues []byte
	recordHash    uint64

	preparedSpans *preparedSpans // Nil unless a fork has executed the transaction.

	buffers transactionBuffers
}

// transactionBuffers is the initial storage of a transaction's lists, which is enough for a usual change. Nothing that
// outlives the transaction may refer to it.
type transactionBuffers struct {
	writes                                                [1]recordWrite
	summaries                                             [1]history.Summary
	writtenRules                                          [1]writtenRule
	writtenTenantIDs, departedHostIDs, affectedNetworkIDs [2]uint64
	bindings, references                                  [2]span.CountChange
	scopes                                                [1]history.TenantScope
	scope                                                 storedpb.Scope
	scopeNetworkIDs                                       [2]uint64
	entry                                                 history.EntryBuilder
	names                                                 nameEncoder
	values, encodedValues                                 [256]byte
}

// A deferredCheck is an error in an intermediate state, which a later operation may resolve.
type deferredCheck struct {
	operationIndex int
	isResolved     func() bool
	newError       func() *Error
}

func (s *State) beginTransaction(command *Command) *transaction {
	s.addWork(workPerTransaction, 1)
	s.addWork(workPerCommandByte, len(command.encodedBody))
	s.addWork(workPerOperation, len(command.Operations))
	if s.reusedTransaction == nil {
		s.reusedTransaction = new(transaction)
	}
	t := s.reusedTransaction
	t.State, t.command, t.version, t.previousMetadata = s, command, s.Version()+1, s.metadata
	t.writes, t.summaries, t.writtenRules = t.buffers.writes[:0], t.buffers.summaries[:0], t.buffers.writtenRules[:0]
	t.writtenTenantIDs, t.departedHostIDs = t.buffers.writtenTenantIDs[:0], t.buffers.departedHostIDs[:0]
	t.spanLog.bindings = t.buffers.bindings[:0]
	return t
}

// release ends a commit or a rollback.
func (t *transaction) release() { *t = transaction{} }

func (t *transaction) execute() *Error {
	rejection := t.executeAndCheck()
	t.executionCost = t.countExecutionCost()
	return rejection
}

func (t *transaction) executeAndCheck() *Error {
	actor, err := t.resolveActor(t.command.Actor)
	if err != nil {
		return err
	}
	t.actor = actor
	operations := t.command.Operations
	if count := len(operations); count == 0 || count > MaxOperationCount {
		return syntax.NewError(CodeInvalid, "operations", "the transaction has %d operations, expected 1 to %d", count, MaxOperationCount)
	}
	if err := t.checkPredictedQuota(); err != nil {
		return err
	}
	previousUsage := t.getActorUsage()
	if err := t.executeOperations(); err != nil {
		return err
	}
	// Only the final state is ever installed, so intermediate states may exceed a quota or have conflicts.
	for _, check := range t.deferredChecks {
		if !check.isResolved() {
			err := check.newError()
			err.OperationIndex = check.operationIndex
			return err
		}
	}
	if err := t.checkQuota(previousUsage); err != nil {
		return err
	}
	if err := t.checkHostTableSizes(); err != nil {
		return err
	}
	return t.checkRuleConflicts()
}

func (t *transaction) executeOperations() *Error {
	defer t.releaseHeldAddresses()
	t.writes, t.summaries = slices.Grow(t.writes, len(t.command.Operations)), slices.Grow(t.summaries, len(t.command.Operations))
	for index := range t.command.Operations {
		t.operationIndex = index
		if err := t.executeOperation(&t.command.Operations[index]); err != nil {
			err = cmp.Or(t.findPreconditionError(&t.command.Operations[index], err), err)
			err.OperationIndex = index
			return err
		}
	}
	return nil
}

// rejectUnlessResolved rejects the current operation unless isResolved holds in the transaction's final state.
func (t *transaction) rejectUnlessResolved(isResolved func() bool, newError func() *Error) *Error {
	if !t.judgesFinalState() {
		return newError()
	}
	t.deferredChecks = append(t.deferredChecks, deferredCheck{t.operationIndex, isResolved, newError})
	return nil
}

// getNetworkChange returns a pointer that is valid until its next call.
func (t *transaction) getNetworkChange(networkID uint64) *NetworkChange {
	index, exists := t.networkChangeIndexes[networkID]
	if !exists && (len(t.networkChanges) == 0 || t.networkChanges[0].NetworkID != networkID) {
		index = len(t.networkChanges)
		if index > 0 {
			collection.SetMapValue(&t.networkChangeIndexes, networkID, index)
		}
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

// markEntryChanged schedules the compilation or the deletion of an entry.
func (t *transaction) markEntryChanged(networkID uint64, kind flowtable.Kind, id uint64) {
	change := t.markNetworkAffected(networkID)
	change.Entries = append(change.Entries, flowtable.Key{Kind: kind, ID: id})
}

func (t *transaction) addSummary(tenant *tenantIndex, summary history.Summary) {
	if tenant != nil {
		summary.TenantID, summary.TenantName = tenant.ID, tenant.Name
	}
	t.summaries = append(t.summaries, summary)
}

func (t *transaction) rollBack() {
	defer t.release()
	t.restoreNetworkIndexes()
	for _, write := range slices.Backward(t.writes) {
		write.kind.undoWrite(t.State, write.previous, write.next)
	}
	t.metadata = t.previousMetadata
	for tenantID, ids := range t.previousReservedIDs {
		t.setReservedIDs(tenantID, ids)
	}
	t.spanLog = spanLog{}
}

// finishWrites is the part of a commit that a fork can do.
func (t *transaction) finishWrites() {
	t.deleteOrphanedRules()
	t.writtenTenantIDs, t.writtenHostIDs = collection.SortUnique(t.writtenTenantIDs), collection.SortUnique(t.writtenHostIDs)
	t.mergeWrites()
	for index := range t.networkChanges {
		change := &t.networkChanges[index]
		change.Entries = sortEntries(change.Entries)
		t.addWork(workPerEntry, 1+len(change.Entries))
	}
	if t.HasLevel(Level2) {
		t.encodedValues = record.AppendMessage(t.buffers.encodedValues[:0], t.encodeValues())
		t.recordHash = t.hashRecords()
		t.encodedValues = t.appendRecordNames(t.encodedValues)
		t.buffers.entry = history.EntryBuilder{}
		t.buffers.entry.AddSummaries(t.summaries)
	}
	t.change = &Change{
		Version: t.version, Networks: t.networkChanges, HostIDs: t.writtenHostIDs, writtenRecords: t.listWrittenRecords(),
		AwaitsOtherHosts: t.departureVersion != 0,
	}
}

// publishVersion is the rest of a commit.
func (t *transaction) publishVersion() *Change {
	defer t.release()
	if t.previousMetadata.FeatureLevel < Level2 && t.HasLevel(Level2) {
		t.leaveLevel1()
	}
	if t.previousMetadata.FeatureLevel < Level4 && t.HasLevel(Level4) { // The hash covers the time of every earlier version.
		t.RandomizeIDs(uint64(t.hashChain.GetLastHash()))
		t.scopeHistory.AdoptWindow(&t.history)
	}
	t.metadata.Version = t.version
	for _, write := range t.writes {
		write.kind.logCommittedWrite(t.State, write.previous, write.next)
	}
	for _, hostID := range t.resumedHostIDs {
		t.awaitRestoreOnHost(hostID)
	}
	t.updateTenants(t.writtenTenantIDs, func(tenant *Tenant) { tenant.Version = t.version })
	t.updateTenants(collection.SortUnique(t.notifiedTenantIDs), func(tenant *Tenant) { tenant.NotifiedVersion = t.zeroAtLevel1(t.version) })
	t.countedCost += t.countCommitCost()
	t.updateSpans()
	slices.SortFunc(t.networkChanges, func(a, b NetworkChange) int { return cmp.Compare(a.NetworkID, b.NetworkID) })
	affectedNetworkIDs := t.buffers.affectedNetworkIDs[:0]
	for index := range t.networkChanges {
		if change := &t.networkChanges[index]; change.Affected {
			affectedNetworkIDs = append(affectedNetworkIDs, change.NetworkID)
		}
	}
	t.commitHistory(affectedNetworkIDs)
	t.change.Version, t.change.Networks = t.version, t.networkChanges
	t.appendVersionHash()
	return t.change
}

// listWrittenRecords requires mergeWrites.
func (t *transaction) listWrittenRecords() []writtenRecord {
	return collection.MapSlice(t.writes, func(write recordWrite) writtenRecord { return writtenRecord{write.id, write.next} })
}

// mergeWrites replaces the undo log with the net write of each record, in id order.
func (t *transaction) mergeWrites() {
	if len(t.writes) < 2 {
		return
	}
	merged, indexes := t.writes[:0], map[uint64]int{}
	for _, write := range t.writes {
		if index, exists := indexes[write.id]; exists {
			write.previous = merged[index].previous
			merged[index] = write
		} else {
			indexes[write.id] = len(merged)
			merged = append(merged, write)
		}
	}
	slices.SortFunc(merged, func(a, b recordWrite) int { return cmp.Compare(a.id, b.id) })
	t.writes = merged
}

// updateTenants edits a copy of each listed tenant that still exists, and drops the reserved ids of the others.
func (s *State) updateTenants(tenantIDs []uint64, edit func(*Tenant)) {
	for _, tenantID := range tenantIDs {
		if tenant := s.tenantsByID[tenantID]; tenant != nil {
			next := *tenant.Tenant
			edit(&next)
			tenantKind.logCommittedWrite(s, tenant.Tenant, &next)
			tenant.Tenant = &next
		} else {
			s.reservedIDs.Delete(tenantID)
		}
	}
}

func (t *transaction) commitHistory(affectedNetworkIDs []uint64) {
	entry := history.Entry{
		Version: t.version, Time: t.command.Time, Actor: t.actor, OperationCount: len(t.command.Operations),
		Summaries: t.summaries, NetworkIDs: affectedNetworkIDs, DepartureVersion: t.departureVersion,
		Scopes: t.commitLastChanges(t.writtenTenantIDs, affectedNetworkIDs), HasPeeringRequestScopes: t.HasLevel(Level3),
	}
	t.change.HasEarlierScope = entry.DepartureVersion != 0 || !entry.HasPeeringRequestScopes || len(t.awaitedTenantVersions) > 0
	t.appendValues()
	t.appendHistoryEntry(&entry, &t.buffers.entry)
}
