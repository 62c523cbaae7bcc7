package consensus

import (
	"errors"
	"slices"
)

// A commandReference identifies the command at a log index. A position does not: after a rollback, two
// histories can elect leaders of the same term.
type commandReference struct {
	Index    uint64 `json:"index"`
	Nonce    uint64 `json:"nonce"`
	Sequence uint64 `json:"sequence"`
}

// findLastCommand returns the zero value if the log in memory has no committed command.
func (e *engine) findLastCommand() commandReference {
	for index := e.state.Commit; index >= e.log.getFirstIndex(); index-- {
		if id := getProposalID(e.log.getEntry(index)); id != (proposalID{}) {
			return commandReference{index, id.nonce, id.sequence}
		}
	}
	return commandReference{}
}

// getMembershipEndIndex returns the last index, up to maxIndex, at which no entry has changed e.members. It is 0 for
// stored log state, whose log may have gaps.
func (e *engine) getMembershipEndIndex(maxIndex uint64) uint64 {
	if e.raft == nil {
		return 0
	}
	entries, _ := e.log.listEntriesAfter(max(e.applied.Index, e.members.Index, e.log.getFirstIndex()-1))
	if offset := slices.IndexFunc(entries, isMembershipChange); offset >= 0 {
		return min(maxIndex, entries[offset].GetIndex()-1)
	}
	return maxIndex
}

// hasOtherCommits reports whether remote has committed an entry at an index where this replica has committed
// another. Only the replica with the higher commit index can tell.
func (e *engine) hasOtherCommits(remote peerLogState) bool {
	command := remote.LastCommand
	entry := e.log.getEntry(command.Index)
	hasOtherCommand := entry != nil && command.Index <= e.state.Commit && getProposalID(entry) != proposalID{
		command.Nonce, command.Sequence,
	}
	// Two histories of one term can differ in nothing but a membership change.
	lacksChange := func(membership Membership, endIndex, changeIndex uint64) bool {
		return membership.Index < changeIndex && changeIndex <= endIndex
	}
	hasOtherMembers := lacksChange(remote.Membership, remote.MembershipEndIndex, e.members.Index) ||
		lacksChange(e.members, e.getMembershipEndIndex(e.state.Commit), remote.Membership.Index)
	return hasOtherCommand || hasOtherMembers || e.isExcludedByCommits(remote.Committed)
}

// excludeDivergedPeer ends all Raft traffic with a peer that has committed other entries, so that a minority
// cannot depose or outvote the majority's leader. This replica stops if such peers are a majority.
func (e *engine) excludeDivergedPeer(name string) {
	if !e.divergedPeers[name] {
		e.logger.Error("a replica has committed other entries than this replica", "peer", name)
		e.node.metrics.lostCommitReportCount.Inc()
	}
	e.divergedPeers[name] = true
	delete(e.checkedPeers, name)
	if e.applied.Index < e.recoveredChangeIndex { // e.members is outdated. The peer is unchecked, so it is called again.
		return
	}
	voters := e.members.ListVoters()
	diverged := slices.DeleteFunc(slices.Clone(voters), func(voter Member) bool { return !e.divergedPeers[voter.Name] })
	if 2*len(diverged) > len(voters) {
		e.stopAsDiverged("a majority of the replicas has committed other entries")
	}
}

// StopAsDiverged makes Run return ErrDiverged, if the replica is participating. The next start keeps the
// stored state for the operator and rejoins.
func (n *Node) StopAsDiverged(reason string) {
	if e := n.engine.Load(); e != nil {
		e.stopAsDiverged(reason)
	}
}

func (e *engine) stopAsDiverged(reason string) {
	e.stop(errors.Join(ErrDiverged, e.newSuspectError("%s", reason)))
}
