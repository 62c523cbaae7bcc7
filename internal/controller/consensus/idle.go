package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

// A replica is idle while it runs no engine. It still tells its peers which commits it has seen.

// slowOpenDuration is how long opening the store may take before the log state is read separately, without any sync.
const slowOpenDuration = time.Second

func (n *Node) serveLogState(ctx context.Context, from string, remote peerLogState) (response peerLogState, _ error) {
	n.commitProofs.addPosition(Position{Epoch: remote.Committed.Epoch})
	defer func() {
		response.MinimumEpoch = n.commitProofs.getLatest().Epoch
		response.ForwardedProof, response.IsCollectingProofs = n.getForwardedProof(), n.isCollectingProofs()
	}()
	e, err := n.getEngine()
	if err == nil {
		return e.serveLogState(ctx, from, remote)
	}
	last := n.lastEngine.Load()
	if last == nil {
		return peerLogState{IsIdle: true, IsReadingDisk: n.idleStatus.Load().Role == RoleVerifying}, nil
	}
	response = last.getLogState()
	last.mutex.Lock()
	defer last.mutex.Unlock()
	response.IsIdle, response.IsCallerDiverged = true, remote.ClusterID == last.clusterID && last.hasOtherCommits(remote)
	return response, nil
}

// checkIdleLogState is checkLogState for a peer without an engine. Its disk may be a copy or damaged, so it can
// contradict this replica's disk but not confirm it.
func (e *engine) checkIdleLogState(name string, remote peerLogState) {
	e.recordPeerLog(name, peerLogState{IsIdle: true, IsReadingDisk: remote.IsReadingDisk, IsCollectingProofs: remote.IsCollectingProofs})
	if remote.ClusterID == 0 && e.isRelay(name) { // It has no state, but its switches have.
		e.addForwardedProof(remote)
	}
	if remote.ClusterID == e.clusterID {
		remote.Committed.Epoch = e.epoch // A cluster id has one epoch, which a peer with a damaged snapshot may not know.
	}
	if remote.Committed.Epoch > e.epoch {
		e.stopSuperseded(remote.Committed.Epoch)
	} else if remote.ClusterID == e.clusterID && e.compareHistories(name, remote) {
		e.learnMembershipCommit(remote)
	}
}

// watchOpening covers the time in which the store is opened. The returned function ends it, and ensures that
// the replica has all of its log state that can be read if hasFailed.
func (n *Node) watchOpening() (finish func(hasFailed bool)) {
	loadLogState := sync.OnceFunc(n.loadStoredLogState)
	slowTimer := time.AfterFunc(slowOpenDuration, loadLogState)
	hangTimer := time.AfterFunc(writeTimeout, func() { n.setIdleStatus(RoleStorageFailed, errDiskTimeout) })
	return func(hasFailed bool) {
		defer hangTimer.Stop()
		if !slowTimer.Stop() || hasFailed {
			loadLogState()
		}
	}
}

// loadStoredLogState sets lastEngine from the readable part of the stored state, unless it is set.
func (n *Node) loadStoredLogState() {
	if n.lastEngine.Load() != nil || n.config.DiskHook(DiskRead) != nil {
		return
	}
	contents, err := raftstore.ReadPartialContents(n.directory)
	if err != nil {
		return // The error of raftstore.Open reports the cause.
	}
	e := &engine{log: memoryLog{raft.NewMemoryStorage()}, clusterID: contents.Header.ClusterID, epoch: contents.Header.Epoch}
	e.state = contents.State
	var start raftstore.Header
	if contents.IsSnapshotIntact {
		start, e.members = contents.Header, contents.Header.Membership
	}
	entries := slices.DeleteFunc(contents.Entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= start.Index || entry.GetIndex() > contents.Commit
	})
	if len(entries) > 0 && entries[0].GetIndex() > start.Index+1 {
		start = raftstore.Header{Index: entries[0].GetIndex() - 1}
	}
	// The log is empty and the entries follow start, so neither call can fail.
	_, _ = e.log.ApplySnapshot(toRaftSnapshot(start)), e.log.Append(entries)
	e.id, e.state.Commit = contents.ID, e.log.getLastIndex()
	n.lastEngine.Store(e)
}

// waitForStorageRetry returns after storageRetryInterval, or after its slowest call. Meanwhile it asks the peers whether the
// replica was removed or superseded, which it would otherwise learn only once its disk works.
func (n *Node) waitForStorageRetry(ctx context.Context) error {
	retryTime := time.Now().Add(storageRetryInterval)
	var isRemoved atomic.Bool
	var calls sync.WaitGroup
	if last, peers := n.lastEngine.Load(), n.config.Transport; last != nil {
		for _, address := range n.listPeerAddresses() {
			calls.Go(func() {
				ctx, cancel := peers.WithAddressTimeout(ctx, address, storageRetryInterval)
				defer cancel()
				remote, err := n.fetchLogState(ctx, address)
				if err != nil {
					return
				}
				n.commitProofs.addPosition(Position{Epoch: remote.Committed.Epoch})
				self, _ := remote.Membership.FindByName(peers.Name())
				if !remote.IsIdle && remote.ClusterID == last.clusterID && remote.Membership.IsRetired(last.id) &&
					self.PeerAddress != peers.Address() {
					isRemoved.Store(true)
				}
			})
		}
	}
	calls.Wait()
	_, _ = n.synchronizeMinimumEpoch(0) // The status already reports the disk, and the next retry repeats a failed write.
	if isRemoved.Load() {
		return fatalError{fmt.Errorf("%w: it was removed or replaced while its disk had failed", ErrRemoved)}
	}
	_ = sleep(ctx, time.Until(retryTime))
	return nil
}
