package replica

import (
	"errors"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
)

// operationsPerTransaction is the number of operations in a large transaction that take as long to replay as a small one.
const operationsPerTransaction = 2

var errRestoreReleased = errors.New("the restore was released")

// stateMachine implements consensus.StateMachine.
type stateMachine struct{ *Replica }

// Apply sets each entry's Result to that of intent.State.ApplyEntry. It takes each lock once for all
// entries, because under load every acquisition waits for other goroutines to be scheduled.
func (m stateMachine) Apply(entries []consensus.Entry) {
	var entry *consensus.Entry
	var lastPosition consensus.Position
	m.mutex.Lock()
	defer m.mutex.Unlock()
	transactionCount := countTransactions(entries)
	defer m.reads.recordBatch(transactionCount)
	publication := m.publisher.newPublication(transactionCount)
	recorder := changeRecorder{replica: m.Replica, changes: make([]pending.Change, 0, transactionCount)}
	previousVersion, previousLevel, wasHeld := m.state.Version(), m.state.FeatureLevel(), m.state.IsRestoreHeld()
	applyTransaction := func(command *intent.Command) (result intent.Result, err error) {
		entry.TransactionCount += 1 + len(command.Operations)/operationsPerTransaction
		charge := m.costs.measureCommand(m.state, command, func() bool {
			result, err = m.state.Apply(command)
			return result.Change != nil
		})
		if err == nil && result.Change != nil {
			m.checkRegistrations(result.Change.HostIDs)
			recorder.addChange(result.Change, command.Time)
			lastPosition = entry.Position
		}
		publication.addTransaction(result.Change, charge)
		return result, err
	}
	for i := range entries {
		entry = &entries[i]
		command := getEntryCommand(entry)
		m.agreement.RecordCommandTime(command.Time)
		entry.Result = m.state.ApplyEntry(command, applyTransaction)
		if command.Prune != nil {
			recorder.addPrune(command.Prune)
		}
	}
	m.publishSummary()
	m.machines.observeState()
	m.discardStoredHistory()
	if level := m.state.FeatureLevel(); level != previousLevel {
		m.reconciler.CheckFeatureLevel(level)
		entry.NeedsSnapshot = true // A later release may be unable to replay the entries of the former level.
	}
	if m.state.Version() != previousVersion {
		m.announceVersion(lastPosition)
	}
	publication.publishChanges(m.commitProof)
	recorder.flushChanges()
	if wasHeld && !m.state.IsRestoreHeld() {
		m.reconciler.ResyncAll(errRestoreReleased)
	}
}

func (m stateMachine) Decode(encoded []byte) any { return m.preparer.decodeEntry(encoded) }

func countTransactions(entries []consensus.Entry) (count int) {
	for i := range entries {
		if command, _ := entries[i].Decoded.(*intent.Command); command != nil && command.Batch != nil {
			count += len(command.Batch.Transactions)
		} else {
			count++
		}
	}
	return count
}

func (m stateMachine) checkRegistrations(hostIDs []uint64) {
	for _, hostID := range hostIDs {
		address := getTunnelAddress(m.state, hostID)
		m.reconciler.CheckRegistration(hostID, address)
		if !address.IsValid() {
			m.tracker.RemoveStreams(hostID)
		}
	}
}

func (m stateMachine) announceVersion(position consensus.Position) {
	history := m.state.HashChain()
	m.tracker.SetHistory(history)
	m.commitProof = m.commitProofs.encodeClaim(commitProofClaim{position, history.Version(), history.GetLastHash()}, m.state.HasLevel(intent.Level4))
	close(m.versionChanged)
	m.versionChanged = make(chan struct{})
}
