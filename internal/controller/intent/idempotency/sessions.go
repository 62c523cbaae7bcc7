package idempotency

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The limits of sessions, which docs/batches.md states. They decide results of Apply, so only a new feature level changes them.
const (
	SessionIdleTimeout           = 10 * time.Minute
	MaxTenantSessionCount        = 64
	MaxAdministratorSessionCount = 1024
	MaxTotalSessionSize          = 64 << 20
	// From feature level 3, the limits on the count spare a session for this long after its last use, because its batch may be retried.
	MinSessionRetention = MinKeyRetention
	// From feature level 4, a session stores the results of this many batches, of which each is the predecessor of the next.
	SessionWindow = 8

	// Estimates of the memory of a session for each of its batches, an outcome, and a rejection without its strings.
	batchBaseSize     = 384
	outcomeSize       = 16
	rejectionBaseSize = 96
	// From feature level 4, the size of a rejection that Apply decides. It holds a truncated message and a name.
	fixedRejectionSize = 1024
)

// An Outcome is the result of one transaction of a batch. Exactly one field is set.
type Outcome struct {
	Version   uint64
	Rejection *syntax.Error
}

// A StoredBatch is the result of an applied batch.
type StoredBatch struct {
	Sequence uint64
	Outcomes []Outcome
	// size counts toward MaxTotalSessionSize. If it is 0, as below feature level 4, getTextSize does.
	size int
}

// A Session is immutable.
type Session struct {
	ID                  string
	OwnerID             uint64 // Of a tenant or of an administrator token.
	LastUseMilliseconds int64
	// StoredBatch is the latest batch. Its Sequence is 0 before the first.
	StoredBatch
	// earlierBatches are the predecessors of the latest batch, oldest first.
	earlierBatches []StoredBatch
}

// FindBatch returns nil if s has no results for sequence.
func (s *Session) FindBatch(sequence uint64) *StoredBatch {
	if sequence == s.Sequence && sequence != 0 {
		return &s.StoredBatch
	}
	if index := slices.IndexFunc(s.earlierBatches, func(b StoredBatch) bool { return b.Sequence == sequence }); index >= 0 {
		return &s.earlierBatches[index]
	}
	return nil
}

// AddBatch makes batch the latest. Only if it has a predecessor may the sender still need the results of earlier batches.
func (s *Session) AddBatch(batch StoredBatch, hasPredecessor bool) {
	var retained []StoredBatch
	if hasPredecessor {
		retained = slices.Concat(s.earlierBatches, []StoredBatch{s.StoredBatch})
	}
	s.StoredBatch, s.earlierBatches = batch, retained[max(0, len(retained)-(SessionWindow-1)):]
}

// FixSize makes the size of b independent of the text of each rejection that is not logged, and truncates those.
func (b *StoredBatch) FixSize(isLogged func(index int) bool) {
	b.size = batchBaseSize + outcomeSize*len(b.Outcomes)
	for index, outcome := range b.Outcomes {
		if outcome.Rejection == nil || isLogged(index) {
			b.size += getRejectionSize(outcome.Rejection)
		} else {
			TruncateMessage(outcome.Rejection)
			b.size += fixedRejectionSize
		}
	}
}

func getRejectionSize(e *syntax.Error) int {
	if e == nil {
		return 0
	}
	return rejectionBaseSize + len(e.Message) + len(e.Field) + len(e.ConflictsWith)
}

func (s *Session) getSize() int {
	size := s.getBatchSize()
	for index := range s.earlierBatches {
		size += s.earlierBatches[index].getBatchSize()
	}
	return size
}

func (b *StoredBatch) getBatchSize() int {
	if b.size != 0 {
		return b.size
	}
	return b.getTextSize()
}

func (b *StoredBatch) getTextSize() int {
	size := batchBaseSize + outcomeSize*len(b.Outcomes)
	for _, outcome := range b.Outcomes {
		size += getRejectionSize(outcome.Rejection)
	}
	return size
}

func newSessionsByLastUse() *btree.BTreeG[*Session] {
	return btree.NewBTreeGOptions(func(a, b *Session) bool {
		return cmp.Or(cmp.Compare(a.LastUseMilliseconds, b.LastUseMilliseconds), cmp.Compare(a.ID, b.ID)) < 0
	}, btree.Options{NoLocks: true})
}

type sessionOwner struct {
	byLastUse *btree.BTreeG[*Session]
	size      int
}

// A SessionStore may evict any session without harm to safety, because a batch of an unknown session is never applied.
type SessionStore struct {
	byID      map[string]*Session
	byLastUse *btree.BTreeG[*Session]
	owners    map[uint64]*sessionOwner
	size      int
	changes   collection.ChangeLog[*Session]
}

// NewSessionStore returns an empty store.
func NewSessionStore() *SessionStore {
	return &SessionStore{byID: map[string]*Session{}, byLastUse: newSessionsByLastUse(), owners: map[uint64]*sessionOwner{}}
}

// FindSession returns nil if the session does not exist or has ended.
func (s *SessionStore) FindSession(id string) *Session { return s.byID[id] }

// GetSize returns the sum of the sizes of all sessions.
func (s *SessionStore) GetSize() int { return s.size }

// ListIDs returns the ids of all sessions, in order.
func (s *SessionStore) ListIDs() []string { return slices.Sorted(maps.Keys(s.byID)) }

