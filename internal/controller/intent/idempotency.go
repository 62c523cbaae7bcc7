package intent

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// A key is stored under a hash that includes a namespace. Token ids and tenant ids come from one counter, so each
// is a namespace. That of administrators and this one are beyond its range.
const requestBodyNamespace = ^uint64(1)

// CodeLaggingProposer refuses a command for the state of the replica that proposed it. It is not stored with the key.
const CodeLaggingProposer ErrorCode = "lagging_proposer"

// hashKey returns 64 bits. A request's hash equals one of a million retained ones with a probability of 5e-14,
// and that rejects the request unless the body hashes are equal too.
func hashKey(namespace uint64, key string) uint64 {
	return hashBytes(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), namespace), key...))
}

func hashBytes(data []byte) uint64 {
	hash := sha256.Sum256(data)
	return binary.BigEndian.Uint64(hash[:])
}

// GetNextKeySequence returns the number of the next idempotency key that s will store.
func (s *State) GetNextKeySequence() uint64 { return s.keyedResults.GetNextSequence() }

// applyOnce applies a transaction unless its idempotency key has a result.
func (s *State) applyOnce(command *Command) (Result, *Error) {
	if command.IdempotencyKey == "" {
		return s.applyTransaction(command)
	}
	body, err := command.encodeBody()
	if err != nil { // A command from the log has an encoded body.
		return Result{}, syntax.NewError(CodeInvalid, "", "encode operations: %v", err)
	}
	bodyHash := command.bodyHash
	if command.refusal != nil {
		bodyHash = command.refusal.BodyHash
	} else if bodyHash == 0 {
		bodyHash = hashBytes(body)
	}
	if !s.HasLevel(Level2) {
		return s.applyOnceAtLevel1(command, bodyHash)
	}
	// This rejection is not stored, because the retry with a new token must be applied.
	actor, rejection := s.resolveActor(command.Actor)
	if rejection != nil {
		return Result{}, rejection
	}
	bodyHash = s.getRequestHash(actor, command, bodyHash)
	stored := idempotency.Result{Record: idempotency.Record{BodyHash: bodyHash, TokenID: actor.TokenID, UnixMilliseconds: command.Time.UnixMilli()}}
	first, keyHashes := s.findFirstResult(actor, command.IdempotencyKey, stored.BodyHash)
	if first == nil || first.BodyHash != bodyHash {
		first = cmp.Or(s.findLevel1Result(actor, command.IdempotencyKey, bodyHash), first)
	}
	if first != nil {
		version, rejection := first.Replay(stored.BodyHash)
		if rejection != nil && command.Fingerprint != "" {
			rejection.OperationIndex = -1 // The first operations may have been others.
		}
		return Result{Version: version}, rejection
	}
	if s.HasLevel(Level3) && command.NextKeySequence != 0 && s.keyedResults.MayHaveExpiredSince(command.NextKeySequence) {
		return Result{}, syntax.NewError(CodeLaggingProposer, "",
			"the replica lagged by over %d idempotency keys when it proposed the transaction", idempotency.MinKeyCount/2)
	}
	owner := s.getKeyOwner(actor, command.Operations)
	expiry := idempotency.Expiry{UnixMilliseconds: stored.UnixMilliseconds, LimitsRejections: s.HasLevel(Level3), ClockSteps: command.ClockSteps}
	if !s.keyedResults.ReserveCapacity(owner, expiry) {
		return Result{}, syntax.NewError(CodeRateLimited, "", "too many idempotency keys are younger than %d seconds", idempotency.MinKeyRetentionSeconds)
	}
	result, rejection := s.applyTransaction(command)
	if rejection != nil && s.HasLevel(Level3) {
		idempotency.TruncateMessage(rejection)
		// A rejection that is not stored must not be final, because a delayed duplicate may commit.
		if !s.keyedResults.AcceptsRejection(owner) {
			return Result{}, syntax.NewError(CodeRateLimited, "",
				"too many requests with an idempotency key were rejected in the last %d seconds, and this one is invalid too: %s",
				idempotency.KeyRetentionSeconds, rejection.Message)
		}
	}
	if rejection != nil {
		s.keyedResults.SetRejection(owner, &stored, *rejection, s.HasLevel(Level4))
	} else if owner == idempotency.ProviderKeyOwner {
		owner = s.getKeyOwner(actor, command.Operations) // The transaction may have created its tenant.
	}
	stored.Version, stored.IsShared = result.Version, len(keyHashes) == 1
	for _, keyHash := range keyHashes {
		stored.KeyHash = keyHash
		s.keyedResults.AddResult(owner, stored)
	}
	return result, rejection
}

