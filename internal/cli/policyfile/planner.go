package policyfile

import (
	"context"
	"math"
	"net/http"
	"slices"

	"norvale.example/fabric/client"
)

// A Cluster reads the current state. *client.Client implements it.
type Cluster interface {
	GetPolicy(ctx context.Context, tenant string) (client.Policy, error)
	GetNetwork(ctx context.Context, tenant, name string) (client.Network, error)
	ListHistory(ctx context.Context, options client.HistoryOptions) ([]client.HistoryEntry, error)
	GetIdentity(ctx context.Context) (client.Identity, error)
	GetEnforcement(ctx context.Context, version uint64, options client.EnforcementOptions) (client.Enforcement, error)
}

// Options controls a Plan.
type Options struct {
	// Prune deletes the resources that are missing from a list that the policy declares.
	Prune bool
	// Force ignores expected_version.
	Force bool
	// MovePorts moves a bound port to the host that the policy names.
	MovePorts bool
	// IsAdministrator creates missing tenants, sets limits, and creates peerings with other tenants instead of
	// requesting them.
	IsAdministrator bool
	// setsLimits is the part of IsAdministrator that concerns limits.
	setsLimits bool
}

// A planner holds what the tenants of one plan share.
type planner struct {
	*Plan
	ctx     context.Context
	cluster Cluster
	set     *Set
	options Options
	// claimedPeerings holds the active peerings that the plan creates or deletes, by each tenant's name for them.
	claimedPeerings map[string]bool
	// networkIDs caches findNetworkID.
	networkIDs map[string]uint64
	// finalSteps add the operations that follow all planningPhases.
	finalSteps []func()
}

// A tenantPlanner plans the changes of one tenant.
type tenantPlanner struct {
	*planner
	desired *Policy
	// tenant is the zero value if the tenant does not exist.
	tenant       client.Tenant
	current      Document
	networkNames *NetworkNames
	// incomingRequests holds the names of the peerings that other tenants have requested.
	incomingRequests map[string]bool
	// unacceptedRequests holds the names of the listed peerings with other tenants that are only requested after the plan.
	unacceptedRequests map[string]bool
	// checkedGroups holds the groups that have members or a warning. It is nil until a rule names a group.
	checkedGroups map[GroupKey]bool
	isChanged     bool
	// differsFromFiles is set if a resource is unlisted, or a listed field has another value, even if the plan keeps it so.
	differsFromFiles bool
}

// planningPhases is the order of a transaction. Each phase covers every kind and every tenant before the next
// starts, so that a resource can name one of a later tenant.
var planningPhases = []func(anyKind, *tenantPlanner) error{
	anyKind.checkNetworksKept,
	func(k anyKind, p *tenantPlanner) error { return k.planDeletions(p, false) },
	anyKind.planWrites,
	func(k anyKind, p *tenantPlanner) error { return k.planDeletions(p, true) },
}

// BuildPlan returns the transaction that makes the tenants in cluster equal to the set's policies.
func (s *Set) BuildPlan(ctx context.Context, cluster Cluster, options Options) (*Plan, error) {
	plan := &Plan{Changes: []Change{}, TenantIDs: map[string]uint64{}}
	shared := &planner{plan, ctx, cluster, s, options, map[string]bool{}, map[string]uint64{}, nil}
	var tenants []*tenantPlanner
	for _, desired := range s.Policies {
		tenant, err := shared.readTenant(desired)
		if err != nil {
			return nil, err
		}
		tenants = append(tenants, tenant)
	}
	for _, planPhase := range planningPhases {
		for _, kind := range kinds {
			for _, tenant := range tenants {
				if err := planPhase(kind, tenant); err != nil {
					return nil, err
				}
			}
		}
	}
	for _, planStep := range shared.finalSteps {
		planStep()
	}
	if len(shared.Changes) == 0 && !slices.ContainsFunc(tenants, (*tenantPlanner).isStale) {
		return shared.Plan, nil
	}
	return shared.Plan, shared.prependTenantOperations(tenants)
}

