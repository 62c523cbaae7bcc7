package intent

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent/collection"
)

var tokenKind = &recordKind[Token]{
	name:           "token",
	section:        getSectionNumber("tokens"),
	captureRecords: func(s *State) iter.Seq[*Token] { return collection.IterateValues(s.tokens.Copy()) },
	identify: func(_ *State, token *Token) recordIdentity {
		return recordIdentity{token.ID, token.Version, token.TenantID, token.Name}
	},
	replace: (*State).replaceToken,
	codec:   newRecordCodec(encodeToken, decodeToken),
	isConsistent: func(s *State, token *Token) bool {
		return collection.GetValue(&s.tokens, token.ID) == nil &&
			(s.tenantsByID[token.TenantID] != nil || (token.TenantID == 0 && token.Role != client.RoleTenant))
	},
	listOwned: func(tenant *tenantIndex) []*Token { return tenant.tokens.Values() },
}

func (t *transaction) createToken(operation *client.Operation) *Error {
	input := operation.Token
	if err := cmp.Or(
		validateName("token.name", input.Name),
		validateOptionalName("token.host", input.Host),
		validateTokenRole(input),
	); err != nil {
		return err
	}
	hash, err := hex.DecodeString(input.SecretHash)
	if err != nil || len(hash) != sha256.Size {
		// The value is not repeated, because it may be the secret itself.
		return newError(CodeInvalid, "token.secret_hash", "invalid token.secret_hash: expected a SHA-256 hash of 64 hexadecimal digits")
	}
	token := &Token{
		ID: t.allocateID(), Version: t.version, Name: input.Name, Role: input.Role, HostName: input.Host,
		SecretHash: hex.EncodeToString(hash), ExpiresAt: input.ExpiresAt.UTC(),
	}
	if input.Tenant != "" {
		tenant, exists := t.tenantsByName.Get(input.Tenant)
		if !exists {
			return newNotFoundError("token.tenant", "tenant", input.Tenant)
		}
		token.TenantID = tenant.ID
	}
	if _, exists := t.tokensByName.Get(token.Name); exists {
		return newAlreadyExistsError("token.name", "token", token.Name)
	}
	if other := t.tokensByHash[token.SecretHash]; other != nil {
		return newError(CodeStateConflict, "token.secret_hash", "token %q has the same secret", other.Name)
	}
	tokenKind.write(t, nil, token)
	return nil
}

func validateTokenRole(token *client.Token) *Error {
	switch {
	case !slices.Contains([]string{client.RoleAdministrator, client.RoleReadOnly, client.RoleTenant, client.RoleJoin}, token.Role):
		return newInvalidError("token.role", token.Role, "administrator, read-only, tenant or join")
	case (token.Role == client.RoleTenant) != (token.Tenant != ""):
		return newInvalidError("token.tenant", token.Tenant, "a tenant name if and only if the role is tenant")
	case token.Role != client.RoleJoin && token.Host != "":
		return newInvalidError("token.host", token.Host, "no host unless the role is join")
	case token.Role == client.RoleJoin && token.ExpiresAt.IsZero():
		return newError(CodeInvalid, "token.expires_at", "the join role requires token.expires_at")
	}
	return nil
}

func (t *transaction) deleteToken(operation *client.Operation) *Error {
	token, err := tokenKind.resolveTarget(t, operation, &t.tokensByName)
	if err != nil {
		return err
	}
	tokenKind.write(t, token, nil)
	if token.isPermanentAdministrator() && !slices.ContainsFunc(t.tokens.Values(), (*Token).isPermanentAdministrator) {
		return newError(CodeStateConflict, "name",
			"token %q is the last administrator token without an expiry: create another first", token.Name)
	}
	return nil
}

func (t *Token) isPermanentAdministrator() bool {
	return t.Role == client.RoleAdministrator && t.ExpiresAt.IsZero()
}
