package conntrack

import "hash/maphash"

const (
	initialBucketCount = 64
	// sweepStepCount records are checked for expiry per insertion, which bounds the share of expired ones.
	sweepStepCount = 4
)

// An account lists the entries that one port initiated, in order of last use.
type account struct {
	oldest, newest recordIndex
	entryCount     int
}

func (t *Table) getBucket(key Key) *recordIndex {
	return &t.buckets[maphash.Comparable(t.seed, key)&uint64(len(t.buckets)-1)]
}

func (t *Table) find(key Key, now Seconds) recordIndex {
	index := *t.getBucket(key)
	for index != noRecord && t.records[index].key != key {
		index = t.records[index].chainNext
	}
	if index != noRecord && t.records[index].getExpiry() <= now {
		t.remove(index)
		return noRecord
	}
	return index
}

// insert adds a record for key. The caller must call update, which makes it valid in the file.
func (t *Table) insert(key Key, now Seconds) recordIndex {
	t.sweep(now)
	own := t.accounts[key.SourcePortID]
	if own != nil && own.entryCount >= t.portLimit {
		t.remove(own.oldest)
	}
	if t.freeList == noRecord && t.extend() {
		t.addToFreeList(recordIndex(len(t.records) - 1))
	}
	if t.freeList == noRecord {
		// The sweep position samples the accounts in proportion to their size.
		victim := t.accounts[t.records[t.sweepIndex].key.SourcePortID]
		if own != nil && own.entryCount >= victim.entryCount {
			victim = own
		}
		t.remove(victim.oldest)
	}
	index := t.freeList
	inserted := &t.records[index]
	t.freeList = inserted.chainNext
	inserted.key, inserted.state = key, 0
	t.link(index)
	return index
}

func (t *Table) update(index recordIndex, state State, expiresAt Seconds) {
	current := &t.records[index]
	if current.state == state && current.getExpiry() == expiresAt {
		return
	}
	current.state = state
	current.expiresAt.Store(uint32(expiresAt))
	if current.newer != noRecord {
		owner := t.accounts[current.key.SourcePortID]
		t.detach(owner, index)
		t.attach(owner, index)
	}
}

func (t *Table) sweep(now Seconds) {
	for range min(sweepStepCount, len(t.records)-1) {
		if t.sweepIndex++; int(t.sweepIndex) == len(t.records) {
			t.sweepIndex = 1
		}
		if expiresAt := t.records[t.sweepIndex].getExpiry(); expiresAt != 0 && expiresAt <= now {
			t.remove(t.sweepIndex)
		}
	}
}

// link adds a record to its hash chain and its account.
func (t *Table) link(index recordIndex) {
	if t.entryCount++; t.entryCount > len(t.buckets)/2 {
		t.growBuckets()
	}
	t.addToChain(index)
	portID := t.records[index].key.SourcePortID
	owner := t.accounts[portID]
	if owner == nil {
		owner = new(account)
		t.accounts[portID] = owner
	}
	t.attach(owner, index)
}

func (t *Table) remove(index recordIndex) {
	removed := &t.records[index]
	removed.expiresAt.Store(0)
	link := t.getBucket(removed.key)
	for *link != index {
		link = &t.records[*link].chainNext
	}
	*link = removed.chainNext
	owner := t.accounts[removed.key.SourcePortID]
	if t.detach(owner, index); owner.entryCount == 0 {
		delete(t.accounts, removed.key.SourcePortID)
	}
	t.entryCount--
	t.addToFreeList(index)
}

func (t *Table) addToFreeList(index recordIndex) {
	t.records[index].chainNext, t.freeList = t.freeList, index
}

func (t *Table) addToChain(index recordIndex) {
	bucket := t.getBucket(t.records[index].key)
	t.records[index].chainNext, *bucket = *bucket, index
}

func (t *Table) growBuckets() {
	previous := t.buckets
	t.buckets = make([]recordIndex, 2*len(previous))
	for _, index := range previous {
		for index != noRecord {
			next := t.records[index].chainNext
			t.addToChain(index)
			index = next
		}
	}
}

func (t *Table) attach(owner *account, index recordIndex) {
	t.records[index].older, t.records[index].newer = owner.newest, noRecord
	if owner.newest == noRecord {
		owner.oldest = index
	} else {
		t.records[owner.newest].newer = index
	}
	owner.newest = index
	owner.entryCount++
}

func (t *Table) detach(owner *account, index recordIndex) {
	older, newer := t.records[index].older, t.records[index].newer
	if older == noRecord {
		owner.oldest = newer
	} else {
		t.records[older].newer = newer
	}
	if newer == noRecord {
		owner.newest = older
	} else {
		t.records[newer].older = older
	}
	owner.entryCount--
}
