package intent

import (
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The refusals in this file precede the proposal. They are no results of Apply, so they hold at every feature level.

// RFC 3339 can express only these times in UTC.
var (
	minExpiryTime = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	maxExpiryTime = time.Date(9999, time.December, 31, 23, 59, 59, 999_999_999, time.UTC)
)

func clampExpiryTime(expiryTime time.Time) time.Time {
	switch {
	case expiryTime.Before(minExpiryTime):
		return minExpiryTime
	case expiryTime.After(maxExpiryTime):
		return maxExpiryTime
	default:
		return expiryTime
	}
}

// CheckTokenExpiries returns an *Error if operations create a token whose expiry the token list cannot show.
func CheckTokenExpiries(operations []apitypes.Operation) error {
	for index := range operations {
		if token := operations[index].Token; token != nil && !token.ExpiresAt.Equal(clampExpiryTime(token.ExpiresAt)) {
			err := syntax.NewInvalidError("token.expires_at", token.ExpiresAt.Format(time.RFC3339), "a time in the years 0 to 9999 in UTC")
			err.OperationIndex = index
			return err
		}
	}
	return nil
}

// HasStoredResult reports whether Apply would answer command from its idempotency key, without executing it.
func (s *State) HasStoredResult(command *Command) bool {
	actor, key := command.Actor, command.IdempotencyKey
	body, err := command.encodeBody()
	if err != nil || key == "" {
		return false
	}
	if !s.HasLevel(Level2) {
		return s.level1Keys.FindFirstResult(hashKey(actor.TokenID, key)) != nil
	}
	bodyHash := s.getRequestHash(actor, command, hashBytes(body))
	first, _ := s.findFirstResult(actor, key, bodyHash)
	return first != nil || s.findLevel1Result(actor, key, bodyHash) != nil
}

// NewLevel1Variant returns c without the fields that Encode omits at Level1, and the hash of that body.
func (c *Command) NewLevel1Variant() (variant *Command, bodyHash uint64, err error) {
	variant = c.omitLevel2ReadOnlyFields()
	body, err := variant.encodeBody()
	return variant, hashBytes(body), err
}

// HasResultForBody reports whether key has a result that a request of actor with BodyHash would get from Level2 on.
func (s *State) HasResultForBody(actor Actor, key string, bodyHash uint64) bool {
	first, _ := s.findFirstResult(actor, key, bodyHash)
	if first == nil || first.BodyHash != bodyHash {
		first = s.findLevel1Result(actor, key, bodyHash)
	}
	return first != nil && first.BodyHash == bodyHash
}
