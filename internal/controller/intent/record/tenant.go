package record

import (
	"iter"
	"reflect"
	"slices"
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
	IsSuspended     bool   // False below feature level 4.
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

func encodeTenant(t *Tenant, buffers *MessageBuffers) *storedpb.Tenant {
	buffers.tenant = storedpb.Tenant{
		Id: t.ID, Version: t.Version, Name: t.Name, CreatedVersion: t.CreatedVersion, NotifiedVersion: t.NotifiedVersion,
		MaxNetworks: uint32(t.Quota.MaxNetworks), MaxPorts: uint32(t.Quota.MaxPorts), MaxRules: uint32(t.Quota.MaxRules),
		MaxPeerings: uint32(t.Quota.MaxPeerings), ChangesPerSecond: uint32(t.Quota.ChangesPerSecond),
		MaxTableBytes: uint32(t.Quota.MaxTableBytes), IsSuspended: t.IsSuspended,
	}
	if t.Quota != (apitypes.Quota{}) { // Every change writes its tenant, and reflection would be most of that.
		buffers.tenant.Limits = encodeLaterLimits(&t.Quota)
	}
	return &buffers.tenant
}

func decodeTenant(m *storedpb.Tenant) *Tenant {
	tenant := &Tenant{
		ID: m.Id, Version: m.Version, Name: m.Name, CreatedVersion: m.CreatedVersion, NotifiedVersion: m.NotifiedVersion, IsSuspended: m.IsSuspended,
		Quota: apitypes.Quota{
			MaxNetworks: int(m.MaxNetworks), MaxPorts: int(m.MaxPorts), MaxRules: int(m.MaxRules),
			MaxPeerings: int(m.MaxPeerings), ChangesPerSecond: int(m.ChangesPerSecond), MaxTableBytes: int(m.MaxTableBytes),
		},
	}
	if len(m.Limits) > 0 {
		decodeLaterLimits(&tenant.Quota, m.Limits)
	}
	return tenant
}

// Level3LimitCount is the number of fields of a quota that storedpb.Tenant names. It stores the later ones by their JSON names.
const Level3LimitCount = 6

// iterateLaterLimits yields the name and value of each field of the struct at quota, after the first Level3LimitCount.
func iterateLaterLimits(quota any) iter.Seq2[string, reflect.Value] {
	return func(yield func(string, reflect.Value) bool) {
		fields := reflect.ValueOf(quota).Elem()
		for index := Level3LimitCount; index < fields.NumField(); index++ {
			if name, _, _ := strings.Cut(fields.Type().Field(index).Tag.Get("json"), ","); !yield(name, fields.Field(index)) {
				return
			}
		}
	}
}

func encodeLaterLimits(quota any) (limits []*storedpb.QuotaLimit) {
	for name, value := range iterateLaterLimits(quota) {
		if !value.IsZero() {
			limits = append(limits, &storedpb.QuotaLimit{Name: name, Value: uint32(value.Int())})
		}
	}
	return limits
}

func decodeLaterLimits(quota any, limits []*storedpb.QuotaLimit) {
	for name, value := range iterateLaterLimits(quota) {
		if index := slices.IndexFunc(limits, func(limit *storedpb.QuotaLimit) bool { return limit.Name == name }); index >= 0 {
			value.SetInt(int64(limits[index].Value))
		}
	}
}

// ListLaterLimits returns the fields of quota that feature level 3 lacks, by their JSON names, in the order of their declaration.
func ListLaterLimits(quota *apitypes.Quota) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		iterateLaterLimits(quota)(func(name string, value reflect.Value) bool { return yield(name, int(value.Int())) })
	}
}
