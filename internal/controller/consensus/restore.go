package consensus

import (
	"fmt"
	"io"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

// A snapshotLoad decodes a snapshot at the first call of getResult.
type snapshotLoad struct {
	snapshot  *raftstore.Snapshot
	getResult func() (loadedState, error)
}

// A loadedState is a decoded snapshot with its increments.
type loadedState struct {
	install       func()
	index         uint64
	incrementSize int64
}

func getEndPosition(snapshot *raftstore.Snapshot, increments []raftstore.Increment) Position {
	if len(increments) == 0 {
		return Position{snapshot.Epoch, snapshot.Term, snapshot.Index}
	}
	last := increments[len(increments)-1]
	return Position{snapshot.Epoch, last.Term, last.Index}
}

func (n *Node) newSnapshotLoad(snapshot *raftstore.Snapshot, increments []raftstore.Increment) snapshotLoad {
	return snapshotLoad{snapshot, sync.OnceValues(func() (loadedState, error) {
		if snapshot.State.Size() == 0 {
			return loadedState{install: func() {}, index: snapshot.Index}, nil
		}
		loaded, err := n.loadState(snapshot, increments)
		if err != nil && len(increments) > 0 {
			n.config.Logger.Warn("cannot load the snapshot with its increments, replaying the log instead", "error", err)
			return n.loadState(snapshot, nil)
		}
		return loaded, err
	})}
}

func (n *Node) loadState(snapshot *raftstore.Snapshot, increments []raftstore.Increment) (loaded loadedState, err error) {
	startTime, position := time.Now(), getEndPosition(snapshot, increments)
	changes := make([][]byte, len(increments))
	for index, increment := range increments {
		changes[index] = increment.Changes
		loaded.incrementSize += int64(len(increment.Changes))
	}
	loaded.index = position.Index
	loaded.install, err = n.config.StateMachine.LoadSnapshot(position, io.NewSectionReader(snapshot.State, 0, snapshot.State.Size()), changes...)
	if err == nil {
		n.config.Logger.Info("snapshot loaded", "index", position.Index, "increments", len(increments), "duration", time.Since(startTime))
	}
	return loaded, err
}

// openStore decodes the snapshot while the log is read, if the state machine has no state yet. Only an engine installs
// the result, so every check of the store precedes that.
func (n *Node) openStore() (store *raftstore.Store, contents raftstore.Contents, load snapshotLoad, err error) {
	if err := n.config.DiskHook(DiskRead); err != nil {
		return nil, contents, load, err
	}
	loadedIncrementCount := 0
	store, contents, err = raftstore.Open(n.directory, func(snapshot *raftstore.Snapshot, increments []raftstore.Increment) {
		if n.stateIndex == 0 { // No engine runs, so nothing writes it.
			load, loadedIncrementCount = n.newSnapshotLoad(snapshot, increments), len(increments)
			getResult := load.getResult
			go func() { _, _ = getResult() }()
		}
	})
	if err == nil && loadedIncrementCount > len(contents.Increments) { // The log does not confirm the last ones.
		load = n.newSnapshotLoad(contents.Snapshot, contents.Increments)
	}
	return store, contents, load, err
}

func (e *engine) restoreSnapshot(snapshot *raftstore.Snapshot) error {
	defer snapshot.Close()
	a, n := &e.applier, e.node
	a.position, a.members = Position{e.epoch, snapshot.Term, snapshot.Index}, snapshot.Membership
	a.replaySize, a.isChainIntact = replaySize{}, false
	n.publishMembership(a.members)
	load := e.initialLoad
	e.initialLoad = snapshotLoad{}
	if load.snapshot != snapshot {
		load = n.newSnapshotLoad(snapshot, nil)
	}
	if n.stateClusterID != e.clusterID || n.stateIndex < snapshot.Index {
		loaded, err := load.getResult()
		if err != nil {
			return fmt.Errorf("restore snapshot at index %d: %w", snapshot.Index, err)
		}
		n.stateEpoch.CompareAndSwap(nil, new(e.epoch)) // CheckSupersession must fail before a superseded state is readable.
		loaded.install()
		n.stateClusterID, n.stateIndex = e.clusterID, loaded.index
		a.startChain(snapshot.Index, loaded.index, loaded.incrementSize)
		a.limitChain(snapshot.State.Size())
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