// PutSession replaces the session with the same id, if there is one.
func (s *SessionStore) PutSession(added *Session) {
	if previous := s.byID[added.ID]; previous != nil {
		s.removeSession(previous)
	}
	owner := s.owners[added.OwnerID]
	if owner == nil {
		owner = &sessionOwner{byLastUse: newSessionsByLastUse()}
		s.owners[added.OwnerID] = owner
	}
	size := added.getSize()
	owner.byLastUse.Set(added)
	owner.size += size
	s.byID[added.ID] = added
	s.changes.RecordAddition(added)
	s.byLastUse.Set(added)
	s.size += size
}

func (s *SessionStore) removeSession(removed *Session) {
	owner, size := s.owners[removed.OwnerID], removed.getSize()
	owner.byLastUse.Delete(removed)
	owner.size -= size
	if owner.byLastUse.Len() == 0 {
		delete(s.owners, removed.OwnerID)
	}
	delete(s.byID, removed.ID)
	s.changes.RecordRemoval(removed)
	s.byLastUse.Delete(removed)
	s.size -= size
}

// ExpireSessions ends the sessions that have been idle for SessionIdleTimeout.
func (s *SessionStore) ExpireSessions(now time.Time, steps ClockSteps) {
	limit := now.Add(-SessionIdleTimeout).UnixMilli() - 1000*int64(steps.SessionSeconds)
	for {
		oldest, exists := s.byLastUse.Min()
		if !exists || oldest.LastUseMilliseconds >= limit {
			return
		}
		s.removeSession(oldest)
	}
}

func (s *SessionStore) evictOldest(owner *sessionOwner) {
	oldest, _ := owner.byLastUse.Min()
	s.removeSession(oldest)
}

// EvictIdleSessions reduces the sessions of an owner towards maxCount, but keeps those that were used within
// MinSessionRetention of now.
func (s *SessionStore) EvictIdleSessions(ownerID uint64, maxCount int, now time.Time, steps ClockSteps) {
	limit := now.Add(-MinSessionRetention).UnixMilli() - 1000*int64(steps.MinKeySeconds)
	for owner := s.owners[ownerID]; owner != nil && owner.byLastUse.Len() > maxCount; {
		oldest, _ := owner.byLastUse.Min()
		if oldest.LastUseMilliseconds >= limit {
			return
		}
		s.removeSession(oldest)
	}
}

// EvictOneSession ends the least recently used session of an owner that has more than maxCount, as feature level 2 does.
func (s *SessionStore) EvictOneSession(ownerID uint64, maxCount int) {
	if owner := s.owners[ownerID]; owner != nil && owner.byLastUse.Len() > maxCount {
		s.evictOldest(owner)
	}
}

// EnforceSizeLimit evicts from the largest owner, so that one tenant's stored rejections do not evict the others' sessions.
func (s *SessionStore) EnforceSizeLimit() {
	for s.size > MaxTotalSessionSize {
		largestID, largestSize := uint64(0), 0
		for id, owner := range s.owners { // The id breaks ties, so the map's order has no effect.
			if owner.size > largestSize || owner.size == largestSize && id > largestID {
				largestID, largestSize = id, owner.size
			}
		}
		s.evictOldest(s.owners[largestID])
	}
}

// CaptureSessions returns the current sessions. Later writes do not change the sequence.
func (s *SessionStore) CaptureSessions() iter.Seq[*storedpb.Session] {
	return collection.MapSequence(s.byLastUse.Copy().Scan, (*Session).Encode)
}

// TakeChanges returns the sessions that s has lost and gained since the previous call. The first call only starts the tracking.
func (s *SessionStore) TakeChanges() (removed, added []*Session) { return s.changes.Take() }

// Encode returns the stored form of s.
func (s *Session) Encode() *storedpb.Session {
	return &storedpb.Session{
		Id: s.ID, OwnerId: s.OwnerID, LastUseUnixMilliseconds: s.LastUseMilliseconds, Sequence: s.Sequence, Size: uint32(s.size),
		Outcomes: encodeOutcomes(s.Outcomes),
		EarlierBatches: collection.MapSlice(s.earlierBatches, func(b StoredBatch) *storedpb.StoredBatch {
			return &storedpb.StoredBatch{Sequence: b.Sequence, Outcomes: encodeOutcomes(b.Outcomes), Size: uint32(b.size)}
		}),
	}
}

func encodeOutcomes(outcomes []Outcome) []*storedpb.Outcome {
	return collection.MapSlice(outcomes, func(outcome Outcome) *storedpb.Outcome {
		return &storedpb.Outcome{Version: outcome.Version, Rejection: EncodeOptionalRejection(outcome.Rejection)}
	})
}

// LoadSession adds an element of CaptureSessions.
func (s *SessionStore) LoadSession(m *storedpb.Session) error {
	if s.byID[m.Id] != nil {
		return fmt.Errorf("session %q is a duplicate", m.Id)
	}
	loaded := &Session{ID: m.Id, OwnerID: m.OwnerId, LastUseMilliseconds: m.LastUseUnixMilliseconds}
	latest := &storedpb.StoredBatch{Sequence: m.Sequence, Outcomes: m.Outcomes, Size: m.Size}
	for index, stored := range append(slices.Clip(m.EarlierBatches), latest) {
		batch := StoredBatch{Sequence: stored.Sequence, size: int(stored.Size)}
		for _, outcome := range stored.Outcomes {
			rejection, err := DecodeOptionalRejection(outcome.Rejection)
			if err != nil {
				return fmt.Errorf("session %q: %w", m.Id, err)
			}
			batch.Outcomes = append(batch.Outcomes, Outcome{Version: outcome.Version, Rejection: rejection})
		}
		loaded.AddBatch(batch, index > 0)
	}
	s.PutSession(loaded)
	return nil
}
