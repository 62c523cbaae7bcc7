package intent

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// getMaxValueSize bounds the old and new values that one version stores for one tenant.
func (s *State) getMaxValueSize() int {
	if s.HasLevel(Level4) {
		return 16 << 20
	}
	return 4 << 20
}

var namesFieldNumber = record.GetFieldNumber(new(storedpb.HistoryEntry), "names")

// encodeValues returns the transaction's entry in the history of values. It requires mergeWrites.
func (t *transaction) encodeValues() *storedpb.HistoryEntry {
	builder, buffer := &t.buffers.entry, t.buffers.values[:0]
	sizes := map[uint64]int{}
	for _, write := range t.writes {
		part := builder.GetPart(write.tenantID)
		part.DeletesTenant = write.tenantID != 0 && t.fork == nil && t.tenantsByID[write.tenantID] == nil
		if sizes[write.tenantID] > t.getMaxValueSize() {
			part.AreChangesTruncated = true
			continue
		}
		before := write.kind.appendValue(buffer, write.previous, t.getMessageBuffers())
		write.kind.replaceVersion(write.next, t.version, pendingVersion)
		after := write.kind.appendValue(before[len(before):], write.next, t.getMessageBuffers())
		write.kind.replaceVersion(write.next, pendingVersion, t.version)
		buffer = after[len(after):]
		if size := len(before) + len(after); size > 0 {
			sizes[write.tenantID] += size
			change := builder.AddRecordChange(part)
			change.Kind, change.Before, change.After = uint32(write.kind.getSectionNumber()), before, after
		}
	}
	return builder.GetMessage()
}

// appendRecordNames appends to the result of encodeValues the names of the records that the values refer to. No hash covers them.
// It requires mergeWrites.
func (t *transaction) appendRecordNames(encoded []byte) []byte {
	if !t.HasLevel(Level4) {
		return encoded
	}
	names := &t.buffers.names
	*names = nameEncoder{transaction: t, encoded: encoded}
	for _, write := range t.writes {
		names.tenantID = write.tenantID
		write.kind.addReferences(names, write.previous)
		write.kind.addReferences(names, write.next)
	}
	return names.encoded
}

// A nameEncoder appends each name once for each tenant.
type nameEncoder struct {
	*transaction
	encoded  []byte
	tenantID uint64
	// The names of a usual change fit firstKeys.
	firstKeys [4][2]uint64
	laterKeys map[[2]uint64]bool
	message   storedpb.RecordName
}

// addName ignores an empty name.
func (e *nameEncoder) addName(id uint64, name string) {
	key := [2]uint64{e.tenantID, id}
	if name == "" || e.laterKeys[key] {
		return
	}
	for index, previous := range e.firstKeys {
		if previous == key {
			return
		} else if previous[1] == 0 {
			e.firstKeys[index] = key
			break
		} else if index == len(e.firstKeys)-1 {
			collection.SetMapValue(&e.laterKeys, key, true)
		}
	}
	e.message.Id, e.message.Name, e.message.TenantId = id, name, e.tenantID
	e.encoded = protowire.AppendVarint(protowire.AppendTag(e.encoded, namesFieldNumber, protowire.BytesType), uint64(e.message.SizeVT()))
	e.encoded = record.AppendMessage(e.encoded, &e.message)
}

func (e *nameEncoder) addNetwork(id uint64) {
	if network := cmp.Or(e.networksByID[id], e.deletedNetworks[id]); network != nil {
		e.addName(id, network.Name)
	}
}

// addTenant ignores a tenant that the transaction has deleted, because the entry of operations has its name.
func (e *nameEncoder) addTenant(id uint64) {
	if tenant := e.GetTenantByID(id); tenant != nil {
		e.addName(id, tenant.Name)
	}
}

// getTables adds nothing to a fork's read set, because the name of a record never changes.
func (e *nameEncoder) getTables() *sharedTables {
	if e.fork != nil {
		return e.fork.outside.shared
	}
	return e.shared
}

func (e *nameEncoder) addHost(id uint64) {
	if id == 0 {
		return
	}
	if index := e.hostsByID[id]; index != nil { // The write has just used it, whereas the tree misses the CPU cache.
		e.addName(id, index.Name)
	} else if host := fallBackToDeleted(e, id, collection.GetValue(&e.getTables().hosts, id)); host != nil {
		e.addName(id, host.Name)
	}
}

