package intent

import (
	"strings"

	"norvale.example/fabric/client"
)

// A tenant needs no consent to send or withdraw a peering request, so that must not force its transaction onto the applier.
// A fork writes its own side of such a request, and the installation adds it to the indexes of the target.

// A requestName holds the qualified names of a fork's network and of another tenant's.
type requestName struct{ a, b string }

// requestTargets holds the networks of other tenants that the peering operations of a fork's transaction name.
type requestTargets struct {
	ids map[requestName]uint64 // 0 if the target was absent.
	// networks is keyed by id. An index and its tenant have only their records.
	networks map[uint64]*networkIndex
}

// findQualifiedNetwork returns nil and 0 if the network does not exist.
func (s *State) findQualifiedNetwork(qualifiedName string) (network *networkIndex, id uint64) {
	tenantName, networkName, _ := strings.Cut(qualifiedName, "/")
	if owner := s.tenantsByName.hashed[tenantName]; owner != nil {
		if network, exists := owner.networks.Get(networkName); exists {
			return network, network.ID
		}
	}
	return nil, 0
}

func (f *forkContext) observeRequestTargets(s *State, operations []client.Operation) {
	for index := range operations {
		operation := &operations[index]
		if operation.B == "" || f.tenant.ownsNetworkName(operation.B) {
			continue
		}
		target, id := s.findQualifiedNetwork(operation.B)
		setMapValue(&f.targets.ids, requestName{operation.A, operation.B}, id)
		if target != nil && f.targets.networks[id] == nil {
			setMapValue(&f.targets.networks, id, &networkIndex{Network: target.Network, tenant: &tenantIndex{Tenant: target.tenant.Tenant}})
		}
	}
}

// matchesRequestTargets reports whether each target is the same network in s, with the same reverse request.
func (f *forkContext) matchesRequestTargets(s *State) bool {
	tenant := s.tenantsByID[f.tenant.ID]
	for name, observedID := range f.targets.ids {
		_, id := s.findQualifiedNetwork(name.b)
		reverseName := formatPeeringName(name.b, name.a)
		if id != observedID || tenant == nil || getValue(&tenant.peerings, reverseName) != getValue(f.peerings, reverseName) {
			return false
		}
	}
	return true
}

// resolveForeignSide sets sides.b on a fork, unless the operation may write a record or a segment of the other tenant.
func (t *transaction) resolveForeignSide(operation *client.Operation, sides *peeringSides) *Error {
	id, isObserved := t.fork.targets.ids[requestName{operation.A, operation.B}]
	needsNoConsent := operation.Type == client.OperationPeeringCreate && !t.actor.isTenant()
	if !isObserved || needsNoConsent || sides.incoming != nil || sides.isActive() {
		return t.requireWholeState()
	}
	sides.b = t.fork.targets.networks[id]
	return nil
}

// findPeeringSide returns nil if the network does not exist.
func (s *State) findPeeringSide(networkID uint64) *networkIndex {
	if network := s.networksByID[networkID]; network != nil || s.fork == nil {
		return network
	}
	return s.fork.targets.networks[networkID]
}

// installPeering is the part of replacePeering that a fork cannot do.
func (s *State) installPeering(previous, next *Peering) {
	s.storePeering(previous, next)
	indexOnTarget := func(request, value *Peering) {
		if request == nil {
			return
		}
		if target := s.networksByID[request.BID]; target != nil && target.tenant.isForeignRequest(request) {
			target.indexPeering(request, value)
		}
	}
	indexOnTarget(previous, nil)
	indexOnTarget(next, next)
}
