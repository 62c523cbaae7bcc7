package consensus

import (
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// A witnessSet summarizes the entries that switches and peers saw committed. A log that holds them
// all ends at or after both the highest term and the highest index.
type witnessSet struct {
	mutex  sync.Mutex
	latest Position
}

func (w *witnessSet) addPosition(position Position) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if position.Epoch > w.latest.Epoch {
		w.latest = position
	} else if position.Epoch == w.latest.Epoch {
		w.latest.Term, w.latest.Index = max(w.latest.Term, position.Term), max(w.latest.Index, position.Index)
	}
}

func (w *witnessSet) getLatest() Position {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.latest
}

// ObserveWitness records that a switch has applied the entry at position, which the caller has
// authenticated. No candidate that lacks the entry gets this replica's vote, and a later epoch supersedes
// this replica. It returns ErrDiverged if the cluster has committed another entry instead.
func (n *Node) ObserveWitness(position Position) error {
	e := n.engine.Load()
	if e == nil {
		n.witnesses.addPosition(position)
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.addWitness(position)
}

// isExcludedByCommits reports whether the committed entries show that the log can never hold position.
func (e *engine) isExcludedByCommits(position Position) bool {
	commit := e.state.Commit
	isReplaced := position.Index <= commit && e.log.hasConflict(position.Term, position.Index)
	isOvertaken := position.Index > commit && position.Term < e.log.getTerm(commit)
	return position.Epoch == e.epoch && (isReplaced || isOvertaken)
}

func (e *engine) addWitness(position Position) error {
	if e.isExcludedByCommits(position) {
		e.node.metrics.divergedWitnessCount.Inc()
		return fmt.Errorf("%w: the log lacks the entry with term %d and index %d", ErrDiverged, position.Term, position.Index)
	}
	e.node.witnesses.addPosition(position)
	return nil
}

// isBehindWitnesses reports whether a log that ends at term and index lacks a witnessed entry.
func (e *engine) isBehindWitnesses(term, index uint64) bool {
	latest := e.node.witnesses.getLatest()
	return latest.Epoch > e.epoch || (latest.Epoch == e.epoch && (term < latest.Term || index < latest.Index))
}

func (e *engine) isOwnLogBehindWitnesses() bool {
	lastIndex := e.log.getLastIndex()
	return e.isBehindWitnesses(e.log.getTerm(lastIndex), lastIndex)
}

// isOutdatedCandidacy reports whether message asks for a vote that must not be given, or not yet. With intact
// disks a candidate that is behind the witnesses could not win anyway.
func (e *engine) isOutdatedCandidacy(message *raftpb.Message) bool {
	isCandidacy := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	return isCandidacy && (e.isBehindWitnesses(message.GetLogTerm(), message.GetIndex()) || e.awaitsLongerLog(message))
}
