package record

import (
	"cmp"
	"strings"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A Tenant is a customer. Its Version also advances when one of its resources is written.
type Tenant struct {
	ID, Version uint64
	Name        string
	Quota       apitypes.Quota

	CreatedVersion  uint64 // 0 if the tenant was created at feature level 1.
	NotifiedVersion uint64 // The last version at feature level 2 with its tenant_check, or with another tenant's change of its peerings.
}

// GetEffectiveQuota fills in the defaults, except that of ChangesPerSecond, which the API server configures, and
// that of MaxTableBytes, which a client could not write back at feature level 1.
func (t *Tenant) GetEffectiveQuota() apitypes.Quota {
	return apitypes.Quota{
		MaxNetworks:      cmp.Or(t.Quota.MaxNetworks, 100),
		MaxPorts:         cmp.Or(t.Quota.MaxPorts, 20_000),
		MaxRules:         cmp.Or(t.Quota.MaxRules, 10_000),
		MaxPeerings:      cmp.Or(t.Quota.MaxPeerings, 1000),
		ChangesPerSecond: t.Quota.ChangesPerSecond,
		MaxTableBytes:    t.Quota.MaxTableBytes,
	}
}

// OwnsNetworkName reports whether qualifiedName, which is "tenant/network", starts with the name of t.
func (t *Tenant) OwnsNetworkName(qualifiedName string) bool {
	tenantName, _, _ := strings.Cut(qualifiedName, "/")
	return tenantName == t.Name
}

// IsForeignRequest reports whether peering is a request that another tenant has made.
func (t *Tenant) IsForeignRequest(peering *Peering) bool {
	return !peering.Active && !t.OwnsNetworkName(peering.A)
}

// TenantCodec is the stored form of a Tenant.
var TenantCodec = newCodec(encodeTenant, decodeTenant)

func encodeTenant(t *Tenant, _ *MessageBuffers) *storedpb.Tenant {
	return &storedpb.Tenant{
		Id: t.ID, Version: t.Version, Name: t.Name, CreatedVersion: t.CreatedVersion, NotifiedVersion: t.NotifiedVersion,
		MaxNetworks: uint32(t.Quota.MaxNetworks), MaxPorts: uint32(t.Quota.MaxPorts), MaxRules: uint32(t.Quota.MaxRules),
		MaxPeerings: uint32(t.Quota.MaxPeerings), ChangesPerSecond: uint32(t.Quota.ChangesPerSecond),
		MaxTableBytes: uint32(t.Quota.MaxTableBytes),
	}
}

func decodeTenant(m *storedpb.Tenant) *Tenant {
	return &Tenant{
		ID: m.Id, Version: m.Version, Name: m.Name, CreatedVersion: m.CreatedVersion, NotifiedVersion: m.NotifiedVersion,
		Quota: apitypes.Quota{
			MaxNetworks: int(m.MaxNetworks), MaxPorts: int(m.MaxPorts), MaxRules: int(m.MaxRules),
			MaxPeerings: int(m.MaxPeerings), ChangesPerSecond: int(m.ChangesPerSecond), MaxTableBytes: int(m.MaxTableBytes),
		},
	}
}
