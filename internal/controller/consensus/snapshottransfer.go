package consensus

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

const (
	// A fetch gets fetchGraceTicks to complete after its source has lost the leadership. Each cancellation doubles that.
	fetchGraceTicks = uint64(2 * time.Second / tickInterval)
	// These bound the log that a leader keeps in memory for a follower that fetches a snapshot.
	maxCatchUpEntryCount = 1 << 20
	maxCatchUpByteCount  = 8 * snapshotByteCount
	// maxQueuedChunkCount bounds the part of a snapshot that a follower has received and not yet stored.
	maxQueuedChunkCount = (1 << 30) / transport.MaxChunkSize
)

// A snapshotTransfer is a follower's side of catching up by a snapshot.
type snapshotTransfer struct {
	// isFetchingSnapshot is true during a fetch, and from Raft's acceptance of its result until that is durably installed.
	isFetchingSnapshot bool
	// fetchSource is the voter that the last fetch called, for a MsgSnap of fetchLeaderID. cancelFetch ends that call.
	fetchSource    Member
	fetchLeaderID  uint64
	hasFetchFailed bool
	cancelFetch    context.CancelFunc
	// sourceTick is when the last MsgSnap of fetchLeaderID arrived.
	sourceTick         uint64
	canceledFetchCount int
	// announcedIndex is that of the last MsgSnap. The snapshot is needed until the commit index reaches it.
	announcedIndex uint64
	// stagingErr is why the local disk could not store the needed snapshot.
	stagingErr error
	// fetchedSnapshot is staged and awaits the next MsgSnap, which may come from the leader of a later term.
	fetchedSnapshot *raftstore.Snapshot
	// offeredSnapshot is set while Raft decides whether to accept it.
	offeredSnapshot *raftstore.Snapshot
}

// serveSnapshot streams the current state, which includes the caller's latest membership change.
func (n *Node) serveSnapshot(_ context.Context, from string, _ []byte, response io.Writer) error {
	e, err := n.getEngine()
	if err != nil {
		return err
	}
	if caller, _ := n.GetMembership().FindByName(from); caller.Relay {
		if n.isServingRelay.Swap(true) { // Each transfer takes processors and memory that the commits need.
			return errors.New("replica is sending its snapshot to another relay")
		}
		defer n.isServingRelay.Store(false)
	}
	n.applyMutex.Lock()
	if e.isReplaying() {
		n.applyMutex.Unlock()
		return errors.New("replica is replaying its log")
	}
	encode, index := e.captureSnapshot(), e.applier.position.Index
	caller, _ := e.applier.members.FindByName(from)
	n.applyMutex.Unlock()
	isDisputed := false
	if n.config.OnSnapshotRequest != nil {
		if isDisputed, err = n.config.OnSnapshotRequest(from); err != nil {
			return err
		}
	}
	if isDisputed {
		// From the stored snapshot, the caller computes the disputed results itself.
		stored, err := raftstore.OpenStoredSnapshot(n.directory)
		if err != nil {
			return err
		}
		defer stored.Close()
		if _, isListed := stored.Membership.FindByID(caller.ID); isListed {
			encode, index = stored.Encode, stored.Index
		}
	}
	recordProgress := func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		follower := e.getFollower(caller.ID)
		follower.snapshotIndex, follower.snapshotTime = index, time.Now()
	}
	return writeCompressed(progressWriter{response, recordProgress}, encode)
}

// A progressWriter calls onProgress after each part of at most transport.MaxChunkSize bytes.
type progressWriter struct {
	destination io.Writer
	onProgress  func()
}

func (w progressWriter) Write(data []byte) (writtenCount int, _ error) {
	for writtenCount < len(data) {
		count, err := w.destination.Write(data[writtenCount:min(len(data), writtenCount+transport.MaxChunkSize)])
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
		w.onProgress()
	}
	return writtenCount, nil
}

// getCatchUpIndex returns the lowest index from which an active follower will continue after its snapshot. Compacting
// beyond it during a long transfer would make the follower need one snapshot after another. No log is kept for a relay.
func (e *engine) getCatchUpIndex() uint64 {
	index := uint64(math.MaxUint64)
	for id, follower := range e.followers {
		matchIndex := e.getProgress(id).Match
		if matchIndex >= e.previousSnapshotIndex && matchIndex >= follower.snapshotIndex {
			follower.snapshotIndex = 0 // It has caught up.
		}
		if follower.snapshotIndex != 0 && e.isActive(id) && !e.routes[id].Relay {
			index = min(index, max(follower.snapshotIndex, matchIndex))
		}
	}
	return index
}

// fetchSnapshot stages the snapshot of the replica at address. callCtx, which derives from ctx, ends only its reception.
func (n *Node) fetchSnapshot(ctx, callCtx context.Context, address string) (*raftstore.Snapshot, error) {
	// The timer runs only during disk operations, because a slow source says nothing about the disk.
	hangTimer := time.AfterFunc(writeTimeout, n.reportStagingTimeout)
	defer hangTimer.Stop()
	snapshot, err := raftstore.StageSnapshot(n.directory, func(file io.Writer) error {
		hangTimer.Stop()
		defer hangTimer.Reset(writeTimeout)
		return copySnapshot(ctx, callCtx, n.config.Transport, address, timedWriter{file, hangTimer, n.config.DiskHook})
	})
	if err == nil {
		n.snapshotErr.Store(nil)
	}
	return snapshot, err
}

