package replica

import (
	"sync"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/reconciler"
)

// publicationSize is the number of changes from which publishing them is worth the wake-up of another goroutine.
const publicationSize = 32

// A publisher passes the changes of one call of Apply to the reconciler, in order, while the next ones are applied.
// Replica.mutex is held from addChange to the end of flushChanges, so no reader sees a version that is not published.
type publisher struct {
	machine  stateMachine
	changes  []reconciler.Change
	position consensus.Position // Of the last change.
	active   sync.WaitGroup
}

// addChange requires that change produced the state's current version.
func (p *publisher) addChange(change reconciler.Change, position consensus.Position) {
	p.changes = append(p.changes, change)
	p.position = position
	if len(p.changes) == publicationSize {
		p.machine.machines.observeState()
		p.active.Go(p.preparePublication())
	}
}

// flushChanges returns when all changes are published.
func (p *publisher) flushChanges() {
	if len(p.changes) > 0 {
		p.preparePublication()()
	}
	p.active.Wait()
}

func (p *publisher) preparePublication() (publish func()) {
	p.active.Wait()
	p.machine.announceVersion(p.position)
	changes, witness := p.changes, p.machine.witness
	p.changes = nil
	return func() { p.machine.reconciler.Publish(changes, witness) }
}
