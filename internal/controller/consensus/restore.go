package consensus

import (
	"bufio"
	"fmt"
	"time"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

func (e *engine) restoreSnapshot(snapshot *raftstore.Snapshot) error {
	defer snapshot.Close()
	a, n := &e.applier, e.node
	a.position, a.members = Position{e.epoch, snapshot.Term, snapshot.Index}, snapshot.Membership
	a.replaySize = replaySize{}
	n.publishMembership(a.members)
	if n.stateClusterID != e.clusterID || n.stateIndex < snapshot.Index {
		if snapshot.State.Size() > 0 {
			startTime := time.Now()
			if err := n.config.StateMachine.Restore(a.position, bufio.NewReaderSize(snapshot.State, 1<<20)); err != nil {
				return fmt.Errorf("restore snapshot at index %d: %w", snapshot.Index, err)
			}
			e.logger.Info("snapshot loaded", "index", snapshot.Index, "duration", time.Since(startTime))
		}
		n.stateClusterID, n.stateIndex = e.clusterID, snapshot.Index
	}
	e.update(func() {
		for _, p := range e.proposals {
			if p.term != 0 && p.term <= snapshot.Term {
				e.failProposal(p, fmt.Errorf("a snapshot replaced the log up to index %d", snapshot.Index))
			}
		}
	})
	e.flushCommands()
	return nil
}
