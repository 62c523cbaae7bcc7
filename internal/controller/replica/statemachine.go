package replica

import (
	"errors"
	"slices"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
)

// operationsPerTransaction is the number of operations in a large transaction that take as long to replay as a small one.
const operationsPerTransaction = 2

var errRestoreReleased = errors.New("the restore was released")

// stateMachine implements consensus.StateMachine.
type stateMachine struct{ *Replica }

// Apply sets each entry's Result to that of intent.State.ApplyEntry. It takes each lock once for all
// entries, because under load every acquisition waits for other goroutines to be scheduled.
func (m stateMachine) Apply(entries []consensus.Entry) {
	changes := make([]reconciler.Change, 0, countTransactions(entries))
	var entry *consensus.Entry
	var lastPosition consensus.Position
	m.mutex.Lock()
	defer m.mutex.Unlock()
	awaitsOtherHosts := false
	wasHeld := m.state.IsRestoreHeld()
	applyTransaction := func(command *intent.Command) (intent.Result, error) {
		entry.TransactionCount += 1 + len(command.Operations)/operationsPerTransaction
		result, err := m.state.Apply(command)
		if err == nil && result.Change != nil {
			m.checkRegistrations(result.Change.HostIDs)
			awaitsOtherHosts = awaitsOtherHosts || result.Change.AwaitsOtherHosts
			changes = append(changes, m.compileChange(result.Change))
			lastPosition = entry.Position
		}
		m.costs.chargeCommand(m.state, command)
		return result, err
	}
	for i := range entries {
		entry = &entries[i]
		entry.Result = m.state.ApplyEntry(getEntryCommand(entry), applyTransaction)
	}
	m.machines.observeState()
	if len(changes) > 0 {
		m.announceVersion(lastPosition)
		m.publisher.publishChanges(changes, m.witness, awaitsOtherHosts)
	}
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
			m.tracker.RemoveHost(hostID)
		}
	}
}

func (m stateMachine) announceVersion(position consensus.Position) {
	history := m.state.HashChain()
	m.tracker.SetHistory(history)
	m.witness = m.witnesses.encodeClaim(witnessClaim{position, history.Version(), history.GetLastHash()})
	close(m.versionChanged)
	m.versionChanged = make(chan struct{})
}

// compileChange requires that change produced the state's current version.
func (m stateMachine) compileChange(change *intent.Change) reconciler.Change {
	compiled := reconciler.Change{Version: change.Version}
	for _, segment := range m.compiler.Compile(change) {
		m.costs.addSegment(m.compiler, &segment)
		joined, left := segment.JoinedHostIDs, segment.LeftHostIDs
		if len(left) > 0 {
			compiled.AddUpdate(segment.Previous.EncodeRemoval(), slices.Values(left), len(left))
		}
		if len(joined) > 0 {
			compiled.AddUpdate(segment.Current.EncodeAddition(), slices.Values(joined), len(joined))
		}
		if !segment.Affected {
			continue
		}
		compiled.AddUpdate(segment.Update, func(yield func(uint64) bool) {
			for hostID := range m.state.SpanHosts(segment.NetworkID) {
				if _, hasJoined := slices.BinarySearch(joined, hostID); !hasJoined && !yield(hostID) {
					return
				}
			}
		}, m.state.GetSpanSize(segment.NetworkID))
	}
	return compiled
}
