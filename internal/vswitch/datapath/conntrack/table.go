// Package conntrack records who initiated each connection, and follows TCP as Linux
// nf_conntrack does with nf_conntrack_tcp_loose=0. It stores no verdicts.
//
// Invariants:
//   - A packet that the rules allow in its own direction passes, unless it exceeds a port's Limits, or needs a public port and gets none.
//   - Only such a packet creates an entry, and for TCP only a SYN.
//   - An entry is charged to its initiator's port and tenant. A new entry evicts one of the
//     same port or, in a full table, one of the largest port of the largest tenant.
//   - The initiator of a connection from outside is the port's public address. A full table first evicts a flood of such handshakes.
//   - No two entries have the same public port toward the same remote end.
//   - A file-backed table is usable whenever the process is killed.
//
// Expiry needs no timer: lookups ignore expired entries, and insertions reclaim them.
package conntrack

import (
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

const (
	maxShardCount = 16
	// shardMask has the bits of a hash that select the shard.
	shardMask = 0xff << 24
	// minShardCapacity keeps a shard large enough to be a fair sample of the tenants' shares.
	minShardCapacity = 4096
	// scanBatchSize is the number of records that a scan visits while it holds a lock.
	scanBatchSize = 256
)

// UnknownTenantID is charged with the entries whose initiator is not in the flow table.
const UnknownTenantID = 0

// Config configures a Table.
type Config struct {
	// Path names the backing file. If it is empty, the table is in memory only.
	Path string
	// ClusterID is stored in the file.
	ClusterID uint64
	// DiscardFormat1 resets a file of format 1, which names no cluster, instead of converting it.
	DiscardFormat1 bool
	// Capacity limits all entries, and PortLimit those that one port initiated.
	Capacity, PortLimit int
}

// A Table is a set of connections. It is safe for concurrent use.
type Table struct {
	seed      hashSeed
	shards    []shard
	portLimit int
	usages    portUsages
	histories portHistories
	heldPorts heldPorts
	storage   storage
	// mappingMutex keeps storage.records mapped during Prefetch.
	mappingMutex sync.RWMutex
}

// Open returns a table with the entries of config.Path. A file of another boot, another cluster or an unknown
// format is reset. If the file is unusable, the table is in memory until it is usable, and CheckFile says why.
func Open(config Config) *Table {
	t := &Table{
		seed:      hashSeed{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()},
		shards:    make([]shard, min(max(config.Capacity/minShardCapacity, 1), maxShardCount)),
		portLimit: config.PortLimit,
		usages:    portUsages{ports: make(map[uint64]*portUsage)},
		histories: portHistories{byPortID: make(map[uint64]portHistory)},
		heldPorts: heldPorts{portIDs: make(map[uint64]bool)},
	}
	t.storage.recovery.mutex.Lock() // No retry may begin before the shards exist.
	defer t.storage.recovery.mutex.Unlock()
	t.storage.recovery.runExclusively, t.storage.recovery.abandonFile = t.runExclusively, t.abandonFile
	t.storage.open(config)
	for index := range t.shards {
		t.shards[index] = shard{table: t}
	}
	if !t.storage.catchFault(func() { t.indexRecords(nil) }) {
		t.abandonFile()
	}
	return t
}

// indexRecords rebuilds the derived fields. It links the records in order of expiry, which is each class's order of use.
// tenantIDs has the known tenants, by port id.
func (t *Table) indexRecords(tenantIDs map[uint64]uint64) {
	var indexes []recordIndex
	for index := recordIndex(1); int(index) < t.storage.recordCount; index++ {
		current := &t.storage.records[index]
		if current.getExpiry() == 0 || !isValidState(current.key.Protocol, current.tcpState) {
			t.storage.freeRecord(index)
			continue
		}
		current.hash = current.key.getHash(&t.seed)
		owner := t.getShard(current.hash)
		owner.owned = append(owner.owned, index)
		indexes = append(indexes, index)
	}
	for index := range t.shards {
		t.shards[index].records = t.storage.records
		t.shards[index].buckets = make([]recordIndex, 1+2*len(t.shards[index].owned))
	}
	for _, index := range sortByExpiry(t.storage.records, indexes) {
		current := &t.storage.records[index]
		t.getShard(current.hash).link(index, tenantIDs[current.key.SourcePortID])
	}
}

// AssignTenants charges each port's entries to the tenant that getTenantID returns for one of them. The file names no tenants.
func (t *Table) AssignTenants(getTenantID func(*Key) uint64) {
	for index := range t.shards {
		s := &t.shards[index]
		s.accessRecords(func() {
			for owner := range s.ledger.IterateAccounts {
				s.ledger.SetTenant(owner, getTenantID(&s.records[selectOldest(owner)].key))
			}
		})
	}
}

// runExclusively calls moveRecords, which may replace storage.records, while no shard is in use.
func (t *Table) runExclusively(moveRecords func()) {
	t.mappingMutex.Lock()
	defer t.mappingMutex.Unlock()
	for index := range t.shards {
		t.shards[index].mutex.Lock()
	}
	moveRecords()
	for index := range t.shards {
		t.shards[index].records = t.storage.records
		t.shards[index].mutex.Unlock()
	}
}

// Prefetch overlaps the cache misses of the records that earlier values of Packet.RecordHint name. A stale hint is harmless.
func (t *Table) Prefetch(hints []uint32) {
	if !t.mappingMutex.TryRLock() {
		return
	}
	records := t.storage.records
	t.storage.catchFault(func() {
		for _, hint := range hints {
			// The compiler keeps an atomic load whose value is unused. These are in the two cache lines that Track reads.
			records[hint].expiresAt.Load()
			atomic.LoadUint32(&records[hint].hash)
		}
	})
	t.mappingMutex.RUnlock()
}

// CheckFile returns an error if entries will not survive a restart although Config.Path is set.
func (t *Table) CheckFile() error { return t.storage.getFileError() }

// Close releases the memory and keeps the file. Afterwards only Len, Scan and CheckFile may be called.
func (t *Table) Close() (err error) {
	t.storage.stopRecovery()
	t.runExclusively(func() {
		for index := range t.shards {
			t.shards[index].owned = nil
		}
		err = t.storage.close()
	})
	return err
}

// Len returns the number of entries, including expired ones that are not yet reclaimed.
func (t *Table) Len() (entryCount int) {
	for index := range t.shards {
		s := &t.shards[index]
		s.mutex.Lock()
		entryCount += s.ledger.GetTotalSize()
		s.mutex.Unlock()
	}
	return entryCount
}

// getShard uses the high bits of hash, because the low ones select the bucket.
func (t *Table) getShard(hash uint32) *shard {
	return &t.shards[uint64(hash&shardMask)*uint64(len(t.shards))>>32]
}

func (t *Table) findShard(key *Key) (found *shard, hash uint32) {
	hash = key.getHash(&t.seed)
	return t.getShard(hash), hash
}

// Scan iterates over the live entries of portID, or over all if portID is 0. It
// holds no lock while it yields, and can miss entries created meanwhile.
func (t *Table) Scan(portID uint64, now Seconds) iter.Seq[Entry] {
	return t.ScanWithClock(portID, func() Seconds { return now })
}

// ScanWithClock is Scan for a slow consumer. The times of each entry are relative to the last result of getTime.
func (t *Table) ScanWithClock(portID uint64, getTime func() Seconds) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		var entries []Entry
		now := getTime()
		collectEntry := func(s *shard, index recordIndex) {
			if current := &s.records[index]; current.getExpiry() > now {
				entries = append(entries, current.export(now))
			}
		}
		for range t.visitInBatches(portID, collectEntry) {
			for _, entry := range entries {
				if !yield(entry) {
					return
				}
			}
			entries, now = entries[:0], getTime()
		}
	}
}

