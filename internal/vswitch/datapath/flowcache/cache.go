// Package flowcache caches a table's stateless decisions by exact match.
//
// Invariants:
//   - Lookup(table, key) equals a fresh decision by table. An entry stores the
//     revision of every segment consulted, and each hit compares them with table.
//   - A change to one network invalidates only the entries that consulted it.
//   - Memory grows with the number of flows, up to the capacity given to New.
//
// Entries are stored densely, chained from buckets by a seeded hash, and
// replaced in FIFO order. A Cache is not safe for concurrent use.
package flowcache

import (
	"hash/maphash"
	"unsafe"

	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// entrySize is two cache lines. A larger Result does not compile.
	entrySize          = 128
	initialBucketCount = 64
	// Up to maxSparseBucketCount, few buckets have a second entry, which Prefetch would miss.
	maxSparseBucketCount = 1 << 17
)

// An entry has what a hit reads, in two cache lines.
type entry struct {
	key packedKey
	// tableRevision is the table at which the dependencies were last found current.
	tableRevision uint64
	result        Result
	_             [entrySize - unsafe.Sizeof(packedKey{}) - 8 - unsafe.Sizeof(Result{})]byte
}

// entryMetadata has the rest of an entry.
type entryMetadata struct {
	next         uint32
	dependencies flowtable.Dependencies
}

// A Cache maps flows to decisions.
type Cache struct {
	seed  maphash.Seed
	meter *accounting.Meter
	// buckets and entryMetadata.next are indexes of entries. Index 0 is unused and ends a chain.
	buckets  []uint32
	entries  []entry
	metadata []entryMetadata
	// wideKeys is valid for the entries whose key has wideFlag. Its other pages stay untouched.
	wideKeys     []wideKey
	lastReplaced uint32
	// prefetchedIndexes[predictionCount:] predict the entries of the next lookups. After them, lastIndex does.
	prefetchedIndexes []uint32
	predictionCount   int
	lastIndex         uint32
	// prefetchSum keeps the compiler from removing the loads of Prefetch.
	prefetchSum uint64
}

// New returns an empty cache for at most capacity > 0 entries. Each result with a next hop holds an account of meter.
func New(capacity int, meter *accounting.Meter) *Cache {
	return &Cache{
		seed: maphash.MakeSeed(), meter: meter, buckets: make([]uint32, initialBucketCount),
		entries: linux.AllocateOffHeap[entry](capacity + 1)[:1], metadata: linux.AllocateOffHeap[entryMetadata](capacity + 1),
		wideKeys: linux.AllocateOffHeap[wideKey](capacity + 1),
	}
}

// Close frees the entries.
func (c *Cache) Close() {
	linux.FreeOffHeap(c.entries)
	linux.FreeOffHeap(c.metadata)
	linux.FreeOffHeap(c.wideKeys)
}

// Len returns the number of entries, stale ones included.
func (c *Cache) Len() int { return len(c.entries) - 1 }

// Lookup returns the decision of table for key, valid until the next Lookup.
func (c *Cache) Lookup(table *flowtable.Table, key *Key) (result *Result, isHit bool) {
	var packed packedKey
	packed.pack(key)
	index := c.predictIndex()
	hash := c.entries[index].result.Hash
	if index == 0 || !c.hasKey(index, key, &packed) {
		hash = c.hashKey(key, &packed)
		index = c.find(hash, key, &packed)
	}
	isHit = index != 0
	if !isHit {
		index = c.insert(hash, key, &packed)
	}
	c.lastIndex = index
	cached := &c.entries[index]
	if isHit && cached.tableRevision == table.Revision() {
		return &cached.result, true
	}
	dependencies := &c.metadata[index].dependencies
	isHit = isHit && table.IsCurrent(dependencies)
	if !isHit {
		previousAccountIndex := cached.result.AccountIndex
		cached.result, *dependencies = decideFlow(table, key, c.meter)
		cached.result.Hash = hash
		c.meter.Release(previousAccountIndex)
	}
	cached.tableRevision = table.Revision()
	return &cached.result, isHit
}

// predictIndex returns the entry that the next lookup probably needs, or 0. A correct prediction saves the hash.
func (c *Cache) predictIndex() uint32 {
	if c.predictionCount == len(c.prefetchedIndexes) {
		return c.lastIndex
	}
	c.predictionCount++
	return c.prefetchedIndexes[c.predictionCount-1]
}

// Prefetch loads the entries of keys into the CPU cache. The loads of each loop
// are independent, so their cache misses overlap, which those of separate lookups do not.
// It sets values[i] to the RecordHint of the entry that most likely has keys[i].
func (c *Cache) Prefetch(keys []Key, values []uint32) {
	for index := range keys {
		var packed packedKey
		packed.pack(&keys[index])
		values[index] = c.hashKey(&keys[index], &packed)
	}
	for index, hash := range values {
		values[index] = *c.getBucket(hash)
	}
	c.prefetchedIndexes, c.predictionCount = append(c.prefetchedIndexes[:0], values...), 0
	for index, entryIndex := range values {
		cached := &c.entries[entryIndex]
		c.prefetchSum += cached.key[0] + uint64(cached.result.outputCount)
		values[index] = cached.result.RecordHint
	}
}

func (c *Cache) getBucket(hash uint32) *uint32 {
	return &c.buckets[hash&uint32(len(c.buckets)-1)]
}

func (c *Cache) find(hash uint32, key *Key, packed *packedKey) (index uint32) {
	index = *c.getBucket(hash)
	for index != 0 && !c.hasKey(index, key, packed) {
		index = c.metadata[index].next
	}
	return index
}

func (c *Cache) insert(hash uint32, key *Key, packed *packedKey) uint32 {
	index := uint32(len(c.entries))
	if len(c.entries) == cap(c.entries) {
		index = c.evictOldest()
	} else {
		if len(c.buckets) <= max(2*c.Len(), min(16*c.Len(), maxSparseBucketCount/2)) {
			c.growBuckets()
		}
		c.entries = c.entries[:index+1]
	}
	c.entries[index].key = *packed
	if packed.isWide() {
		c.wideKeys[index] = key.getWideKey()
	}
	c.addToChain(index, hash)
	return index
}

func (c *Cache) evictOldest() (index uint32) {
	index = c.lastReplaced%uint32(c.Len()) + 1
	c.lastReplaced = index
	link := c.getBucket(c.entries[index].result.Hash)
	for *link != index {
		link = &c.metadata[*link].next
	}
	*link = c.metadata[index].next
	return index
}

func (c *Cache) addToChain(index, hash uint32) {
	bucket := c.getBucket(hash)
	c.metadata[index].next, *bucket = *bucket, index
}

func (c *Cache) growBuckets() {
	c.buckets = make([]uint32, 2*len(c.buckets))
	for index := 1; index < len(c.entries); index++ {
		c.addToChain(uint32(index), c.entries[index].result.Hash)
	}
}
