package intent

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

var tokenKind = &recordKind[Token]{
	name:  "token",
	codec: record.TokenCodec,
	formatValue: func(names nameResolver, _ Actor, token *Token) (string, any) {
		return token.Name, formatTokenRecord(names, token)
	},
	listReferences: func(names *nameEncoder, token *Token) { names.addTenant(token.TenantID) },
	identify: func(_ *State, token *Token) recordIdentity {
		return recordIdentity{id: token.ID, version: token.Version, tenantID: token.TenantID, name: token.Name}
	},
	getTenantTable:      func(tenant *tenantIndex) *record.Table[Token] { return &tenant.tokens },
	getSharedTable:      func(shared *sharedTables) *btree.Map[uint64, *Token] { return &shared.tokens },
	getSharedNameTable:  func(shared *sharedTables) *btree.Map[string, *Token] { return &shared.tokensByName },
	isConsistent:        func(_ *State, token *Token) bool { return token.TenantID != 0 || !apitypes.IsTenantRole(token.Role) },
	updateSharedIndexes: (*State).replaceToken,
}

// tokenRoleLevels has the feature level that introduced each role of a token.
var tokenRoleLevels = map[string]int{
	apitypes.RoleAdministrator: Level1, apitypes.RoleReadOnly: Level1, apitypes.RoleTenant: Level1, apitypes.RoleJoin: Level1,
	apitypes.RoleOrchestrator: Level4, apitypes.RoleTenantReadOnly: Level4,
}

func init() {
	defineNestedField("token.role", Level4, func(o *apitypes.Operation) bool { return o.Token != nil && tokenRoleLevels[o.Token.Role] == Level4 })
	defineOperations(tokenKind, map[string]operationDescriptor{
		apitypes.OperationTokenCreate: {
			level: Level1, effect: effectCreate, execute: (*transaction).createToken, validate: validateTokenExpiry, estimateCost: countOwnItems,
			required: fieldToken, hasNoPreconditions: true,
		},
		apitypes.OperationTokenDelete: {
			level: Level1, effect: effectDelete, execute: (*transaction).deleteToken, estimateCost: countOwnItems, required: fieldName,
		},
	})
}

func (t *transaction) createToken(operation *apitypes.Operation) *Error {
	input := operation.Token
	if err := cmp.Or(
		syntax.ValidateName("token.name", input.Name),
		syntax.ValidateOptionalName("token.host", input.Host),
		validateTokenRole(input, t.FeatureLevel()),
	); err != nil {
		return err
	}
	hash, err := hex.DecodeString(input.SecretHash)
	if err != nil || len(hash) != sha256.Size {
		// The value is not repeated, because it may be the secret itself.
		return syntax.NewError(CodeInvalid, "token.secret_hash", "invalid token.secret_hash: expected a SHA-256 hash of 64 hexadecimal digits")
	}
	token := &Token{
		ID: t.allocateID(), Version: t.version, Name: input.Name, Role: input.Role, HostName: input.Host,
		SecretHash: hex.EncodeToString(hash), ExpiresAt: input.ExpiresAt.UTC(),
	}
	if input.Tenant != "" {
		tenant, exists := t.tenantsByName.Get(input.Tenant)
		if !exists {
			return syntax.NewNotFoundError("token.tenant", "tenant", input.Tenant)
		}
		token.TenantID = tenant.ID
	}
	if _, exists := t.getSharedTables().tokensByName.Get(token.Name); exists {
		return syntax.NewAlreadyExistsError("token.name", "token", token.Name)
	}
	if other := t.tokensByHash[token.SecretHash]; other != nil {
		return syntax.NewError(CodeStateConflict, "token.secret_hash", "token %q has the same secret", other.Name)
	}
	tokenKind.write(t, nil, token)
	return nil
}

func validateTokenRole(token *apitypes.Token, featureLevel int) *Error {
	switch level := tokenRoleLevels[token.Role]; {
	case level != Level1 && featureLevel < Level4:
		return syntax.NewInvalidError("token.role", token.Role, "administrator, read-only, tenant or join")
	case level == 0:
		return syntax.NewInvalidError("token.role", token.Role, "one of "+strings.Join(slices.Sorted(maps.Keys(tokenRoleLevels)), ", "))
	case apitypes.IsTenantRole(token.Role) != (token.Tenant != ""):
		return syntax.NewInvalidError("token.tenant", token.Tenant, "a tenant name if and only if the role is tenant")
	case token.Role != apitypes.RoleJoin && token.Host != "":
		return syntax.NewInvalidError("token.host", token.Host, "no host unless the role is join")
	case token.Role == apitypes.RoleJoin && token.ExpiresAt.IsZero():
		return syntax.NewError(CodeInvalid, "token.expires_at", "the join role requires token.expires_at")
	}
	return nil
}

func (t *transaction) deleteToken(operation *apitypes.Operation) *Error {
	token, err := tokenKind.resolveTarget(t, operation)
	if err != nil {
		return err
	}
	tokenKind.write(t, token, nil)
	if token.IsPermanentAdministrator() && !slices.ContainsFunc(t.getSharedTables().tokens.Values(), (*Token).IsPermanentAdministrator) {
		return syntax.NewError(CodeStateConflict, "name",
			"token %q is the last administrator token without an expiry: create another first", token.Name)
	}
	return nil
}
