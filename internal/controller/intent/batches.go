package intent

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// Values of ErrorCode that reject a whole batch.
const (
	CodeUnknownSession     ErrorCode = apitypes.CodeUnknownSession
	CodeStaleSequence      ErrorCode = apitypes.CodeStaleSequence
	CodeMissingPredecessor ErrorCode = apitypes.CodeMissingPredecessor
)

// CodeOverloaded is that of a logged refusal whose transaction may be sent again, as with CodeRateLimited.
const CodeOverloaded ErrorCode = "overloaded"

// A Batch is a list of independent transactions in one log entry. It is applied only if its sequence number is the highest
// that its session has seen, so a delayed attempt can neither repeat a transaction nor follow a later one.
type Batch struct {
	SessionID string `json:"session"`
	Sequence  uint64 `json:"sequence"`
	// Predecessor, if not 0, must be the session's latest sequence number. It needs Level4.
	Predecessor  uint64             `json:"predecessor,omitzero"`
	Transactions []BatchTransaction `json:"transactions"`
	// MaxCost, if not 0, refuses the remaining transactions once the counted cost exceeds it. Encode sets it from Level4.
	MaxCost int `json:"max_cost,omitzero"`
}

// A BatchTransaction has either Operations or the Refusal that the proposing replica decided.
type BatchTransaction struct {
	Operations []apitypes.Operation
	Refusal    *Error

	encoded []byte   // The logged bytes, which the version hash covers. Set by decoding.
	command *Command // Set by ListLargeTransactions.
}

// getCommand returns the transaction as a command with the header of entry. It may overwrite and return storage.
func (t *BatchTransaction) getCommand(entry, storage *Command) *Command {
	if t.command != nil {
		return t.command
	}
	*storage = Command{
		Actor: entry.Actor, Time: entry.Time, Operations: t.Operations,
		encodedBody: t.encoded, loggedFormatVersion: entry.loggedFormatVersion,
	}
	return storage
}

type batchTransactionBody struct {
	Operations []apitypes.Operation `json:"operations,omitzero"`
	Refusal    []byte               `json:"refusal,omitzero"`
}

