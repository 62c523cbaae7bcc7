package intent

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
)

// The methods in this file are all that a kind knows about the storage of its records.

// maxSectionCount exceeds every field number of storedpb.Snapshot.
const maxSectionCount = 48

// recordCounts holds the number of records of each kind, by its section.
type recordCounts [maxSectionCount]int

func (k *recordKind[R]) getSectionNumber() protowire.Number { return k.codec.Section }

func (k *recordKind[R]) count(s *State) int { return s.recordCounts[k.codec.Section] }

// locate returns the complete identity of stored, with its network or nil. A nil record has the zero identity.
func (k *recordKind[R]) locate(s *State, stored *R) (identity recordIdentity, network *networkIndex) {
	if stored == nil {
		return identity, nil
	}
	if identity = k.identify(s, stored); identity.networkID != 0 {
		network = s.networksByID[identity.networkID]
		identity.tenantID = network.TenantID
	}
	return identity, network
}

// replace substitutes next for previous in every table and index, and returns the identities of both.
func (k *recordKind[R]) replace(s *State, previous, next *R) (before, after recordIdentity) {
	if k.getTenantTable != nil {
		s.recordBuffer = k.appendValue(s.recordBuffer[:0], next, s.getMessageBuffers())
	}
	before, after = k.replaceInTenant(s, previous, next, s.recordBuffer)
	if s.fork == nil {
		k.replaceShared(s, previous, next)
	}
	return before, after
}

func (s *State) getMessageBuffers() *record.MessageBuffers {
	if s.messageBuffers == nil {
		s.messageBuffers = new(record.MessageBuffers)
	}
	return s.messageBuffers
}

// replaceInTenant is replace without replaceShared. A kind with a table in each tenant needs the encoding of next.
func (k *recordKind[R]) replaceInTenant(s *State, previous, next *R, encoded []byte) (before, after recordIdentity) {
	before, previousNetwork := k.locate(s, previous)
	after, nextNetwork := k.locate(s, next)
	if k.getTenantTable != nil && cmp.Or(before.tenantID, after.tenantID) != 0 {
		// A rollback may have replaced the tenant's index before it restores the network of an orphaned rule.
		tenant := s.tenantsByID[cmp.Or(before.tenantID, after.tenantID)]
		if next == nil {
			k.getTenantTable(tenant).Delete(before.name)
		} else {
			k.getTenantTable(tenant).Set(after.name, next, encoded)
		}
		if k.getTableSize != nil && previousNetwork == nextNetwork {
			s.addTableSize(tenant, nextNetwork, k.measureEntry(next)-k.measureEntry(previous))
		} else if k.getTableSize != nil {
			s.addTableSize(tenant, previousNetwork, -k.measureEntry(previous))
			s.addTableSize(tenant, nextNetwork, k.measureEntry(next))
		}
	}
	if k.getNetworkTable != nil && previousNetwork != nil && previousNetwork != nextNetwork {
		k.getNetworkTable(previousNetwork).Delete(before.id)
	}
	if k.getNetworkTable != nil && nextNetwork != nil && previousNetwork != nextNetwork {
		k.getNetworkTable(nextNetwork).Set(after.id, after.name)
	}
	if previous == nil {
		s.recordCounts[k.codec.Section]++
	} else if next == nil {
		s.recordCounts[k.codec.Section]--
	}
	if k.updateIndexes != nil {
		k.updateIndexes(s, previous, next)
	}
	return before, after
}

// replaceShared is the part of replace that a fork leaves to the applier.
func (k *recordKind[R]) replaceShared(s *State, previous, next *R) {
	if k.getSharedTable != nil {
		identity := k.identify(s, cmp.Or(next, previous))
		collection.SetOrDelete(k.getSharedTable(s.shared), identity.id, next)
		if k.getSharedNameTable != nil {
			collection.SetOrDelete(k.getSharedNameTable(s.shared), identity.name, next)
		}
	}
	if k.updateSharedIndexes != nil {
		k.updateSharedIndexes(s, previous, next)
	}
}

// findByName returns the record with a name that is unique in the cluster, or else in tenant. It returns nil if there is none.
func (k *recordKind[R]) findByName(s *State, tenant *tenantIndex, name string) *R {
	if k.getSharedNameTable == nil {
		return k.getTenantTable(tenant).Find(name)
	}
	return observe(s, readKey{subject: k.name, name: name}, func(s *State) *R {
		return collection.GetValue(k.getSharedNameTable(s.shared), name)
	})
}

// findByID returns nil if the shared table lacks id. A fork does not see its own writes.
func (k *recordKind[R]) findByID(s *State, id uint64) *R {
	if s.fork == nil { // It allocates no function.
		return collection.GetValue(k.getSharedTable(s.shared), id)
	}
	return observe(s, readKey{subject: k.name, id: id}, func(s *State) *R { return k.findByID(s, id) })
}

