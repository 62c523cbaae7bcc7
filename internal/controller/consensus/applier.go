package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

// maxApplyBatchSize, in bytes, bounds how long a command's result, its switches and the state's readers wait for later commands.
const maxApplyBatchSize = 8 << 10

// An applyTask is either a MsgStorageApply or a snapshot to restore.
type applyTask struct {
	message  *raftpb.Message
	snapshot *raftstore.Snapshot
	// getDecoded returns the decoded commands, with the indexes of message.Entries. Only its first call decodes them.
	getDecoded func() []any
}

type applyQueue struct {
	applierWake chan struct{}
	applyTasks  []applyTask
	queuedIndex uint64 // Of the last queued entry.
	// cachedIndex is the end of the stored increments when the engine started. The commands up to it are not decoded ahead.
	cachedIndex uint64
	// unfinishedTaskCount includes the tasks that the applier has taken from applyTasks.
	unfinishedTaskCount atomic.Int64
}

// An applier tracks the replicated state at the last entry that its engine has processed.
type applier struct {
	position Position
	members  Membership
	// commands await the state machine. sequences[i] is the proposal of commands[i], or 0.
	commands  []Entry
	sequences []uint64
	batchSize int // Of commands, in bytes.
	replaySize
	isSavingSnapshot bool
	incrementChain
}

// queueCommittedEntries handles a MsgStorageApply. An idle applier decodes the entries itself, which saves a wake-up.
func (e *engine) queueCommittedEntries(message *raftpb.Message) {
	if count := len(message.Entries); count > 0 {
		e.queuedIndex = message.Entries[count-1].GetIndex()
	}
	getDecoded := sync.OnceValue(func() []any { return e.decodeCommands(message.Entries) })
	if e.unfinishedTaskCount.Load() > 0 {
		e.workers.Go(func() { getDecoded() })
	}
	e.queueApplyTask(applyTask{message: message, getDecoded: getDecoded})
}

// decodeCommands skips a malformed entry, which applyEntry reports.
func (e *engine) decodeCommands(entries []*raftpb.Entry) []any {
	decoded := make([]any, len(entries))
	for index, entry := range entries {
		if content, err := decodeEntry(entry); err == nil && !isMembershipChange(entry) && entry.GetIndex() > e.cachedIndex {
			decoded[index] = e.node.config.StateMachine.Decode(content.body)
		}
	}
	return decoded
}

func (e *engine) queueApplyTask(task applyTask) {
	e.unfinishedTaskCount.Add(1)
	e.applyTasks = append(e.applyTasks, task)
	wakeWorker(e.applierWake)
}

func (e *engine) runApplier() {
	var tasks []applyTask
	for isRunning := true; isRunning; {
		isRunning = e.waitForWork(e.applierWake)
		if !isRunning && e.isProcessEnding() {
			return
		}
		e.mutex.Lock()
		if !isRunning {
			e.queueRemainingCommits()
		}
		tasks, e.applyTasks = e.applyTasks, tasks[:0]
		e.mutex.Unlock()
		for _, task := range tasks {
			if err := e.runApplyTask(task); err != nil {
				e.stop(fatalError{err})
				return
			}
			e.unfinishedTaskCount.Add(-1)
		}
		clear(tasks)
	}
}

// isProcessEnding reports whether the cause for which the engine has stopped also ends Node.Run.
func (e *engine) isProcessEnding() bool {
	cause := context.Cause(e.ctx)
	_, isFatal := errors.AsType[fatalError](cause)
	return isFatal || errors.Is(cause, errStopped) || errors.Is(cause, ErrDiverged)
}

// queueRemainingCommits queues the committed entries that Raft has not handed over yet. After the failure of a disk, the
// state machine may be the only source of a backup.
func (e *engine) queueRemainingCommits() {
	entries, _ := e.log.listEntriesAfter(max(e.queuedIndex, e.log.getFirstIndex()-1))
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry *raftpb.Entry) bool { return entry.GetIndex() > e.state.Commit })
	e.queueCommittedEntries(&raftpb.Message{Entries: entries})
}

