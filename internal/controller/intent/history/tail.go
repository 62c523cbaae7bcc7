package history

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// From feature level 4, a History is the tail of the history: the versions that the replica has not yet stored on disk.

// AppendToTail adds a version without archiving any. If the window exceeds maxSize, it first discards the oldest chunk.
func (h *History) AppendToTail(version uint64, maxSize int, encode func([]byte) []byte) Record {
	for h.windowSize > maxSize && len(h.chunks) > 1 {
		h.DiscardThrough(h.chunks[0].getEndVersion() - 1)
	}
	return h.appendRecord(version, encode)
}

// DiscardThrough drops the archive and the entries up to version, except the latest. It ignores a version before the window.
func (h *History) DiscardThrough(version uint64) {
	if len(h.chunks) == 0 {
		return
	}
	version = min(version, h.chunks[len(h.chunks)-1].getEndVersion()-2)
	if version < h.chunks[0].firstVersion {
		return
	}
	for owner := range h.archive.queues {
		h.archive.deleteOwner(owner)
	}
	h.archive.queues, h.archive.queuesBySize = nil, nil
	h.trimWindow(version + 1)
	h.archive.setDiscardedVersion(version)
}

// GetDiscardedVersion returns the last version that has left h without being archived.
func (h *History) GetDiscardedVersion() uint64 { return h.archive.discardedVersion }

// HasArchive reports whether h has entries before its window.
func (h *History) HasArchive() bool { return h.archive.size > 0 }

// AdoptWindow makes the window of source that of the empty history h. Later appends to either do not change the other.
func (h *History) AdoptWindow(source *History) {
	h.chunks, h.windowSize, h.symbols = slices.Clone(source.chunks), source.windowSize, source.symbols
	if len(h.chunks) > 0 {
		last := &h.chunks[len(h.chunks)-1]
		last.offsets, last.data = slices.Clip(last.offsets), slices.Clip(last.data)
	}
	h.archive.setDiscardedVersion(source.getWindowStart())
}

// getWindowStart returns the last version that has left the window, or a later one that does not exist.
func (h *History) getWindowStart() uint64 {
	if len(h.chunks) == 0 {
		return h.archive.expiredVersion
	}
	return h.chunks[0].firstVersion - 1
}

// A Tail holds copies of the histories of operations and of values.
type Tail struct{ Operations, Values History }

// GetBounds returns what a store that continues with t has lost, if it has the versions up to after.
func (t *Tail) GetBounds(after uint64) *storedpb.HistoryBounds {
	bounds, archive := new(storedpb.HistoryBounds), &t.Operations.archive
	if archive.discardedVersion > after {
		bounds.DiscardedVersion = archive.discardedVersion
	}
	if archive.expiredVersion > after {
		bounds.ExpiredVersion, bounds.WindowStart = archive.expiredVersion, t.Operations.getWindowStart()
	}
	return bounds
}

// IterateFragments yields the fragments of the versions above after, ordered by version.
func (t *Tail) IterateFragments(after uint64) iter.Seq[*storedpb.StoredFragment] {
	return func(yield func(*storedpb.StoredFragment) bool) {
		var markers, fragments []*storedpb.StoredFragment
		for _, queue := range t.Operations.archive.queuesBySize {
			if queue.expiredVersion > after {
				markers = append(markers, &storedpb.StoredFragment{Version: queue.expiredVersion, Owner: queue.owner})
			}
		}
		slices.SortFunc(markers, func(a, b *storedpb.StoredFragment) int { return cmp.Compare(a.Version, b.Version) })
		for operations := range t.Operations.IterateRecords(Range{After: after}, 0) {
			for fragments = fragments[:0]; len(markers) > 0 && markers[0].Version <= operations.Version; markers = markers[1:] {
				fragments = append(fragments, markers[0])
			}
			fragments = t.appendFragments(fragments, operations)
			for _, fragment := range fragments {
				if !yield(fragment) {
					return
				}
			}
		}
	}
}

// ListFragments returns the fragments of version, or nil. If tenantID is not 0, those of other tenants may be missing.
func (t *Tail) ListFragments(version, tenantID uint64) []*storedpb.StoredFragment {
	if operations, exists := t.Operations.FindRecord(version, tenantID); exists {
		return t.appendFragments(nil, operations)
	}
	return nil
}

// appendFragments splits a record of t.Operations, and its values, by owner.
func (t *Tail) appendFragments(fragments []*storedpb.StoredFragment, operations Record) []*storedpb.StoredFragment {
	version, isArchived := operations.Version, operations.Version <= t.Operations.getWindowStart()
	values, hasValues := t.Values.FindRecord(version, 0)
	// Without all of its fragments, an archived version would appear to have no further values.
	hasValues = hasValues && (!isArchived || version > t.Operations.archive.expiredVersion)
	if tenantID := operations.getOnlyTenantID(); tenantID != 0 && !isArchived && (len(values.Data) == 0 || values.getOnlyTenantID() == tenantID) {
		return append(fragments, &storedpb.StoredFragment{
			Version: version, Owner: GetTenantOwner(tenantID), Entry: operations.Data, Values: values.Data, FragmentCount: 1, LacksValues: !hasValues,
		})
	}
	entries, valuesByOwner := splitEntry(t.Operations.DecodeRecord(operations)), map[uint64][]byte{}
	if hasValues {
		valuesByOwner = splitValues(t.Values.DecodeRecord(values))
	}
	owners := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(entries)), maps.Keys(valuesByOwner)))))
	fragmentCount := max(len(slices.DeleteFunc(slices.Clone(owners), isRequestOwner)), 1)
	for _, owner := range owners {
		fragments = append(fragments, &storedpb.StoredFragment{
			Version: version, Owner: owner, Entry: entries[owner], Values: valuesByOwner[owner],
			FragmentCount: uint32(fragmentCount), LacksValues: !hasValues,
		})
	}
	return fragments
}

// splitValues returns the encoded changes of each owner. Those of a deleted tenant stay its own, so they cannot displace the provider's.
func splitValues(entry *storedpb.HistoryEntry) map[uint64][]byte {
	namesByTenant := map[uint64][]*storedpb.RecordName{}
	for _, name := range entry.Names {
		namesByTenant[name.TenantId] = append(namesByTenant[name.TenantId], name)
	}
	valuesByOwner := make(map[uint64][]byte, len(entry.Parts))
	for _, part := range entry.Parts {
		valuesByOwner[GetTenantOwner(part.TenantId)] = record.AppendMessage(nil, &storedpb.HistoryEntry{
			TenantIds: []uint64{part.TenantId}, Parts: []*storedpb.HistoryPart{part}, Names: namesByTenant[part.TenantId],
		})
	}
	return valuesByOwner
}

// ListDeletedTenants returns the parts of fragment that delete their tenant.
func ListDeletedTenants(fragment *storedpb.StoredFragment) []*storedpb.HistoryPart {
	var entry storedpb.HistoryEntry
	if fragment.Owner != ProviderOwner || entry.UnmarshalVT(fragment.Entry) != nil {
		return nil
	}
	return slices.DeleteFunc(entry.Parts, func(part *storedpb.HistoryPart) bool { return !part.DeletesTenant })
}
