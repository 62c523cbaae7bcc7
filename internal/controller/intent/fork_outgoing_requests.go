package intent

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
)

// A peering with another tenant must not force a transaction onto the applier. A fork writes the other side to a stub of
// that network, and the installation repeats the write on the real indexes.

// A requestName holds the qualified names of a fork's network, which is empty for a rule's reference, and of another tenant's.
type requestName struct{ a, b string }

// A requestTarget is what a requestName resolved to when the fork was made.
type requestTarget struct {
	id      uint64   // 0 if the network was absent.
	reverse *Peering // The record from b to a, or nil. It may be bound to a former network a.
}

// observeTarget returns what name resolved to in source at the first call.
func (f *forkContext) observeTarget(source *State, name requestName) requestTarget {
	return recordRead(f.reads, source, readKey{subject: "target", name: formatPeeringName(name.a, name.b)}, func(s *State) requestTarget {
		return s.findRequestTarget(name)
	})
}

// findTargetID returns the id of the network name.b, or 0. observeRequestTargets must have had an operation with name.
func (f *forkContext) findTargetID(name requestName) uint64 {
	return f.observeTarget(f.outside, name).id
}

// observedPeers holds the peers that a network of another tenant had when the fork was made.
type observedPeers struct {
	tenant   *tenantIndex // It is only compared.
	revision uint64
	peers    *btree.Map[uint64, uint64]
}

// requestTargets holds the networks of other tenants that a fork's transaction names, or whose peerings it writes.
type requestTargets struct {
	// networks holds the stubs, by id. A stub and its tenant have their records. A named one also has its peers and reverse records.
	networks map[uint64]*networkIndex
	peers    map[uint64]*observedPeers // Of the named networks.
}

func (s *State) findRequestTarget(name requestName) requestTarget {
	tenantName, networkName, _ := strings.Cut(name.b, "/")
	if owner := s.tenantsByName.Find(tenantName); owner != nil {
		if network, exists := owner.networks.Get(networkName); exists {
			return requestTarget{network.ID, collection.GetValue(&owner.peerings, formatPeeringName(name.b, name.a))}
		}
	}
	return requestTarget{}
}

func (f *forkContext) observeRequestTargets(s *State, operations []apitypes.Operation) {
	for index := range operations {
		operation := &operations[index]
		f.observeRequestTarget(s, requestName{operation.A, operation.B})
		f.observeRequestTarget(s, requestName{b: operation.RemoteNetworkName})
	}
}

func (f *forkContext) observeRequestTarget(s *State, name requestName) {
	if !strings.Contains(name.b, "/") || f.tenant.OwnsNetworkName(name.b) {
		return
	}
	target := f.observeTarget(s, name)
	network := s.networksByID[target.id]
	if network == nil {
		return
	}
	stub := f.getOrCreateStub(network.ID, name.b)
	if target.reverse != nil {
		stub.indexPeering(target.reverse, target.reverse)
	}
	if f.targets.peers[network.ID] == nil {
		s.forkMutex.Lock()
		defer s.forkMutex.Unlock()
		stub.peers = *network.peers.Copy()
		collection.SetMapValue(&f.targets.peers, network.ID, &observedPeers{tenant: network.tenant, revision: network.tenant.revision, peers: network.peers.Copy()})
	}
}

// getOrCreateStub returns nil unless id was a network of another tenant when the fork was made.
func (f *forkContext) getOrCreateStub(id uint64, qualifiedName string) *networkIndex {
	network := collection.GetValue(&f.outside.shared.networks, id)
	if network != nil && network.TenantID != f.tenant.ID && f.targets.networks[id] == nil {
		tenantName, _, _ := strings.Cut(qualifiedName, "/")
		collection.SetMapValue(&f.targets.networks, id, &networkIndex{Network: network, tenant: &tenantIndex{Tenant: &Tenant{ID: network.TenantID, Name: tenantName}}})
	}
	return f.targets.networks[id]
}

// observePeers makes the preparation depend on the peers of a stub. It ignores any other network, and a nil f.
func (f *forkContext) observePeers(network *networkIndex) {
	if f == nil || f.targets.peers[network.ID] == nil {
		return
	}
	id, observed := network.ID, f.targets.peers[network.ID]
	f.requireAtApply(readKey{subject: "peers", id: id}, func(s *State) bool {
		current := s.networksByID[id]
		return current != nil && (current.tenant == observed.tenant && current.tenant.revision == observed.revision ||
			slices.Equal(current.peers.Values(), observed.peers.Values()))
	})
}

// findPeeringSides returns a nil b for a request without a target.
func (s *State) findPeeringSides(peering *Peering) (a, b *networkIndex) {
	findSide := func(id uint64, qualifiedName string) *networkIndex {
		if network := s.networksByID[id]; network != nil || s.fork == nil {
			return network
		}
		return s.fork.getOrCreateStub(id, qualifiedName)
	}
	return findSide(peering.AID, peering.A), findSide(peering.BID, peering.B)
}

// indexForeignSides is the part of replacePeering that a fork of the tenant did on stubs. An increment of -1 removes the previous
// records, and must precede the tenant's replacement. +1 adds the next ones. Two records can have one name or base address, so
// these are separate passes.
func (t *transaction) indexForeignSides(tenantID uint64, increment int32) {
	for _, write := range t.writes {
		peering, _ := write.previous.(*Peering)
		var value *Peering
		if increment > 0 {
			peering, _ = write.next.(*Peering)
			value = peering
		}
		if peering == nil {
			continue
		}
		a, b := t.findPeeringSides(peering)
		if a.TenantID != tenantID {
			t.indexPeeringSide(a, b, peering, value, increment)
		}
		if b != nil && b.TenantID != tenantID {
			t.indexPeeringSide(b, a, peering, value, increment)
		}
	}
}

// findPeer returns a peer of network. A fork returns nil if both belong to other tenants.
func (s *State) findPeer(network *networkIndex, peerID uint64) *networkIndex {
	if peer := s.networksByID[peerID]; peer != nil {
		return peer
	}
	for peering := range collection.IterateValues(&network.peerings) {
		switch a, b := s.findPeeringSides(peering); peerID {
		case peering.AID:
			return a
		case peering.BID:
			return b
		}
	}
	return nil
}
