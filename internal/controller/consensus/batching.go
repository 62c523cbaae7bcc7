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
}

// batchProposal accepts a MsgProp only in the term that it names. Its proposer relies on that to
// repeat it safely in a later term.
func (e *engine) batchProposal(message *raftpb.Message) {
	if e.role != raft.StateLeader || message.GetTerm() != e.state.Term {
		return
	}
	if e.batchTerm != e.state.Term {
		e.appendBatcher = appendBatcher{batchTerm: e.state.Term}
	}
	e.batchedEntries = append(e.batchedEntries, message.Entries...)
	for _, entry := range message.Entries {
		e.batchedSize += len(entry.Data)
	}
}

func (e *engine) appendBatch() {
	if e.role != raft.StateLeader || e.batchTerm != e.state.Term {
		e.appendBatcher = appendBatcher{}
	}
	e.batchEnds = slices.DeleteFunc(e.batchEnds, func(index uint64) bool { return index <= e.state.Commit })
	if len(e.batchedEntries) == 0 || (len(e.batchEnds) >= maxBatchesInFlight && e.batchedSize < maxMessageSize) {
		return
	}
	e.batchEnds = append(e.batchEnds, e.log.getLastIndex()+uint64(len(e.batchedEntries)))
	if e.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: e.batchedEntries}) != nil {
		e.batchEnds = e.batchEnds[:len(e.batchEnds)-1]
	}
	e.batchedEntries, e.batchedSize = nil, 0
}
