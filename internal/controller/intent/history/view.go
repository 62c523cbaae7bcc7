package history

import (
	"bytes"
	"iter"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// Stored reads the versions that have moved to disk. After a failure its methods return zero values, and its owner has the error.
type Stored interface {
	// Require precedes all other calls. It fails unless the versions up to version have been stored.
	Require(version uint64)
	GetBounds() *storedpb.HistoryBounds
	// GetOwnerExpiredVersion returns the version of the owner's last evicted fragment, or 0.
	GetOwnerExpiredVersion(owner uint64) uint64
	// HasDeletion reports whether a retained version above after deleted a tenant with the given name.
	HasDeletion(tenantName []byte, after uint64) bool
	// IterateVersions yields the fragments of each version in the range and direction of query. If tenantID is not 0, it yields only
	// that tenant's. A slice may be overwritten by the next.
	IterateVersions(query Range, tenantID uint64) iter.Seq[[]*storedpb.StoredFragment]
}

// A View reads a copy of a History, and the versions before it from disk. It accesses the disk only if the answer needs it.
type View struct {
	memory *History
	stored Stored // nil if memory has all that is retained.
}

// NewView takes a nil stored for a replica that keeps no history on disk.
func NewView(memory *History, stored Stored) View {
	if memory.archive.discardedVersion == 0 || memory.HasArchive() { // An archive is stored and discarded as a whole.
		stored = nil
	}
	return View{memory, stored}
}

// openStored returns nil unless a version above after is only on disk.
func (v View) openStored(after uint64) Stored {
	if v.stored == nil || after >= v.memory.archive.discardedVersion {
		return nil
	}
	v.stored.Require(v.memory.archive.discardedVersion)
	return v.stored
}

// A Selection tells whose records a read needs. The zero value selects all.
type Selection struct {
	TenantID uint64
	// followsName means that the read is for every tenant that had a name. hasFormerTenant means that the disk may have such
	// a tenant besides TenantID.
	followsName, hasFormerTenant bool
}

// SelectTenants returns the selection of a tenant and, unless name is nil, of those that had name in a version above after.
func (v View) SelectTenants(tenantID uint64, name []byte, after uint64) Selection {
	selection := Selection{TenantID: tenantID, followsName: name != nil}
	if name == nil {
		return selection
	}
	if stored := v.openStored(after); stored != nil {
		selection.hasFormerTenant = stored.HasDeletion(name, after) || v.memory.hasDeletion(name)
	}
	return selection
}

func (h *History) hasDeletion(tenantName []byte) bool {
	deletesTenant := func(part *storedpb.HistoryPart) bool {
		return part.DeletesTenant && part.TenantName == string(tenantName)
	}
	for record := range h.AscendWindow(0) {
		if bytes.Contains(record.Data, tenantName) && slices.ContainsFunc(h.DecodeRecord(record).Parts, deletesTenant) {
			return true
		}
	}
	return false
}

// FindExpiredVersion returns the last version of which a selected record has expired, apart from the peering requests that a
// selected tenant has received. The result is exact only if it exceeds after.
func (v View) FindExpiredVersion(selection Selection, after uint64) uint64 {
	stored := v.openStored(after)
	switch {
	case stored == nil && selection.TenantID == 0:
		return v.memory.GetExpiredVersion()
	case stored == nil:
		return v.memory.GetTenantExpiredVersion(selection.TenantID)
	case selection.TenantID == 0 && !selection.followsName || selection.hasFormerTenant:
		return stored.GetBounds().GetExpiredVersion()
	}
	version := max(stored.GetBounds().GetDiscardedVersion(), stored.GetOwnerExpiredVersion(GetTenantOwner(selection.TenantID)))
	if selection.followsName { // An expired fragment may have deleted a former tenant.
		version = max(version, stored.GetOwnerExpiredVersion(ProviderOwner))
	}
	return version
}

// IterateRecords yields the retained records in the range and direction of query. It may omit those that are not selected.
func (v View) IterateRecords(query Range, selection Selection) iter.Seq[Record] {
	recent, earlier := v.memory.IterateRecords(query, selection.TenantID), v.iterateStoredRecords(query, selection)
	if query.Before != 0 {
		return collection.ConcatenateSequences(recent, earlier)
	}
	return collection.ConcatenateSequences(earlier, recent)
}

func (v View) iterateStoredRecords(query Range, selection Selection) iter.Seq[Record] {
	lastVersion, tenantID := v.memory.archive.discardedVersion, selection.TenantID
	if query.Before != 0 {
		query = Range{Before: min(query.Before, lastVersion+1)}
	}
	if selection.hasFormerTenant {
		tenantID = 0
	}
	return func(yield func(Record) bool) {
		stored := v.openStored(query.After)
		if stored == nil || tenantID == 0 && selection.followsName && !selection.hasFormerTenant {
			return
		}
		// A descending read must not pass a version that it lacks, except where an unfiltered one passes other tenants' expired fragments.
		firstVersion := stored.GetBounds().GetDiscardedVersion() + 1
		if tenantID != 0 && query.Before != 0 {
			firstVersion = v.FindExpiredVersion(selection, 0) + 1
		}
		for fragments := range stored.IterateVersions(query, tenantID) {
			joined := JoinEntries(fragments)
			if joined.Version > lastVersion || joined.Version < firstVersion || len(joined.Data) > 0 && !yield(joined) {
				return
			}
		}
	}
}

// ListStoredFragments returns the fragments of a version that is only on disk, or nil. tenantID 0 selects those of all tenants.
func (v View) ListStoredFragments(version, tenantID uint64) []*storedpb.StoredFragment {
	if stored := v.openStored(version - 1); stored != nil {
		for fragments := range stored.IterateVersions(Range{After: version - 1}, tenantID) {
			if fragments[0].Version == version {
				return fragments
			}
			break
		}
	}
	return nil
}

// JoinEntries returns the operations in the fragments of one version. The record has no data if they have none.
func JoinEntries(fragments []*storedpb.StoredFragment) Record {
	joined := Record{Version: fragments[0].Version, format: format2, Data: slices.Clip(fragments[0].Entry), StoredSize: fragments[0].SizeVT()}
	for _, fragment := range fragments[1:] {
		joined.Data, joined.StoredSize = append(joined.Data, fragment.Entry...), joined.StoredSize+fragment.SizeVT()
	}
	return joined
}

// HasAllValues reports whether the fragments of one version, without markers, include each that may have values. Notices of peering
// requests have none, and their expiry must not tell the requester that its target existed.
func HasAllValues(fragments []*storedpb.StoredFragment) bool {
	missingCount := fragments[0].FragmentCount
	for _, fragment := range fragments {
		if !isRequestOwner(fragment.Owner) {
			missingCount--
		}
	}
	return missingCount == 0
}

// JoinValues returns the changes in the fragments of one version, or nil if any are missing or malformed.
func JoinValues(fragments []*storedpb.StoredFragment) *storedpb.HistoryEntry {
	values := new(storedpb.HistoryEntry)
	for _, fragment := range fragments {
		if fragment.LacksValues || values.UnmarshalVT(fragment.Values) != nil {
			return nil
		}
	}
	return values
}

// LoadInto fills the empty histories of destination, within their limits, with the stored versions above after and then with t.
func (t *Tail) LoadInto(destination *Tail, stored Stored, after uint64) {
	operations, lastVersion := &destination.Operations, t.Operations.archive.discardedVersion
	bounds := stored.GetBounds()
	after = max(after, bounds.GetDiscardedVersion())
	operations.archive.setDiscardedVersion(after)
	for fragments := range stored.IterateVersions(Range{After: after}, 0) {
		if version := fragments[0].Version; version > lastVersion {
			break
		} else if version <= bounds.GetWindowStart() {
			operations.archive.loadStoredFragments(fragments)
			continue
		}
		destination.appendVersion(JoinEntries(fragments), JoinValues(fragments))
	}
	for recent := range t.Operations.AscendWindow(0) {
		var values *storedpb.HistoryEntry
		if encoded, exists := t.Values.FindRecord(recent.Version, 0); exists {
			values = t.Values.DecodeRecord(encoded)
		}
		recent.Data = record.AppendMessage(nil, t.Operations.DecodeRecord(recent)) // It may have format 1.
		destination.appendVersion(Record{Version: recent.Version, format: format2, Data: recent.Data}, values)
	}
	operations.archive.expiredVersion = max(operations.archive.expiredVersion, bounds.GetExpiredVersion())
}

// appendVersion takes nil for values that are not retained.
func (t *Tail) appendVersion(operations Record, values *storedpb.HistoryEntry) {
	t.Operations.AppendEncoding(operations.Version, func(data []byte) []byte {
		if _, count := record.FindField(operations.Data, tenantIDsFieldNumber); count > 1 { // HasTenant reads only the first list.
			return record.AppendMessage(data, t.Operations.DecodeRecord(operations))
		}
		return append(data, operations.Data...)
	})
	if values != nil {
		t.Values.AppendEncoding(operations.Version, func(data []byte) []byte { return record.AppendMessage(data, values) })
	}
}

func (a *archive) loadStoredFragments(fragments []*storedpb.StoredFragment) {
	for _, fragment := range fragments {
		if fragment.FragmentCount == 0 {
			queue := a.getOrAddQueue(fragment.Owner)
			for len(queue.Items) > 0 {
				a.evictOldestFragment(queue)
			}
			queue.expiredVersion = fragment.Version
		} else if len(fragment.Entry) > 0 {
			a.insertFragment(fragment.Owner, fragment.Version, fragment.Entry)
		}
	}
	a.evictExcess()
}