// RemoveEntries removes the entries of portID for which shouldRemove, which must not call the table, returns true.
func (t *Table) RemoveEntries(portID uint64, shouldRemove func(*Key) bool) {
	var key Key
	t.visitAll(portID, func(s *shard, index recordIndex) {
		key = s.records[index].key // A fault must not occur in shouldRemove.
		if shouldRemove(&key) {
			s.remove(index)
		}
	})
}

// ForgetWindows makes the TCP entries of portID learn their windows again. It is for a port that was on another host.
func (t *Table) ForgetWindows(portID uint64) {
	t.visitAll(portID, func(s *shard, index recordIndex) {
		if current := &s.records[index]; current.isTCP() {
			current.forgetWindows()
		}
	})
}

// MarkUnverified makes the entries that isOutdated selects yield to an opposite one, or for TCP unconfirmed. isOutdated must not call the table.
func (t *Table) MarkUnverified(isOutdated func(*Key) bool) {
	t.visitAll(0, func(s *shard, index recordIndex) {
		if current := &s.records[index]; isOutdated(&current.key) {
			current.flags |= isUnverified
			s.updateClass(index)
		}
	})
}

func (t *Table) visitAll(portID uint64, visit func(*shard, recordIndex)) {
	t.visitInBatches(portID, visit)(func() bool { return true })
}

// visitInBatches calls visit, under the shard's lock, for each entry of portID or of all ports. It yields after each batch.
func (t *Table) visitInBatches(portID uint64, visit func(*shard, recordIndex)) func(yield func() bool) {
	return func(yield func() bool) {
		for index := range t.shards {
			for start := 0; t.shards[index].visitBatch(start, portID, visit); start += scanBatchSize {
				if !yield() {
					return
				}
			}
		}
	}
}

// visitBatch returns false if start is beyond the last record.
func (s *shard) visitBatch(start int, portID uint64, visit func(*shard, recordIndex)) (hasRecords bool) {
	s.accessRecords(func() {
		if hasRecords = start < len(s.owned); !hasRecords {
			return
		}
		for _, index := range s.owned[start:min(start+scanBatchSize, len(s.owned))] {
			if current := &s.records[index]; current.getExpiry() != 0 && (portID == 0 || current.key.HasPort(portID)) {
				visit(s, index)
			}
		}
	})
	return hasRecords
}
