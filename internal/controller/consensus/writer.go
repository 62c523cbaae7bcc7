package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

// writeTimeout bounds the memory of a leader whose disk hangs while its followers keep committing.
const writeTimeout = time.Duration(health.WriteTimeoutTicks) * tickInterval

var errDiskTimeout = fmt.Errorf("a disk operation took more than %s", writeTimeout)

// A write is one group commit: everything that was queued during the previous one.
type write struct {
	isRequired bool
	commit     uint64
	snapshot   *raftstore.Snapshot // If not nil, it is installed before entries.
	entries    []*raftpb.Entry
	messages   []*raftpb.Message // Sent when the write is durable.
}

type writeQueue struct {
	writerWake  chan struct{}
	nextWrite   write
	activeWrite write
	// hasUnsavedState means that the commit index or a peer's acknowledgment has changed. Raft does
	// not need them to be durable, so they wait for the next write or an idle tick.
	hasUnsavedState bool
	ticksSinceWrite int    // Since the start of the last write.
	storedCommit    uint64 // The commit index of the last completed write.
	lastWriteTicks  int    // The duration of the last completed write.
}

// getWriteTicks returns how long a write to the local disk currently takes.
func (q *writeQueue) getWriteTicks() int {
	if q.activeWrite.isRequired {
		return max(q.lastWriteTicks, q.ticksSinceWrite)
	}
	return q.lastWriteTicks
}

// isWriteOverdue reports whether the active write has taken margin more than twice the last one.
func (q *writeQueue) isWriteOverdue(margin time.Duration) bool {
	return q.getWriteTicks() > 2*q.lastWriteTicks+int(margin/tickInterval)
}

func (e *engine) setHardState(state *raftpb.HardState) {
	if state.GetTerm() != e.state.Term {
		e.backoff.recordNewTerm()
	}
	if state.GetTerm() != e.state.Term || state.GetVote() != e.state.Vote {
		e.requireWrite()
	}
	e.state.Term, e.state.Vote, e.state.Commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	e.hasUnsavedState = true
}

func (e *engine) requireWrite() {
	e.nextWrite.isRequired = true
	wakeWorker(e.writerWake)
}

func (e *engine) tickWriter() {
	if e.hasUnsavedState && e.ticksSinceWrite > 0 || e.nextWrite.isRequired {
		e.requireWrite()
	}
	e.ticksSinceWrite++
	if e.activeWrite.isRequired && e.ticksSinceWrite > int(writeTimeout/tickInterval) {
		e.stop(errDiskTimeout)
	}
}

// queueWrite handles a MsgStorageAppend.
func (e *engine) queueWrite(message *raftpb.Message) {
	var err error
	if message.Snapshot != nil {
		e.nextWrite.snapshot, e.nextWrite.entries, e.offeredSnapshot = e.offeredSnapshot, nil, nil
		e.requireWrite()
		err = e.adoptSnapshot(e.nextWrite.snapshot)
	}
	if err == nil && len(message.Entries) > 0 {
		e.nextWrite.entries = append(e.nextWrite.entries, message.Entries...)
		e.requireEntryWrite()
		err = e.log.Append(message.Entries)
	}
	if err != nil {
		e.stop(fatalError{err})
		return
	}
	for _, response := range message.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			// This only tells Raft that e.log has the entries; commitment counts the MsgAppResp of
			// each replica, this one's too. So a slow local disk does not delay applying entries
			// that a majority has stored.
			e.stepRaft(response)
		} else {
			e.sendWhenDurable(response)
		}
	}
}

// sendWhenDurable sends message once everything queued so far is durable.
func (e *engine) sendWhenDurable(message *raftpb.Message) {
	switch {
	case e.nextWrite.isRequired:
		e.nextWrite.messages = append(e.nextWrite.messages, message)
	case e.activeWrite.isRequired:
		e.activeWrite.messages = append(e.activeWrite.messages, message)
	default:
		e.sendMessage(message)
	}
}

func (e *engine) runWriter() {
	for wake := e.writerWake; e.waitForWork(wake); {
		w, state := e.beginWrite()
		if !w.isRequired {
			continue
		}
		if err := e.storeWrite(w, state); err != nil {
			e.stop(err)
		}
		e.update(e.completeWrite)
	}
}

func (e *engine) beginWrite() (write, raftstore.State) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.activeWrite, e.nextWrite = e.nextWrite, write{}
	if e.activeWrite.isRequired {
		e.hasUnsavedState, e.ticksSinceWrite = false, 0
	}
	e.activeWrite.commit = e.state.Commit
	state := e.state
	state.PeerAcknowledgments = slices.Clone(state.PeerAcknowledgments)
	return e.activeWrite, state
}

func (e *engine) storeWrite(w write, state raftstore.State) error {
	if w.snapshot != nil {
		if err := e.store.ResetToSnapshot(w.snapshot); err != nil {
			return err
		}
	}
	defer observeDuration(e.node.metrics.logWriteDuration, time.Now())
	if err := e.node.config.DiskHook(DiskAppend); err != nil {
		return err
	}
	if e.node.hasLevel4.Load() {
		e.store.EnableMirror()
	}
	return e.store.Append(state, w.entries)
}

func (e *engine) completeWrite() {
	completed := e.activeWrite
	e.activeWrite, e.lastWriteTicks = write{}, e.ticksSinceWrite
	e.storedCommit = completed.commit
	if completed.snapshot != nil {
		e.isFetchingSnapshot = false
	}
	for index, message := range completed.messages {
		if index+1 == len(completed.messages) || !isSupersededResponse(message, completed.messages[index+1]) {
			e.sendMessage(message)
		}
	}
}
