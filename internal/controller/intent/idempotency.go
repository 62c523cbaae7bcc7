package intent

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// idempotencyRetention is how long a key is kept, unless the store reaches maxIdempotencyWeight.
	idempotencyRetention = 15 * time.Minute
	// minIdempotencyKeyCount keys are kept regardless of age, so that a proposer whose clock jumps forward
	// cannot expire the keys of requests that are still being retried.
	minIdempotencyKeyCount = 200_000
	// maxIdempotencyWeight bounds memory. A key weighs 1, plus rejectionWeight if it stores an error.
	maxIdempotencyWeight = 1_000_000
	rejectionWeight      = 4
	idempotencyChunkSize = 512
)

// A requestHash identifies a request. Two of a million retained keys collide with a probability of
// 5e-14 per request, and a collision rejects the request unless the body hashes are equal too.
type requestHash struct{ Key, Body uint64 }

// hashRequest scopes key to the token, so that no client can observe the keys of another.
func hashRequest(tokenID uint64, key string, body []byte) requestHash {
	keyHash := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), tokenID), key...))
	bodyHash := sha256.Sum256(body)
	return requestHash{binary.BigEndian.Uint64(keyHash[:]), binary.BigEndian.Uint64(bodyHash[:])}
}

type idempotencyEntry struct {
	Request        requestHash
	Version        uint64 // 0 for a rejection.
	RejectionIndex int
}

// An idempotencyChunk is append-only, so a snapshot shares its arrays. Its field names are part of the
// snapshot format.
type idempotencyChunk struct {
	LastTime   int64 // Unix milliseconds.
	Entries    []idempotencyEntry
	Rejections []Error
}

func (c *idempotencyChunk) getWeight() int { return len(c.Entries) + rejectionWeight*len(c.Rejections) }

type entryPosition struct{ chunkNumber, entryIndex uint32 }

// An idempotencyStore is a queue of results with an index by key. It expires a chunk at a time.
type idempotencyStore struct {
	chunks           []idempotencyChunk
	firstChunkNumber uint32
	positions        map[uint64]entryPosition
	weight           int
}

func newIdempotencyStore(chunks []idempotencyChunk) idempotencyStore {
	store := idempotencyStore{chunks: chunks, positions: make(map[uint64]entryPosition, len(chunks)*idempotencyChunkSize)}
	for chunkNumber, chunk := range chunks {
		store.weight += chunk.getWeight()
		for entryIndex, entry := range chunk.Entries {
			store.positions[entry.Request.Key] = entryPosition{uint32(chunkNumber), uint32(entryIndex)}
		}
	}
	return store
}

// findResult returns (0, nil) if the key is unknown.
func (s *idempotencyStore) findResult(request requestHash) (version uint64, rejection *Error) {
	position, exists := s.positions[request.Key]
	if !exists {
		return 0, nil
	}
	chunk := &s.chunks[position.chunkNumber-s.firstChunkNumber]
	entry := chunk.Entries[position.entryIndex]
	switch {
	case entry.Request != request:
		return 0, newError(CodeIdempotencyKeyReused, "", "the idempotency key was already used with different operations")
	case entry.Version == 0:
		return 0, new(chunk.Rejections[entry.RejectionIndex])
	default:
		return entry.Version, nil
	}
}

func (s *idempotencyStore) addResult(request requestHash, version uint64, rejection *Error, now time.Time) {
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1].Entries) >= idempotencyChunkSize {
		s.expireChunks(now)
		s.chunks = append(s.chunks, idempotencyChunk{Entries: make([]idempotencyEntry, 0, idempotencyChunkSize)})
	}
	chunkIndex := len(s.chunks) - 1
	chunk := &s.chunks[chunkIndex]
	entry := idempotencyEntry{Request: request, Version: version}
	if rejection != nil {
		entry.RejectionIndex = len(chunk.Rejections)
		chunk.Rejections = append(chunk.Rejections, *rejection)
		s.weight += rejectionWeight
	}
	s.positions[request.Key] = entryPosition{s.firstChunkNumber + uint32(chunkIndex), uint32(len(chunk.Entries))}
	chunk.Entries = append(chunk.Entries, entry)
	chunk.LastTime = max(chunk.LastTime, now.UnixMilli())
	s.weight++
}

// expireChunks enforces the weight limit, and deletes at most two chunks for their age: enough to shrink
// the store after a burst, without a long pause.
func (s *idempotencyStore) expireChunks(now time.Time) {
	cutoff := now.Add(-idempotencyRetention).UnixMilli()
	for deletedCount := 0; len(s.chunks) > 0; deletedCount++ {
		oldest := &s.chunks[0]
		isExpired := oldest.LastTime < cutoff && len(s.positions)-len(oldest.Entries) >= minIdempotencyKeyCount
		if s.weight-oldest.getWeight() < maxIdempotencyWeight && (!isExpired || deletedCount >= 2) {
			return
		}
		for _, entry := range oldest.Entries {
			delete(s.positions, entry.Request.Key)
		}
		s.weight -= oldest.getWeight()
		s.chunks = slices.Delete(s.chunks, 0, 1)
		s.firstChunkNumber++
	}
}
