package consensus

import (
	"slices"
	"time"
)

// The one switch that has applied a commit may be attached to a relay. So a relay's log state has the commit proofs of its switches,
// and the first election of a restarted voter waits for those of the reachable relays.

// relayWaitTicks bounds that wait, from the start of the engine.
const relayWaitTicks = uint64(10 * time.Second / tickInterval)

// isCollectingProofs reports whether a relay has started too recently for all of its switches to have dialed it.
func (n *Node) isCollectingProofs() bool {
	return n.config.IsRelay && n.GetConfirmedTime().IsZero() && n.commitProofGate.getOpenDuration() < n.config.CommitProofTimeout
}

// getForwardedProof returns zero on a voter, whose peers get the proofs from the switches.
func (n *Node) getForwardedProof() Position {
	if !n.config.IsRelay {
		return Position{}
	}
	return n.commitProofs.getSwitchProof()
}

// addForwardedProof takes the proof of a relay that has this cluster's id, or has not read its own yet.
func (e *engine) addForwardedProof(remote peerLogState) {
	if proof := remote.ForwardedProof; proof.Index != 0 && proof.Epoch == e.epoch && !e.isExcludedByCommits(proof) {
		e.node.commitProofs.addPosition(proof)
	}
}

// awaitsRelays reports whether the first election must wait for a relay.
func (e *engine) awaitsRelays() bool {
	return e.isRelayWaitOpen() && slices.ContainsFunc(e.latestMembers.Members, e.awaitsRelay)
}

func (e *engine) isRelayWaitOpen() bool {
	return e.tickCount < relayWaitTicks && e.firstLeaderTerm == 0 && !e.node.config.IsRelay
}

// awaitsRelay waits for the switches of a restarted relay only if the engine also waits for its own, because a voter is missing.
func (e *engine) awaitsRelay(member Member) bool {
	if !member.Relay || member.ID == 0 {
		return false
	}
	peer, isCalled := e.peerLogs[member.Name]
	return !isCalled || peer.isReadingDisk || peer.isUnanswered || peer.isCollectingProofs && !e.hasAllLogState()
}
