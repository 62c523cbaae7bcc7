package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

const (
	// repairInterval separates attempts to repair, and precedes the first unless all other voters run. It outlasts their
	// restart, so that they can contradict a damaged disk.
	repairInterval = 4 * time.Second
	// A state that is corrupt again within repeatedDamageInterval of its repair does not postpone the join.
	repeatedDamageInterval = time.Minute
)

// A repairSchedule orders the attempts to repair one unusable state and to join. The repair comes first, because a join
// retires the replica's vote, and the loss of another voter before the promotion would then require a restore.
type repairSchedule struct {
	node      *Node
	isCorrupt bool
	// postponesJoin is set if the state with id and header looks repairable.
	postponesJoin bool
	id            uint64
	header        raftstore.Header
	nextTime      time.Time
	hasFailed     bool
	// failedSources are the addresses of the peers that ran before the last failed repair.
	failedSources []string
	// storageErr is set if the disk refused the last repair. It would refuse the state of a join too, but after the retirement.
	storageErr error
}

func (n *Node) newRepairSchedule(cause error) *repairSchedule {
	s := &repairSchedule{node: n, nextTime: time.Now().Add(repairInterval)}
	s.isCorrupt = errors.Is(cause, raftstore.ErrCorrupt) && !errors.Is(cause, errLogEndsEarly)
	if s.isCorrupt && time.Since(n.lastRepairTime) > repeatedDamageInterval {
		contents, err := raftstore.ReadPartialContents(n.directory)
		s.postponesJoin, s.id, s.header = err == nil && contents.IsRepairable, contents.ID, contents.Header
	}
	return s
}

// attemptRepair repairs the state if that is due. Otherwise it returns those of addresses through which the replica may join.
func (s *repairSchedule) attemptRepair(ctx context.Context, addresses []string) (joinAddresses []string, isRepaired bool) {
	var peers map[string]peerLogState
	if s.postponesJoin {
		peers = s.node.fetchRunningPeers(ctx, addresses)
		s.postponesJoin = !slices.ContainsFunc(slices.Collect(maps.Values(peers)), s.isStateRetired)
	}
	if s.isCorrupt && (time.Now().After(s.nextTime) || (s.postponesJoin && s.isDueEarly(peers))) {
		err := s.node.repairState(ctx)
		if err == nil {
			s.node.lastRepairTime = time.Now()
			return nil, true
		}
		s.node.config.Logger.Warn("cannot repair the stored state", "error", err)
		s.nextTime, s.hasFailed, s.failedSources = time.Now().Add(repairInterval), true, slices.Sorted(maps.Keys(peers))
		if s.storageErr = nil; errors.Is(err, raftstore.ErrStorage) {
			s.storageErr, s.nextTime = err, time.Now().Add(storageRetryInterval)
		}
	}
	return slices.DeleteFunc(addresses, func(address string) bool {
		return s.postponesJoin && (s.storageErr != nil || !slices.Contains(s.failedSources, address))
	}), false
}

// isStateRetired reports whether remote shows that a repaired state could never vote.
func (s *repairSchedule) isStateRetired(remote peerLogState) bool {
	if remote.ClusterID == s.header.ClusterID {
		// A replacement at another address has this id until it first runs. The join is then rejected without a retirement.
		member, isListed := remote.Membership.FindByID(s.id)
		return remote.Membership.IsRetired(s.id) || (isListed && member.PeerAddress != s.node.config.Transport.Address())
	}
	return remote.Committed.Epoch > s.header.Epoch
}

// isDueEarly reports whether peers include all other voters or, after a failure, a new source.
func (s *repairSchedule) isDueEarly(peers map[string]peerLogState) bool {
	isAbsent := func(voter Member) bool {
		return voter.ID != s.id && peers[voter.PeerAddress].ClusterID != s.header.ClusterID
	}
	var latest Membership
	for address, remote := range peers {
		if s.hasFailed && !slices.Contains(s.failedSources, address) {
			return true
		}
		if remote.ClusterID == s.header.ClusterID && remote.Membership.Index > latest.Index {
			latest = remote.Membership
		}
	}
	_, isListed := latest.FindByID(s.id)
	return !s.hasFailed && isListed && !slices.ContainsFunc(latest.ListVoters(), isAbsent)
}

// fetchRunningPeers returns the log state of the replicas at addresses that run an engine, by address.
func (n *Node) fetchRunningPeers(ctx context.Context, addresses []string) map[string]peerLogState {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	peers := map[string]peerLogState{}
	for _, address := range addresses {
		calls.Go(func() {
			if remote, err := n.fetchLogState(ctx, address); err == nil && !remote.IsIdle {
				mutex.Lock()
				defer mutex.Unlock()
				peers[address] = remote
			}
		})
	}
	calls.Wait()
	return peers
}

// repairState replaces the damaged part of the stored state with a snapshot that covers it: the stored one, or a
// peer's. It needs no quorum, because the replica keeps its Raft id and everything that it has acknowledged.
func (n *Node) repairState(ctx context.Context) error {
	contents, err := raftstore.ReadPartialContents(n.directory)
	if err != nil {
		return err
	}
	if !contents.IsRepairable {
		return errors.New("the damage may include the last entries of the log")
	}
	repairWith := func(snapshot *raftstore.Snapshot, err error) error {
		if err == nil {
			err = raftstore.Repair(n.directory, contents, snapshot)
		}
		if err == nil {
			n.config.Logger.Warn("repaired the stored state", "raft_id", contents.ID, "snapshot_index", snapshot.Index)
		}
		return err
	}
	requiredIndex := contents.GetRequiredIndex()
	if contents.IsSnapshotIntact && contents.Header.Index >= requiredIndex {
		return repairWith(raftstore.StageStoredSnapshot(n.directory))
	}
	err = fmt.Errorf("no reachable replica has committed log index %d", requiredIndex)
	for _, address := range n.listPeerAddresses() {
		remote, callErr := n.fetchLogState(ctx, address)
		if callErr != nil || remote.IsIdle || remote.ClusterID != contents.Header.ClusterID || remote.Committed.Index < requiredIndex {
			continue
		}
		if err = repairWith(n.fetchSnapshot(ctx, ctx, address)); err == nil || errors.Is(err, raftstore.ErrStorage) {
			break
		}
	}
	return err
}
