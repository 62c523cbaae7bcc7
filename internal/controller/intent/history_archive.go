package intent

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/storedpb"
)

const (
	// providerOwner owns the operations without a tenant, and the deletions of tenants.
	providerOwner = 0
	// fragmentOverhead is the memory that the indexes take for each fragment.
	fragmentOverhead = 96
	// maxCopiedScopeSize bounds the encoded scope that every fragment of an entry repeats.
	maxCopiedScopeSize = 256
)

// A tenant's fragments have two owners, so that the peering requests of others cannot displace its own records.
func getTenantOwner(tenantID uint64) uint64  { return tenantID << 1 }
func getRequestOwner(tenantID uint64) uint64 { return tenantID<<1 | 1 }

// An archivedFragment is a storedpb.HistoryEntry with the parts of one owner.
type archivedFragment struct {
	owner, version uint64
	entry          []byte
}

func (f archivedFragment) getRecord() historyRecord {
	return historyRecord{version: f.version, format: historyFormat2, data: slices.Clip(f.entry)}
}

type ownerSize struct {
	owner uint64
	size  int
}

// A historyArchive holds fragments within a size limit. It evicts the oldest fragment of the largest owner, so an
// owner with less than an equal share of the limit loses nothing.
type historyArchive struct {
	byOwner, byVersion *btree.BTreeG[archivedFragment]
	ownerSizes         map[uint64]int
	ownersBySize       *btree.BTreeG[ownerSize]
	size, maxSize      int

	expiredVersion       uint64                    // The last version of which anything has expired.
	level1ExpiredVersion uint64                    // The last version that has expired for all owners.
	ownerExpiredVersions btree.Map[uint64, uint64] // The last version that has expired for each owner.
}

func newHistoryArchive(maxSize int) historyArchive {
	return historyArchive{
		byOwner: newTree(func(a, b archivedFragment) bool {
			return a.owner < b.owner || (a.owner == b.owner && a.version < b.version)
		}),
		byVersion: newTree(func(a, b archivedFragment) bool {
			return a.version < b.version || (a.version == b.version && a.owner < b.owner)
		}),
		ownerSizes:   map[uint64]int{},
		ownersBySize: newTree(func(a, b ownerSize) bool { return a.size < b.size || (a.size == b.size && a.owner < b.owner) }),
		maxSize:      maxSize,
	}
}

func getPartOwner(part *storedpb.HistoryPart) uint64 {
	isSolicited := func(summary *storedpb.OperationSummary) bool {
		return summary.Origin != storedpb.Origin_ORIGIN_PEER_REQUEST
	}
	switch {
	case part.DeletesTenant:
		return providerOwner
	case len(part.Summaries) > 0 && !slices.ContainsFunc(part.Summaries, isSolicited):
		return getRequestOwner(part.TenantId)
	default:
		return getTenantOwner(part.TenantId)
	}
}

// addEntry stores one fragment for each owner of a part of entry. It modifies entry.
func (a *historyArchive) addEntry(version uint64, entry *storedpb.HistoryEntry) {
	partsByOwner := map[uint64][]*storedpb.HistoryPart{}
	for _, part := range entry.Parts {
		owner := getPartOwner(part)
		partsByOwner[owner] = append(partsByOwner[owner], part)
		if part.DeletesTenant {
			a.deleteOwner(getTenantOwner(part.TenantId))
			a.deleteOwner(getRequestOwner(part.TenantId))
		}
	}
	// Every fragment of a small entry tells which hosts the whole version awaits. For a large one, the actor's does.
	wholeScope, actorOwner, isLarge := entry.WholeScope, getTenantOwner(entry.ActorTenantId), false
	if len(partsByOwner) > 1 {
		wholeScope = getWholeScope(entry)
		isLarge = wholeScope.SizeVT() > maxCopiedScopeSize
		entry.IsPartial = true
	}
	if isLarge && partsByOwner[actorOwner] == nil {
		partsByOwner[actorOwner] = []*storedpb.HistoryPart{}
	}
	for owner, parts := range partsByOwner { // The order of insertions does not matter.
		entry.Parts, entry.WholeScope = parts, nil
		entry.TenantIds = mapSlice(parts, (*storedpb.HistoryPart).GetTenantId)
		if !isLarge || owner == actorOwner {
			entry.WholeScope = wholeScope
		}
		a.insertFragment(archivedFragment{owner, version, appendMessage(nil, entry)})
	}
	for a.size > a.maxSize {
		largest, _ := a.ownersBySize.Max()
		a.evictOldestFragment(largest.owner)
	}
}