func (e *engine) runApplyTask(task applyTask) error {
	e.node.applyMutex.Lock()
	defer e.node.applyMutex.Unlock()
	if task.snapshot != nil {
		return e.restoreSnapshot(task.snapshot)
	}
	for index, decoded := range task.getDecoded() {
		if err := e.applyEntry(task.message.Entries[index], decoded); err != nil {
			return err
		}
	}
	e.flushCommands(task.message.Responses...)
	e.saveSnapshotIfDue()
	return nil
}

func (e *engine) applyEntry(entry *raftpb.Entry, decoded any) error {
	a := &e.applier
	if isMembershipChange(entry) || a.batchSize > 0 && a.batchSize+len(entry.Data) > maxApplyBatchSize {
		e.flushCommands()
	}
	a.position = Position{e.epoch, entry.GetTerm(), entry.GetIndex()}
	a.chainSize += int64(len(entry.Data) + entryOverhead)
	// The replay after a failed snapshot must not make that one due again, which would stop each new engine.
	if entry.GetIndex() > a.chainIndex && (entry.GetIndex() > e.node.stateIndex || e.node.snapshotErr.Load() == nil) {
		a.entryCount, a.byteCount = a.entryCount+1, a.byteCount+len(entry.Data)
	}
	if len(entry.Data) == 0 {
		return nil
	}
	content, err := decodeEntry(entry)
	if err != nil {
		return err
	}
	if content.nonce != e.nonce {
		content.sequence = 0
	}
	if isMembershipChange(entry) {
		return e.applyMembershipChange(content)
	}
	if entry.GetIndex() > e.node.stateIndex {
		if entry.GetIndex() <= e.cachedIndex { // The increments could not be loaded.
			decoded = e.node.config.StateMachine.Decode(content.body)
		}
		a.commands = append(a.commands, Entry{Position: a.position, Command: content.body, Decoded: decoded})
		a.sequences = append(a.sequences, content.sequence)
		a.batchSize += len(entry.Data)
	}
	return nil
}

// flushCommands applies the batched commands, completes the requests that waited for them, and
// gives responses to Raft.
func (e *engine) flushCommands(responses ...*raftpb.Message) {
	a := &e.applier
	if len(a.commands) > 0 {
		e.node.config.StateMachine.Apply(a.commands)
	}
	for index := range a.commands {
		a.transactionCount += a.commands[index].TransactionCount
		a.needsSnapshot = a.needsSnapshot || a.commands[index].NeedsSnapshot
	}
	e.node.stateIndex = max(e.node.stateIndex, a.position.Index)
	e.update(func() {
		for index, sequence := range a.sequences {
			e.completeProposal(sequence, a.commands[index].Result, nil)
		}
		if a.position.Term > e.applied.Term {
			e.requeueLostProposals(a.position.Term)
		}
		e.applied = a.position
		e.completeReads()
		for _, response := range responses {
			e.stepRaft(response)
		}
		if !e.hasCampaigned {
			e.advanceVerification()
		}
	})
	clear(a.commands)
	a.commands, a.sequences, a.batchSize = a.commands[:0], a.sequences[:0], 0
}

func (e *engine) applyMembershipChange(content entryContent) error {
	a := &e.applier
	var change membership.Change
	if err := json.Unmarshal(content.body, &change); err != nil {
		return fmt.Errorf("decode membership change at index %d: %w", a.position.Index, err)
	}
	next, rejection := a.members.Apply(change, a.position.Index)
	if next.Index != a.members.Index {
		e.logger.Info("membership changed", "action", change.Action, "member", change.Member.Name, "index", next.Index)
	}
	a.members = next
	e.node.publishMembership(next)
	e.update(func() {
		// Raft may already have taken a later configuration from a snapshot.
		if next.Index > e.members.Index {
			for _, step := range e.members.ListConfChanges(next) {
				e.raft.ApplyConfChange(step)
			}
			e.setMembers(next)
			// With the commit index stored, a restart does not wait for a removed voter.
			e.requireWrite()
		}
		e.completeProposal(content.sequence, nil, rejection)
	})
	return nil
}
