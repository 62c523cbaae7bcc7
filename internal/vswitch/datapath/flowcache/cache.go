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

	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/wire/flowtable"
)

const initialBucketCount = 64

type entry struct {
	key  Key
	next uint32
	// tableRevision is the table at which dependencies were last found current.
	tableRevision uint64
	result        Result
	dependencies  flowtable.Dependencies
}

// A Cache maps flows to decisions.
type Cache struct {
	seed maphash.Seed
	// buckets and entry.next are indexes of entries. Index 0 is unused and ends a chain.
	buckets      []uint32
	entries      []entry
	lastReplaced uint32
}

// New returns an empty cache for at most capacity > 0 entries.
func New(capacity int) *Cache {
	return &Cache{seed: maphash.MakeSeed(), buckets: make([]uint32, initialBucketCount), entries: linux.AllocateOffHeap[entry](capacity + 1)[:1]}
}

// Close frees the entries.
func (c *Cache) Close() { linux.FreeOffHeap(c.entries) }

// Len returns the number of entries, stale ones included.
func (c *Cache) Len() int { return len(c.entries) - 1 }

// Lookup returns the decision of table for key, valid until the next Lookup.
func (c *Cache) Lookup(table *flowtable.Table, key *Key) (result *Result, isHit bool) {
	hash := uint32(maphash.Comparable(c.seed, *key))
	cached := c.find(hash, key)
	if cached == nil {
		cached = c.insert(hash, key)
	} else if cached.tableRevision == table.Revision() {
		return &cached.result, true
	} else {
		isHit = table.IsCurrent(&cached.dependencies)
	}
	if !isHit {
		cached.result, cached.dependencies = decide(table, key)
		cached.result.Hash = hash
	}
	cached.tableRevision = table.Revision()
	return &cached.result, isHit
}

func (c *Cache) getBucket(hash uint32) *uint32 {
	return &c.buckets[hash&uint32(len(c.buckets)-1)]
}

func (c *Cache) find(hash uint32, key *Key) *entry {
	for index := *c.getBucket(hash); index != 0; index = c.entries[index].next {
		if c.entries[index].key == *key {
			return &c.entries[index]
		}
	}
	return nil
}

func (c *Cache) insert(hash uint32, key *Key) *entry {
	index := uint32(len(c.entries))
	if len(c.entries) == cap(c.entries) {
		index = c.evictOldest()
	} else {
		if 2*c.Len() >= len(c.buckets) {
			c.growBuckets()
		}
		c.entries = c.entries[:index+1]
	}
	c.entries[index].key = *key
	c.addToChain(index, hash)
	return &c.entries[index]
}

func (c *Cache) evictOldest() (index uint32) {
	index = c.lastReplaced%uint32(c.Len()) + 1
	c.lastReplaced = index
	link := c.getBucket(c.entries[index].result.Hash)
	for *link != index {
		link = &c.entries[*link].next
	}
	*link = c.entries[index].next
	return index
}

func (c *Cache) addToChain(index, hash uint32) {
	bucket := c.getBucket(hash)
	c.entries[index].next, *bucket = *bucket, index
}

func (c *Cache) growBuckets() {
	c.buckets = make([]uint32, 2*len(c.buckets))
	for index := 1; index < len(c.entries); index++ {
		c.addToChain(uint32(index), c.entries[index].result.Hash)
	}
}
