package intent

import (
	"cmp"
	"iter"
	"reflect"
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
)

// A rewindableKind is a recordKind of any record type.
type rewindableKind interface {
	kindDescriptor
	// iterateOwned yields the id of each record of tenant, and a pointer to it.
	iterateOwned(s *State, tenant *tenantIndex) iter.Seq2[uint64, any]
}

func (k *recordKind[R]) iterateOwned(s *State, tenant *tenantIndex) iter.Seq2[uint64, any] {
	return func(yield func(uint64, any) bool) {
		switch kind := kindDescriptor(k); {
		case kind == tenantKind:
			yield(tenant.ID, tenant.Tenant)
		case kind == networkKind:
			collection.IterateValues(&tenant.networks)(func(network *networkIndex) bool { return yield(network.ID, network.Network) })
		case kind == peeringKind:
			collection.IterateValues(&tenant.peerings)(func(peering *Peering) bool { return yield(peering.ID, peering) })
		case k.getTenantTable != nil:
			k.getTenantTable(tenant).Iterate(func(stored *R) bool { return yield(k.identify(s, stored).id, stored) })
		}
	}
}

// A pastRecord is a record as it was at the version of a Rewind.
type pastRecord struct {
	id    uint64
	name  string
	value any
}

// listPastRecords returns the records of one kind, ordered by name. It requires Load.
func (r *Rewind) listPastRecords(kind rewindableKind) (records []pastRecord, _ *Error) {
	for id, value := range kind.iterateOwned(r.fork, r.tenant) {
		if _, isChanged := r.changes[id]; !isChanged {
			records = append(records, pastRecord{id: id, value: value})
		}
	}
	for id, change := range r.changes {
		if change.section == kind.getSectionNumber() && len(change.before) > 0 {
			value, err := kind.decodeValue(change.before)
			if err != nil {
				return nil, r.newGoneError("the values of version %d are unreadable", change.version)
			}
			records = append(records, pastRecord{id: id, value: value})
		}
	}
	records = slices.DeleteFunc(records, func(past pastRecord) bool {
		peering, isPeering := past.value.(*Peering)
		return isPeering && !r.tenant.OwnsNetworkName(peering.A) && (!peering.Active || !r.tenant.OwnsNetworkName(peering.B))
	})
	for index := range records {
		past := &records[index]
		if peering, isPeering := past.value.(*Peering); isPeering {
			past.name = formatPeeringName(peering.A, peering.B)
		} else {
			past.name = reflect.ValueOf(past.value).Elem().FieldByName("Name").String()
		}
	}
	slices.SortFunc(records, func(a, b pastRecord) int { return cmp.Compare(a.name, b.name) })
	return records, nil
}

// FormatPolicy returns the resources as the history shows them, without derived fields and the peering requests of other
// tenants. It requires Load.
func (r *Rewind) FormatPolicy() (apitypes.Policy, error) {
	policy, names := apitypes.Policy{Version: r.version}, pastNames{storedNames{r.names, r.findSharedName}, map[uint64]string{}}
	recordsByKind := make([][]pastRecord, len(recordKinds))
	for index, kind := range recordKinds {
		records, err := r.listPastRecords(kind.(rewindableKind))
		if err != nil {
			return policy, err
		}
		for _, past := range records {
			names.owned[past.id] = past.name
		}
		recordsByKind[index] = records
	}
	for index, kind := range recordKinds {
		list := findPolicyList(&policy, kind)
		for _, past := range recordsByKind[index] {
			if tenant, isTenant := past.value.(*Tenant); isTenant {
				policy.Tenant = apitypes.Tenant{
					Name: tenant.Name, ID: tenant.ID, Version: min(r.tenant.Version, r.version), Quota: r.fork.getEffectiveQuota(tenant),
					Suspended: tenant.IsSuspended,
				}
			} else if list.IsValid() {
				_, resource := kind.formatStoredValue(names, r.actor, past.value)
				list.Set(reflect.Append(list, reflect.ValueOf(resource)))
			}
		}
	}
	if policy.Tenant.ID == 0 {
		return policy, r.newGoneError("it was created after version %d", r.version)
	}
	return policy, nil
}

// findPolicyList returns the list of policy that holds the resources of kind, or the zero Value.
func findPolicyList(policy *apitypes.Policy, kind kindDescriptor) reflect.Value {
	if index := slices.IndexFunc(ResourceViews, func(view *ResourceView) bool { return view.Name == kind.getName() }); index >= 0 {
		for _, list := range reflect.ValueOf(policy).Elem().Fields() {
			if list.Type() == reflect.SliceOf(ResourceViews[index].ItemType) {
				return list
			}
		}
	}
	return reflect.Value{}
}

// findSharedName returns the name of a host or an address pool, or "".
func (r *Rewind) findSharedName(id uint64) string {
	if host := r.fork.GetHostByID(id); host != nil {
		return host.Name
	}
	if pool := addressPoolKind.findByID(r.fork, id); pool != nil {
		return pool.Name
	}
	return ""
}

// pastNames implements nameResolver for a Rewind.
type pastNames struct {
	storedNames
	owned map[uint64]string // Of the tenant's records that existed.
}

func (n pastNames) getNetworkName(id uint64) string { return n.owned[id] }

func (n pastNames) getPortName(_, id uint64) string { return n.owned[id] }

func (n pastNames) getVirtualIPName(_, id uint64) string { return n.owned[id] }
