package history

import (
	"container/heap"
	"iter"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

const (
	// ProviderOwner owns the operations without a tenant, and the deletions of tenants.
	ProviderOwner = 0
	// fragmentOverhead is the memory that a queue takes for each fragment.
	fragmentOverhead = 40
	// maxCopiedScopeSize bounds the encoded scope that every fragment of an entry repeats.
	maxCopiedScopeSize = 256
)

// GetTenantOwner returns the owner of a tenant's own fragments.
func GetTenantOwner(tenantID uint64) uint64 { return tenantID << 1 }

// GetRequestOwner returns the owner of the peering requests that a tenant receives, which must not displace its own fragments.
func GetRequestOwner(tenantID uint64) uint64 { return tenantID<<1 | 1 }

func isRequestOwner(owner uint64) bool { return owner&1 != 0 }

// GetOwnerTenantID is the inverse of GetTenantOwner and GetRequestOwner.
func GetOwnerTenantID(owner uint64) uint64 { return owner >> 1 }

// A queueHeap implements heap.Interface with the largest queue first. Its order is total, so that queue does not
// depend on the order of insertions.
type queueHeap []*fragmentQueue

func (h *queueHeap) Len() int { return len(*h) }

func (h *queueHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.Weight > b.Weight || (a.Weight == b.Weight && a.owner > b.owner)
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

// An archive holds fragments within a size limit. A fragment is a storedpb.HistoryEntry with the parts of one owner. The
// oldest fragment of the largest owner is evicted, so an owner with less than an equal share of the limit loses nothing.
type archive struct {
	queues        map[uint64]*fragmentQueue // By owner.
	queuesBySize  queueHeap
	size, maxSize int
	changedOwners map[uint64]ownerChange // nil until History.CaptureChanges is called.

	expiredVersion   uint64 // The last version of which anything has expired.
	discardedVersion uint64 // The last version that left the window without being archived.
}

func (a *archive) setDiscardedVersion(version uint64) {
	a.discardedVersion, a.expiredVersion = version, version
}

func getPartOwner(part *storedpb.HistoryPart) uint64 {
	isSolicited := func(summary *storedpb.OperationSummary) bool {
		return summary.Origin != storedpb.Origin_ORIGIN_PEER_REQUEST
	}
	switch {
	case part.DeletesTenant:
		return ProviderOwner
	case len(part.Summaries) > 0 && !slices.ContainsFunc(part.Summaries, isSolicited):
		return GetRequestOwner(part.TenantId)
	default:
		return GetTenantOwner(part.TenantId)
	}
}

// IsRequestNotice reports whether part only notifies its tenant of the peering requests of others.
func IsRequestNotice(part *storedpb.HistoryPart) bool {
	return getPartOwner(part) == GetRequestOwner(part.TenantId)
}

// addEntry stores one fragment for each owner of a part of entry. It modifies entry.
func (a *archive) addEntry(version uint64, entry *storedpb.HistoryEntry) {
	for _, part := range entry.Parts {
		if part.DeletesTenant {
			a.deleteOwner(GetTenantOwner(part.TenantId))
			a.deleteOwner(GetRequestOwner(part.TenantId))
		}
	}
	for owner, encoded := range splitEntry(entry) { // The order of insertions does not matter.
		a.insertFragment(owner, version, encoded)
	}
	a.evictExcess()
}

// splitEntry returns the encoded fragment of each owner. It modifies entry.
func splitEntry(entry *storedpb.HistoryEntry) map[uint64][]byte {
	partsByOwner := map[uint64][]*storedpb.HistoryPart{}
	for _, part := range entry.Parts {
		owner := getPartOwner(part)
		partsByOwner[owner] = append(partsByOwner[owner], part)
	}
	// Every fragment of a small entry tells which hosts the whole version awaits. For a large one, the actor's does.
	wholeScope, actorOwner, isLarge := entry.WholeScope, GetTenantOwner(entry.ActorTenantId), false
	if len(partsByOwner) > 1 {
		wholeScope = GetWholeScope(entry)
		isLarge = wholeScope.SizeVT() > maxCopiedScopeSize
		entry.IsPartial = true
	}
	if isLarge && partsByOwner[actorOwner] == nil {
		partsByOwner[actorOwner] = []*storedpb.HistoryPart{}
	}
	fragments := make(map[uint64][]byte, len(partsByOwner))
	for owner, parts := range partsByOwner {
		entry.Parts, entry.WholeScope = parts, nil
		entry.TenantIds = collection.MapSlice(parts, (*storedpb.HistoryPart).GetTenantId)
		if !isLarge || owner == actorOwner {
			entry.WholeScope = wholeScope
		}
		fragments[owner] = record.AppendMessage(nil, entry)
	}
	return fragments
}

func (a *archive) evictExcess() {
	for a.size > a.maxSize {
		a.evictOldestFragment(a.queuesBySize[0])
	}
}

func (a *archive) getOrAddQueue(owner uint64) *fragmentQueue {
	queue := a.queues[owner]
	if queue == nil {
		queue = &fragmentQueue{owner: owner, heapIndex: len(a.queuesBySize)}
		collection.SetMapValue(&a.queues, owner, queue)
		heap.Push(&a.queuesBySize, queue)
	}
	return queue
}

// insertFragment requires that version is above the others of owner. It copies entry.
func (a *archive) insertFragment(owner, version uint64, entry []byte) {
	queue := a.getOrAddQueue(owner)
	a.size += queue.pushFragment(version, entry).GetWeight()
	a.recordChange(owner, false)
	heap.Fix(&a.queuesBySize, queue.heapIndex)
}

func (a *archive) evictOldestFragment(queue *fragmentQueue) {
	fragment := queue.popFragment()
	a.size -= fragment.GetWeight()
	a.recordChange(queue.owner, false)
	heap.Fix(&a.queuesBySize, queue.heapIndex)
	a.expiredVersion = max(a.expiredVersion, fragment.version)
}

func (a *archive) deleteOwner(owner uint64) {
	queue := a.getOrAddQueue(owner)
	if len(queue.Items) > 0 {
		a.expiredVersion = max(a.expiredVersion, queue.Items[len(queue.Items)-1].version)
	}
	a.size -= queue.Weight
	heap.Remove(&a.queuesBySize, queue.heapIndex)
	delete(a.queues, owner)
	a.recordChange(owner, true)
}

// getOwnerExpiredVersion returns the last version that has expired for owner.
func (a *archive) getOwnerExpiredVersion(owner uint64) uint64 {
	if queue := a.queues[owner]; queue != nil {
		return max(queue.expiredVersion, a.discardedVersion)
	}
	return a.discardedVersion
}

// mergeFragments yields the fragments of queues in the range and direction of query.
func mergeFragments(queues []*fragmentQueue, query Range) iter.Seq[Record] {
	type cursor struct {
		queue     *fragmentQueue
		next      fragmentPosition
		remaining []fragmentPosition
	}
	return func(yield func(Record) bool) {
		cursors := collection.NewTree(func(a, b cursor) bool {
			if a.next.version == b.next.version {
				return a.queue.owner < b.queue.owner
			}
			return (a.next.version < b.next.version) == (query.Before == 0)
		})
		addCursor := func(queue *fragmentQueue, positions []fragmentPosition) {
			if last := len(positions) - 1; last >= 0 && query.Before != 0 {
				cursors.Set(cursor{queue, positions[last], positions[:last]})
			} else if last >= 0 {
				cursors.Set(cursor{queue, positions[0], positions[1:]})
			}
		}
		for _, queue := range queues {
			addCursor(queue, queue.selectFragments(query))
		}
		for cursors.Len() > 0 {
			first, _ := cursors.PopMin()
			addCursor(first.queue, first.remaining)
			if !yield(first.queue.getRecord(first.next)) {
				return
			}
		}
	}
}

// selectQueues returns the queues of a tenant, which may be nil. tenantID 0 selects all owners.
func (a *archive) selectQueues(tenantID uint64) []*fragmentQueue {
	if tenantID == 0 {
		return a.queuesBySize
	}
	return []*fragmentQueue{a.queues[GetTenantOwner(tenantID)], a.queues[GetRequestOwner(tenantID)]}
}

func (a *archive) iterateRecords(query Range, tenantID uint64) iter.Seq[Record] {
	return joinFragments(a.selectQueues(tenantID), query)
}

// joinFragments yields one record for the fragments of each version.
func joinFragments(queues []*fragmentQueue, query Range) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		var record Record
		for fragment := range mergeFragments(queues, query) {
			if fragment.Version == record.Version {
				record.Data = append(record.Data, fragment.Data...)
				continue
			}
			if record.Version != 0 && !yield(record) {
				return
			}
			record = fragment
		}
		if record.Version != 0 {
			yield(record)
		}
	}
}