// MarshalJSONTo implements json.MarshalerTo.
func (t *BatchTransaction) MarshalJSONTo(encoder *jsontext.Encoder) error {
	return json.MarshalEncode(encoder, &batchTransactionBody{t.Operations, idempotency.EncodeOptionalRejection(t.Refusal)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *BatchTransaction) UnmarshalJSON(encoded []byte) error {
	body := batchTransactionBody{Operations: allocateOperations(encoded)}
	err := json.Unmarshal(encoded, &body, json.RejectUnknownMembers(true))
	if err != nil {
		return err
	}
	t.Operations, t.encoded = body.Operations, bytes.Clone(encoded)
	t.Refusal, err = idempotency.DecodeOptionalRejection(body.Refusal)
	return err
}

// A ReplayedVersion is the result of an earlier command with the same key and Fingerprint, whose operations may have been others.
type ReplayedVersion uint64

// ApplyEntry executes one entry of the log. It returns an error, or else the id of a new session as a string, the
// read-only []Outcome of a batch, or the uint64 version or ReplayedVersion of any other command. It passes each of the other
// commands, and each transaction of a batch, to apply, which must call Apply once and return its results.
// So apply observes every version. It must not retain its argument.
func (s *State) ApplyEntry(entry *Command, apply func(*Command) (Result, error)) any {
	if entry.SessionNonce == "" && entry.Batch == nil {
		result, err := apply(entry)
		if err != nil {
			return err
		}
		if entry.Fingerprint != "" && result.Change == nil {
			return ReplayedVersion(result.Version)
		}
		return result.Version
	}
	actor, rejection := s.resolveActor(entry.Actor)
	if rejection != nil {
		return rejection
	}
	s.sessions.ExpireSessions(entry.Time, entry.ClockSteps)
	defer s.sessions.EnforceSizeLimit()
	if entry.Batch == nil {
		return s.createSession(actor, entry)
	}
	outcomes, rejection := s.applyBatch(actor, entry, apply)
	if rejection != nil {
		return rejection
	}
	return outcomes
}

// createSession evicts the owner's least recently used session at the limit. A refusal would lock out a tenant whose
// short-lived programs each leave a session behind.
func (s *State) createSession(actor Actor, entry *Command) string {
	maxCount := idempotency.MaxAdministratorSessionCount
	if actor.IsTenant() {
		maxCount = idempotency.MaxTenantSessionCount
	}
	if s.HasLevel(Level3) {
		s.sessions.EvictIdleSessions(actor.GetSessionOwnerID(), maxCount-1, entry.Time, entry.ClockSteps)
	} else {
		s.sessions.EvictOneSession(actor.GetSessionOwnerID(), maxCount-1)
	}
	s.metadata.LastID++
	id := strconv.FormatUint(s.metadata.LastID, 10) + "-" + entry.SessionNonce
	s.sessions.PutSession(&idempotency.Session{ID: id, OwnerID: actor.GetSessionOwnerID(), LastUseMilliseconds: entry.Time.UnixMilli()})
	return id
}

func (s *State) applyBatch(actor Actor, entry *Command, apply func(*Command) (Result, error)) ([]Outcome, *Error) {
	batch := entry.Batch
	previous := s.sessions.FindSession(batch.SessionID)
	if previous == nil || previous.OwnerID != actor.GetSessionOwnerID() {
		return nil, syntax.NewError(CodeUnknownSession, "session", "session %.256q does not exist or has ended", batch.SessionID)
	}
	next := *previous
	next.LastUseMilliseconds = max(previous.LastUseMilliseconds, entry.Time.UnixMilli())
	if previous.FindBatch(batch.Sequence) == nil {
		if rejection := batch.checkOrder(previous); rejection != nil {
			return nil, rejection
		}
		stored := idempotency.StoredBatch{Sequence: batch.Sequence, Outcomes: s.applyBatchTransactions(actor, entry, apply)}
		if s.HasLevel(Level4) {
			stored.FixSize(func(index int) bool { return batch.Transactions[index].Refusal != nil })
		}
		next.AddBatch(stored, batch.Predecessor != 0)
	}
	s.sessions.PutSession(&next)
	return next.FindBatch(batch.Sequence).Outcomes, nil
}

// checkOrder returns nil if b may be the next batch of session. The sender of a refused transaction sends it again, and could not
// know of the refusal when it sent the successor. So no transaction of the successor may be applied before that retry.
func (b *Batch) checkOrder(session *idempotency.Session) *Error {
	switch {
	case b.Sequence <= session.Sequence:
		return syntax.NewError(CodeStaleSequence, "sequence", "sequence=%d, expected at least %d", b.Sequence, max(session.Sequence, 1))
	case b.Predecessor == 0:
		return nil
	case b.Predecessor != session.Sequence:
		return syntax.NewError(CodeMissingPredecessor, "predecessor",
			"predecessor=%d, but the session's latest batch has sequence=%d", b.Predecessor, session.Sequence)
	case slices.ContainsFunc(session.Outcomes, func(outcome Outcome) bool { return outcome.Rejection != nil && IsRetryableCode(outcome.Rejection.Code) }):
		return syntax.NewError(CodeMissingPredecessor, "predecessor",
			"the batch with sequence=%d has a result with status 429: send that transaction again, and then those of this batch", b.Predecessor)
	default:
		return nil
	}
}

// IsRetryableCode reports whether the API gives code the status 429.
func IsRetryableCode(code ErrorCode) bool { return code == CodeRateLimited || code == CodeOverloaded }

// GetSessionSequence returns the sequence number of the latest batch of a session, and whether actor has that session.
func (s *State) GetSessionSequence(actor Actor, sessionID string) (sequence uint64, exists bool) {
	if session := s.sessions.FindSession(sessionID); session != nil && session.OwnerID == actor.GetSessionOwnerID() {
		return session.Sequence, true
	}
	return 0, false
}

// GetSessionWindow returns the number of batches that a session may have in flight, or 0 if no batch may have a predecessor.
func GetSessionWindow(featureLevel int) int {
	if featureLevel < Level4 {
		return 0
	}
	return idempotency.SessionWindow
}

func (s *State) applyBatchTransactions(actor Actor, entry *Command, apply func(*Command) (Result, error)) []Outcome {
	batch, initialCost := entry.Batch, s.countedCost
	outcomes, storage := make([]Outcome, len(batch.Transactions)), new(Command)
	for index, refusal := range s.listLevel3Refusals(actor, entry) {
		if batch.MaxCost != 0 && s.countedCost-initialCost > batch.MaxCost {
			refusal = newBatchLimitError()
		}
		transaction, outcome := &batch.Transactions[index], &outcomes[index]
		if outcome.Rejection = cmp.Or(transaction.Refusal, refusal); outcome.Rejection != nil {
			continue
		}
		result, err := apply(transaction.getCommand(entry, storage))
		outcome.Version = result.Version
		outcome.Rejection, _ = errors.AsType[*Error](err) // Every error from a State is an *Error.
	}
	return outcomes
}

func newBatchLimitError() *Error {
	return syntax.NewError(CodeRateLimited, "", "the batch has reached its limit of work: send this transaction in a later batch")
}
