package conntrack

import (
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/fairshare"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// A class is evicted from only if it has 1/minClassShareDivisor of its port's entries. Otherwise the
	// concurrent handshakes of a port that is full of idle connections would evict each other.
	minClassShareDivisor = 16
	// A port with floodEntryCount unanswered entries in a shard evicts no answered entry of another port.
	floodEntryCount = 16
)

// portEntries lists, by class and in order of last use, the entries of a shard that one port initiated.
type portEntries struct {
	lists [classCount]recordList
	usage *portUsage
}

type account = fairshare.Account[portEntries]

type recordList struct {
	oldest, newest recordIndex
	length         int32
	// isUnsorted means that an imported entry expires before an older one. sortedAt is the time of the last restoreExpiryOrder.
	isUnsorted bool
	sortedAt   Seconds
}

// checkExpiryOrder follows setExpiry for an imported entry, which may have less than its class's timeout left.
func (s *shard) checkExpiryOrder(imported *record) {
	if imported.older != noRecord && s.records[imported.older].getExpiry() > imported.getExpiry() {
		s.ledger.GetAccount(imported.key.SourcePortID).Value.lists[imported.class].isUnsorted = true
	}
}

// restoreExpiryOrder sorts list at most once a second. An entry that was imported since then has not yet expired.
func (s *shard) restoreExpiryOrder(list *recordList, now Seconds) {
	if !list.isUnsorted || list.sortedAt >= now {
		return
	}
	indexes := make([]recordIndex, 0, list.length)
	for index := list.oldest; index != noRecord; index = s.records[index].newer {
		indexes = append(indexes, index)
	}
	*list = recordList{sortedAt: now}
	for _, index := range sortByExpiry(s.records, indexes) {
		s.attach(list, index)
	}
}

// sortByExpiry sorts indexes in place and returns them. It reads each record once.
func sortByExpiry(records []record, indexes []recordIndex) []recordIndex {
	expiriesAndIndexes := make([]uint64, len(indexes))
	for position, index := range indexes {
		expiriesAndIndexes[position] = uint64(records[index].getExpiry())<<32 | uint64(index)
	}
	slices.Sort(expiriesAndIndexes)
	for position, expiryAndIndex := range expiriesAndIndexes {
		indexes[position] = recordIndex(expiryAndIndex)
	}
	return indexes
}

// reclaimAnyExpired removes expired entries of all ports: enough to pay for the visit of each account.
func (s *shard) reclaimAnyExpired(now Seconds) (hasRemoved bool) {
	if s.cleanAt == now {
		return false
	}
	visitedCount := 0
	for owner := range s.ledger.IterateAccounts {
		visitedCount++
		for ; visitedCount > 0 && s.reclaimExpired(owner, now); visitedCount-- {
			hasRemoved = true
		}
		if visitedCount == 0 {
			return true
		}
	}
	s.cleanAt = now
	return hasRemoved
}

// evictFor frees a record of a full table for portID.
func (s *shard) evictFor(portID uint64) bool {
	for flooded := range s.floodedAccounts {
		if victim := selectFloodEntry(flooded); victim != noRecord {
			s.remove(victim)
			return true
		}
		delete(s.floodedAccounts, flooded)
	}
	own, largest := s.ledger.GetAccount(portID), s.ledger.SelectVictim()
	if largest == nil {
		return false
	}
	victim := selectOldest(largest)
	if own != nil && s.records[victim].class > classUnanswered && own.Value.lists[classUnanswered].length >= floodEntryCount {
		victim = own.Value.lists[classUnanswered].oldest
	}
	s.remove(victim)
	return true
}

// selectFloodEntry returns the oldest closed or unanswered entry of owner, if it has floodEntryCount of that class.
func selectFloodEntry(owner *account) recordIndex {
	for _, list := range owner.Value.lists[:classUnanswered+1] {
		if list.length >= floodEntryCount {
			return list.oldest
		}
	}
	return noRecord
}

// selectOldest returns the least recently used entry of the first class that has its minimum share.
func selectOldest(owner *account) recordIndex {
	lists := owner.Value.lists[:]
	for int(lists[0].length)*minClassShareDivisor < owner.Size() {
		lists = lists[1:]
	}
	return lists[0].oldest
}

// refresh restarts the idle timeout of an entry.
func (s *shard) refresh(index recordIndex, now Seconds) {
	current := &s.records[index]
	next := current.getClass()
	if expiresAt := now + current.getTimeout(next); next != current.class || expiresAt != current.getExpiry() || current.flags.has(isUncounted) {
		s.setExpiry(index, expiresAt)
	}
}

// setExpiry also makes the entry the newest of the class that its state gives.
func (s *shard) setExpiry(index recordIndex, expiresAt Seconds) {
	current := &s.records[index]
	current.expiresAt.Store(uint32(expiresAt))
	if current.flags.has(isUncounted) && !current.isAlwaysExempt() {
		s.revokeExemption(current)
	}
	next := current.getClass()
	if next == current.class && current.newer == noRecord {
		return
	}
	entries := &s.ledger.GetAccount(current.key.SourcePortID).Value
	if next != current.class {
		entries.usage.countClass(current.class, -1)
		entries.usage.countClass(next, 1)
	}
	s.detach(&entries.lists[current.class], index)
	current.class = next
	s.attach(&entries.lists[next], index)
}

func (s *shard) addToAccount(index recordIndex, tenantID uint64) {
	added := &s.records[index]
	owner := s.ledger.GetAccount(added.key.SourcePortID)
	if owner == nil {
		owner = s.ledger.OpenAccount(tenantID, added.key.SourcePortID)
		owner.Value.usage = s.table.usages.acquire(added.key.SourcePortID)
	} else if tenantID != UnknownTenantID {
		s.ledger.SetTenant(owner, tenantID)
	}
	added.flags &^= isUncounted
	added.class = added.getClass()
	s.attach(&owner.Value.lists[added.class], index)
	s.countEntry(owner, added.class, 1)
	if flowtable.IsOutsideID(added.key.SourcePortID) && selectFloodEntry(owner) != noRecord {
		if s.floodedAccounts == nil {
			s.floodedAccounts = make(map[*account]struct{})
		}
		s.floodedAccounts[owner] = struct{}{}
	}
}

func (s *shard) removeFromAccount(index recordIndex) {
	removed := &s.records[index]
	if removed.flags.has(isUncounted) {
		s.revokeExemption(removed)
	}
	owner := s.ledger.GetAccount(removed.key.SourcePortID)
	s.detach(&owner.Value.lists[removed.class], index)
	s.countEntry(owner, removed.class, -1)
	if owner.Size() == 0 {
		s.ledger.CloseAccount(owner)
		delete(s.floodedAccounts, owner)
		s.table.usages.release(removed.key.SourcePortID)
	}
}

func (s *shard) countEntry(owner *account, entryClass class, amount int) {
	s.ledger.AddSize(owner, amount)
	owner.Value.usage.entryCount.Add(int64(amount))
	owner.Value.usage.countClass(entryClass, amount)
}

func (s *shard) attach(list *recordList, index recordIndex) {
	s.records[index].older, s.records[index].newer = list.newest, noRecord
	if list.newest == noRecord {
		list.oldest = index
	} else {
		s.records[list.newest].newer = index
	}
	list.newest = index
	list.length++
}

func (s *shard) detach(list *recordList, index recordIndex) {
	older, newer := s.records[index].older, s.records[index].newer
	if older == noRecord {
		list.oldest = newer
	} else {
		s.records[older].newer = newer
	}
	if newer == noRecord {
		list.newest = older
	} else {
		s.records[newer].older = older
	}
	list.length--
}
