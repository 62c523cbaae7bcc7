package intent

import (
	"strings"

	"norvale.example/fabric/client/apitypes"
)

// MultipleTenants is the payer of an administrator's transaction that names more than one tenant.
const MultipleTenants = "/multiple"

// GetPayer returns the name of the tenant that pays for the work of operations, or "" if they concern no tenant. An
// administrator's operations count for the tenant that they name, because a portal has one token for all tenants.
func (s *State) GetPayer(actor Actor, operations []apitypes.Operation) (tenant string) {
	if resolved, err := s.resolveActor(actor); err != nil || resolved.IsTenant() {
		return resolved.TenantName
	}
	for index := range operations {
		switch named := operations[index].Tenant; {
		case tenant == "":
			tenant = named
		case named != "" && named != tenant:
			return MultipleTenants
		}
	}
	return tenant
}

// CountResources returns the number of a tenant's resources, or 0 if there is no such tenant.
func (s *State) CountResources(tenantName string) int {
	tenant, exists := s.tenantsByName.Get(tenantName)
	if !exists {
		return 0
	}
	count := tenant.networks.Len() + tenant.peerings.Len()
	for _, kind := range recordKinds {
		count += kind.countTenantRecords(tenant)
	}
	return count
}

// The weights of EstimateWork.
const (
	estimatePerOperation     Work = 6000
	estimatePerImpliedRecord Work = 2000
)

// EstimateWork returns the expected work of a transaction, from the descriptors of its operations, or some value of at least limit.
func (s *State) EstimateWork(actor Actor, operations []apitypes.Operation, limit Work) Work {
	actor, _ = s.resolveActor(actor) // An unknown token has no role, and can read no tenant.
	work := Work(len(operations)) * estimatePerOperation
	for index := 0; index < len(operations) && work < limit; index++ {
		work += Work(s.CountImpliedRecords(actor, &operations[index])) * estimatePerImpliedRecord
	}
	return work
}

// IsLargeTransaction reports whether a transaction writes enough to be worth a fork, even if it cannot have one.
func (s *State) IsLargeTransaction(actor Actor, operations []apitypes.Operation) bool {
	return isLargeTransaction(actor, operations, s.CountRules)
}

// A costEstimate returns how many records and index entries an operation writes or distributes, besides its own. It must not
// depend on what actor cannot read. No result of Apply depends on it.
type costEstimate func(s *State, actor Actor, operation *apitypes.Operation) int

// CountImpliedRecords returns the costEstimate of an operation.
func (s *State) CountImpliedRecords(actor Actor, operation *apitypes.Operation) int {
	return getDescriptor(operation).estimateCost(s, actor, operation)
}

func countOwnItems(_ *State, _ Actor, operation *apitypes.Operation) int {
	return countListItems(operation)
}

func countTenantRecords(s *State, actor Actor, operation *apitypes.Operation) int {
	if _, err := s.resolveTenant(actor, operation.Tenant); err != nil {
		return 0
	}
	return s.CountResources(operation.Tenant)
}

func countDeletedNetworkRecords(s *State, actor Actor, operation *apitypes.Operation) int {
	return s.countNetworkRecords(actor, operation.Tenant+"/"+operation.Name)
}

func countPeeredRecords(s *State, actor Actor, operation *apitypes.Operation) int {
	return s.countNetworkRecords(actor, operation.A) + s.countNetworkRecords(actor, operation.B)
}

// hiddenNetworkRecordCount stands for a network that the actor cannot read, so that a delay does not reveal its size.
const hiddenNetworkRecordCount = 500

func (s *State) countNetworkRecords(actor Actor, qualifiedName string) int {
	tenantName, networkName, _ := strings.Cut(qualifiedName, "/")
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return hiddenNetworkRecordCount
	}
	network, exists := tenant.networks.Get(networkName)
	if !exists {
		return 0
	}
	return network.ports.Len() + network.rules.Len() + s.GetSpanSize(network.ID)/2
}

// ListWrittenNetworkIDs returns the existing networks that operations may change and actor can read. It may repeat one.
func (s *State) ListWrittenNetworkIDs(actor Actor, operations []apitypes.Operation) (networkIDs []uint64) {
	estimator := s.newCostEstimator(actor)
	addNetworkID := func(id uint64) {
		if id != 0 && (len(networkIDs) == 0 || networkIDs[len(networkIDs)-1] != id) {
			networkIDs = append(networkIDs, id)
		}
	}
	addNetwork := func(tenant, name string) {
		if network, exists := estimator.findTenant(tenant).networks.Get(name); exists {
			addNetworkID(network.ID)
		}
	}
	for index := range operations {
		operation := &operations[index]
		tenant, input := estimator.findTenant(operation.Tenant), describeInput(operation)
		addNetwork(operation.Tenant, input.network)
		if kind := getDescriptor(operation).kind; kind != nil {
			addNetworkID(kind.findNetworkID(s, tenant, input.name))
		}
		if operation.A != "" && estimator.mayBeActivePeering(tenant, operation) {
			for _, qualifiedName := range [...]string{operation.A, operation.B} {
				tenantName, name, _ := strings.Cut(qualifiedName, "/")
				addNetwork(tenantName, name)
			}
		}
	}
	return networkIDs
}
