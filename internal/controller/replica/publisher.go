package replica

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/controller/updatelog"
)

const (
	// minBackgroundChangeCount is the number of changes whose publication takes longer than waking another thread.
	minBackgroundChangeCount = 8
	// maxDeferredCost is the applier's time for an operator's transaction that may be charged after its result is returned.
	maxDeferredCost = time.Millisecond
)

// A publisher is the second stage of the applier. It does the work that needs no state: it updates the segments, charges the
// payers and passes the changes to the reconciler, in version order. Its callers hold Replica.mutex.
//
// It runs as the compiler's background task. So a reader of the segments, such as a new session of the reconciler, waits until all
// versions of the state are published.
type publisher struct{ replica *Replica }

func (p publisher) waitUntilPublished() { p.replica.compiler.WaitForBackgroundTask() }

// A publication holds the transactions of one call of stateMachine.Apply.
type publication struct {
	compiler   *compiler.Compiler
	costs      *costMeter
	reconciler *reconciler.Reconciler

	uncompiled       []appliedTransaction
	compiled         []updatelog.Change
	awaitsOtherHosts bool
	// hasUrgentCharge means that admission must know a cost in uncompiled before its sender's next request.
	hasUrgentCharge bool
}

type appliedTransaction struct {
	version  uint64 // 0 if it changed nothing.
	segments []compiler.SegmentChange
	charge   commandCharge
}

func (p publisher) newPublication(transactionCount int) *publication {
	r := p.replica
	return &publication{
		compiler: r.compiler, costs: &r.costs, reconciler: r.reconciler, uncompiled: make([]appliedTransaction, 0, transactionCount),
	}
}

// addTransaction requires that change is nil, or produced the state's current version.
func (p *publication) addTransaction(change *intent.Change, charge commandCharge) {
	transaction := appliedTransaction{charge: charge}
	if change != nil {
		if change.Compiled != nil {
			p.compileOnApplier()
		}
		transaction.version, transaction.segments = change.Version, p.compiler.ReadChange(change)
		p.awaitsOtherHosts = p.awaitsOtherHosts || change.AwaitsOtherHosts
	}
	p.uncompiled = append(p.uncompiled, transaction)
	p.hasUrgentCharge = p.hasUrgentCharge || !charge.account.Origin.IsOperator() || charge.applierCost > maxDeferredCost
}

// publishChanges must be the last call. commitProof is that of the state's version.
func (p *publication) publishChanges(commitProof []byte) {
	if p.hasUrgentCharge {
		p.compileOnApplier()
	}
	if len(p.compiled)+len(p.uncompiled) >= minBackgroundChangeCount {
		p.compiler.StartBackgroundTask(func() { p.compileAndSend(commitProof) })
		return
	}
	p.compiler.WaitForBackgroundTask()
	p.compileAndSend(commitProof)
}

func (p *publication) compileOnApplier() {
	p.compiler.WaitForBackgroundTask()
	p.compileTransactions()
}

func (p *publication) compileAndSend(commitProof []byte) {
	p.compileTransactions()
	if len(p.compiled) > 0 {
		p.reconciler.Publish(p.compiled, commitProof)
	}
	if p.awaitsOtherHosts {
		p.reconciler.RequestDeltas()
	}
}

func (p *publication) compileTransactions() {
	p.compiled = slices.Grow(p.compiled, len(p.uncompiled))
	for _, transaction := range p.uncompiled {
		p.compiler.UpdateSegments(transaction.segments)
		change := updatelog.Change{Version: transaction.version, Networks: make([]updatelog.NetworkChange, len(transaction.segments))}
		for index := range transaction.segments {
			change.Networks[index] = transaction.segments[index].NetworkChange
			transaction.charge.addSegment(&change.Networks[index])
		}
		change.IsPaced = p.costs.submitCharge(transaction.charge)
		if transaction.version != 0 {
			p.compiled = append(p.compiled, change)
		}
	}
	p.uncompiled = p.uncompiled[:0]
}
