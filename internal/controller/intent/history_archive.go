package intent

import (
	"container/heap"
	"iter"
	"slices"
	"sort"

	"norvale.example/fabric/internal/controller/intent/storedpb"
)

const (
	// providerOwner owns the operations without a tenant, and the deletions of tenants.
	providerOwner = 0
	// fragmentOverhead is the memory that a queue takes for each fragment.
	fragmentOverhead = 64
	// maxCopiedScopeSize bounds the encoded scope that every fragment of an entry repeats.
	maxCopiedScopeSize = 256
)

// A tenant's fragments have two owners, so that the peering requests of others cannot displace its own records.
func getTenantOwner(tenantID uint64) uint64  { return tenantID << 1 }
func getRequestOwner(tenantID uint64) uint64 { return tenantID<<1 | 1 }
func getOwnerTenantID(owner uint64) uint64   { return owner >> 1 }

// An archivedFragment is a storedpb.HistoryEntry with the parts of one owner.
type archivedFragment struct {
	owner, version uint64
	entry          []byte
}

func (f archivedFragment) getRecord() historyRecord {
	return historyRecord{version: f.version, format: historyFormat2, data: slices.Clip(f.entry)}
}

func (f archivedFragment) getWeight() int { return len(f.entry) + fragmentOverhead }

// A fragmentQueue holds the fragments of one owner, in version order.
type fragmentQueue struct {
	weightedQueue[archivedFragment]
	owner          uint64
	expiredVersion uint64 // Of the last evicted fragment.
	heapIndex      int
}

// A queueHeap implements heap.Interface with the largest queue first. Its order is total, so that queue does not
// depend on the order of insertions.
type queueHeap []*fragmentQueue

func (h *queueHeap) Len() int { return len(*h) }

func (h *queueHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.weight > b.weight || (a.weight == b.weight && a.owner > b.owner)
}

func (h *queueHeap) Swap(i, j int) {
	(*h)[i], (*h)[j] = (*h)[j], (*h)[i]
	(*h)[i].heapIndex, (*h)[j].heapIndex = i, j
}

func (h *queueHeap) Push(queue any) { *h = append(*h, queue.(*fragmentQueue)) }

func (h *queueHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// A historyArchive holds fragments within a size limit. It evicts the oldest fragment of the largest owner, so an
// owner with less than an equal share of the limit loses nothing.
type historyArchive struct {
	queues        map[uint64]*fragmentQueue // By owner.
	queuesBySize  queueHeap
	size, maxSize int

	expiredVersion   uint64 // The last version of which anything has expired.
	discardedVersion uint64 // The last version that left the window without being archived.
}

func (a *historyArchive) setDiscardedVersion(version uint64) {
	a.discardedVersion, a.expiredVersion = version, version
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
	a.evictExcess()
}

func (a *historyArchive) evictExcess() {
	for a.size > a.maxSize {
		a.evictOldestFragment(a.queuesBySize[0])
	}
}

func (a *historyArchive) getOrAddQueue(owner uint64) *fragmentQueue {
	queue := a.queues[owner]
	if queue == nil {
		queue = &fragmentQueue{owner: owner, heapIndex: len(a.queuesBySize)}
		setMapValue(&a.queues, owner, queue)
		heap.Push(&a.queuesBySize, queue)
	}
	return queue
}

// insertFragment requires that fragment is newer than the others of its owner.
func (a *historyArchive) insertFragment(fragment archivedFragment) {
	queue := a.getOrAddQueue(fragment.owner)
	queue.pushItem(fragment)
	a.size += fragment.getWeight()
	heap.Fix(&a.queuesBySize, queue.heapIndex)
}

func (a *historyArchive) evictOldestFragment(queue *fragmentQueue) {
	fragment := queue.popItem()
	a.size -= fragment.getWeight()
	heap.Fix(&a.queuesBySize, queue.heapIndex)
	queue.expiredVersion = fragment.version
	a.expiredVersion = max(a.expiredVersion, fragment.version)
}

func (a *historyArchive) deleteOwner(owner uint64) {
	queue := a.getOrAddQueue(owner)
	if len(queue.items) > 0 {
		a.expiredVersion = max(a.expiredVersion, queue.items[len(queue.items)-1].version)
	}
	a.size -= queue.weight
	heap.Remove(&a.queuesBySize, queue.heapIndex)
	delete(a.queues, owner)
}

// getExpiredVersion returns the last version that has expired for owner.
func (a *historyArchive) getExpiredVersion(owner uint64) uint64 {
	if queue := a.queues[owner]; queue != nil {
		return max(queue.expiredVersion, a.discardedVersion)
	}
	return a.discardedVersion
}

// selectFragments returns the fragments in the range of query. q may be nil.
func (q *fragmentQueue) selectFragments(query HistoryQuery) []archivedFragment {
	switch {
	case q == nil:
		return nil
	case query.Before != 0:
		return q.items[:sort.Search(len(q.items), func(index int) bool { return q.items[index].version >= query.Before })]
	default:
		return q.items[sort.Search(len(q.items), func(index int) bool { return q.items[index].version > query.After }):]
	}
}

// mergeFragments yields the fragments of queues in the range and direction of query.
func mergeFragments(queues []*fragmentQueue, query HistoryQuery) iter.Seq[archivedFragment] {
	splitNext := func(fragments []archivedFragment) (archivedFragment, []archivedFragment) {
		if query.Before != 0 {
			return fragments[len(fragments)-1], fragments[:len(fragments)-1]
		}
		return fragments[0], fragments[1:]
	}
	return func(yield func(archivedFragment) bool) {
		remaining := newTree(func(a, b []archivedFragment) bool {
			aNext, _ := splitNext(a)
			bNext, _ := splitNext(b)
			if aNext.version == bNext.version {
				return aNext.owner < bNext.owner
			}
			return (aNext.version < bNext.version) == (query.Before == 0)
		})
		for _, queue := range queues {
			if fragments := queue.selectFragments(query); len(fragments) > 0 {
				remaining.Set(fragments)
			}
		}
		for remaining.Len() > 0 {
			fragments, _ := remaining.PopMin()
			next, rest := splitNext(fragments)
			if len(rest) > 0 {
				remaining.Set(rest)
			}
			if !yield(next) {
				return
			}
		}
	}
}

// iterateRecords joins the fragments of each version into one record. tenantID 0 selects all owners.
func (a *historyArchive) iterateRecords(query HistoryQuery, tenantID uint64) iter.Seq[historyRecord] {
	queues := a.queuesBySize
	if tenantID != 0 {
		queues = []*fragmentQueue{a.queues[getTenantOwner(tenantID)], a.queues[getRequestOwner(tenantID)]}
	}
	return func(yield func(historyRecord) bool) {
		var record historyRecord
		for fragment := range mergeFragments(queues, query) {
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
