package consensus

import (
	"cmp"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// A commitProofSet summarizes the entries that switches and peers saw committed. A log that holds them
// all ends at or after both the highest term and the highest index.
type commitProofSet struct {
	mutex  sync.Mutex
	latest Position
	// switchProof is the last entry that a switch has proven. Unlike latest, it is an entry of some log, which commits can exclude.
	switchProof Position
}

func (w *commitProofSet) addPosition(position Position) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if position.Epoch > w.latest.Epoch {
		w.latest = position
	} else if position.Epoch == w.latest.Epoch {
		w.latest.Term, w.latest.Index = max(w.latest.Term, position.Term), max(w.latest.Index, position.Index)
	}
}

func (w *commitProofSet) addSwitchProof(position Position) {
	w.addPosition(position)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	known := w.switchProof
	if cmp.Or(cmp.Compare(position.Epoch, known.Epoch), cmp.Compare(position.Term, known.Term), cmp.Compare(position.Index, known.Index)) > 0 {
		w.switchProof = position
	}
}

func (w *commitProofSet) getSwitchProof() Position {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.switchProof
}

func (w *commitProofSet) getLatest() Position {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.latest
}

// ObserveCommitProof records that a switch has applied the entry at position, which the caller has
// authenticated. No candidate that lacks the entry gets this replica's vote, and a later epoch supersedes
// this replica. It returns ErrDiverged if the cluster has committed another entry instead.
func (n *Node) ObserveCommitProof(position Position) error {
	e := n.engine.Load()
	if e == nil {
		n.commitProofs.addSwitchProof(position)
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.addCommitProof(position)
}

// isExcludedByCommits reports whether the committed entries show that the log can never hold position.
func (e *engine) isExcludedByCommits(position Position) bool {
	commit := e.state.Commit
	isReplaced := position.Index <= commit && e.log.hasConflict(position.Term, position.Index)
	isOvertaken := position.Index > commit && position.Term < e.log.getTerm(commit)
	return position.Epoch == e.epoch && (isReplaced || isOvertaken)
}

func (e *engine) addCommitProof(position Position) error {
	if e.isExcludedByCommits(position) {
		e.node.metrics.lostCommitReportCount.Inc()
		return fmt.Errorf("%w: the log lacks the entry with term %d and index %d", ErrDiverged, position.Term, position.Index)
	}
	e.node.commitProofs.addSwitchProof(position)
	return nil
}

// isBehindCommitProofs reports whether a log that ends at term and index lacks a proven entry.
func (e *engine) isBehindCommitProofs(term, index uint64) bool {
	latest := e.node.commitProofs.getLatest()
	return latest.Epoch > e.epoch || (latest.Epoch == e.epoch && (term < latest.Term || index < latest.Index))
}

func (e *engine) isOwnLogBehindCommitProofs() bool {
	lastIndex := e.log.getLastIndex()
	return e.isBehindCommitProofs(e.log.getTerm(lastIndex), lastIndex)
}

// isOutdatedCandidacy reports whether message asks for a vote that must not be given, or not yet. With intact
// disks a candidate that is behind the commit proofs could not win anyway.
func (e *engine) isOutdatedCandidacy(message *raftpb.Message) bool {
	isCandidacy := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	return isCandidacy && (e.isBehindCommitProofs(message.GetLogTerm(), message.GetIndex()) || e.awaitsLongerLog(message) || e.awaitsRelays())
}
