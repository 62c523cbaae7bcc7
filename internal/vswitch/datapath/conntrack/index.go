package conntrack

import (
	"math/bits"
	"sync"

	"norvale.example/fabric/internal/vswitch/datapath/fairshare"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// sweepStepCount records are checked for expiry per insertion, which bounds the share of expired ones.
const sweepStepCount = 4

// A shard holds the connections whose hashes select it. Both directions have the same hash.
type shard struct {
	mutex sync.Mutex
	table *Table
	// records is the array of all shards. A shard accesses only the elements that owned lists.
	records []record
	owned   []recordIndex
	// buckets grows by linear hashing, so that no insertion rehashes more than a few entries.
	buckets    []recordIndex
	freeList   recordIndex
	sweepIndex int
	// cleanAt is the last time at which no account had an expired entry.
	cleanAt Seconds
	ledger  fairshare.Ledger[portEntries]
	// publicPorts has the entries with a public port.
	publicPorts map[publicKey]recordIndex
	// floodedAccounts has the accounts of public addresses that had an outside flood at their last insertion.
	floodedAccounts map[*account]struct{}
}

func (s *shard) getBucket(hash uint32) *recordIndex {
	mask := uint32(1)<<bits.Len(uint(len(s.buckets))) - 1
	if int(hash&mask) >= len(s.buckets) {
		mask >>= 1
	}
	return &s.buckets[hash&mask]
}

// find returns the live connection that key is a direction of, and the role of key's source. Two
// ports can ping each other with the same identifier, so for ICMP it finds only the initiator's key.
func (s *shard) find(key *Key, hash uint32, now Seconds) (recordIndex, role) {
	for index := *s.getBucket(hash); index != noRecord; {
		current := &s.records[index]
		sender := initiator
		if !current.key.isEqualTo(key) {
			if key.Protocol == packet.ProtocolICMP || !current.key.isReverseOf(key) {
				index = current.chainNext
				continue
			}
			sender = responder
		}
		if current.getExpiry() > now {
			return index, sender
		}
		expired := index
		index = current.chainNext
		s.remove(expired)
	}
	return noRecord, initiator
}

// insert adds an unanswered entry for key, and evicts another if necessary. The caller must call setExpiry, which
// makes it valid in the file. It returns noRecord only if other shards own every record.
func (s *shard) insert(key *Key, hash uint32, tenantID uint64, now Seconds) recordIndex {
	s.sweep(now)
	own := s.ledger.GetAccount(key.SourcePortID)
	if own != nil && own.Value.usage.entryCount.Load() >= int64(s.table.portLimit) && !s.reclaimExpired(own, now) {
		s.remove(selectOldest(own))
	}
	if s.freeList == noRecord && !s.acquireRecord() && !s.reclaimAnyExpired(now) && !s.evictFor(key.SourcePortID) {
		return noRecord
	}
	index := s.freeList
	inserted := &s.records[index]
	s.freeList = inserted.chainNext
	*inserted = record{key: *key, hash: hash, createdAt: now}
	s.table.heldPorts.markRemoteEnd(inserted)
	s.link(index, tenantID)
	return index
}

func (s *shard) acquireRecord() bool {
	index := s.table.storage.allocateRecord()
	if index == noRecord {
		return false
	}
	s.owned = append(s.owned, index)
	s.addToFreeList(index)
	return true
}

func (s *shard) sweep(now Seconds) {
	for range min(sweepStepCount, len(s.owned)) {
		s.sweepIndex++
		if s.sweepIndex >= len(s.owned) {
			s.sweepIndex = 0
		}
		index := s.owned[s.sweepIndex]
		if expiresAt := s.records[index].getExpiry(); expiresAt != 0 && expiresAt <= now {
			s.remove(index)
		}
	}
}

// link adds a record to its hash chain and its account.
func (s *shard) link(index recordIndex, tenantID uint64) {
	s.addToAccount(index, tenantID)
	for len(s.buckets) < 2*s.ledger.GetTotalSize() {
		s.splitBucket()
	}
	s.addToChain(index)
	s.setPublicPort(index, s.records[index].publicPort)
}

func (s *shard) remove(index recordIndex) {
	removed := &s.records[index]
	removed.expiresAt.Store(0)
	s.setPublicPort(index, 0)
	link := s.getBucket(removed.hash)
	for *link != index {
		if *link == noRecord {
			panic(errBrokenChain)
		}
		link = &s.records[*link].chainNext
	}
	*link = removed.chainNext
	s.removeFromAccount(index)
	s.addToFreeList(index)
}

func (s *shard) addToFreeList(index recordIndex) {
	s.records[index].chainNext, s.freeList = s.freeList, index
}

func (s *shard) addToChain(index recordIndex) {
	bucket := s.getBucket(s.records[index].hash)
	s.records[index].chainNext, *bucket = *bucket, index
}

// splitBucket appends a bucket, which takes entries from the one whose index lacks the highest bit.
func (s *shard) splitBucket() {
	splitIndex := len(s.buckets) - 1<<(bits.Len(uint(len(s.buckets)))-1)
	index := s.buckets[splitIndex]
	s.buckets[splitIndex] = noRecord
	s.buckets = append(s.buckets, noRecord)
	for index != noRecord {
		next := s.records[index].chainNext
		s.addToChain(index)
		index = next
	}
}