func (p *planner) readTenant(desired *Policy) (*tenantPlanner, error) {
	current, err := p.cluster.GetPolicy(p.ctx, desired.Tenant)
	if err != nil && (!client.HasStatus(err, http.StatusNotFound) || !p.options.IsAdministrator) {
		return nil, err
	}
	tenant := &tenantPlanner{
		planner: p, desired: desired, tenant: current.Tenant, incomingRequests: map[string]bool{}, unacceptedRequests: map[string]bool{},
		networkNames: NewNetworkNames(desired.Tenant, current.Networks, current.Peerings),
	}
	tenant.current = convertPolicy(current, tenant.networkNames)
	for _, peering := range current.Peerings {
		if isIncomingRequest(desired.Tenant, peering) {
			tenant.incomingRequests[formatPeeringName(peering.B, peering.A)] = true
			p.networkIDs[peering.A] = peering.AID
		}
	}
	p.LatestVersion = max(p.LatestVersion, current.Tenant.Version)
	if current.Tenant.ID == 0 {
		tenant.addChange(ActionCreate, "tenant", "", nil)
	} else {
		p.TenantIDs[desired.Tenant] = current.Tenant.ID
	}
	return tenant, nil
}

// findNetworkID returns 0 if the network does not exist or the token cannot read it.
func (p *planner) findNetworkID(qualifiedName string) (uint64, error) {
	if id, isCached := p.networkIDs[qualifiedName]; isCached {
		return id, nil
	}
	tenant, name := splitNetworkName("", qualifiedName)
	network, err := p.cluster.GetNetwork(p.ctx, tenant, name)
	if err != nil && !client.HasStatus(err, http.StatusNotFound) {
		return 0, err
	}
	p.networkIDs[qualifiedName] = network.ID
	return network.ID, nil
}

// prependTenantOperations runs last, because a tenant's preconditions depend on whether the plan changes it.
func (p *planner) prependTenantOperations(tenants []*tenantPlanner) error {
	operations, sources := p.Operations, p.sources
	p.Operations, p.sources = nil, nil
	for _, tenant := range tenants {
		if err := tenant.addTenantOperations(); err != nil {
			return err
		}
	}
	p.Operations = append(p.Operations, operations...)
	p.sources = append(p.sources, sources...)
	return nil
}

// getExpectedVersion returns the precondition of the files, or nil. Files that equal the whole tenant describe its current
// version, so a repeated apply succeeds.
func (p *tenantPlanner) getExpectedVersion() *uint64 {
	switch {
	case p.options.Force || p.desired.expectedVersion == nil:
		return nil
	case p.isChanged || p.differsFromFiles:
		return p.desired.expectedVersion
	default:
		return &p.tenant.Version
	}
}

func (p *tenantPlanner) isStale() bool {
	expectedVersion := p.getExpectedVersion()
	return expectedVersion != nil && *expectedVersion != p.tenant.Version
}

func (p *tenantPlanner) addTenantOperations() error {
	expectedVersion := p.getExpectedVersion()
	if p.tenant.ID == 0 {
		return p.addTenantCreation(expectedVersion)
	}
	if p.isChanged || expectedVersion != nil {
		check := client.Operation{Type: client.OperationTenantCheck, ExpectedID: &p.tenant.ID, ExpectedVersion: expectedVersion}
		p.addOperation(p.desired.source, check)
	}
	if p.options.Prune { // No precondition on a resource detects one that is created concurrently.
		p.addOperation(source{}, client.Operation{Type: client.OperationTenantCheck, ExpectedVersion: &p.tenant.Version})
	}
	return nil
}

