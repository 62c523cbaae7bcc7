package policyfile

import (
	"strings"

	"norvale.example/fabric/client"
)

const omittedPeeringFormat = "tenant %q does not list this peering, so pruning would delete it"

var peeringKind = &kind[client.Peering]{
	name:         "peering",
	normalize:    normalizePeering,
	listNetworks: listPeeringNetworks,
	planWrite:    planPeering,
	planDeletion: planPeeringDeletion,
}

// normalizePeering orders the sides, so that tenant owns A if it owns either side. A request
// keeps its direction, although its name does not.
func normalizePeering(tenant string, peering *client.Peering) string {
	peering.State = strings.ToLower(peering.State)
	if peering.State == client.PeeringActive {
		peering.State = ""
	}
	peering.A, peering.B = qualifyNetworkName(tenant, peering.A), qualifyNetworkName(tenant, peering.B)
	a, b := min(peering.A, peering.B), max(peering.A, peering.B)
	if !isOwnedBy(tenant, a) {
		a, b = b, a
	}
	if peering.State == "" {
		peering.A, peering.B = a, b
	}
	return formatPeeringName(a, b)
}

// listPeeringNetworks omits the target of a request, which need not exist.
func listPeeringNetworks(peering *client.Peering) []networkReference {
	if peering.State == client.PeeringRequested {
		return []networkReference{{"", peering.A}}
	}
	return []networkReference{{"", peering.A}, {"", peering.B}}
}

func formatPeeringName(a, b string) string { return a + " " + b }

// isIncomingRequest reports whether peering is another tenant's request, which is not part of tenant's policy.
func isIncomingRequest(tenant string, peering client.Peering) bool {
	return peering.State == client.PeeringRequested && !isOwnedBy(tenant, peering.A)
}

// findPeerItem returns the entry of the same peering in the other tenant's policy, or nil.
func (p *tenantPlanner) findPeerItem(peering *client.Peering) *item[client.Peering] {
	peer, _ := splitNetworkName(p.desired.Tenant, peering.B)
	if peer == p.desired.Tenant {
		return nil
	}
	return getSection[client.Peering](p.set.policiesByTenant[peer]).findItem(formatPeeringName(peering.B, peering.A))
}

// claimPeering returns false if the other tenant's part of the plan already creates or deletes the peering.
func (p *tenantPlanner) claimPeering(peering *client.Peering) bool {
	p.isChanged = true
	p.claimedPeerings[formatPeeringName(peering.A, peering.B)] = true
	return !p.claimedPeerings[formatPeeringName(peering.B, peering.A)]
}

// isNetworkPruned reports whether the network exists and the plan deletes it.
func (p *planner) isNetworkPruned(qualifiedName string) (bool, error) {
	tenant, network := splitNetworkName("", qualifiedName)
	if !p.options.Prune || !getSection[client.Network](p.set.policiesByTenant[tenant]).isOmitted(network) {
		return false, nil
	}
	id, err := p.findNetworkID(qualifiedName)
	return id != 0, err
}