// getRequestHash returns the hash of the command's fingerprint, or BodyHash if it has none or an attempt before Level3 stored that.
func (s *State) getRequestHash(actor Actor, command *Command, bodyHash uint64) uint64 {
	if command.Fingerprint == "" || s.hasResultForBody(actor, command.IdempotencyKey, bodyHash) {
		return bodyHash
	}
	return hashFingerprint(command.Fingerprint)
}

// hasResultForBody reports whether key has a result that a request of actor with bodyHash would get.
func (s *State) hasResultForBody(actor Actor, key string, bodyHash uint64) bool {
	first, _ := s.findFirstResult(actor, key, bodyHash)
	if first == nil || first.BodyHash != bodyHash {
		first = s.findLevel1Result(actor, key, bodyHash)
	}
	return first != nil && first.BodyHash == bodyHash
}

// hashFingerprint has an input that is no body.
func hashFingerprint(fingerprint string) uint64 {
	return hashBytes([]byte("fingerprint " + fingerprint))
}

// FindVersionByFingerprint returns the version that a request with the command's key and fingerprint has committed, or 0.
func (s *State) FindVersionByFingerprint(command *Command) uint64 {
	requestHash := hashFingerprint(command.Fingerprint)
	if first, _ := s.findFirstResult(command.Actor, command.IdempotencyKey, requestHash); first != nil && first.BodyHash == requestHash {
		return first.Version
	}
	return 0
}

// findFirstResult returns the result that answers a request, or else the hashes under which to store its result.
// Two valid tokens of one namespace may use the same key for different operations. The second is then stored twice:
// by token, which detects a reuse of the key, and by body, which a retry with a rotated token finds.
func (s *State) findFirstResult(actor Actor, key string, bodyHash uint64) (first *idempotency.Result, keyHashes []uint64) {
	sharedHash := hashKey(actor.GetKeyNamespace(), key)
	shared := s.keyedResults.FindResult(sharedHash)
	if shared == nil && !s.keyedResults.HasUnsharedKeys() {
		return nil, []uint64{sharedHash}
	}
	tokenHash := hashKey(actor.TokenID, key)
	requestHash := hashKey(requestBodyNamespace, string(record.AppendNumbers(make([]byte, 0, 24), []uint64{sharedHash, bodyHash})))
	if first := cmp.Or(s.keyedResults.FindResult(tokenHash), s.keyedResults.FindResult(requestHash)); first != nil {
		return first, nil
	}
	switch {
	case shared == nil:
		return nil, []uint64{sharedHash}
	case shared.BodyHash == bodyHash || shared.TokenID == actor.TokenID || collection.GetValue(&s.getSharedTables().tokens, shared.TokenID) == nil:
		return shared, nil
	default:
		return nil, []uint64{tokenHash, requestHash}
	}
}

// getKeyOwner charges an administrator's key to the tenant of its operations, because a provider's portal sends all
// tenants' changes with one token.
func (s *State) getKeyOwner(actor Actor, operations []apitypes.Operation) uint64 {
	if !actor.ManagesAllTenants() {
		return actor.GetKeyNamespace()*idempotency.KeyClassCount + idempotency.KeysOfOwnTokens
	}
	firstName, class := findKeyTenant(operations)
	if tenant, exists := s.tenantsByName.Get(firstName); exists {
		return tenant.ID*idempotency.KeyClassCount + class
	}
	return idempotency.ProviderKeyOwner
}

// GetExpiryTimeRange returns the bounds of the times of all sessions and idempotency keys, in Unix milliseconds.
// Without any, earliest exceeds latest.
func (s *State) GetExpiryTimeRange() (earliest, latest int64) {
	return idempotency.GetTimeRange(&s.keyedResults, s.sessions)
}

// findKeyTenant returns the first tenant that operations name, and the class of an administrator's key for them.
func findKeyTenant(operations []apitypes.Operation) (firstName string, class uint64) {
	class = idempotency.KeysOfAdministrators
	for index := range operations {
		name := operations[index].Tenant
		if token := operations[index].Token; token != nil {
			name = token.Tenant
		}
		firstName = cmp.Or(firstName, name)
		if name != "" && name != firstName {
			class = idempotency.KeysOfSeveralTenants
		}
	}
	return firstName, class
}
