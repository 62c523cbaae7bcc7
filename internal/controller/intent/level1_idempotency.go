package intent

import (
	"cmp"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/idempotency"
)

// applyOnceAtLevel1 scopes the key to the token.
func (s *State) applyOnceAtLevel1(command *Command, bodyHash uint64) (Result, *Error) {
	request := idempotency.Format1Request{Key: hashKey(command.Actor.TokenID, command.IdempotencyKey), Body: bodyHash}
	if first := s.level1Keys.FindFirstResult(request.Key); first != nil {
		version, rejection := first.Replay(bodyHash)
		return Result{Version: version}, rejection
	}
	result, rejection := s.applyTransaction(command)
	s.level1Keys.AddResult(request, result.Version, rejection, command.Time)
	if s.HasLevel(Level2) { // The command was the raise.
		s.level1Keys.MoveKeys(&s.keyedResults)
	}
	return result, rejection
}

// A level1Token may have keys of Level1, whose hashes include the token's id instead of its namespace.
type level1Token struct{ keyNamespace, tokenID uint64 }

func compareKeyNamespaces(a, b level1Token) int { return cmp.Compare(a.keyNamespace, b.keyNamespace) }

func (s *State) listLevel1Tokens() (tokens []level1Token) {
	for _, token := range s.getSharedTables().tokens.Values() {
		if !s.HasLevel(Level2) || token.ID <= s.metadata.LastLevel1ID {
			actor := Actor{TokenID: token.ID, Role: token.Role, TenantID: token.TenantID}
			tokens = append(tokens, level1Token{keyNamespace: actor.GetKeyNamespace(), tokenID: token.ID})
		}
	}
	slices.SortStableFunc(tokens, compareKeyNamespaces)
	return tokens
}

// findLevel1Result returns the result that another token of the actor's namespace got for key at Level1, or nil.
// As at later levels, a valid token's key does not bind other tokens to its operations.
func (s *State) findLevel1Result(actor Actor, key string, bodyHash uint64) (first *idempotency.Result) {
	if !s.keyedResults.HasKeys(idempotency.KeysOfLevel1) {
		return nil
	}
	tokens, namespace := s.metadata.Level1Tokens, actor.GetKeyNamespace()
	index, _ := slices.BinarySearchFunc(tokens, level1Token{keyNamespace: namespace}, compareKeyNamespaces)
	for ; index < len(tokens) && tokens[index].keyNamespace == namespace; index++ {
		result := s.keyedResults.FindResult(hashKey(tokens[index].tokenID, key))
		if result != nil && result.BodyHash == bodyHash {
			return result
		}
		if result != nil && collection.GetValue(&s.getSharedTables().tokens, tokens[index].tokenID) == nil {
			first = result
		}
	}
	return first
}
