package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

// lacksAcknowledgedState reports whether this replica lacks state that it acknowledged. Only a leader of a
// later term can replace an acknowledged entry, so a disk with a later term is newer than a.
func (e *engine) lacksAcknowledgedState(a raftstore.Acknowledgment) bool {
	if a.ID != e.id || a.Term != e.state.Term {
		return a.ID == e.id && a.Term > e.state.Term
	}
	return (a.Vote != raft.None && a.Vote != e.state.Vote) || a.Index > e.log.getLastIndex() || e.log.hasConflict(a.LogTerm, a.Index)
}

// recordAcknowledgment remembers what message shows to be durable on its sender.
func (e *engine) recordAcknowledgment(message *raftpb.Message) {
	messageType := message.GetType()
	hasVotedForItself := messageType == raftpb.MsgVote || messageType == raftpb.MsgApp
	if messageType != raftpb.MsgAppResp && messageType != raftpb.MsgVoteResp && !hasVotedForItself {
		return
	}
	known := &e.state.PeerAcknowledgments
	index := slices.IndexFunc(*known, func(a raftstore.Acknowledgment) bool { return a.ID == message.GetFrom() })
	if index < 0 {
		index, *known = len(*known), append(*known, raftstore.Acknowledgment{})
	}
	a := &(*known)[index]
	if message.GetTerm() > a.Term {
		*a = raftstore.Acknowledgment{ID: message.GetFrom(), Term: message.GetTerm()}
	}
	e.hasUnsavedState = true
	switch {
	case message.GetTerm() < a.Term || message.GetReject():
	case hasVotedForItself:
		a.Vote = message.GetFrom()
	case messageType == raftpb.MsgVoteResp:
		a.Vote = e.id
	case e.role == raft.StateLeader && a.Term == e.state.Term && message.GetIndex() > a.Index:
		a.Index, a.LogTerm = message.GetIndex(), e.log.getTerm(message.GetIndex())
	}
}

// checkLeaderMessage finds contradictions between the leader and this log, on which Raft would
// panic or silently keep a different history.
func (e *engine) checkLeaderMessage(message *raftpb.Message) error {
	if message.GetTerm() < e.state.Term {
		return nil
	}
	conflictsWithCommitted := func(term, index uint64) bool { return index <= e.state.Commit && e.log.hasConflict(term, index) }
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if lastIndex := e.log.getLastIndex(); message.GetCommit() > lastIndex {
			return e.newSuspectError("the leader saw this replica acknowledge index %d, but its log ends at %d",
				message.GetCommit(), lastIndex)
		}
	case raftpb.MsgApp:
		isConflicting := func(entry *raftpb.Entry) bool { return conflictsWithCommitted(entry.GetTerm(), entry.GetIndex()) }
		if conflictsWithCommitted(message.GetLogTerm(), message.GetIndex()) || slices.ContainsFunc(message.Entries, isConflicting) {
			suspicion := e.newSuspectError("the leader of term %d lacks entries that this replica saw committed", message.GetTerm())
			return errors.Join(ErrDiverged, suspicion)
		}
	}
	return nil
}

func (e *engine) newSuspectError(format string, arguments ...any) error {
	return &raftstore.SuspectError{Reason: fmt.Sprintf(format, arguments...), MinimumEpoch: e.epoch}
}
