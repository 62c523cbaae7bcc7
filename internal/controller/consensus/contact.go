package consensus

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

// contactTimeout covers several heartbeats.
const contactTimeout = electionTicks * tickInterval

// HasPeerContact reports whether another member receives a message from the replica with name during the call.
// That replica then runs, even if its link to this one is cut.
func (n *Node) HasPeerContact(ctx context.Context, name string) bool {
	e := n.engine.Load()
	if e == nil {
		return false
	}
	ctx, cancel := e.transport.WithCallTimeout(ctx, 2*contactTimeout)
	defer cancel()
	request := e.getLogState()
	request.ContactName = name
	peers := slices.DeleteFunc(n.GetMembership().ListNonRelays(), func(member Member) bool { return member.Name == name || member.ID == e.id })
	var hasContact atomic.Bool
	listUnreachable(ctx, peers, func(ctx context.Context, peer Member) error {
		var response peerLogState
		err := n.callReplica(ctx, transport.Request{Name: peer.Name, Address: peer.PeerAddress, Kind: transport.KindLogState}, request, &response)
		if err == nil && response.HasContact {
			hasContact.Store(true)
		}
		return err
	})
	return hasContact.Load()
}

// waitForContact reports whether a message of the replica with name arrives within contactTimeout. It does not wait
// for a replica without a connection.
func (e *engine) waitForContact(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	for startTime := time.Now(); sleep(ctx, pollInterval) == nil; {
		if contactTime := e.transport.GetContactTime(name); contactTime.IsZero() || contactTime.After(startTime) {
			return !contactTime.IsZero()
		}
	}
	return false
}
