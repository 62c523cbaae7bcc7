package intent

import (
	"maps"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// A fork is a State that holds a copy-on-write copy of one tenant, and the immutable records of all hosts and networks.
// One goroutine may use it without the lock of its origin, for reads of that tenant and for one DryRun or Prepare.

// A forkContext records what a fork has assumed about its origin.
type forkContext struct {
	// origin is only compared. The rollback of a tenant's deletion builds a new index, whose revision starts again.
	origin       *tenantIndex
	tenant       *Tenant
	revision     uint64
	tokens       *btree.Map[string, *Token]
	peerings     *btree.Map[string, *Peering]
	reservedIDs  idRange
	featureLevel int
	networks     *btree.Map[uint64, *Network]
	// hasExcessDeletedNetworks can change through a Prune, which does not write the tenant.
	hasExcessDeletedNetworks bool
	// The records outside the tenant that the fork has read.
	observedHosts    map[string]*Host // By name; nil if the host was absent.
	observedNetworks map[uint64]bool  // Whether the network existed.
	targets          requestTargets
	spans            map[uint64]span.Span // See shareSpans.
	addsBindings     bool
	// isInsufficient means that a result depended on something that the fork lacks.
	isInsufficient bool
}

// ForkTenant returns a fork, or nil if the tenant does not exist. It takes time linear in the tenant's networks.
func (s *State) ForkTenant(name string) *State {
	original, exists := s.tenantsByName.Get(name)
	if !exists {
		return nil
	}
	// A copy marks its original as shared. Only writers and other copies read those marks.
	s.forkMutex.Lock()
	defer s.forkMutex.Unlock()
	fork := &State{
		tables:   tables{*s.hosts.Copy(), *s.networks.Copy(), *s.peerings.Copy(), *s.tokens.Copy()},
		metadata: s.metadata, tableSize: s.tableSize, tunnelMTUCounts: maps.Clone(s.tunnelMTUCounts),
		spans: span.NewSet(), reservedIDs: *s.reservedIDs.Copy(),
		hostsByName:  collection.NameIndex[Host]{Ordered: *s.hostsByName.Ordered.Copy()},
		networksByID: make(map[uint64]*networkIndex, original.networks.Len()),
		fork: &forkContext{
			origin: original, tenant: original.Tenant, revision: original.revision,
			tokens: original.tokens.Copy(), peerings: original.peerings.Copy(),
			reservedIDs: s.getReservedIDs(original.ID), networks: s.networks.Copy(), featureLevel: s.FeatureLevel(),
			hasExcessDeletedNetworks: s.hasExcessDeletedNetworks(original.Tenant),
		},
	}
	tenant := new(*original)
	tenant.networks, tenant.ports, tenant.rules = btree.Map[string, *networkIndex]{}, *original.ports.Copy(), *original.rules.Copy()
	tenant.tokens, tenant.peerings = *original.tokens.Copy(), *original.peerings.Copy()
	fork.setTenantIndex(tenant)
	for network := range collection.IterateValues(&original.networks) {
		fork.networksByID[network.ID] = network.copyForTenant(tenant)
		fork.spans.AddShared(s.spans.Share(network.ID))
	}
	return fork
}

// CopyForTenant adds a copy of n to tenant.
func (n *networkIndex) copyForTenant(tenant *tenantIndex) *networkIndex {
	copied := &networkIndex{
		Network: n.Network, tenant: tenant, tableSize: n.tableSize, ports: *n.ports.Copy(), rules: n.rules.Copy(),
		addresses: addressSet{ranges: *n.addresses.ranges.Copy()}, macs: addressSet{ranges: *n.macs.ranges.Copy()}, peerRuleCount: n.peerRuleCount,
		macOwnerSums: *n.macOwnerSums.Copy(), peerings: *n.peerings.Copy(), peers: *n.peers.Copy(), groups: *n.groups.Copy(),
	}
	for bucket := range n.conflictIndexes {
		collection.SetMapValue(&copied.conflictIndexes, bucket, nil)
	}
	tenant.networks.Set(n.Name, copied)
	return copied
}

// ForkHistory returns a State on which only actor's ListHistory may be called, without the lock of s. It returns nil unless
// actor is a tenant that exists.
func (s *State) ForkHistory(actor Actor) *State {
	tenant := s.tenantsByID[actor.TenantID]
	if tenant == nil {
		return nil
	}
	fork := &State{metadata: s.metadata, history: s.history.CopyForTenant(tenant.ID)}
	fork.setTenantIndex(&tenantIndex{Tenant: tenant.Tenant})
	return fork
}

// findOnlyTenant returns nil if the transaction may write outside one existing tenant.
func (s *State) findOnlyTenant(command *Command) *tenantIndex {
	actor, err := s.resolveActor(command.Actor)
	if err != nil || actor.IsTenant() || len(command.Operations) == 0 {
		return s.tenantsByID[actor.TenantID]
	}
	name := command.Operations[0].Tenant // An operation on a resource of the provider is invalid if it names a tenant.
	for index := range command.Operations {
		operation := &command.Operations[index]
		if operation.Tenant != name || operation.Type == apitypes.OperationTenantCreate || operation.Type == apitypes.OperationTenantDelete {
			return nil
		}
	}
	return s.tenantsByName.Find(name)
}

// ForkForTransaction returns a fork that can execute command, or nil.
func (s *State) ForkForTransaction(command *Command) *State {
	if tenant := s.findOnlyTenant(command); tenant != nil {
		fork := s.ForkTenant(tenant.Name)
		fork.fork.observeRequestTargets(s, command.Operations)
		fork.fork.shareSpans(s)
		return fork
	}
	return nil
}

// IsInsufficient reports whether s is a fork whose results are void, because they need the whole state.
func (s *State) IsInsufficient() bool { return s.fork != nil && s.fork.isInsufficient }

// requireWholeState returns an error, which only ends the transaction, if s is a fork.
func (s *State) requireWholeState() *Error {
	if s.fork == nil {
		return nil
	}
	s.fork.isInsufficient = true
	return syntax.NewError(CodeStateConflict, "", "the transaction depends on the state outside tenant %q", s.fork.tenant.Name)
}

func (f *forkContext) observeHost(name string, host *Host) *Host {
	collection.SetMapValue(&f.observedHosts, name, host)
	return host
}

// observeNetwork returns a network of another tenant, or nil. Only its id, name and CIDRs may be used.
func (f *forkContext) observeNetwork(id uint64) *Network {
	network := collection.GetValue(f.networks, id)
	if network != nil && network.TenantID == f.tenant.ID {
		return nil // The fork has deleted it.
	}
	collection.SetMapValue(&f.observedNetworks, id, network != nil)
	return network
}

// matchesState reports whether all that the fork has read outside its tenant is the same in s.
func (f *forkContext) matchesState(s *State) bool {
	for name, host := range f.observedHosts {
		if s.FindHost(name) != host {
			return false
		}
	}
	for id, existed := range f.observedNetworks {
		if existed != (s.networksByID[id] != nil) {
			return false
		}
	}
	return s.getReservedIDs(f.tenant.ID) == f.reservedIDs && s.FeatureLevel() == f.featureLevel && f.matchesRequestTargets(s) &&
		s.hasExcessDeletedNetworks(f.tenant) == f.hasExcessDeletedNetworks
}
