package intent

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// The limits of sessions, which docs/batches.md states. They decide results of Apply, so only a new feature level changes them.
const (
	sessionIdleTimeout           = 10 * time.Minute
	maxTenantSessionCount        = 64
	maxAdministratorSessionCount = 1024
	maxTotalSessionSize          = 64 << 20
	// From Level3, the limits on the count spare a session for this long after its last use, because its batch may be retried.
	minSessionRetention = MinKeyRetention

	// Estimates of the memory of a session, an outcome, and a rejection without its strings.
	sessionBaseSize   = 384
	outcomeSize       = 16
	rejectionBaseSize = 96
)

// An Outcome is the result of one transaction of a batch. Exactly one field is set.
type Outcome struct {
	Version   uint64
	Rejection *Error
}

// A session is immutable.
type session struct {
	id                  string
	ownerID             uint64 // Of a tenant or of an administrator token.
	lastUseMilliseconds int64
	sequence            uint64    // Of the latest batch, or 0.
	outcomes            []Outcome // Of the latest batch.
}

func (s *session) getSize() int {
	size := sessionBaseSize + outcomeSize*len(s.outcomes)
	for _, outcome := range s.outcomes {
		if e := outcome.Rejection; e != nil {
			size += rejectionBaseSize + len(e.Message) + len(e.Field) + len(e.ConflictsWith)
		}
	}
	return size
}

func newSessionsByLastUse() *btree.BTreeG[*session] {
	return btree.NewBTreeGOptions(func(a, b *session) bool {
		return cmp.Or(cmp.Compare(a.lastUseMilliseconds, b.lastUseMilliseconds), cmp.Compare(a.id, b.id)) < 0
	}, btree.Options{NoLocks: true})
}

type sessionOwner struct {
	byLastUse *btree.BTreeG[*session]
	size      int
}

// A sessionStore may evict any session without harm to safety, because a batch of an unknown session is never applied.
type sessionStore struct {
	byID      map[string]*session
	byLastUse *btree.BTreeG[*session]
	owners    map[uint64]*sessionOwner
	size      int
}

func newSessionStore() *sessionStore {
	return &sessionStore{byID: map[string]*session{}, byLastUse: newSessionsByLastUse(), owners: map[uint64]*sessionOwner{}}
}

func (s *sessionStore) addSession(added *session) {
	owner := s.owners[added.ownerID]
	if owner == nil {
		owner = &sessionOwner{byLastUse: newSessionsByLastUse()}
		s.owners[added.ownerID] = owner
	}
	size := added.getSize()
	owner.byLastUse.Set(added)
	owner.size += size
	s.byID[added.id] = added
	s.byLastUse.Set(added)
	s.size += size
}

func (s *sessionStore) removeSession(removed *session) {
	owner, size := s.owners[removed.ownerID], removed.getSize()
	owner.byLastUse.Delete(removed)
	owner.size -= size
	if owner.byLastUse.Len() == 0 {
		delete(s.owners, removed.ownerID)
	}
	delete(s.byID, removed.id)
	s.byLastUse.Delete(removed)
	s.size -= size
}

func (s *sessionStore) expireSessions(now time.Time, steps ClockSteps) {
	limit := now.Add(-sessionIdleTimeout).UnixMilli() - 1000*int64(steps.SessionSeconds)
	for {
		oldest, exists := s.byLastUse.Min()
		if !exists || oldest.lastUseMilliseconds >= limit {
			return
		}
		s.removeSession(oldest)
	}
}

func (s *sessionStore) evictOldest(owner *sessionOwner) {
	oldest, _ := owner.byLastUse.Min()
	s.removeSession(oldest)
}

// evictIdleSessions reduces the sessions of owner towards maxCount, but keeps those that were used within minSessionRetention of now.
func (s *sessionStore) evictIdleSessions(owner *sessionOwner, maxCount int, now time.Time, steps ClockSteps) {
	limit := now.Add(-minSessionRetention).UnixMilli() - 1000*int64(steps.MinKeySeconds)
	for owner.byLastUse.Len() > maxCount {
		oldest, _ := owner.byLastUse.Min()
		if oldest.lastUseMilliseconds >= limit {
			return
		}
		s.removeSession(oldest)
	}
}

// enforceSizeLimit evicts from the largest owner, so that one tenant's stored rejections do not evict the others' sessions.
func (s *sessionStore) enforceSizeLimit() {
	for s.size > maxTotalSessionSize {
		largestID, largestSize := uint64(0), 0
		for id, owner := range s.owners { // The id breaks ties, so the map's order has no effect.
			if owner.size > largestSize || owner.size == largestSize && id > largestID {
				largestID, largestSize = id, owner.size
			}
		}
		s.evictOldest(s.owners[largestID])
	}
}

func (s *sessionStore) captureSessions() iter.Seq[*storedpb.Session] {
	return collection.MapSequence(s.byLastUse.Copy().Scan, func(stored *session) *storedpb.Session {
		return &storedpb.Session{
			Id: stored.id, OwnerId: stored.ownerID, LastUseUnixMilliseconds: stored.lastUseMilliseconds, Sequence: stored.sequence,
			Outcomes: collection.MapSlice(stored.outcomes, func(outcome Outcome) *storedpb.Outcome {
				return &storedpb.Outcome{Version: outcome.Version, Rejection: encodeOptionalRejection(outcome.Rejection)}
			}),
		}
	})
}

func (s *sessionStore) loadSession(m *storedpb.Session) error {
	if s.byID[m.Id] != nil {
		return fmt.Errorf("session %q is a duplicate", m.Id)
	}
	loaded := &session{id: m.Id, ownerID: m.OwnerId, lastUseMilliseconds: m.LastUseUnixMilliseconds, sequence: m.Sequence}
	for _, outcome := range m.Outcomes {
		rejection, err := decodeOptionalRejection(outcome.Rejection)
		if err != nil {
			return fmt.Errorf("session %q: %w", m.Id, err)
		}
		loaded.outcomes = append(loaded.outcomes, Outcome{Version: outcome.Version, Rejection: rejection})
	}
	s.addSession(loaded)
	return nil
}

// encodeOptionalRejection returns nil for nil, and otherwise an encoded storedpb.Rejection.
func encodeOptionalRejection(e *Error) []byte {
	if e == nil {
		return nil
	}
	return appendMessage(nil, newRejectionMessage(e))
}

func decodeOptionalRejection(encoded []byte) (rejection *Error, err error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	message, err := decodeMessage[storedpb.Rejection](encoded)
	if err != nil {
		return nil, err
	}
	return newStoredRejection(message), nil
}

func newRejectionMessage(e *Error) *storedpb.Rejection {
	return &storedpb.Rejection{
		Code: string(e.Code), Message: e.Message, OperationIndex: int32(e.OperationIndex),
		Field: e.Field, ConflictsWith: e.ConflictsWith,
	}
}

func newStoredRejection(m *storedpb.Rejection) *Error {
	return &Error{
		Code: ErrorCode(m.Code), Message: m.Message, OperationIndex: int(m.OperationIndex),
		Field: m.Field, ConflictsWith: m.ConflictsWith,
	}
}
