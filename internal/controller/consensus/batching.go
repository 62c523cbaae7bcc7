package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft sends several messages to each follower per append, whatever its size, and a follower's disk takes one write at a time anyway.
// So beyond freeBatchCount uncommitted appends, the leader starts one only after minBatchInterval, which is about one write. Between
// distant replicas a proposal then waits for that interval, and not for half of a round trip. See journal/commit-path.md.
const (
	freeBatchCount     = 2
	maxBatchesInFlight = 16
	minBatchInterval   = 600 * time.Microsecond
)

// An appendBatcher collects the proposals of all replicas on the leader.
type appendBatcher struct {
	batchTerm      uint64
	batchedEntries []*raftpb.Entry
	batchedSize    int
	// batchEnds holds the last index of each uncommitted batch.
	batchEnds     []uint64
	lastBatchTime time.Time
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

// mayStartBatch needs no timer: each later proposal and each response asks again.
func (b *appendBatcher) mayStartBatch() bool {
	count := len(b.batchEnds)
	return count < freeBatchCount || b.batchedSize >= maxMessageSize || count < maxBatchesInFlight && time.Since(b.lastBatchTime) >= minBatchInterval
}

func (e *engine) appendBatch() {
	if e.role != raft.StateLeader || e.batchTerm != e.state.Term {
		e.appendBatcher = appendBatcher{}
	}
	e.batchEnds = slices.DeleteFunc(e.batchEnds, func(index uint64) bool { return index <= e.state.Commit })
	if len(e.batchedEntries) == 0 || !e.mayStartBatch() {
		return
	}
	entries := slices.DeleteFunc(e.batchedEntries, e.isOutdatedChange)
	e.batchedEntries, e.batchedSize = nil, 0
	if len(entries) == 0 {
		return
	}
	e.batchEnds, e.lastBatchTime = append(e.batchEnds, e.log.getLastIndex()+uint64(len(entries))), time.Now()
	if e.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: entries}) != nil {
		e.batchEnds = e.batchEnds[:len(e.batchEnds)-1]
	}
}