// findInNetwork returns nil if the network has no such record.
func (k *recordKind[R]) findInNetwork(network *networkIndex, id uint64) *R {
	return k.getNetworkTable(network).Find(k.getTenantTable(network.tenant), id)
}

// findNetworkID returns the network of a tenant's record, or 0.
func (k *recordKind[R]) findNetworkID(s *State, tenant *tenantIndex, name string) uint64 {
	if k.getTenantTable != nil {
		if stored, exists := k.getTenantTable(tenant).Get(name); exists {
			return k.identify(s, stored).networkID
		}
	}
	return 0
}

func (k *recordKind[R]) countTenantRecords(tenant *tenantIndex) int {
	if k.getTenantTable == nil || k.getLimit == nil {
		return 0
	}
	return k.getTenantTable(tenant).Len()
}

func (k *recordKind[R]) countNetworkRecords(network *networkIndex) int {
	if k.getNetworkTable == nil {
		return 0
	}
	return k.getNetworkTable(network).Len()
}

func copyTable[Owner, Table any, P interface {
	*Table
	Copy() Table
}](getTable func(*Owner) P, destination, source *Owner) {
	if getTable != nil {
		*getTable(destination) = getTable(source).Copy()
	}
}

func (k *recordKind[R]) copySharedTables(destination, source *sharedTables) {
	if k.getSharedTable != nil {
		*k.getSharedTable(destination) = *k.getSharedTable(source).Copy()
	}
	if k.getSharedNameTable != nil {
		*k.getSharedNameTable(destination) = *k.getSharedNameTable(source).Copy()
	}
	if k.copyIndexes.copyShared != nil {
		k.copyIndexes.copyShared(destination, source)
	}
}

func (k *recordKind[R]) copyTenantTables(destination, source *tenantIndex) {
	copyTable(k.getTenantTable, destination, source)
	if k.copyIndexes.copyTenant != nil {
		k.copyIndexes.copyTenant(destination, source)
	}
}

func (k *recordKind[R]) copyNetworkTables(destination, source *networkIndex) {
	copyTable(k.getNetworkTable, destination, source)
	if k.copyIndexes.copyNetwork != nil {
		k.copyIndexes.copyNetwork(destination, source)
	}
}

// captureAll returns the current records. Later writes do not change the sequence.
func (k *recordKind[R]) captureAll(s *State) iter.Seq[*R] {
	if k.captureRecords != nil {
		return k.captureRecords(s)
	}
	if k.getSharedTable != nil {
		return collection.IterateValues(k.getSharedTable(s.shared).Copy())
	}
	return collection.FlattenSequence(k.captureTenantTables(s), func(table record.Table[R]) iter.Seq[*R] { return table.Iterate })
}

func (k *recordKind[R]) captureTenantTables(s *State) iter.Seq[record.Table[R]] {
	if k.count(s) == 0 {
		return slices.Values([]record.Table[R]{})
	}
	return mapTenants(s, func(tables []record.Table[R], tenant *tenantIndex) []record.Table[R] {
		if table := k.getTenantTable(tenant); table.Len() > 0 {
			return append(tables, table.Copy())
		}
		return tables
	})
}

// mapTenants returns, in the order of the tenants' names, what appendResults has appended for each. The calls run in parallel,
// because each misses the CPU cache while the applier waits.
func mapTenants[T any](s *State, appendResults func(results []T, tenant *tenantIndex) []T) iter.Seq[T] {
	const tenantsPerTask = 2048
	tasks := slices.Collect(slices.Chunk(s.tenantsByName.Ordered.Values(), tenantsPerTask))
	results := make([][]T, len(tasks))
	_ = collection.RunParallel(len(tasks), func(task int) error {
		appended := make([]T, 0, len(tasks[task]))
		for _, tenant := range tasks[task] {
			appended = appendResults(appended, tenant)
		}
		results[task] = appended
		return nil
	})
	return collection.FlattenSequence(slices.Values(results), slices.Values)
}

// captureMessages is captureAll for a snapshot. A message may be overwritten by the next.
func (k *recordKind[R]) captureMessages(s *State) iter.Seq[record.Message] {
	if k.captureRecords == nil && k.getSharedTable == nil {
		return collection.FlattenSequence(k.captureTenantTables(s), func(table record.Table[R]) iter.Seq[record.Message] { return table.IterateMessages })
	}
	records := k.captureAll(s)
	return func(yield func(record.Message) bool) {
		buffers := new(record.MessageBuffers)
		records(func(stored *R) bool { return yield(k.codec.Encode(stored, buffers)) })
	}
}

// countNeighbors sums the lengths of the tables of tenant and network that hold records of the kind. It also returns the number of those
// tables. Either argument may be nil.
func (k *recordKind[R]) countNeighbors(tenant *tenantIndex, network *networkIndex) (recordCount, tableCount int) {
	if k.getTenantTable != nil && tenant != nil {
		recordCount, tableCount = k.getTenantTable(tenant).Len(), 1
	}
	if k.getNetworkTable != nil && network != nil {
		recordCount, tableCount = recordCount+k.getNetworkTable(network).Len(), tableCount+1
	}
	return recordCount, tableCount
}

