// Package flowcache caches a table's stateless decisions by exact match.
//
// Invariants:
//   - Lookup(table, key) equals a fresh decision by table. An entry stores the
//     revision of every segment consulted, and each hit compares them with table.
//   - A change to one network invalidates only the entries that consulted it.
//   - Memory grows with the number of flows, up to the capacity given to New.
//
// The cache is set-associative with a seeded hash. A Cache is not safe for concurrent use.
package flowcache

import (
	"hash/maphash"
	"math/bits"

	"norvale.example/fabric/internal/flowtable"
	"norvale.example/fabric/internal/offheap"
)

const (
	wayCount        = 8
	initialSetCount = 4
)

type entry struct {
	key Key
	// tableRevision is the table at which dependencies were last found current.
	tableRevision uint64
	result        Result
	dependencies  flowtable.Dependencies
}

// A Cache maps flows to decisions.
type Cache struct {
	seed maphash.Seed
	// tags[i] is 0 if entries[i] is unused, and otherwise part of its hash.
	tags         []uint16
	entries      []entry
	entryCount   int
	capacity     int
	nextEviction int
}

// New returns an empty cache. The capacity is rounded down to a power of two, and is at least 32.
func New(capacity int) *Cache {
	c := &Cache{seed: maphash.MakeSeed(), capacity: 1 << (bits.Len(uint(capacity)) - 1)}
	c.allocate(initialSetCount * wayCount)
	return c
}

// Close frees the entries.
func (c *Cache) Close() { offheap.Free(c.entries) }

// Len returns the number of entries, stale ones included.
func (c *Cache) Len() int { return c.entryCount }

// Lookup returns the decision of table for key, valid until the next Lookup.
func (c *Cache) Lookup(table *flowtable.Table, key *Key) (result *Result, isHit bool) {
	hash := maphash.Comparable(c.seed, *key)
	cached := c.find(hash, key)
	if cached == nil {
		cached = c.insert(hash)
		cached.key = *key
	} else if cached.tableRevision == table.Revision() {
		return &cached.result, true
	} else {
		isHit = table.IsCurrent(&cached.dependencies)
	}
	if !isHit {
		cached.result, cached.dependencies = decide(table, key)
		cached.result.Hash = uint16(hash >> 32)
	}
	cached.tableRevision = table.Revision()
	return &cached.result, isHit
}

func (c *Cache) find(hash uint64, key *Key) *entry {
	start, tag := c.locate(hash)
	for way, candidate := range c.tags[start : start+wayCount] {
		if candidate == tag && c.entries[start+way].key == *key {
			return &c.entries[start+way]
		}
	}
	return nil
}

// insert returns the entry that the caller must overwrite with the key of hash.
func (c *Cache) insert(hash uint64) *entry {
	if 2*c.entryCount >= len(c.entries) && len(c.entries) < c.capacity {
		c.grow()
	}
	start, tag := c.locate(hash)
	index := start
	for index < start+wayCount && c.tags[index] != 0 {
		index++
	}
	if index < start+wayCount {
		c.entryCount++
	} else {
		c.nextEviction = (c.nextEviction + 1) % wayCount
		index = start + c.nextEviction
	}
	c.tags[index] = tag
	return &c.entries[index]
}

func (c *Cache) locate(hash uint64) (start int, tag uint16) {
	return int(hash&uint64(len(c.entries)-1)) &^ (wayCount - 1), uint16(hash>>48) | 1
}

func (c *Cache) grow() {
	tags, entries := c.tags, c.entries
	c.allocate(2 * len(entries))
	for index, tag := range tags {
		if tag != 0 {
			*c.insert(maphash.Comparable(c.seed, entries[index].key)) = entries[index]
		}
	}
	offheap.Free(entries)
}

func (c *Cache) allocate(size int) {
	c.tags, c.entries, c.entryCount = make([]uint16, size), offheap.Allocate[entry](size), 0
}
