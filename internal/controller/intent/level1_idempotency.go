package intent

import (
	"cmp"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/intent/collection"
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

type format1Request struct{ Key, Body uint64 }

type format1Rejection struct {
	Code           ErrorCode
	Message        string
	OperationIndex int
	Field          string
	ConflictsWith  string
}

type format1Key struct {
	Request        format1Request
	Version        uint64 // 0 for a rejection.
	RejectionIndex int
}

// A format1KeyChunk is append-only, so a snapshot shares its arrays.
type format1KeyChunk struct {
	LastTime   int64 // Unix milliseconds.
	Entries    []format1Key
	Rejections []format1Rejection
}

func (c *format1KeyChunk) GetWeight() int {
	return len(c.Entries) + level1RejectionWeight*len(c.Rejections)
}

type entryPosition struct{ chunkNumber, entryIndex uint32 }

// A level1KeyStore is one queue of all results with an index by key. It expires a chunk at a time.
type level1KeyStore struct {
	chunks           []format1KeyChunk
	firstChunkNumber uint32
	positions        map[uint64]entryPosition
	weight           int
}

func newLevel1KeyStore(chunks []format1KeyChunk) level1KeyStore {
	store := level1KeyStore{chunks: chunks, positions: make(map[uint64]entryPosition, len(chunks)*level1KeyChunkSize)}
	for chunkNumber, chunk := range chunks {
		store.weight += chunk.GetWeight()
		for entryIndex, entry := range chunk.Entries {
			store.positions[entry.Request.Key] = entryPosition{uint32(chunkNumber), uint32(entryIndex)}
		}
	}
	return store
}

func (c *format1KeyChunk) getResult(entry format1Key) keyedResult {
	result := keyedResult{keyRecord: keyRecord{
		keyHash: entry.Request.Key, bodyHash: entry.Request.Body, unixMilliseconds: c.LastTime, version: entry.Version,
	}}
	if entry.Version == 0 {
		result.rejection = new(Error(c.Rejections[entry.RejectionIndex]))
	}
	return result
}

func (c *format1KeyChunk) isConsistent() bool {
	return !slices.ContainsFunc(c.Entries, func(entry format1Key) bool {
		return entry.Version == 0 && uint(entry.RejectionIndex) >= uint(len(c.Rejections))
	})
}

// applyOnceAtLevel1 scopes the key to the token.
func (s *State) applyOnceAtLevel1(command *Command, bodyHash uint64) (Result, *Error) {
	request := format1Request{Key: hashKey(command.Actor.TokenID, command.IdempotencyKey), Body: bodyHash}
	if position, exists := s.level1Keys.positions[request.Key]; exists {
		chunk := &s.level1Keys.chunks[position.chunkNumber-s.level1Keys.firstChunkNumber]
		first := chunk.getResult(chunk.Entries[position.entryIndex])
		return first.replay(bodyHash)
	}
	result, rejection := s.applyTransaction(command)
	s.level1Keys.addResult(request, result.Version, rejection, command.Time)
	if s.HasLevel(Level2) { // The command was the raise.
		s.importLevel1Keys()
	}
	return result, rejection
}

// importLevel1Keys moves the keys to the store of level 2, where they stay scoped to their tokens.
func (s *State) importLevel1Keys() {
	for _, chunk := range s.level1Keys.chunks {
		for _, entry := range chunk.Entries {
			s.keyedResults.addResult(keysOfLevel1, chunk.getResult(entry))
		}
	}
	s.level1Keys = newLevel1KeyStore(nil)
}

// A level1Token may have keys of Level1, whose hashes include the token's id instead of its namespace.
type level1Token struct{ keyNamespace, tokenID uint64 }

func compareKeyNamespaces(a, b level1Token) int { return cmp.Compare(a.keyNamespace, b.keyNamespace) }

func (s *State) listLevel1Tokens() (tokens []level1Token) {
	for _, token := range s.tokens.Values() {
		if !s.HasLevel(Level2) || token.ID <= s.metadata.LastLevel1ID {
			actor := Actor{TokenID: token.ID, Role: token.Role, TenantID: token.TenantID}
			tokens = append(tokens, level1Token{keyNamespace: actor.getKeyNamespace(), tokenID: token.ID})
		}
	}
	slices.SortStableFunc(tokens, compareKeyNamespaces)
	return tokens
}

// findLevel1Result returns the result that another token of the actor's namespace got for key at Level1, or nil.
// As at later levels, a valid token's key does not bind other tokens to its operations.
func (s *State) findLevel1Result(actor Actor, key string, bodyHash uint64) (first *keyedResult) {
	if collection.GetValue(&s.keyedResults.queues, keysOfLevel1) == nil {
		return nil
	}
	tokens, namespace := s.metadata.Level1Tokens, actor.getKeyNamespace()
	index, _ := slices.BinarySearchFunc(tokens, level1Token{keyNamespace: namespace}, compareKeyNamespaces)
	for ; index < len(tokens) && tokens[index].keyNamespace == namespace; index++ {
		result := s.keyedResults.findResult(hashKey(tokens[index].tokenID, key))
		if result != nil && result.bodyHash == bodyHash {
			return result
		}
		if result != nil && collection.GetValue(&s.tokens, tokens[index].tokenID) == nil {
			first = result
		}
	}
	return first
}

func (s *level1KeyStore) addResult(request format1Request, version uint64, rejection *Error, now time.Time) {
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1].Entries) >= level1KeyChunkSize {
		s.expireChunks(now)
		s.chunks = append(s.chunks, format1KeyChunk{Entries: make([]format1Key, 0, level1KeyChunkSize)})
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
func (s *level1KeyStore) expireChunks(now time.Time) {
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
