package intent

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A networkVersion is the last version in which a network's tenant changed it.
type networkVersion struct {
	tenantID           uint64 // 0 if it is unknown, because the network was deleted at feature level 1.
	networkID, version uint64
}

// A departure is an element of lastChanges.departures.
type departure struct{ hostID, version uint64 }

// lastChanges holds what pruning erases from the span intervals, for the versions that await earlier ones.
// Feature level 1 does not store it, so there it serves only reads, and restarts from estimateLastChanges.
type lastChanges struct {
	// networks is ordered by tenant. It includes a deleted network while a host may still hold its segment.
	networks        *btree.BTreeG[networkVersion]
	deletedNetworks map[uint64]networkVersion // Index of networks, by network id.
	deletedCounts   map[uint64]int            // Of deletedNetworks, by tenant id.
	ownerlessCount  int                       // Of deletedNetworks whose tenant does not exist.
	// departures holds, by host id, the last version that removed a port's location from the host.
	departures btree.Map[uint64, uint64]
}

func newLastChanges() lastChanges {
	return lastChanges{
		networks: collection.NewTree(func(a, b networkVersion) bool {
			return a.tenantID < b.tenantID || (a.tenantID == b.tenantID && a.networkID < b.networkID)
		}),
		deletedNetworks: map[uint64]networkVersion{},
		deletedCounts:   map[uint64]int{},
	}
}

func (s *State) setNetworkVersion(last networkVersion) {
	if previous, existed := s.lastChanges.networks.Set(last); existed {
		s.changes.networkVersions.RecordRemoval(previous)
	}
	s.changes.networkVersions.RecordAddition(last)
	if s.networksByID[last.networkID] == nil && last.networkID != flowtable.GatewayTableID {
		if _, isCounted := s.lastChanges.deletedNetworks[last.networkID]; !isCounted {
			s.countDeletedNetwork(last.tenantID, +1)
		}
		s.lastChanges.deletedNetworks[last.networkID] = last
		s.pruneDeletedNetwork(last.networkID)
	}
}

// pruneDeletedNetwork drops the version of a deleted network once no host may hold its segment.
func (s *State) pruneDeletedNetwork(networkID uint64) {
	last, isDeleted := s.lastChanges.deletedNetworks[networkID]
	if !isDeleted || len(s.GetSpan(networkID).Closed) > 0 {
		return
	}
	delete(s.lastChanges.deletedNetworks, networkID)
	s.lastChanges.networks.Delete(last)
	s.changes.networkVersions.RecordRemoval(last)
	s.countDeletedNetwork(last.tenantID, -1)
}

func (s *State) countDeletedNetwork(tenantID uint64, increment int) {
	if s.lastChanges.deletedCounts[tenantID] += increment; s.lastChanges.deletedCounts[tenantID] == 0 {
		delete(s.lastChanges.deletedCounts, tenantID)
	}
	if s.tenantsByID[tenantID] == nil {
		s.lastChanges.ownerlessCount += increment
	}
}

// countNetworkVersions returns the number of networks that iterateNetworkVersions yields for tenant.
func (s *State) countNetworkVersions(tenant *tenantIndex) int {
	count := tenant.networks.Len() + s.lastChanges.deletedCounts[0]
	if tenant != emptyTenant {
		count += s.lastChanges.deletedCounts[tenant.ID]
	}
	return count
}

// iterateNetworkVersions yields every network that is or may have been the tenant's.
func (s *State) iterateNetworkVersions(tenantID uint64) iter.Seq[networkVersion] {
	iterateOwned := func(ownerID uint64) iter.Seq[networkVersion] {
		return func(yield func(networkVersion) bool) {
			s.lastChanges.networks.Ascend(networkVersion{tenantID: ownerID}, func(last networkVersion) bool {
				return last.tenantID == ownerID && yield(last)
			})
		}
	}
	return collection.ConcatenateSequences(iterateOwned(tenantID), iterateOwned(0))
}

// addEarlierVersions makes scope await the tenant's changes up to version. scope.NetworkIds must be sorted.
func (s *State) addEarlierVersions(scope *storedpb.Scope, tenantID, version uint64) {
	for last := range s.iterateNetworkVersions(tenantID) {
		// Ids ascend, so a network that is older than the tenant is another's.
		if _, isAffected := slices.BinarySearch(scope.NetworkIds, last.networkID); !isAffected && last.networkID > tenantID {
			earlier := &storedpb.NetworkVersion{NetworkId: last.networkID, Version: min(version, last.version)}
			scope.EarlierVersions = append(scope.EarlierVersions, earlier)
		}
	}
}

// awaitTenantVersions makes the version also await the current tenant's changes up to earlierVersion.
func (t *transaction) awaitTenantVersions(earlierVersion uint64) {
	if earlierVersion > t.awaitedTenantVersions[t.tenant.ID] {
		collection.SetMapValue(&t.awaitedTenantVersions, t.tenant.ID, earlierVersion)
	}
}