func planPeering(p *tenantPlanner, c change[client.Peering]) error {
	tenant, desired := p.desired.Tenant, &c.resource
	operation, state := client.Operation{Type: client.OperationPeeringRequest, A: desired.A, B: desired.B}, client.PeeringActive
	isTargetPruned, err := p.isNetworkPruned(desired.B)
	switch {
	case err != nil:
		return err
	case desired.State != "" && desired.State != client.PeeringRequested:
		return c.source.newError("state", "invalid value %q, expected active or requested", desired.State)
	case isIncomingRequest(tenant, *desired) && isOwnedBy(tenant, desired.B):
		p.addWarning(c.source.newError("state", "the request from %s is ignored: omit the field to accept it, or swap a and b to send one", desired.A))
		return nil
	case !isOwnedBy(tenant, desired.A):
		return c.source.newError("a", "expected a or b to have the form %s/NETWORK", tenant)
	case isTargetPruned: // The network's deletion also deletes the requests to it. checkNetworksKept has rejected an active peering.
		p.finalSteps = append(p.finalSteps, func() {
			p.addChange(ActionCreate, c.kindName, c.name, []FieldChange{{"state", "", client.PeeringRequested}})
			p.addOperation(c.source, operation)
		})
		return nil
	case p.options.Prune && c.exists && desired.State == client.PeeringRequested && isOwnedBy(tenant, desired.B) &&
		(c.current.State == "" || c.current.A != desired.A):
		// The tenant also owns the other side, whose acceptance or request the policy does not list.
		p.addChange(ActionDelete, c.kindName, c.name, nil)
		p.addOperation(c.source, *buildPeeringDeletion(c.current))
		c.current, c.exists = new(client.Peering), false
	case c.exists && c.current.State == "":
		peerName := formatPeeringName(desired.B, desired.A)
		if !p.claimedPeerings[peerName] {
			return nil
		}
		// The other tenant's policy prunes the active peering, so the listed request is a new one.
		delete(p.claimedPeerings, peerName)
		c.current, c.exists = new(client.Peering), false
	}
	peerItem := p.findPeerItem(desired)
	peer, _ := splitNetworkName(tenant, desired.B)
	peerSection := getSection[client.Peering](p.set.policiesByTenant[peer])
	isPrunedByPeer := p.options.Prune && peer != tenant && peerSection.isOmitted(formatPeeringName(desired.B, desired.A))
	isRequestedByPeer := p.incomingRequests[c.name] && !isPrunedByPeer
	isActiveExpected := desired.State == "" || peerItem != nil && peerItem.resource.State == "" && !c.exists
	isAwaitingPeer := peer != tenant && (peerItem == nil || peerItem.resource.State != "")
	switch {
	case isActiveExpected && (p.options.IsAdministrator || isOwnedBy(tenant, desired.B)):
		if isPrunedByPeer {
			return c.source.newError("", omittedPeeringFormat, peer)
		}
		if !p.claimPeering(desired) {
			return nil
		}
		operation.Type = client.OperationPeeringCreate
	case p.options.IsAdministrator && !c.exists && (isRequestedByPeer || !p.claimPeering(desired)):
		p.addWarning(c.source.newError("state", "the request %q is not created: %s has one too, and both together would activate the peering",
			c.name, desired.B))
		return nil
	case isRequestedByPeer && (desired.State == "" || !c.exists): // A request accepts the other side's request.
	case c.exists:
		p.unacceptedRequests[c.name] = isAwaitingPeer
		// Repeating it here would bind it to whoever has that name now.
		p.addWarning(c.source.newError("", "the request %q is not accepted. If %s was created after it, run `fabricctl peering request %s %[2]s`",
			c.name, c.current.B, c.current.A))
		return nil
	default:
		state, p.unacceptedRequests[c.name] = client.PeeringRequested, isAwaitingPeer
	}
	previousState := c.current.State
	if isRequestedByPeer {
		previousState = client.PeeringRequested
	}
	p.addDifference(previousState != "", c.kindName, c.name, []FieldChange{{"state", previousState, state}})
	p.addOperation(c.source, operation)
	if p.options.IsAdministrator && state == client.PeeringRequested {
		// No precondition covers a concurrent request of the other side, with which this one would activate the peering.
		// The repetition then fails the transaction, and otherwise has no effect.
		p.addOperation(c.source, operation)
	}
	return nil
}

func planPeeringDeletion(p *tenantPlanner, current *client.Peering) (operation *client.Operation, err error) {
	listed := p.findPeerItem(current)
	if listed != nil && listed.resource.State == "" {
		return nil, listed.source.newError("", omittedPeeringFormat, p.desired.Tenant)
	}
	// A request belongs to its sender alone.
	if current.State == client.PeeringRequested || p.claimPeering(current) {
		operation = buildPeeringDeletion(current)
	}
	return operation, nil
}

func buildPeeringDeletion(current *client.Peering) *client.Operation {
	return &client.Operation{Type: client.OperationPeeringDelete, A: current.A, B: current.B, ExpectedVersion: &current.Version}
}