// loadIntoTenant is replaceInTenant for a record from a snapshot. It fails unless the record is new, and those that it refers to exist.
// s is unusable after an error.
func (k *recordKind[R]) loadIntoTenant(s *State, loaded *R, encoded []byte) error {
	if k.isConsistent == nil || k.isConsistent(s, loaded) {
		identity := k.identify(s, loaded)
		network := s.networksByID[identity.networkID]
		tenant := s.tenantsByID[cmp.Or(network.getTenantID(), identity.tenantID)]
		needsTenant := k.getTenantTable != nil && (k.getSharedTable == nil || identity.tenantID != 0)
		isShared := k.getSharedTable != nil && k.findByID(s, identity.id) != nil
		if !isShared && (identity.networkID == 0 || network != nil) && (!needsTenant || tenant != nil) {
			previousCount, tableCount := k.countNeighbors(tenant, network)
			k.replaceInTenant(s, nil, loaded, encoded)
			if count, _ := k.countNeighbors(tenant, network); count == previousCount+tableCount {
				return nil
			}
		}
	}
	return fmt.Errorf("inconsistent %s %+v", k.name, *loaded)
}

// loadRecord is loadIntoTenant and replaceShared.
func (k *recordKind[R]) loadRecord(s *State, loaded *R, encoded []byte) error {
	err := k.loadIntoTenant(s, loaded, encoded)
	if err == nil {
		k.replaceShared(s, nil, loaded)
	}
	return err
}

// loadSection decodes in parallel, because the ports and rules wait for the tenants and networks.
func (k *recordKind[R]) loadSection(s *State, stored *storedSection) error {
	type decodedRecord struct {
		record  *R
		encoded []byte
	}
	decoded := make([][]decodedRecord, len(stored.blocks))
	err := collection.RunParallel(len(decoded), func(index int) error {
		decoded[index] = make([]decodedRecord, 0, stored.blocks[index].elementCount)
		for encoded := range stored.iterateLiveMessages(stored.blocks[index]) {
			loaded, err := k.codec.Decode(encoded)
			if err != nil {
				return err
			}
			decoded[index] = append(decoded[index], decodedRecord{loaded, encoded})
		}
		return nil
	})
	for next := range collection.FlattenSequence(slices.Values(decoded), slices.Values) {
		if err != nil {
			break
		}
		err = k.loadRecord(s, next.record, next.encoded)
	}
	return err
}

func (k *recordKind[R]) newSection() snapshotSection {
	section := snapshotSection{
		number:  k.codec.Section,
		capture: k.captureMessages,
		captureChanges: func(s *State) sectionChanges {
			if s.changes.records[k.codec.Section] == nil {
				collection.SetMapValue(&s.changes.records, k.codec.Section, new(collection.ChangeLog[any]))
			}
			removed, added := s.changes.records[k.codec.Section].Take()
			buffers := new(record.MessageBuffers)
			return newSectionChanges(removed, added, func(stored any) record.Message { return k.codec.Encode(stored.(*R), buffers) })
		},
		load: k.loadSection,
	}
	if k.codec.Section == record.PortCodec.Section || k.codec.Section == record.RuleCodec.Section {
		section.phase = phaseSharded
	}
	return section
}

// logCommittedWrite tells the next increment that next has replaced previous.
func (k *recordKind[R]) logCommittedWrite(s *State, previous, next any) {
	log := s.changes.records[k.codec.Section]
	if previous.(*R) != nil {
		log.RecordRemoval(previous)
	}
	if next.(*R) != nil {
		log.RecordAddition(next)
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

// A NetworkTable reads the records of type R that networks contain.
type NetworkTable[R any] struct{ kind *recordKind[R] }

// GetNetworkTable panics unless R is a record whose kind has a table in each network.
func GetNetworkTable[R any]() NetworkTable[R] {
	for _, kind := range recordKinds {
		if typed, matches := kind.(*recordKind[R]); matches && typed.getNetworkTable != nil {
			return NetworkTable[R]{typed}
		}
	}
	panic(fmt.Sprintf("no network has a table of %T", new(R)))
}

// Find returns nil if the network does not exist or has no such record. change is the last one of s, and saves decoding what it has written.
func (n NetworkTable[R]) Find(s *State, change *Change, networkID, id uint64) *R {
	if written := FindWrittenRecord[R](change, id); written != nil && n.kind.identify(s, written).networkID == networkID {
		return written
	}
	if network := s.networksByID[networkID]; network != nil {
		return n.kind.findInNetwork(network, id)
	}
	return nil
}

// Scan yields, in id order, the records of a network that exists. Each may be overwritten by the next.
func (n NetworkTable[R]) Scan(s *State, networkID uint64) iter.Seq[*R] {
	network := s.networksByID[networkID]
	return func(yield func(*R) bool) {
		n.kind.getNetworkTable(network).Scan(n.kind.getTenantTable(network.tenant), yield)
	}
}
