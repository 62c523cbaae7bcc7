package replica

import (
	"sync"

	"norvale.example/fabric/internal/controller/reconciler"
)

// minBackgroundChangeCount is the number of changes whose publication takes longer than waking another thread.
const minBackgroundChangeCount = 8

// A publisher passes changes to the reconciler in version order, while the applier continues with the next ones.
// Its callers hold Replica.mutex.
type publisher struct {
	reconciler *reconciler.Reconciler
	inProgress sync.WaitGroup // At most one publication.
}

// publishChanges needs Replica.mutex exclusively. awaitsOtherHosts is that of any intent.Change behind changes.
func (p *publisher) publishChanges(changes []reconciler.Change, witness []byte, awaitsOtherHosts bool) {
	publish := func() {
		p.reconciler.Publish(changes, witness)
		if awaitsOtherHosts {
			p.reconciler.RequestDeltas()
		}
	}
	p.waitUntilPublished()
	if len(changes) < minBackgroundChangeCount {
		publish()
	} else {
		p.inProgress.Go(publish)
	}
}

func (p *publisher) waitUntilPublished() { p.inProgress.Wait() }

// publishedSource gives the reconciler a target only after all changes up to it, which a new session would otherwise receive again.
type publishedSource struct{ targetSource }

func (s publishedSource) ReadTarget(hostID uint64, read func(reconciler.Target) error) error {
	return s.targetSource.ReadTarget(hostID, func(target reconciler.Target) error {
		s.publisher.waitUntilPublished()
		return read(target)
	})
}
