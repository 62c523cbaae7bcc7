package consensus

import (
	"bufio"
	"fmt"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

// A snapshotLoad decodes a snapshot at the first call of getResult.
type snapshotLoad struct {
	snapshot  *raftstore.Snapshot
	getResult func() (install func(), err error)
}

func (n *Node) newSnapshotLoad(snapshot *raftstore.Snapshot) snapshotLoad {
	return snapshotLoad{snapshot, sync.OnceValues(func() (func(), error) {
		if snapshot.State.Size() == 0 {
			return func() {}, nil
		}
		startTime := time.Now()
		position := Position{snapshot.Epoch, snapshot.Term, snapshot.Index}
		install, err := n.config.StateMachine.LoadSnapshot(position, bufio.NewReaderSize(snapshot.State, 1<<20))
		if err == nil {
			n.config.Logger.Info("snapshot loaded", "index", snapshot.Index, "duration", time.Since(startTime))
		}
		return install, err
	})}
}

// openStore decodes the snapshot while the log is read, if the state machine has no state yet. Only an engine installs
// the result, so every check of the store precedes that.
func (n *Node) openStore() (store *raftstore.Store, contents raftstore.Contents, load snapshotLoad, err error) {
	if err := n.config.DiskHook(DiskRead); err != nil {
		return nil, contents, load, err
	}
	store, contents, err = raftstore.Open(n.directory, func(snapshot *raftstore.Snapshot) {
		if n.stateIndex == 0 { // No engine runs, so nothing writes it.
			load = n.newSnapshotLoad(snapshot)
			getResult := load.getResult
			go func() { _, _ = getResult() }()
		}
	})
	return store, contents, load, err
}

func (e *engine) restoreSnapshot(snapshot *raftstore.Snapshot) error {
	defer snapshot.Close()
	a, n := &e.applier, e.node
	a.position, a.members = Position{e.epoch, snapshot.Term, snapshot.Index}, snapshot.Membership
	a.replaySize = replaySize{}
	n.publishMembership(a.members)
	load := e.initialLoad
	e.initialLoad = snapshotLoad{}
	if load.snapshot != snapshot {
		load = n.newSnapshotLoad(snapshot)
	}
	if n.stateClusterID != e.clusterID || n.stateIndex < snapshot.Index {
		install, err := load.getResult()
		if err != nil {
			return fmt.Errorf("restore snapshot at index %d: %w", snapshot.Index, err)
		}
		n.stateEpoch.CompareAndSwap(nil, new(e.epoch)) // CheckSupersession must fail before a superseded state is readable.
		install()
		n.stateClusterID, n.stateIndex = e.clusterID, snapshot.Index
		n.stateEpoch.Store(new(e.epoch))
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