func (e *nameEncoder) addPool(id uint64) {
	if pool := fallBackToDeleted(e, id, collection.GetValue(&e.getTables().addressPools, id)); pool != nil {
		e.addName(id, pool.Name)
	}
}

func (e *nameEncoder) addPort(networkID, id uint64) {
	if port := fallBackToDeleted(e, id, e.FindPort(networkID, id)); port != nil {
		e.addName(id, port.Name)
	}
}

func (e *nameEncoder) addVirtualIP(networkID, id uint64) {
	if virtualIP := fallBackToDeleted(e, id, e.FindVirtualIP(networkID, id)); virtualIP != nil {
		e.addName(id, virtualIP.Name)
	}
}

// fallBackToDeleted returns current, or else the record with id that the transaction has deleted, or nil.
func fallBackToDeleted[R any](e *nameEncoder, id uint64, current *R) *R {
	if current == nil {
		index, exists := slices.BinarySearchFunc(e.writes, id, func(write recordWrite, id uint64) int { return cmp.Compare(write.id, id) })
		if exists {
			current, _ = e.writes[index].previous.(*R)
		}
	}
	return current
}

// A nameResolver returns the names of the records that another record refers to.
type nameResolver interface {
	getNetworkName(id uint64) string
	getPoolName(id uint64) string
	// These return "" for id 0.
	getTenantName(id uint64) string
	getHostName(id uint64) string
	// The State also returns "" for a deleted record.
	getPortName(networkID, id uint64) string
	getVirtualIPName(networkID, id uint64) string
}

func (s *State) getNetworkName(id uint64) string { return s.networksByID[id].Name }

func (s *State) getPortName(networkID, id uint64) string {
	if port := s.FindPort(networkID, id); port != nil {
		return port.Name
	}
	return ""
}

func (s *State) getVirtualIPName(networkID, id uint64) string {
	if virtualIP := s.FindVirtualIP(networkID, id); virtualIP != nil {
		return virtualIP.Name
	}
	return ""
}

func (s *State) getPoolName(id uint64) string { return s.GetAddressPoolByID(id).Name }

func (s *State) getTenantName(id uint64) string {
	if id == 0 {
		return ""
	}
	return s.GetTenantByID(id).Name
}

// FindName returns the name of the tenant, network or host that has id, or "".
func (s *State) FindName(id uint64) string {
	if tenant := s.GetTenantByID(id); tenant != nil {
		return tenant.Name
	}
	if network := s.GetNetworkByID(id); network != nil {
		return network.Name
	}
	if host := s.GetHostByID(id); host != nil {
		return host.Name
	}
	return ""
}

// storedNames implements nameResolver for a version in the history. Below Level4 a version stored no names, so findName is needed.
type storedNames struct {
	byID     map[uint64]string
	findName func(id uint64) string
}

// getName returns "deleted/" and id for a record whose name is lost. No name can have that form.
func (n storedNames) getName(id uint64) string {
	if id != 0 && n.byID[id] == "" {
		n.byID[id] = cmp.Or(n.findName(id), fmt.Sprint("deleted/", id))
	}
	return n.byID[id]
}

func (n storedNames) getNetworkName(id uint64) string { return n.getName(id) }

func (n storedNames) getPortName(_, id uint64) string { return n.getName(id) }

func (n storedNames) getVirtualIPName(_, id uint64) string { return n.getName(id) }

func (n storedNames) getPoolName(id uint64) string { return n.getName(id) }

func (n storedNames) getTenantName(id uint64) string { return n.getName(id) }

func (n storedNames) getHostName(id uint64) string { return n.getName(id) }

// addReferences ignores a nil value.
func (k *recordKind[R]) addReferences(names *nameEncoder, value any) {
	if stored, _ := value.(*R); stored != nil && k.listReferences != nil {
		k.listReferences(names, stored)
	}
}

func (k *recordKind[R]) formatStoredValue(names nameResolver, viewer Actor, value any) (name string, resource any) {
	return k.formatValue(names, viewer, value.(*R))
}
