package intent

import (
	"cmp"
	"strings"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

var peeringKind = &recordKind[Peering]{
	name:  "peering",
	codec: record.PeeringCodec,
	formatValue: func(_ nameResolver, _ Actor, peering *Peering) (string, any) {
		return formatPeeringName(peering.A, peering.B), formatPeeringRecord(peering)
	},
	identify: func(s *State, peering *Peering) recordIdentity {
		a, _ := s.findPeeringSides(peering) // It is nil for a peering that a prepared transaction has deleted with its network.
		return recordIdentity{id: peering.ID, version: peering.Version, tenantID: a.getTenantID(), name: formatPeeringName(peering.A, peering.B)}
	},
	getSharedTable:   func(shared *sharedTables) *btree.Map[uint64, *Peering] { return &shared.peerings },
	getVersionFields: func(peering *Peering) [2]*uint64 { return [2]*uint64{&peering.Version} },
	newView:          newPeeringView,
	getLimit:         func(quota *apitypes.Quota) *int { return &quota.MaxPeerings },
	defaultLimit:     1000,
	countOwned:       func(tenant *tenantIndex) int { return tenant.initiatedPeeringCount },
	isConsistent: func(s *State, peering *Peering) bool {
		return s.networksByID[peering.AID] != nil && (s.networksByID[peering.BID] != nil || !peering.Active)
	},
	updateIndexes: (*State).replacePeering,
	copyIndexes:   peeringIndexCopier,
	markChanged:   (*transaction).markPeeringChanged,
}

func init() {
	type t = *transaction
	describe := func(effect operationEffect, execute func(t, *apitypes.Operation) *Error, estimateCost costEstimate) operationDescriptor {
		return operationDescriptor{
			level: Level1, effect: effect, execute: execute, estimateCost: estimateCost, role: apitypes.RoleTenant, required: peeringFields,
		}
	}
	defineOperations(peeringKind, map[string]operationDescriptor{
		apitypes.OperationPeeringCreate:  describe(effectCreate, t.createPeering, countPeeredRecords),
		apitypes.OperationPeeringRequest: describe(effectCreate, t.requestPeering, countOwnItems),
		apitypes.OperationPeeringAccept:  describe(effectUpdate, t.acceptPeering, countPeeredRecords),
		apitypes.OperationPeeringDelete:  describe(effectRevoke, t.deletePeering, countOwnItems),
	})
}

// newPeeringView lists the peerings and peering requests in which a tenant is either side. A peering has no name to get it by.
func newPeeringView(kind *recordKind[Peering]) *ResourceView {
	getTable := func(tenant *tenantIndex) nameTable[*Peering] { return &tenant.peerings }
	view := newTableView(kind.name, getTable, nil, (*State).formatPeering)
	view.Get = nil
	return view
}

// formatPeeringName is unambiguous because names contain no spaces.
func formatPeeringName(a, b string) string { return a + " " + b }

func (t *transaction) markPeeringChanged(previous, next *Peering) {
	peering := cmp.Or(next, previous)
	if !peering.Active {
		return
	}
	a, b := t.findPeeringSides(peering)
	for _, sides := range [][2]*networkIndex{{a, b}, {b, a}} {
		t.markEntryChanged(sides[0].ID, flowtable.KindPeer, sides[1].ID)
		t.writtenTenantIDs = append(t.writtenTenantIDs, sides[0].TenantID)
	}
}

// writePeering replaces a peering, and records the write as OperationType in the other tenant's history.
func (t *transaction) writePeering(operationType string, previous, next *Peering) {
	peeringKind.write(t, previous, next)
	peering := cmp.Or(next, previous)
	a, b := t.findPeeringSides(peering)
	for _, network := range []*networkIndex{a, b} {
		if network == nil || network.tenant == t.tenant {
			continue
		}
		summary := history.Summary{OperationType: operationType, Name: formatPeeringName(peering.A, peering.B)}
		switch isPeeringOperation := t.command.Operations[t.operationIndex].A != ""; {
		case !peering.Active && network == b:
			summary.Origin = storedpb.Origin_ORIGIN_PEER_REQUEST
		case isPeeringOperation:
			summary.Origin = storedpb.Origin_ORIGIN_PEER_OPERATION
		default:
			summary.Origin = storedpb.Origin_ORIGIN_PEER_DELETION
		}
		t.addSummary(network.tenant, summary)
		t.notifiedTenantIDs = append(t.notifiedTenantIDs, network.TenantID)
	}
}

// peeringSides is a resolved peering operation.
type peeringSides struct {
	a, b               *networkIndex // b is nil if it does not exist, which a tenant must not learn.
	outgoing, incoming *Peering      // The records from a to b and from b to a, or nil.
}

func (p *peeringSides) isActive() bool {
	return (p.outgoing != nil && p.outgoing.Active) || (p.incoming != nil && p.incoming.Active)
}

func splitNetworkName(field, qualifiedName string) (tenant, network string, err *Error) {
	tenant, network, _ = strings.Cut(qualifiedName, "/")
	if syntax.ValidateName(field, tenant) != nil || syntax.ValidateName(field, network) != nil {
		return "", "", syntax.NewInvalidError(field, qualifiedName, "tenant/network")
	}
	return tenant, network, nil
}

func (t *transaction) resolvePeeringSides(operation *apitypes.Operation) (*peeringSides, *Error) {
	aTenant, aNetwork, aError := splitNetworkName("a", operation.A)
	bTenant, bNetwork, bError := splitNetworkName("b", operation.B)
	if err := cmp.Or(aError, bError); err != nil {
		return nil, err
	}
	if aTenant != t.tenant.Name {
		return nil, syntax.NewInvalidError("a", operation.A, "a network of tenant "+t.tenant.Name)
	}
	if operation.A == operation.B {
		return nil, syntax.NewInvalidError("b", operation.B, "a network other than a")
	}
	a, err := t.tenant.resolveNetwork("a", aNetwork)
	if err != nil {
		return nil, err
	}
	sides := &peeringSides{
		a:        a,
		outgoing: collection.GetValue(&t.tenant.peerings, formatPeeringName(operation.A, operation.B)),
		incoming: collection.GetValue(&t.tenant.peerings, formatPeeringName(operation.B, operation.A)),
	}
	if t.fork != nil && bTenant != t.tenant.Name {
		sides.b = t.fork.targets.networks[t.fork.findTargetID(requestName{operation.A, operation.B})]
	} else if owner, exists := t.tenantsByName.Get(bTenant); exists {
		sides.b = collection.GetValue(&owner.networks, bNetwork)
	}
	if sides.isActive() && operation.Type != apitypes.OperationPeeringDelete {
		return nil, syntax.NewError(CodeAlreadyExists, "b", "networks %q and %q are already peered", operation.A, operation.B)
	}
	return sides, nil
}

func (t *transaction) createPeering(operation *apitypes.Operation) *Error {
	sides, err := t.resolvePeeringSides(operation)
	if err := cmp.Or(t.checkTenant(operation), err); err != nil {
		return err
	}
	if sides.incoming != nil {
		return t.activatePeering(operation.Type, sides.b, sides.a)
	}
	if t.actor.IsTenant() && !strings.HasPrefix(operation.B, t.tenant.Name+"/") {
		return syntax.NewError(CodeForbidden, "b", "peering with %q needs its owner's consent: use peering_request", operation.B)
	}
	if sides.b == nil {
		return syntax.NewNotFoundError("b", "network", operation.B)
	}
	return t.activatePeering(operation.Type, sides.a, sides.b)
}

// requestPeering replaces an earlier request, which binds it to the network that now has the name b.
func (t *transaction) requestPeering(operation *apitypes.Operation) *Error {
	sides, err := t.resolvePeeringSides(operation)
	if err := cmp.Or(t.checkTenant(operation), err); err != nil {
		return err
	}
	if sides.incoming != nil { // Both owners have consented.
		return t.activatePeering(apitypes.OperationPeeringAccept, sides.b, sides.a)
	}
	request := &Peering{Version: t.version, A: operation.A, B: operation.B, AID: sides.a.ID}
	if sides.b != nil {
		request.BID = sides.b.ID
	}
	if previous := sides.outgoing; previous != nil && t.ignoresRepeatedRequests() {
		// The version stays even if the target changes, which the requester must not learn.
		request.Version = previous.Version
		if request.BID == previous.BID {
			return nil
		}
	}
	t.putPeering(operation.Type, request)
	return nil
}

func (t *transaction) acceptPeering(operation *apitypes.Operation) *Error {
	sides, err := t.resolvePeeringSides(operation)
	if err != nil {
		return err
	}
	if sides.incoming == nil {
		return syntax.NewError(CodeNotFound, "b", "network %q has no peering request from %q", operation.A, operation.B)
	}
	if err := peeringKind.checkPreconditions(t, operation, sides.incoming); err != nil {
		return err
	}
	return t.activatePeering(operation.Type, sides.b, sides.a)
}

func (t *transaction) deletePeering(operation *apitypes.Operation) *Error {
	sides, err := t.resolvePeeringSides(operation)
	if err != nil {
		return err
	}
	if sides.incoming == nil && sides.outgoing == nil {
		return syntax.NewError(CodeNotFound, "b", "network %q has no peering or peering request with %q", operation.A, operation.B)
	}
	if expected := operation.ExpectedVersion; t.HasLevel(Level3) && expected != nil && sides.outgoing != nil && *expected == sides.outgoing.Version {
		sides.incoming = nil // Of two mutual requests, the precondition selects the tenant's own.
	}
	if err := peeringKind.checkPreconditions(t, operation, cmp.Or(sides.incoming, sides.outgoing)); err != nil {
		return err
	}
	for _, peering := range []*Peering{sides.outgoing, sides.incoming} {
		if peering != nil {
			t.writePeering(operation.Type, peering, nil)
		}
	}
	// The other side may have replaced an active peering with a request, and a switch may still have that peering.
	if t.HasLevel(Level3) {
		t.markNetworkAffected(sides.a.ID)
		if sides.incoming != nil { // A request is a resource of the tenant that made it.
			t.writtenTenantIDs = append(t.writtenTenantIDs, sides.b.TenantID)
		}
	}
	return nil
}

// putPeering stores peering under the id of the request with the same A and B, or under a new id.
func (t *transaction) putPeering(operationType string, peering *Peering) {
	a, _ := t.findPeeringSides(peering)
	previous, exists := a.tenant.peerings.Get(formatPeeringName(peering.A, peering.B))
	if exists {
		peering.ID = previous.ID
	} else {
		peering.ID = t.allocateID()
	}
	t.writePeering(operationType, previous, peering)
}

// activatePeering replaces the requests between two networks, in either direction, with an active peering.
func (t *transaction) activatePeering(operationType string, initiator, acceptor *networkIndex) *Error {
	a, b := initiator.getQualifiedName(), acceptor.getQualifiedName()
	if initiator.CIDRs[0].Overlaps(acceptor.CIDRs[0]) {
		return syntax.NewError(CodeStateConflict, "b", "network %q (%s) overlaps network %q (%s)", a, initiator.CIDRs[0], b, acceptor.CIDRs[0])
	}
	if err := cmp.Or(t.checkPeersDisjoint(initiator, acceptor), t.checkPeersDisjoint(acceptor, initiator)); err != nil {
		return err
	}
	if reverseRequest, exists := acceptor.tenant.peerings.Get(formatPeeringName(b, a)); exists {
		peeringKind.write(t, reverseRequest, nil)
	}
	t.putPeering(operationType, &Peering{Version: t.version, A: a, B: b, AID: initiator.ID, BID: acceptor.ID, Active: true})
	return nil
}

// checkPeersDisjoint returns an error if candidate overlaps a peer of network. The peers are mutually
// disjoint, so only the two that are adjacent to candidate in address order need a comparison.
func (t *transaction) checkPeersDisjoint(network, candidate *networkIndex) *Error {
	var overlappingID uint64
	comparePeer := func(_, peerID uint64) bool {
		if t.GetNetworkByID(peerID).CIDRs[0].Overlaps(candidate.CIDRs[0]) {
			overlappingID = peerID
		}
		return false
	}
	t.fork.observePeers(network)
	network.peers.Ascend(candidate.getBaseAddress(), comparePeer)
	network.peers.Descend(candidate.getBaseAddress(), comparePeer)
	if overlappingID == 0 {
		return nil
	}
	switch overlapping := t.findPeer(network, overlappingID); {
	case t.actor.IsTenant() && network.tenant != t.tenant:
		return syntax.NewError(CodeStateConflict, "b", "network %q (%s) overlaps another peer of %q",
			candidate.getQualifiedName(), candidate.CIDRs[0], network.getQualifiedName())
	case overlapping == nil:
		return t.requireWholeState()
	default:
		return syntax.NewError(CodeStateConflict, "b", "network %q (%s) overlaps %q (%s), a peer of %q", candidate.getQualifiedName(),
			candidate.CIDRs[0], overlapping.getQualifiedName(), overlapping.CIDRs[0], network.getQualifiedName())
	}
}