func (a *historyArchive) insertFragment(fragment archivedFragment) {
	a.byOwner.Set(fragment)
	a.byVersion.Set(fragment)
	a.resizeOwner(fragment.owner, len(fragment.entry)+fragmentOverhead)
}

func (a *historyArchive) evictOldestFragment(owner uint64) {
	fragment, _ := a.findNextFragment(HistoryQuery{}, owner)
	a.byOwner.Delete(fragment)
	a.byVersion.Delete(fragment)
	a.resizeOwner(owner, -len(fragment.entry)-fragmentOverhead)
	a.ownerExpiredVersions.Set(owner, fragment.version)
	a.expiredVersion = max(a.expiredVersion, fragment.version)
}

func (a *historyArchive) deleteOwner(owner uint64) {
	for a.ownerSizes[owner] > 0 {
		a.evictOldestFragment(owner)
	}
	a.ownerExpiredVersions.Delete(owner)
}

func (a *historyArchive) resizeOwner(owner uint64, increment int) {
	size := a.ownerSizes[owner]
	a.ownersBySize.Delete(ownerSize{owner, size})
	size += increment
	a.size += increment
	if size == 0 {
		delete(a.ownerSizes, owner)
		return
	}
	a.ownerSizes[owner] = size
	a.ownersBySize.Set(ownerSize{owner, size})
}

func (a *historyArchive) getExpiredVersion(owner uint64) uint64 {
	version, _ := a.ownerExpiredVersions.Get(owner)
	return cmp.Or(version, a.level1ExpiredVersion)
}

// iterateFrom visits tree in the direction of query. It starts at the first version of query, for owner.
func iterateFrom(tree *btree.BTreeG[archivedFragment], query HistoryQuery, owner uint64) iter.Seq[archivedFragment] {
	return func(yield func(archivedFragment) bool) {
		if query.Before != 0 {
			tree.Descend(archivedFragment{owner: owner, version: query.Before - 1}, yield)
		} else {
			tree.Ascend(archivedFragment{owner: owner, version: query.After + 1}, yield)
		}
	}
}

// findNextFragment returns the owner's first fragment in the range and direction of query.
func (a *historyArchive) findNextFragment(query HistoryQuery, owner uint64) (archivedFragment, bool) {
	for fragment := range iterateFrom(a.byOwner, query, owner) {
		return fragment, fragment.owner == owner
	}
	return archivedFragment{}, false
}

// iterateTenant merges the fragments of a tenant's two owners, which never have the same version.
func (a *historyArchive) iterateTenant(query HistoryQuery, tenantID uint64) iter.Seq[historyRecord] {
	return func(yield func(historyRecord) bool) {
		for isAscending := query.Before == 0; ; {
			next, exists := a.findNextFragment(query, getTenantOwner(tenantID))
			request, hasRequest := a.findNextFragment(query, getRequestOwner(tenantID))
			if hasRequest && (!exists || (request.version < next.version) == isAscending) {
				next, exists = request, true
			}
			if !exists || !yield(next.getRecord()) {
				return
			}
			if isAscending {
				query.After = next.version
			} else {
				query.Before = next.version
			}
		}
	}
}

// iterateAll joins the fragments of each version into one record.
func (a *historyArchive) iterateAll(query HistoryQuery) iter.Seq[historyRecord] {
	firstOwner := uint64(0)
	if query.Before != 0 {
		firstOwner = ^firstOwner
	}
	return func(yield func(historyRecord) bool) {
		var record historyRecord
		for fragment := range iterateFrom(a.byVersion, query, firstOwner) {
			if fragment.version == record.version {
				record.data = append(record.data, fragment.entry...)
				continue
			}
			if record.version != 0 && !yield(record) {
				return
			}
			record = fragment.getRecord()
		}
		if record.version != 0 {
			yield(record)
		}
	}
}
