package intent

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// recordKinds lists each kind after the kinds that its records refer to.
var recordKinds = []kindDescriptor{hostKind, tenantKind, networkKind, portKind, ruleKind, peeringKind, tokenKind}

// A recordKind describes one kind of resource. Writes, their rollback, preconditions, quotas, the deletion of a
// tenant, snapshots, the history of values and a tenant's policy are derived from it.
type recordKind[R any] struct {
	name    string
	section protowire.Number // The kind's field of storedpb.Snapshot.
	// captureRecords returns the current records. Later writes do not change the sequence.
	captureRecords func(*State) iter.Seq[*R]
	// identify requires that the records that the record refers to exist.
	identify func(*State, *R) recordIdentity
	replace  func(s *State, previous, next *R)
	codec    record.Codec[R]
	// IsConsistent checks the conditions that replace relies on, for a record from a snapshot. One is that the record is new.
	isConsistent func(*State, *R) bool

	// The remaining fields are optional.

	// markChanged tells the transaction which table entries a write changes, and which hosts it awaits.
	markChanged func(t *transaction, previous, next *R)
	// getVersionFields returns the fields, or nil, that a transaction of a fork can set to its version.
	getVersionFields func(*R) [2]*uint64
	// updateSharedIndexes is the part of replace that concerns indexes outside the tenant.
	updateSharedIndexes func(s *State, previous, next *R)
	// listOwned returns the records that the deletion of a tenant deletes before its networks.
	listOwned   func(*tenantIndex) []*R
	getUsage    func(*tenantIndex, apitypes.Quota) (count, limit int)
	addToPolicy func(s *State, viewer Actor, tenant *tenantIndex, policy *apitypes.Policy)
}

type recordIdentity struct {
	id, version uint64
	tenantID    uint64 // 0 for a resource of the provider.
	name        string
}

// A kindDescriptor is a recordKind of any record type. Each value of type any is a pointer to such a record.
type kindDescriptor interface {
	getName() string
	getSectionNumber() protowire.Number
	newSection() snapshotSection
	undoWrite(s *State, previous, next any)
	installWrite(t *transaction, previous, next any)
	replaceVersion(record any, previous, next uint64)
	appendValue(buffer []byte, record any, messages *record.MessageBuffers) []byte
	decodeValue(encoded []byte) (any, error)
	deleteOwned(t *transaction)
	getQuotaUsage(tenant *tenantIndex) (count, limit int)
	getTableSize(value any) int
	extendPolicy(s *State, viewer Actor, tenant *tenantIndex, policy *apitypes.Policy)
}

// A recordWrite is one element of a transaction's undo log.
type recordWrite struct {
	kind           kindDescriptor
	id, tenantID   uint64
	previous, next any
}

// write substitutes next for previous. A nil previous inserts, and a nil next deletes.
func (k *recordKind[R]) write(t *transaction, previous, next *R) {
	identity := k.identify(t.State, cmp.Or(previous, next))
	k.replace(t.State, previous, next)
	t.addWork(workPerWrite, 1)
	t.writes = append(t.writes, recordWrite{k, identity.id, identity.tenantID, previous, next})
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
	if k.updateSharedIndexes != nil && previous != next {
		k.updateSharedIndexes(t.State, previous.(*R), next.(*R))
		t.addWork(workPerSortedItem, 1)
	}
}

// replaceVersion modifies a record that no reader can reach yet. It ignores nil.
func (k *recordKind[R]) replaceVersion(record any, previous, next uint64) {
	typed, _ := record.(*R)
	if typed == nil || k.getVersionFields == nil {
		return
	}
	for _, field := range k.getVersionFields(typed) {
		if field != nil && *field == previous {
			*field = next
		}
	}
}

// checkPreconditions compares the operation's expectations with record, which is nil if it does not exist.
func (k *recordKind[R]) checkPreconditions(t *transaction, operation *apitypes.Operation, record *R) *Error {
	identity := recordIdentity{name: getResourceName(operation)}
	if record != nil {
		identity = k.identify(t.State, record)
	}
	return t.checkPreconditions(operation, k.name, identity.name, identity.id, identity.version)
}

// resolveTarget returns the record that operation.Name selects, if its preconditions hold.
func (k *recordKind[R]) resolveTarget(t *transaction, operation *apitypes.Operation, byName *btree.Map[string, *R]) (*R, *Error) {
	record, exists := byName.Get(operation.Name)
	if !exists {
		return nil, syntax.NewNotFoundError("name", k.name, operation.Name)
	}
	return record, k.checkPreconditions(t, operation, record)
}

func (k *recordKind[R]) deleteTarget(t *transaction, operation *apitypes.Operation, byName *btree.Map[string, *R]) *Error {
	record, err := k.resolveTarget(t, operation, byName)
	if err == nil {
		k.write(t, record, nil)
	}
	return err
}

func (k *recordKind[R]) getName() string { return k.name }

func (k *recordKind[R]) getSectionNumber() protowire.Number { return k.section }

// captureOwnedRecords implements captureRecords for a kind that only tenants index.
func captureOwnedRecords[R any](s *State, getIndex func(*tenantIndex) *btree.Map[string, *R]) iter.Seq[*R] {
	indexes := make([]*btree.Map[string, *R], 0, len(s.tenantsByID))
	for tenant := range collection.IterateValues(&s.tenantsByName.Ordered) {
		indexes = append(indexes, getIndex(tenant).Copy())
	}
	return collection.FlattenSequence(slices.Values(indexes), collection.IterateValues)
}

func (k *recordKind[R]) loadRecord(s *State, record *R) error {
	if !k.isConsistent(s, record) {
		return fmt.Errorf("inconsistent %s %+v", k.name, *record)
	}
	k.replace(s, nil, record)
	s.countGroups((*R)(nil), record)
	return nil
}

func (k *recordKind[R]) newSection() snapshotSection {
	return snapshotSection{
		number: k.section,
		capture: func(s *State) iter.Seq[record.Message] {
			records := k.captureRecords(s)
			return func(yield func(record.Message) bool) {
				buffers := new(record.MessageBuffers)
				records(func(record *R) bool { return yield(k.codec.Encode(record, buffers)) })
			}
		},
		load: func(s *State, encoded []byte) error {
			record, err := k.codec.Decode(encoded)
			if err != nil {
				return err
			}
			return k.loadRecord(s, record)
		},
	}
}

func (k *recordKind[R]) appendValue(buffer []byte, value any, messages *record.MessageBuffers) []byte {
	if value.(*R) == nil {
		return buffer
	}
	return record.AppendMessage(buffer, k.codec.Encode(value.(*R), messages))
}

func (k *recordKind[R]) decodeValue(encoded []byte) (any, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	return k.codec.Decode(encoded)
}

func (k *recordKind[R]) deleteOwned(t *transaction) {
	if k.listOwned != nil {
		for _, record := range k.listOwned(t.tenant) {
			k.write(t, record, nil)
		}
	}
}

func (k *recordKind[R]) getQuotaUsage(tenant *tenantIndex) (count, limit int) {
	if k.getUsage == nil {
		return 0, 0
	}
	return k.getUsage(tenant, tenant.GetEffectiveQuota())
}

func (k *recordKind[R]) extendPolicy(s *State, viewer Actor, tenant *tenantIndex, policy *apitypes.Policy) {
	if k.addToPolicy != nil {
		k.addToPolicy(s, viewer, tenant, policy)
	}
}

func (k *recordKind[R]) getTableSize(value any) int {
	if sized, hasSize := value.(interface{ GetTableSize() int }); hasSize {
		return sized.GetTableSize()
	}
	return 0
}
