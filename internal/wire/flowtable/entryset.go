package flowtable

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"norvale.example/fabric/internal/wire/packed"
)

// An EntrySet is the immutable content of one segment. It is safe for concurrent use.
type EntrySet struct {
	networkID uint64
	digest    Digest
	size      int
	entries   packed.Map             // By storedKey.
	addition  atomic.Pointer[Update] // Cached result of EncodeAddition.
}

// NewEntrySet returns the empty segment of a network.
func NewEntrySet(networkID uint64) *EntrySet { return &EntrySet{networkID: networkID} }

type keyedEntry struct {
	key   Key
	entry Entry
}

// buildBuffers is the reusable memory of BuildEntrySet.
type buildBuffers struct {
	sorted []keyedEntry
	pages  packed.Builder
}

var buildBufferPool = sync.Pool{New: func() any { return new(buildBuffers) }}

// BuildEntrySet returns the segment of a network that has entries, whose keys must be distinct. Unlike Apply, it encodes no update.
func BuildEntrySet(networkID uint64, entries []Entry) *EntrySet {
	set, buffers := NewEntrySet(networkID), buildBufferPool.Get().(*buildBuffers)
	defer buildBufferPool.Put(buffers)
	sorted := buffers.sorted[:0]
	for _, entry := range entries {
		sorted = append(sorted, keyedEntry{entry.Key(), entry})
	}
	slices.SortFunc(sorted, func(a, b keyedEntry) int { return a.key.compare(b.key) })
	for _, next := range sorted {
		buffers.pages.Append(string(next.key.store(new(storedKey))), []byte(next.entry))
		set.addToDigest(next.entry)
	}
	clear(sorted)
	set.entries, buffers.sorted = buffers.pages.Finish(), sorted
	return set
}

// NetworkID returns the id of the segment's network.
func (s *EntrySet) NetworkID() uint64 { return s.networkID }

// Digest returns the sum of the entry hashes.
func (s *EntrySet) Digest() Digest { return s.digest }

// Len returns the number of entries.
func (s *EntrySet) Len() int { return s.entries.Len() }

// Size returns the sum of the entries' lengths in bytes.
func (s *EntrySet) Size() int { return s.size }

// Get returns the entry with the given key.
func (s *EntrySet) Get(key Key) (Entry, bool) {
	value, exists := s.entries.Get(string(key.store(new(storedKey))))
	return loadEntry(value), exists
}

// getFloor returns the entry of key's kind with the highest id that is at most that of key.
func (s *EntrySet) getFloor(key Key) (Entry, bool) {
	floorKey, value, exists := s.entries.GetFloor(string(key.store(new(storedKey))))
	if !exists || loadKey(floorKey).Kind != key.Kind {
		return "", false
	}
	return loadEntry(value), true
}

// ascend yields the entries from first on. It gets their keys without reading them.
func (s *EntrySet) ascend(first Key, yield func(Key, Entry) bool) {
	s.entries.Ascend(string(first.store(new(storedKey))), func(key, value []byte) bool { return yield(loadKey(key), loadEntry(value)) })
}

// iterateKind yields the ids and entries of one kind, in order.
func (s *EntrySet) iterateKind(kind Kind) iter.Seq2[uint64, Entry] {
	return func(yield func(uint64, Entry) bool) {
		s.ascend(Key{Kind: kind}, func(key Key, entry Entry) bool { return key.Kind == kind && yield(key.ID, entry) })
	}
}

// All iterates over the entries in key order.
func (s *EntrySet) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		s.entries.Scan(func(_, value []byte) bool { return yield(loadEntry(value)) })
	}
}

// Apply returns the set after deletes and then puts, and the update that makes
// the same change on a switch. If nothing changes it returns s and an empty update.
func (s *EntrySet) Apply(puts []Entry, deletes []Key) (*EntrySet, Update) {
	next := new(EntrySet)
	next.copyFrom(s)
	encoder := updateEncoder{networkID: s.networkID}
	for _, key := range deletes {
		if next.delete(key) != "" {
			encoder.addDelete(key)
		}
	}
	for _, entry := range puts {
		if next.put(entry) != entry {
			encoder.addPut(entry)
		}
	}
	update := encoder.finish(next.digest.Subtract(s.digest))
	if update.EntryCount == 0 {
		return s, update
	}
	return next, update
}

// copyFrom makes the unpublished set s a modifiable copy of original.
func (s *EntrySet) copyFrom(original *EntrySet) {
	s.networkID, s.digest, s.size, s.entries = original.networkID, original.digest, original.size, original.entries.CopyImmutable()
}

// put stores a copy of entry and returns the entry that it replaces, or "".
func (s *EntrySet) put(entry Entry) Entry {
	previous := Entry(s.entries.Swap(string(entry.Key().store(new(storedKey))), []byte(entry)))
	s.addToDigest(entry)
	s.subtractFromDigest(previous)
	return previous
}

// delete removes and returns the entry with the given key, or returns "".
func (s *EntrySet) delete(key Key) Entry {
	previous := Entry(s.entries.Take(string(key.store(new(storedKey)))))
	s.subtractFromDigest(previous)
	return previous
}

// addToDigest also adds to the size.
func (s *EntrySet) addToDigest(entry Entry) {
	s.digest, s.size = s.digest.Add(hashEntry(s.networkID, entry)), s.size+len(entry)
}

// subtractFromDigest ignores "".
func (s *EntrySet) subtractFromDigest(entry Entry) {
	if entry != "" {
		s.digest, s.size = s.digest.Subtract(hashEntry(s.networkID, entry)), s.size-len(entry)
	}
}
