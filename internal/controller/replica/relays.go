package replica

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/acceptor"
	"norvale.example/fabric/internal/controller/consensus"
)

// IsRelay reports whether this replica never votes.
func (r *Replica) IsRelay() bool { return r.config.Consensus.IsRelay }

// listRelayNames omits a relay that has never run.
func (r *Replica) listRelayNames() (names []string) {
	for _, member := range r.node.GetMembers() {
		if member.Relay && member.ID != 0 {
			names = append(names, member.Name)
		}
	}
	return names
}

// hasRunningRelay reports whether this replica is a voter that hears a relay.
func (r *Replica) hasRunningRelay() bool {
	return !r.IsRelay() && slices.ContainsFunc(r.node.GetMembers(), func(member consensus.Member) bool {
		return member.Relay && r.transport.IsResponsive(member.Name)
	})
}

// awaitsRelays reports whether a voter that has just started leaves the switches to the relays, which become current after it.
func (r *Replica) awaitsRelays() bool {
	if confirmedTime := r.node.GetConfirmedTime(); !confirmedTime.IsZero() {
		r.firstConfirmedTime.CompareAndSwap(nil, &confirmedTime)
	}
	firstTime := r.firstConfirmedTime.Load()
	return (firstTime == nil || time.Since(*firstTime) < acceptor.RelayPrecedence) && r.hasRunningRelay()
}