// awaitHostIsolation makes a fence or a decommissioning await every switch that may accept the host's packets. A
// cut-off host still sends from ports that have moved away, and a switch that lacks that move accepts them.
func (t *transaction) awaitHostIsolation(host *Host) {
	awaitSpan := func(networkID uint64) {
		if flowtable.IsProviderSegment(networkID) {
			t.awaitGatewayIsolation(networkID)
		} else {
			t.markNetworkAffected(networkID)
		}
	}
	// This combines committed bindings with current peerings, but both sides of a changed peering are affected anyway.
	for networkID := range t.HostNetworks(host.ID) {
		t.addWork(workPerStep, 1)
		awaitSpan(networkID)
	}
	for intervals := range t.spans.IterateSpansWithClosedIntervals() {
		t.addWork(workPerStep, 1)
		if intervals.NetworkID != span.UnknownTableNetworkID && intervals.HasClosedInterval(host.ID) {
			awaitSpan(intervals.NetworkID)
		}
	}
	t.departureVersion = max(t.departureVersion, t.zeroAtLevel1(t.getDepartureVersionBound(host)))
}

// commitLastChanges updates lastChanges, and returns the scope of the version for each tenant that it wrote. The
// affected networks of the other tenants are the provider's scope. Both lists of ids must be sorted.
func (t *transaction) commitLastChanges(tenantIDs, affectedNetworkIDs []uint64) []history.TenantScope {
	t.commitDepartures()
	scopes := t.buffers.scopes[:0]
	t.buffers.scope.NetworkIds = t.buffers.scopeNetworkIDs[:0]
	for index, tenantID := range tenantIDs {
		if t.tenantsByID[tenantID] == nil {
			t.lastChanges.ownerlessCount += t.lastChanges.deletedCounts[tenantID]
		}
		scope := &t.buffers.scope
		if index > 0 {
			scope = new(storedpb.Scope)
		}
		scopes = append(scopes, history.TenantScope{TenantID: tenantID, Scope: scope})
	}
	var otherNetworkIDs []uint64
	for _, networkID := range affectedNetworkIDs {
		tenantID := cmp.Or(t.networksByID[networkID], t.deletedNetworks[networkID]).getTenantID()
		if index, isWritten := slices.BinarySearch(tenantIDs, tenantID); isWritten {
			t.addToScope(scopes[index], networkID)
		} else if networkID != flowtable.GatewayTableID || !t.addGatewaysToScopes(scopes) {
			otherNetworkIDs = append(otherNetworkIDs, networkID)
		}
	}
	for _, scope := range scopes {
		if version := t.awaitedTenantVersions[scope.TenantID]; version != 0 {
			t.addEarlierVersions(scope.Scope, scope.TenantID, version)
			t.addWork(workPerSortedItem, len(scope.Scope.EarlierVersions))
		}
		if t.tenantsByID[scope.TenantID] == nil {
			if last, existed := t.lastChanges.networks.Delete(networkVersion{tenantID: scope.TenantID, networkID: flowtable.GatewayTableID}); existed {
				t.changes.networkVersions.RecordRemoval(last)
			}
		}
	}
	if len(otherNetworkIDs) > 0 {
		scopes = append(scopes, history.TenantScope{Scope: &storedpb.Scope{NetworkIds: otherNetworkIDs}})
	}
	return scopes
}

func (t *transaction) addToScope(scope history.TenantScope, networkID uint64) {
	scope.Scope.NetworkIds = append(scope.Scope.NetworkIds, networkID)
	t.setNetworkVersion(networkVersion{scope.TenantID, networkID, t.version})
}

func (t *transaction) commitDepartures() {
	for _, hostID := range t.departedHostIDs {
		if t.hostsByID[hostID] != nil {
			if previous, existed := t.lastChanges.departures.Set(hostID, t.version); existed {
				t.changes.departures.RecordRemoval(departure{hostID, previous})
			}
			t.changes.departures.RecordAddition(departure{hostID, t.version})
		}
	}
	for _, hostID := range t.writtenHostIDs {
		if t.hostsByID[hostID] == nil {
			if previous, existed := t.lastChanges.departures.Delete(hostID); existed {
				t.changes.departures.RecordRemoval(departure{hostID, previous})
			}
		}
	}
}

// addGatewaysToScopes makes the tenants whose mappings the transaction has changed await the gateways. It returns false if there is none.
func (t *transaction) addGatewaysToScopes(scopes []history.TenantScope) (isAdded bool) {
	for _, scope := range scopes {
		if t.mappedTenantIDs[scope.TenantID] {
			t.addToScope(scope, flowtable.GatewayTableID)
			isAdded = true
		}
	}
	return isAdded
}