// addTenantCreation keeps expectedVersion, which makes the creation fail, only if the origin or the history shows that the file
// was exported from a tenant that has since been deleted. The version of another cluster or tenant protects nothing.
func (p *tenantPlanner) addTenantCreation(expectedVersion *uint64) error {
	creation := client.Operation{Type: client.OperationTenantCreate}
	if expectedVersion != nil {
		isDeleted, err := p.isExportedFromHere(*expectedVersion)
		if err == nil && !isDeleted {
			isDeleted, err = p.isExportedTenantDeleted(*expectedVersion)
		}
		if err != nil {
			return err
		}
		if isDeleted {
			creation.ExpectedVersion = expectedVersion
		}
	}
	p.addOperation(p.desired.source, creation)
	return nil
}

// isExportedFromHere reports whether a tenant of this name had version in this cluster. It does not hold for a version that a
// restore has discarded, because the export is then the way to get the tenant back.
func (p *tenantPlanner) isExportedFromHere(version uint64) (bool, error) {
	if p.desired.origin == "" {
		return false, nil
	}
	identity, err := p.cluster.GetIdentity(p.ctx)
	if err != nil || p.desired.origin != hashOrigin(identity.ClusterID, p.desired.Tenant) {
		return false, err
	}
	_, err = p.cluster.GetEnforcement(p.ctx, version, client.EnforcementOptions{})
	if client.HasStatus(err, http.StatusGone) || client.HasStatus(err, http.StatusNotFound) {
		return false, nil
	}
	return err == nil, err
}

// isExportedTenantDeleted reports whether the absent tenant's name occurs in the history at or after version. The archive drops a
// deleted tenant's records, so only a tenant whose records reach back to its creation is known not to have had that version.
// No filter selects an archived deletion.
func (p *tenantPlanner) isExportedTenantDeleted(version uint64) (isDeleted bool, _ error) {
	if version > 1 { // The history can have millions of entries, and usually none has the name.
		_, err := p.cluster.ListHistory(p.ctx, client.HistoryOptions{After: version - 1, Tenant: p.desired.Tenant, Limit: 1})
		if client.HasStatus(err, http.StatusNotFound) {
			return false, nil
		}
	}
	for before := uint64(math.MaxInt64); version > 0 && (before > version || isDeleted); {
		entries, err := p.cluster.ListHistory(p.ctx, client.HistoryOptions{Before: before})
		if err != nil || len(entries) == 0 {
			return isDeleted, err
		}
		for _, entry := range entries {
			before = entry.Version
			isNamed, isCreated := findTenantInEntry(entry, p.desired.Tenant)
			if isNamed && before == version {
				return true, nil
			}
			isDeleted = !isCreated && (isDeleted || isNamed && before > version)
		}
	}
	return isDeleted, nil
}

// findTenantInEntry reports whether entry names tenant, and whether the tenant's first operation in it is its creation.
func findTenantInEntry(entry client.HistoryEntry, tenant string) (isNamed, isCreated bool) {
	for _, operation := range entry.Operations {
		if operation.Tenant == tenant {
			return true, operation.Type == client.OperationTenantCreate
		}
	}
	return slices.Contains(entry.Tenants, tenant), false
}

func (p *tenantPlanner) addOperation(origin source, operation client.Operation) {
	operation.Tenant = p.desired.Tenant
	p.Operations = append(p.Operations, operation)
	p.sources = append(p.sources, origin)
}

func (p *tenantPlanner) addChange(action, kindName, name string, fields []FieldChange) {
	p.isChanged = true
	p.Changes = append(p.Changes, Change{action, kindName, p.desired.Tenant, name, fields})
}

// addDifference records a creation or an update, and returns false if the resource is unchanged.
func (p *tenantPlanner) addDifference(exists bool, kindName, name string, fields []FieldChange) bool {
	if !exists {
		p.addChange(ActionCreate, kindName, name, fields)
	} else if len(fields) > 0 {
		p.addChange(ActionUpdate, kindName, name, fields)
	}
	return !exists || len(fields) > 0
}

func (p *planner) addWarning(warning error) {
	p.Warnings = append(p.Warnings, warning.Error())
}
