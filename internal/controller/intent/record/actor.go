package record

import (
	"cmp"
	"math"

	"norvale.example/fabric/client/apitypes"
)

// An Actor is the authenticated sender of a request.
type Actor struct {
	TokenID    uint64 // For apitypes.RoleHost, the host's id. Both come from one counter.
	Name, Role string
	TenantID   uint64 // Set if IsTenant.
	TenantName string
}

// SystemActor is an administrator without a token. It creates the first token of a cluster.
var SystemActor = Actor{Name: "system", Role: apitypes.RoleAdministrator}

// IsTenant reports whether the token of a belongs to a tenant.
func (a Actor) IsTenant() bool { return apitypes.IsTenantRole(a.Role) }

// IsHost reports whether a host has signed the request.
func (a Actor) IsHost() bool { return a.Role == apitypes.RoleHost }

// ManagesAllTenants reports whether a may write the resources of every tenant.
func (a Actor) ManagesAllTenants() bool {
	return a.Role == apitypes.RoleAdministrator || a.Role == apitypes.RoleOrchestrator
}

// GetKeyNamespace is equal for tokens that may read each other's results, so a retry may use a rotated token.
func (a Actor) GetKeyNamespace() uint64 {
	switch a.Role {
	case apitypes.RoleAdministrator:
		return math.MaxUint64 // Beyond the range of ids.
	case apitypes.RoleOrchestrator:
		return math.MaxUint64 - 2 // The value between them is the namespace of request bodies.
	default:
		return cmp.Or(a.TenantID, a.TokenID)
	}
}

// GetSessionOwnerID is equal for all tokens of a tenant. Tenant ids and token ids come from one counter.
func (a Actor) GetSessionOwnerID() uint64 { return cmp.Or(a.TenantID, a.TokenID) }
