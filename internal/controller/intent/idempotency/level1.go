package idempotency

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/intent/syntax"
)

const (
	// level1KeyRetention is how long a key is kept, unless the store reaches maxLevel1KeyWeight.
	level1KeyRetention = 15 * time.Minute
	// minLevel1KeyCount keys are kept regardless of age, so that a proposer whose clock jumps forward
	// cannot expire the keys of requests that are still being retried.
	minLevel1KeyCount = 200_000
	// maxLevel1KeyWeight bounds memory. A key weighs 1, plus level1RejectionWeight if it stores an error.
	maxLevel1KeyWeight    = 1_000_000
	level1RejectionWeight = 4
	level1KeyChunkSize    = 512
)

// The following four types are part of snapshot format 1, so no field may be renamed or added.

// A Format1Request holds the hashes of a key and of a body.
type Format1Request struct{ Key, Body uint64 }

type format1Rejection struct {
	Code           syntax.ErrorCode
	Message        string
	OperationIndex int
	Field          string
	ConflictsWith  string
}

type format1Key struct {
	Request        Format1Request
	Version        uint64 // 0 for a rejection.
	RejectionIndex int
}

// A Format1KeyChunk is append-only, so a snapshot shares its arrays.
type Format1KeyChunk struct {
	LastTime   int64 // Unix milliseconds.
	Entries    []format1Key
	Rejections []format1Rejection
}

// GetWeight implements the constraint of collection.WeightedQueue.
func (c *Format1KeyChunk) GetWeight() int {
	return len(c.Entries) + level1RejectionWeight*len(c.Rejections)
}

type entryPosition struct{ chunkNumber, entryIndex uint32 }

// A Level1Store is one queue of all results with an index by key. It expires a chunk at a time.
type Level1Store struct {
	chunks           []Format1KeyChunk
	firstChunkNumber uint32
	positions        map[uint64]entryPosition
	weight           int
}

// NewLevel1Store returns a store with the results in chunks.
func NewLevel1Store(chunks []Format1KeyChunk) Level1Store {
	store := Level1Store{chunks: chunks, positions: make(map[uint64]entryPosition, len(chunks)*level1KeyChunkSize)}
	for chunkNumber, chunk := range chunks {
		store.weight += chunk.GetWeight()
		for entryIndex, entry := range chunk.Entries {
			store.positions[entry.Request.Key] = entryPosition{uint32(chunkNumber), uint32(entryIndex)}
		}
	}
	return store
}

func (c *Format1KeyChunk) getResult(entry format1Key) Result {
	result := Result{Record: Record{
		KeyHash: entry.Request.Key, BodyHash: entry.Request.Body, UnixMilliseconds: c.LastTime, Version: entry.Version,
	}}
	if entry.Version == 0 {
		result.Rejection = new(syntax.Error(c.Rejections[entry.RejectionIndex]))
	}
	return result
}

// IsConsistent reports whether each key of c has a version or a rejection.
func (c *Format1KeyChunk) IsConsistent() bool {
	return !slices.ContainsFunc(c.Entries, func(entry format1Key) bool {
		return entry.Version == 0 && uint(entry.RejectionIndex) >= uint(len(c.Rejections))
	})
}

// FindFirstResult returns nil if the key is unknown.
func (s *Level1Store) FindFirstResult(keyHash uint64) *Result {
	position, exists := s.positions[keyHash]
	if !exists {
		return nil
	}
	chunk := &s.chunks[position.chunkNumber-s.firstChunkNumber]
	return new(chunk.getResult(chunk.Entries[position.entryIndex]))
}

// CaptureChunks returns the current results, which later writes do not change.
func (s *Level1Store) CaptureChunks() []Format1KeyChunk { return slices.Clone(s.chunks) }

// MoveKeys moves all keys to the store of level 2, where they stay scoped to their tokens.
func (s *Level1Store) MoveKeys(destination *Store) {
	for _, chunk := range s.chunks {
		for _, entry := range chunk.Entries {
			destination.AddResult(KeysOfLevel1, chunk.getResult(entry))
		}
	}
	*s = NewLevel1Store(nil)
}

// AddResult requires that the key is unknown.
func (s *Level1Store) AddResult(request Format1Request, version uint64, rejection *syntax.Error, now time.Time) {
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1].Entries) >= level1KeyChunkSize {
		s.expireChunks(now)
		s.chunks = append(s.chunks, Format1KeyChunk{Entries: make([]format1Key, 0, level1KeyChunkSize)})
	}
	chunkIndex := len(s.chunks) - 1
	chunk := &s.chunks[chunkIndex]
	entry := format1Key{Request: request, Version: version}
	if rejection != nil {
		entry.RejectionIndex = len(chunk.Rejections)
		chunk.Rejections = append(chunk.Rejections, format1Rejection(*rejection))
		s.weight += level1RejectionWeight
	}
	s.positions[request.Key] = entryPosition{s.firstChunkNumber + uint32(chunkIndex), uint32(len(chunk.Entries))}
	chunk.Entries = append(chunk.Entries, entry)
	chunk.LastTime = max(chunk.LastTime, now.UnixMilli())
	s.weight++
}

// expireChunks enforces the weight limit, and deletes at most two chunks for their age: enough to shrink
// the store after a burst, without a long pause.
func (s *Level1Store) expireChunks(now time.Time) {
	cutoff := now.Add(-level1KeyRetention).UnixMilli()
	for deletedCount := 0; len(s.chunks) > 0; deletedCount++ {
		oldest := &s.chunks[0]
		isExpired := oldest.LastTime < cutoff && len(s.positions)-len(oldest.Entries) >= minLevel1KeyCount
		if s.weight-oldest.GetWeight() < maxLevel1KeyWeight && (!isExpired || deletedCount >= 2) {
			return
		}
		for _, entry := range oldest.Entries {
			delete(s.positions, entry.Request.Key)
		}
		s.weight -= oldest.GetWeight()
		s.chunks = slices.Delete(s.chunks, 0, 1)
		s.firstChunkNumber++
	}
}
