package flowtable

import (
	"iter"
	"sync/atomic"
)

// An EntrySet is the immutable content of one segment. It is safe for concurrent use.
type EntrySet struct {
	networkID uint64
	digest    Digest
	size      int
	entries   [kindCount]tree[Entry]
	addition  atomic.Pointer[Update] // Cached result of EncodeAddition.
}

// NewEntrySet returns the empty segment of a network.
func NewEntrySet(networkID uint64) *EntrySet { return &EntrySet{networkID: networkID} }

// BuildEntrySet returns the segment of a network that has entries. Unlike Apply, it encodes no update.
func BuildEntrySet(networkID uint64, entries []Entry) *EntrySet {
	set := NewEntrySet(networkID)
	for _, entry := range entries {
		set.put(entry)
	}
	return set
}

// NetworkID returns the id of the segment's network.
func (s *EntrySet) NetworkID() uint64 { return s.networkID }

// Digest returns the sum of the entry hashes.
func (s *EntrySet) Digest() Digest { return s.digest }

// Len returns the number of entries.
func (s *EntrySet) Len() (entryCount int) {
	for kind := range s.entries {
		entryCount += s.entries[kind].Len()
	}
	return entryCount
}

// Size returns the sum of the entries' lengths in bytes.
func (s *EntrySet) Size() int { return s.size }

// Get returns the entry with the given key.
func (s *EntrySet) Get(key Key) (Entry, bool) { return s.entries[key.Kind].Get(key.ID) }

// All iterates over the entries in key order.
func (s *EntrySet) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for kind := range s.entries {
			for _, entry := range s.entries[kind].Scan {
				if !yield(entry) {
					return
				}
			}
		}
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
	s.networkID, s.digest, s.size, s.entries = original.networkID, original.digest, original.size, original.entries
	for kind := range s.entries {
		s.entries[kind].cloneForWrite()
	}
}

// put stores entry and returns the entry that it replaces, or "".
func (s *EntrySet) put(entry Entry) Entry {
	key := entry.Key()
	previous, existed := s.entries[key.Kind].Set(key.ID, entry)
	if existed {
		s.digest = s.digest.Subtract(hashEntry(s.networkID, previous))
	}
	s.digest = s.digest.Add(hashEntry(s.networkID, entry))
	s.size += len(entry) - len(previous)
	return previous
}

// delete removes and returns the entry with the given key, or returns "".
func (s *EntrySet) delete(key Key) Entry {
	previous, existed := s.entries[key.Kind].Delete(key.ID)
	if existed {
		s.digest = s.digest.Subtract(hashEntry(s.networkID, previous))
	}
	s.size -= len(previous)
	return previous
}
