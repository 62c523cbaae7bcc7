package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// maxBatchesInFlight bounds the leader's uncommitted appends. Raft sends several messages to each
// follower per append, whatever its size, and a follower's disk takes one write at a time anyway.
// See journal/commit-path.md.
const maxBatchesInFlight = 2

// An appendBatcher collects the proposals of all replicas on the leader.
type appendBatcher struct {
	batchTerm      uint64
	batchedEntries []*raftpb.Entry
	batchedSize    int
	// batchEnds holds the last index of each uncommitted batch.
	batchEnds []uint64
	// retransmittedSequences holds the highest retransmitted sequence number of this term, by engine nonce.
	retransmittedSequences map[uint64]uint64
}

func (e *engine) batchProposal(message *raftpb.Message) {
	if e.prepareBatch(message) {
		e.addToBatch(slices.DeleteFunc(message.Entries, e.isOvertakenCommand))
	}
}

// prepareBatch accepts a MsgProp only in the term that it names. Its proposer relies on that to
// repeat it safely in a later term.
func (e *engine) prepareBatch(message *raftpb.Message) (isAccepted bool) {
	if e.role != raft.StateLeader || message.GetTerm() != e.state.Term {
		return false
	}
	if e.batchTerm != e.state.Term {
		e.appendBatcher = appendBatcher{batchTerm: e.state.Term, retransmittedSequences: map[uint64]uint64{}}
	}
	return true
}

func (e *engine) addToBatch(entries []*raftpb.Entry) {
	e.batchedEntries = append(e.batchedEntries, entries...)
	for _, entry := range entries {
		e.batchedSize += len(entry.Data)
	}
}

func (e *engine) appendBatch() {
	if e.role != raft.StateLeader || e.batchTerm != e.state.Term {
		e.appendBatcher = appendBatcher{}
	}
	e.batchEnds = slices.DeleteFunc(e.batchEnds, func(index uint64) bool { return index <= e.state.Commit })
	if len(e.batchEnds) >= maxBatchesInFlight && e.batchedSize < maxMessageSize {
		return
	}
	entries := slices.DeleteFunc(e.batchedEntries, e.isOutdatedChange)
	e.batchedEntries, e.batchedSize = nil, 0
	if len(entries) == 0 {
		return
	}
	e.batchEnds = append(e.batchEnds, e.log.getLastIndex()+uint64(len(entries)))
	if e.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: entries}) != nil {
		e.batchEnds = e.batchEnds[:len(e.batchEnds)-1]
	}
}
