package intent

import (
	"maps"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
)

// A fork is a State that holds a copy-on-write copy of one tenant, and reads all else through its read set (read_set.go).
// One goroutine may use it without the lock of its origin, for reads of that tenant and for one DryRun or Prepare.

// A forkContext records what a fork has assumed about its origin.
type forkContext struct {
	// origin is only compared. The rollback of a tenant's deletion builds a new index, whose revision starts again.
	origin   *tenantIndex
	tenant   *Tenant
	revision uint64
	tokens   record.Table[Token]
	peerings *btree.Map[string, *Peering]

	outside *State // It has only the shared tables, the metadata and the counts of the origin.
	reads   readSet
	targets requestTargets
	spans   map[uint64]span.Span // See shareSpans.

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
	outside := &State{shared: new(sharedTables), metadata: s.metadata, tableSize: s.tableSize, recordCounts: s.recordCounts}
	tenant := original.copyWithoutNetworks()
	for _, kind := range recordKinds {
		kind.copySharedTables(outside.shared, s.shared)
	}
	fork := &State{
		metadata: s.metadata, tableSize: s.tableSize, recordCounts: s.recordCounts, tunnelMTUCounts: maps.Clone(s.tunnelMTUCounts),
		spans: span.NewSet(), networksByID: make(map[uint64]*networkIndex, original.networks.Len()),
		fork: &forkContext{
			origin: original, tenant: original.Tenant, revision: original.revision,
			tokens: original.tokens.Copy(), peerings: original.peerings.Copy(), outside: outside, reads: readSet{},
		},
	}
	fork.setTenantIndex(tenant)
	for network := range collection.IterateValues(&original.networks) {
		copied := network.copyForTenant(tenant)
		tenant.networks.Set(network.Name, copied)
		fork.networksByID[network.ID] = copied
		fork.spans.AddShared(s.spans.Share(network.ID))
	}
	fork.recordInitialReads(s)
	return fork
}

func (t *tenantIndex) copyWithoutNetworks() *tenantIndex {
	copied := &tenantIndex{Tenant: t.Tenant, tableSize: t.tableSize, revision: t.revision}
	for _, kind := range recordKinds {
		kind.copyTenantTables(copied, t)
	}
	return copied
}

func (n *networkIndex) copyForTenant(tenant *tenantIndex) *networkIndex {
	copied := &networkIndex{Network: n.Network, tenant: tenant, tableSize: n.tableSize}
	for _, kind := range recordKinds {
		kind.copyNetworkTables(copied, n)
	}
	return copied
}

// recordInitialReads stores the values of origin that the fork s reads from its own fields, or that its outside lacks.
func (s *State) recordInitialReads(origin *State) {
	reads, tenant := s.fork.reads, s.fork.tenant
	recordRead(reads, origin, readKey{subject: "feature level"}, (*State).FeatureLevel)
	recordRead(reads, origin, readKey{subject: "hold"}, (*State).IsRestoreHeld)
	recordRead(reads, origin, excessDeletedNetworksKey, func(s *State) bool { return s.hasExcessDeletedNetworks(tenant) })
	s.setReservedIDs(tenant.ID,
		recordRead(reads, origin, readKey{subject: "reserved ids"}, func(s *State) idRange { return s.getReservedIDs(tenant.ID) }))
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
		if operation.Tenant != name || getDescriptor(operation).addsOrRemovesTenant() {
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

// observeNetwork returns a network of another tenant, or nil. Only its id, name and CIDRs may be used.
func (s *State) observeNetwork(id uint64) *Network {
	network := collection.GetValue(&s.fork.outside.shared.networks, id)
	if network != nil && network.TenantID == s.fork.tenant.ID {
		return nil // The fork has deleted it.
	}
	observe(s, readKey{subject: "existence of a network", id: id}, func(s *State) bool {
		return collection.GetValue(&s.shared.networks, id) != nil
	})
	return network
}