// reportStagingTimeout sets RoleStorageFailed until a fetch succeeds or is no longer needed.
func (n *Node) reportStagingTimeout() {
	if e := n.engine.Load(); e == nil || !e.update(func() { e.stagingErr = errDiskTimeout }) {
		n.setIdleStatus(RoleStorageFailed, errDiskTimeout)
	}
}

// A timedWriter lets timer expire if one write takes longer than writeTimeout.
type timedWriter struct {
	destination io.Writer
	timer       *time.Timer
	diskHook    func(DiskOperation) error
}

func (w timedWriter) Write(data []byte) (int, error) {
	w.timer.Reset(writeTimeout)
	defer w.timer.Stop()
	if err := w.diskHook(DiskStage); err != nil {
		return 0, err
	}
	return w.destination.Write(data)
}

// copySnapshot queues the response in memory. The source sees progress only as its socket drains, and one socket buffer
// of compressed data can take a slow file any number of syncs.
func copySnapshot(ctx, callCtx context.Context, peers *transport.Transport, address string, file io.Writer) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	callCtx, cancel := context.WithCancel(callCtx)
	defer cancel()
	reader, writer := io.Pipe()
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
	queue := make(chunkQueue, maxQueuedChunkCount)
	workers.Go(func() {
		defer close(queue)
		request := transport.Request{Address: address, Kind: transport.KindSnapshot, Body: []byte(compressionRequest)}
		if err := peers.CallTransfer(callCtx, request, queue); err != nil {
			writer.CloseWithError(err)
		}
	})
	workers.Go(func() {
		defer writer.Close()
		for chunk := range queue {
			_, _ = writer.Write(chunk) // A closed pipe discards the rest, so the call never blocks on a full queue.
		}
	})
	return copyDecompressed(file, reader)
}

// A chunkQueue is a writer that sends a copy of each write.
type chunkQueue chan []byte

func (q chunkQueue) Write(data []byte) (int, error) {
	q <- bytes.Clone(data)
	return len(data), nil
}

// handleSnapshotMessage answers a MsgSnap, which carries no data. The leader repeats it after each heartbeat.
func (e *engine) handleSnapshotMessage(message *raftpb.Message) {
	if message.GetTerm() < e.state.Term {
		return
	}
	e.announcedIndex = message.GetSnapshot().GetMetadata().GetIndex()
	switch {
	case e.fetchedSnapshot != nil:
		e.offerSnapshot(message)
	case !e.isFetchingSnapshot:
		e.fetchLeaderID = message.GetFrom()
		e.startSnapshotFetch(e.selectSnapshotSource(e.routes[e.fetchLeaderID]))
	case message.GetFrom() == e.fetchLeaderID:
		e.sourceTick = e.tickCount
	case e.tickCount > e.sourceTick+fetchGraceTicks<<e.canceledFetchCount:
		e.cancelFetch() // The former leader may never finish.
	}
}

func (e *engine) startSnapshotFetch(source Member) {
	ctx, cancel := context.WithCancel(e.ctx)
	e.isFetchingSnapshot, e.fetchSource, e.cancelFetch, e.sourceTick = true, source, cancel, e.tickCount
	e.workers.Go(func() {
		defer cancel()
		snapshot, err := e.node.fetchSnapshot(e.ctx, ctx, source.PeerAddress)
		e.recordFetchResult(snapshot, err)
		if err != nil {
			e.logger.Warn("cannot fetch a snapshot", "peer", source.Name, "error", err)
			_ = sleep(ctx, storageRetryInterval)
			e.update(func() { e.isFetchingSnapshot = false })
		}
	})
}

// recordFetchResult also takes snapshot if the engine has stopped, which then discards it.
func (e *engine) recordFetchResult(snapshot *raftstore.Snapshot, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hasFetchFailed = err != nil || snapshot.Index < e.announcedIndex
	switch {
	case err == nil:
		e.fetchedSnapshot, e.isFetchingSnapshot, e.stagingErr, e.canceledFetchCount = snapshot, false, nil, 0
	case errors.Is(err, raftstore.ErrStorage):
		e.stagingErr = err
	case errors.Is(err, context.Canceled):
		e.canceledFetchCount++
	}
}

// offerSnapshot steps message with the fetched snapshot, which may differ from the one announced. A snapshot holds only
// committed state, so any leader of its term or a later one can stand for it.
func (e *engine) offerSnapshot(message *raftpb.Message) {
	snapshot := e.fetchedSnapshot
	if snapshot.ClusterID == e.clusterID && snapshot.Term <= message.GetTerm() && e.checkedPeers[e.fetchSource.Name] {
		message.Snapshot, e.offeredSnapshot = toRaftSnapshot(snapshot.Header), snapshot
		e.stepRaft(message)
		e.dispatchOutput()
		if e.offeredSnapshot == nil {
			e.logger.Info("received a snapshot from the leader", "index", snapshot.Index)
			e.fetchedSnapshot, e.isFetchingSnapshot = nil, true
		}
		e.offeredSnapshot = nil
	}
	e.discardFetchedSnapshot()
}

// tickSnapshotTransfer ends a transfer that another leader's log has made unnecessary.
func (e *engine) tickSnapshotTransfer() {
	if e.state.Commit >= e.announcedIndex {
		e.stagingErr = nil
		e.discardFetchedSnapshot()
	}
}

// discardFetchedSnapshot deletes the file in the background, because the caller holds the mutex.
func (e *engine) discardFetchedSnapshot() {
	if snapshot := e.fetchedSnapshot; snapshot != nil {
		e.logger.Info("discarding a fetched snapshot", "index", snapshot.Index)
		e.fetchedSnapshot = nil
		e.workers.Go(snapshot.Discard)
	}
}
