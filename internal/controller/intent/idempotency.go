package intent

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent/collection"
)

// A key is stored under a hash that includes a namespace. Token ids and tenant ids come from one counter, so each
// is a namespace. These two are beyond its range.
const (
	administratorNamespace = ^uint64(0)
	requestBodyNamespace   = ^uint64(1)
)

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

// getKeyNamespace is equal for tokens that may read each other's results, so a retry may use a rotated token.
func (a Actor) getKeyNamespace() uint64 {
	if a.Role == client.RoleAdministrator {
		return administratorNamespace
	}
	return cmp.Or(a.TenantID, a.TokenID)
}

func newKeyReusedError() *Error {
	return newError(CodeIdempotencyKeyReused, "", "the idempotency key was already used with different operations")
}

// GetNextKeySequence returns the number of the next idempotency key that s will store.
func (s *State) GetNextKeySequence() uint64 { return s.keyedResults.lastSequence + 1 }

// applyOnce applies a transaction unless its idempotency key has a result.
func (s *State) applyOnce(command *Command) (Result, *Error) {
	if command.IdempotencyKey == "" {
		return s.applyTransaction(command)
	}
	body, err := command.encodeBody()
	if err != nil { // A command from the log has an encoded body.
		return Result{}, newError(CodeInvalid, "", "encode operations: %v", err)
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
	stored := keyedResult{keyRecord: keyRecord{bodyHash: bodyHash, tokenID: actor.TokenID, unixMilliseconds: command.Time.UnixMilli()}}
	first, keyHashes := s.findFirstResult(actor, command.IdempotencyKey, stored.bodyHash)
	if first == nil || first.bodyHash != bodyHash {
		first = cmp.Or(s.findLevel1Result(actor, command.IdempotencyKey, bodyHash), first)
	}
	if first != nil {
		result, rejection := first.replay(stored.bodyHash)
		if rejection != nil && command.Fingerprint != "" {
			rejection.OperationIndex = -1 // The first operations may have been others.
		}
		return result, rejection
	}
	// Another attempt's key may have expired meanwhile. The margin is for the keys between the first attempt and this one.
	if s.HasLevel(Level3) && command.NextKeySequence != 0 && s.keyedResults.lastSequence >= command.NextKeySequence+minKeyCount/2 {
		return Result{}, newError(CodeLaggingProposer, "",
			"the replica lagged by over %d idempotency keys when it proposed the transaction", minKeyCount/2)
	}
	owner := s.getKeyOwner(actor, command.Operations)
	hasCapacity := s.keyedResults.reserveCapacity(owner, expiryParameters{stored.unixMilliseconds, s.FeatureLevel(), command.ClockSteps})
	if !hasCapacity {
		return Result{}, newError(CodeRateLimited, "", "too many idempotency keys are younger than %d seconds", minKeyRetentionSeconds)
	}
	result, rejection := s.applyTransaction(command)
	if rejection != nil && s.HasLevel(Level3) {
		rejection.truncateMessage()
		// A rejection that is not stored must not be final, because a delayed duplicate may commit.
		if s.keyedResults.hasExcessRejections(collection.GetValue(&s.keyedResults.queues, owner)) {
			return Result{}, newError(CodeRateLimited, "",
				"too many requests with an idempotency key were rejected in the last %d seconds, and this one is invalid too: %s",
				keyRetentionSeconds, rejection.Message)
		}
	}
	if rejection != nil {
		stored.rejection = new(*rejection)
	} else if owner == providerKeyOwner {
		owner = s.getKeyOwner(actor, command.Operations) // The transaction may have created its tenant.
	}
	stored.version, stored.isShared = result.Version, len(keyHashes) == 1
	for _, keyHash := range keyHashes {
		stored.keyHash = keyHash
		s.keyedResults.addResult(owner, stored)
	}
	return result, rejection
}

// getRequestHash returns the hash of the command's fingerprint, or bodyHash if it has none or an attempt before Level3 stored that.
func (s *State) getRequestHash(actor Actor, command *Command, bodyHash uint64) uint64 {
	if command.Fingerprint == "" || s.HasResultForBody(actor, command.IdempotencyKey, bodyHash) {
		return bodyHash
	}
	return hashFingerprint(command.Fingerprint)
}

// hashFingerprint has an input that is no body.
func hashFingerprint(fingerprint string) uint64 {
	return hashBytes([]byte("fingerprint " + fingerprint))
}

// FindVersionByFingerprint returns the version that a request with the command's key and fingerprint has committed, or 0.
func (s *State) FindVersionByFingerprint(command *Command) uint64 {
	requestHash := hashFingerprint(command.Fingerprint)
	if first, _ := s.findFirstResult(command.Actor, command.IdempotencyKey, requestHash); first != nil && first.bodyHash == requestHash {
		return first.version
	}
	return 0
}

// findFirstResult returns the result that answers a request, or else the hashes under which to store its result.
// Two valid tokens of one namespace may use the same key for different operations. The second is then stored twice:
// by token, which detects a reuse of the key, and by body, which a retry with a rotated token finds.
func (s *State) findFirstResult(actor Actor, key string, bodyHash uint64) (first *keyedResult, keyHashes []uint64) {
	sharedHash := hashKey(actor.getKeyNamespace(), key)
	shared := s.keyedResults.findResult(sharedHash)
	if shared == nil && s.keyedResults.unsharedCount == 0 {
		return nil, []uint64{sharedHash}
	}
	tokenHash := hashKey(actor.TokenID, key)
	requestHash := hashKey(requestBodyNamespace, string(appendNumbers(make([]byte, 0, 24), []uint64{sharedHash, bodyHash})))
	if first := cmp.Or(s.keyedResults.findResult(tokenHash), s.keyedResults.findResult(requestHash)); first != nil {
		return first, nil
	}
	switch {
	case shared == nil:
		return nil, []uint64{sharedHash}
	case shared.bodyHash == bodyHash || shared.tokenID == actor.TokenID || collection.GetValue(&s.tokens, shared.tokenID) == nil:
		return shared, nil
	default:
		return nil, []uint64{tokenHash, requestHash}
	}
}

// The keys of one owner compete only with each other for retention. An owner is an id and one of these classes.
const (
	keysOfAdministrators = iota // For one tenant, or with id 0 for none.
	keysOfSeveralTenants        // Of administrators, by the first tenant.
	keysOfOwnTokens             // Of a tenant's tokens, or of one token of another role.
	keysOfLevel1
	keyClassCount

	providerKeyOwner = keysOfAdministrators
	// retiredKeyOwner holds the expired keys of owners with excess rejections while they are among the latest minKeyCount.
	retiredKeyOwner = keysOfSeveralTenants
)

// getKeyOwner charges an administrator's key to the tenant of its operations, because a provider's portal sends all
// tenants' changes with one token.
func (s *State) getKeyOwner(actor Actor, operations []client.Operation) uint64 {
	if actor.Role != client.RoleAdministrator {
		return actor.getKeyNamespace()*keyClassCount + keysOfOwnTokens
	}
	firstName, class := "", uint64(keysOfAdministrators)
	for index := range operations {
		name := operations[index].Tenant
		if token := operations[index].Token; token != nil {
			name = token.Tenant
		}
		firstName = cmp.Or(firstName, name)
		if name != "" && name != firstName {
			class = keysOfSeveralTenants
		}
	}
	if tenant, exists := s.tenantsByName.Get(firstName); exists {
		return tenant.ID*keyClassCount + class
	}
	return providerKeyOwner
}
