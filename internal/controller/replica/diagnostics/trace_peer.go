package diagnostics

import (
	"math"
	"net/netip"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// reasonNotAcceptedByPeer stands for an absent, unbound, disabled or denying port of another tenant.
const reasonNotAcceptedByPeer = "not_accepted_by_peer"

// revealsPeerPort reports whether result shows the existence or state of a destination that does not accept the packet.
func revealsPeerPort(result *client.TraceResult) bool {
	return result.Reason == flowtable.DropNoDestination.String() || result.Reason == flowtable.DropPortDisabled.String() ||
		result.Reason == flowtable.DropNoOwner.String() || result.Ingress != nil && result.Ingress.Action != client.ActionAllow
}

// decideWithDenyingPeer replaces the hidden peer by one port without rules, so the decision depends only on the source's network.
func (t *tracedFlow) decideWithDenyingPeer() *protocol.Decision {
	port := flowtable.Port{ID: math.MaxInt64, Bindings: []flowtable.Binding{{HostID: t.hostID}}, Addresses: []netip.Addr{t.flow.DestinationIP}}
	peer, _ := flowtable.NewEntrySet(t.hiddenPeerID).Apply([]flowtable.Entry{port.Encode()}, nil)
	decision := flowtable.DecideByScan(t.hostID, &t.flow, t.segments[0], peer)
	converted := protocol.NewDecision(&decision)
	if decision.Drop == flowtable.DropIngressDenied {
		converted.DropReason = reasonNotAcceptedByPeer
	}
	return converted
}

// hidePeerPort reduces the result of a switch to its verdict if revealsPeerPort is true for it. result may be nil.
func hidePeerPort(result *client.TraceResult) {
	if result == nil || !revealsPeerPort(result) {
		return
	}
	*result = client.TraceResult{Verdict: client.VerdictDrop}
}
