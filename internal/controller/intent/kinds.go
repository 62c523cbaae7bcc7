package intent

import (
	"cmp"
	"iter"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A recordKind describes one kind of resource. Its storage, writes and their rollback, forks, preconditions, quota, table entries,
// reads, the deletion of a tenant, snapshots, the history of values and version hashes are derived from it.
// TestEveryKindIsComplete states which fields require which others.
type recordKind[R any] struct {
	name  string
	codec record.Codec[R]
	// identify may leave tenantID 0 if the record has a network. It requires that the records that the record refers to exist.
	identify func(*State, *R) recordIdentity

	// The tables that hold the records (catalog.go). Only the shared ones return the same pointer at each read.
	getTenantTable     func(*tenantIndex) *record.Table[R]
	getNetworkTable    func(*networkIndex) *record.NameIndex[R]
	getSharedTable     func(*sharedTables) *btree.Map[uint64, *R]
	getSharedNameTable func(*sharedTables) *btree.Map[string, *R]
	// captureRecords is for a kind without a table. Later writes must not change the sequence.
	captureRecords func(*State) iter.Seq[*R]

	// entryKind, unless it is 0, is the kind of the record's entry in the segment of its network.
	entryKind flowtable.Kind
	// getTableSize bounds the bytes of that entry.
	getTableSize func(*R) int
	// getVersionFields returns the fields, or nil, that a transaction of a fork can set to its version.
	getVersionFields func(*R) [2]*uint64
	// newView makes the records of a tenant readable.
	newView func(*recordKind[R]) *ResourceView
	// formatValue returns the name and the API form of an old or new value in the history. It omits what the record does not determine.
	formatValue func(names nameResolver, viewer Actor, stored *R) (name string, resource any)
	// listReferences, which is optional, adds the records whose names formatValue needs. They may be deleted before it runs.
	listReferences func(*nameEncoder, *R)
	// getLimit returns the field of a quota that limits the tenant's records. It is defaultLimit if it is 0.
	getLimit     func(*apitypes.Quota) *int
	defaultLimit int

	// The remaining fields are optional.

	// countOwned returns the records that count toward the limit, if that is not the length of the tenant's table.
	countOwned func(*tenantIndex) int
	// isConsistent checks what the other functions rely on, for a record from a snapshot. Its network and tenant may not exist.
	isConsistent func(*State, *R) bool
	// updateIndexes maintains the kind's further indexes inside the tenant, and copyIndexes copies all of them
	// for a fork. A nil previous inserts and a nil next deletes, so swapping the arguments undoes a call.
	updateIndexes func(s *State, previous, next *R)
	copyIndexes   indexCopier
	// updateSharedIndexes maintains those outside the tenant. For a prepared transaction it runs later, on the applier, so an
	// operation must read them through getSharedTables.
	updateSharedIndexes func(s *State, previous, next *R)
	// markChanged tells the transaction which other table entries a write changes, and which hosts it awaits.
	markChanged func(t *transaction, previous, next *R)
}

// An indexCopier has a function, or nil, for the further indexes in each of these structs.
type indexCopier struct {
	copyShared  func(destination, source *sharedTables)
	copyTenant  func(destination, source *tenantIndex)
	copyNetwork func(destination, source *networkIndex)
}

type recordIdentity struct {
	id, version uint64
	tenantID    uint64 // 0 for a resource of the provider.
	networkID   uint64 // Of the network that contains the record, or 0.
	name        string
}

// A kindDescriptor is a recordKind of any record type. Each value of type any is a pointer to such a record.
type kindDescriptor interface {
	getName() string
	getSectionNumber() protowire.Number
	newSection() snapshotSection
	buildView() *ResourceView

	copySharedTables(destination, source *sharedTables)
	copyTenantTables(destination, source *tenantIndex)
	copyNetworkTables(destination, source *networkIndex)
	countTenantRecords(tenant *tenantIndex) int
	countNetworkRecords(network *networkIndex) int
	findNetworkID(s *State, tenant *tenantIndex, name string) uint64
	getQuotaUsage(tenant *tenantIndex) (count, limit int)
	setDefaultLimit(quota *apitypes.Quota)
	measureEntry(value any) int

	undoWrite(s *State, previous, next any)
	installWrite(t *transaction, previous, next any)
	installVersion(tenant *tenantIndex, version uint64)
	logCommittedWrite(s *State, previous, next any)
	replaceVersion(value any, previous, next uint64)
	appendValue(buffer []byte, value any, messages *record.MessageBuffers) []byte
	decodeValue(encoded []byte) (any, error)
	addReferences(names *nameEncoder, value any)
	formatStoredValue(names nameResolver, viewer Actor, value any) (name string, resource any)
	deleteOwned(t *transaction)
}

// A recordWrite is one element of a transaction's undo log.
type recordWrite struct {
	kind           kindDescriptor
	id, tenantID   uint64
	previous, next any
}

func (k *recordKind[R]) getName() string { return k.name }

// write substitutes next for previous. A nil previous inserts, and a nil next deletes. Both have the same id and name. A record
// is deleted only after the records that refer to it.
func (k *recordKind[R]) write(t *transaction, previous, next *R) {
	before, after := k.replace(t.State, previous, next)
	t.addWork(workPerWrite, 1)
	t.writes = append(t.writes, recordWrite{k, cmp.Or(before.id, after.id), cmp.Or(before.tenantID, after.tenantID), previous, next})
	if k.entryKind != 0 && before.networkID != 0 {
		t.markEntryChanged(before.networkID, k.entryKind, before.id)
	}
	if k.entryKind != 0 && after.networkID != 0 && after.networkID != before.networkID {
		t.markEntryChanged(after.networkID, k.entryKind, after.id)
	}
	if k.markChanged != nil {
		k.markChanged(t, previous, next)
	}
}

func (k *recordKind[R]) undoWrite(s *State, previous, next any) {
	k.replace(s, next.(*R), previous.(*R))
	s.addWork(workPerWrite, 1)
}

// installWrite completes a write of a prepared transaction.
func (k *recordKind[R]) installWrite(t *transaction, previous, next any) {
	k.replaceVersion(next, pendingVersion, t.version)
	if previous != next {
		k.replaceShared(t.State, previous.(*R), next.(*R))
		t.addWork(workPerSharedWrite, 1)
	}
}

// installVersion completes the table that the fork of a prepared transaction has written.
func (k *recordKind[R]) installVersion(tenant *tenantIndex, version uint64) {
	if k.getTenantTable == nil || k.getVersionFields == nil {
		return
	}
	probe := new(R)
	k.replaceVersion(probe, 0, pendingVersion)
	fields := record.ListFieldsWithNumber(record.AppendMessage(nil, k.codec.Encode(probe, new(record.MessageBuffers))), pendingVersion)
	k.getTenantTable(tenant).ReplaceWrittenNumbers(fields, pendingVersion, version)
}

// replaceVersion modifies a record that no reader can reach yet. It ignores nil.
func (k *recordKind[R]) replaceVersion(value any, previous, next uint64) {
	typed, _ := value.(*R)
	if typed == nil || k.getVersionFields == nil {
		return
	}
	for _, field := range k.getVersionFields(typed) {
		if field != nil && *field == previous {
			*field = next
		}
	}
}

// checkPreconditions compares the operation's expectations with target, which is nil if it does not exist.
func (k *recordKind[R]) checkPreconditions(t *transaction, operation *apitypes.Operation, target *R) *Error {
	if operation.ExpectedID == nil && operation.ExpectedVersion == nil {
		return nil
	}
	identity := recordIdentity{name: getResourceName(operation)}
	if target != nil {
		identity = k.identify(t.State, target)
	}
	return t.checkPreconditions(operation, k.name, identity.name, identity.id, identity.version)
}

// resolveTarget returns the record that operation.Name selects, if its preconditions hold.
func (k *recordKind[R]) resolveTarget(t *transaction, operation *apitypes.Operation) (*R, *Error) {
	target := k.findByName(t.State, t.tenant, operation.Name)
	if target == nil {
		return nil, syntax.NewNotFoundError("name", k.name, operation.Name)
	}
	return target, k.checkPreconditions(t, operation, target)
}

// deleteTarget executes the operation that deletes a record by name.
func (k *recordKind[R]) deleteTarget(t *transaction, operation *apitypes.Operation) *Error {
	target, err := k.resolveTarget(t, operation)
	if err == nil {
		k.write(t, target, nil)
	}
	return err
}

// deleteOwned deletes the records in the table of the current tenant.
func (k *recordKind[R]) deleteOwned(t *transaction) {
	if k.getTenantTable != nil {
		for _, owned := range k.getTenantTable(t.tenant).Values() {
			k.write(t, owned, nil)
		}
	}
}

func (k *recordKind[R]) getQuotaUsage(tenant *tenantIndex) (count, limit int) {
	if k.getLimit == nil {
		return 0, 0
	}
	limit = cmp.Or(*k.getLimit(&tenant.Quota), k.defaultLimit)
	if k.countOwned != nil {
		return k.countOwned(tenant), limit
	}
	return k.getTenantTable(tenant).Len(), limit
}

func (k *recordKind[R]) setDefaultLimit(quota *apitypes.Quota) {
	if k.getLimit != nil {
		*k.getLimit(quota) = cmp.Or(*k.getLimit(quota), k.defaultLimit)
	}
}

func (k *recordKind[R]) measureEntry(value any) int {
	if k.getTableSize == nil || value.(*R) == nil {
		return 0
	}
	return k.getTableSize(value.(*R))
}

func (k *recordKind[R]) buildView() *ResourceView {
	if k.newView == nil {
		return nil
	}
	return k.newView(k)
}
