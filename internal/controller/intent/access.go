package intent

import (
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// Authenticate returns the actor of the token with the given secret.
func (s *State) Authenticate(secret string, now time.Time) (Actor, error) {
	token := s.tokensByHash[apitypes.HashTokenSecret(secret)]
	if err := checkTokenValid(token, now); err != nil {
		return Actor{}, err
	}
	return s.getTokenActor(token), nil
}

// AuthenticateHost returns the actor of a host whose certificate the caller has verified.
func (s *State) AuthenticateHost(hostID uint64) (Actor, error) {
	if !s.HasLevel(Level4) {
		return Actor{}, newLevelError("", "a host token", Level4, s.FeatureLevel())
	}
	actor, err := s.resolveActor(Actor{TokenID: hostID, Role: apitypes.RoleHost})
	if err != nil {
		return Actor{}, err
	}
	return actor, nil
}

// CheckToken returns an error if the token of actor is revoked or expired, even if a later token has the same secret.
func (s *State) CheckToken(actor Actor, now time.Time) error {
	if actor.IsHost() {
		_, err := s.AuthenticateHost(actor.TokenID)
		return err
	}
	return checkTokenValid(tokenKind.findByID(s, actor.TokenID), now)
}

func checkTokenValid(token *Token, now time.Time) error {
	if token == nil {
		return newUnknownTokenError()
	}
	if !token.ExpiresAt.IsZero() && !now.Before(token.ExpiresAt) {
		return syntax.NewError(CodeUnauthenticated, "", "token %q expired at %s", token.Name, token.ExpiresAt.Format(time.RFC3339))
	}
	return nil
}

// GetEnrolledHost returns the host that actor has enrolled under name in version. It authorizes the enrollment again: version may
// be the stored result of another request, because a sender can make the 64-bit hashes of two of its bodies equal.
func (s *State) GetEnrolledHost(actor Actor, name string, version uint64) (*Host, error) {
	host, token := s.FindHost(name), tokenKind.findByID(s, actor.TokenID)
	switch {
	case token == nil:
		return nil, newUnknownTokenError()
	case host == nil || host.CreatedVersion > version:
		return nil, syntax.NewError(CodeStateConflict, "", "host %q was decommissioned after it enrolled in version %d", name, version)
	case token.Role == apitypes.RoleAdministrator, token.HostName == name, token.HostName == "" && host.CreatedVersion == version:
		return host, nil
	default:
		return nil, idempotency.NewKeyReusedError()
	}
}

// resolveActor authenticates the actor of a command again: its token may have been revoked since the proposal.
func (s *State) resolveActor(claimed Actor) (Actor, *Error) {
	if claimed.TokenID == SystemActor.TokenID && claimed.Role == SystemActor.Role {
		return SystemActor, nil
	}
	if claimed.IsHost() {
		host := s.GetHostByID(claimed.TokenID)
		if host == nil {
			return Actor{}, syntax.NewError(CodeUnauthenticated, "", "the host with id %d is not registered", claimed.TokenID)
		}
		return Actor{TokenID: host.ID, Name: "host/" + host.Name, Role: apitypes.RoleHost}, nil // No token's name has a slash.
	}
	token := tokenKind.findByID(s, claimed.TokenID)
	if token == nil {
		return Actor{}, newUnknownTokenError()
	}
	return s.getTokenActor(token), nil
}

func (s *State) getTokenActor(token *Token) Actor {
	actor := Actor{TokenID: token.ID, Name: token.Name, Role: token.Role, TenantID: token.TenantID}
	if actor.IsTenant() {
		actor.TenantName = s.tenantsByID[token.TenantID].Name
	}
	return actor
}

func newUnknownTokenError() *Error {
	return syntax.NewError(CodeUnauthenticated, "", "the token is unknown or revoked")
}

// checkProviderRead returns an error unless actor may read the resources of the provider and of all tenants.
func checkProviderRead(actor Actor) *Error {
	if !actor.ManagesAllTenants() && actor.Role != apitypes.RoleReadOnly {
		return syntax.NewError(CodeForbidden, "", "role %q may not read this resource", actor.Role)
	}
	return nil
}

// resolveTenant returns a tenant that actor may read. To a tenant token, other tenants do not exist.
func (s *State) resolveTenant(actor Actor, name string) (*tenantIndex, *Error) {
	if !actor.IsTenant() {
		if err := checkProviderRead(actor); err != nil {
			return nil, err
		}
	}
	tenant, exists := s.tenantsByName.Get(name)
	if !exists || (actor.IsTenant() && actor.TenantID != tenant.ID) {
		return nil, syntax.NewNotFoundError("tenant", "tenant", name)
	}
	return tenant, nil
}
