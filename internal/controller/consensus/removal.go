package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
)

// countUnusableVoters returns how many of voters the best connected of them could not count on as their leader.
// Only the leader knows whose disks work, so the count is a lower bound unless isStorageChecked.
func (e *engine) countUnusableVoters(ctx context.Context, voters []Member) (count int, isStorageChecked bool) {
	var leader Member
	e.update(func() { leader = e.routes[e.leaderID] })
	responders := voters
	if leader.Name != "" && !slices.ContainsFunc(voters, func(voter Member) bool { return voter.Name == leader.Name }) {
		responders = append(slices.Clip(voters), leader)
	}
	var mutex sync.Mutex
	reports := map[string][]string{} // By the name of each responder that answered.
	listUnreachable(ctx, responders, func(ctx context.Context, responder Member) error {
		timeout := logStateTimeout + time.Second // Each responder makes calls of its own.
		if responder.Name == leader.Name {
			timeout = 2 * logStateTimeout // Its report is required, and it extends those calls by latencies that only it has measured.
		}
		ctx, cancel := e.node.WithCommitTimeout(ctx, timeout, 1)
		defer cancel()
		report, err := e.exchangeAndProbe(ctx, responder, voters)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			reports[responder.Name] = report.UnusableNames
			isStorageChecked = isStorageChecked || (responder.Name == leader.Name && !report.IsStorageUnchecked)
		}
		return err
	})
	usable := slices.DeleteFunc(slices.Clone(voters), func(voter Member) bool {
		report, hasAnswered := reports[voter.Name]
		return !hasAnswered || slices.Contains(report, voter.Name) || slices.Contains(reports[leader.Name], voter.Name)
	})
	bestCount := 0
	for _, candidate := range usable {
		// Each direction has connections of its own, which its sender dials.
		isUnusable := func(voter Member) bool {
			return slices.Contains(reports[candidate.Name], voter.Name) || slices.Contains(reports[voter.Name], candidate.Name)
		}
		bestCount = max(bestCount, len(slices.DeleteFunc(slices.Clone(usable), isUnusable)))
	}
	return len(voters) - bestCount, isStorageChecked
}

// startStorageCheck makes a leader append an empty entry, because heartbeats wait for no disk. It returns the last index that
// each member had stored before, by Raft id. Any later one shows that its disk works, also if it is too slow for this entry.
func (e *engine) startStorageCheck(members []Member) (storedIndexes map[uint64]uint64) {
	storedIndexes = map[uint64]uint64{}
	if e.role == raft.StateLeader {
		for _, member := range members {
			storedIndexes[member.ID] = e.getProgress(member.ID).Match
		}
		_ = e.raft.Propose(nil) // If Raft drops it, only other entries can show progress.
	}
	return storedIndexes
}

// listUnusableNames returns the members that this replica cannot call, or whose large packets it does not receive.
// A leader adds those that do not store its entries. isStorageUnchecked means that the replica was not the leader throughout.
func (e *engine) listUnusableNames(ctx context.Context, members []Member) (names []string, isStorageUnchecked bool) {
	if len(members) == 0 {
		return nil, false
	}
	ctx, cancel := e.node.WithCommitTimeout(ctx, logStateTimeout, 1)
	defer cancel()
	var storedIndexes map[uint64]uint64
	var term uint64
	e.update(func() { storedIndexes, term = e.startStorageCheck(members), e.state.Term })
	for _, member := range listUnreachable(ctx, members, func(ctx context.Context, member Member) (err error) {
		if member.ID != e.id {
			err = e.exchangeLogState(ctx, member)
		} else if snapshotErr := e.node.snapshotErr.Load(); snapshotErr != nil {
			err = *snapshotErr
		}
		for isUsable := false; err == nil && !isUsable; {
			e.update(func() {
				isUsable = e.role != raft.StateLeader || (e.isReplicating(member.ID) && e.getProgress(member.ID).Match > storedIndexes[member.ID])
				isUsable = isUsable && (member.ID == e.id || e.receivesLargePackets(member.Name))
			})
			if !isUsable {
				err = sleep(ctx, pollInterval)
			}
		}
		return err
	}) {
		names = append(names, member.Name)
	}
	isStorageUnchecked = true
	e.update(func() {
		isStorageUnchecked = len(storedIndexes) == 0 || e.role != raft.StateLeader || e.state.Term != term
	})
	return names, isStorageUnchecked
}

// waitUntilMembershipStored returns when a majority of the voters of members has stored the commit of that membership.
// After a crash before that, they could need the vote of a removed replica, which the operator may have erased.
func (e *engine) waitUntilMembershipStored(ctx context.Context, members Membership) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := members.ListVoters()
	var storedCount atomic.Int64
	isStored := func() bool { return 2*int(storedCount.Load()) > len(voters) }
	listUnreachable(ctx, voters, func(ctx context.Context, voter Member) (err error) {
		// A counted voter is still polled, because a later change may remove the voters that have not answered.
		for isCounted := false; err == nil; err = sleep(ctx, tickInterval) {
			remote, callErr := e.node.fetchLogState(ctx, voter.PeerAddress)
			if callErr != nil || remote.IsIdle || remote.ClusterID != e.clusterID ||
				remote.Committed.Index < members.Index+remote.UnstoredCommitCount {
				continue
			}
			if !isCounted {
				isCounted = true
				storedCount.Add(1)
			}
			// The majority that stored a later change has stored the commit of this one with it.
			if remote.Membership.Index > members.Index {
				storedCount.Add(int64(len(voters)))
			}
			if isStored() {
				cancel()
			}
		}
		return err
	})
	if !isStored() {
		return fmt.Errorf("%w: no majority of the remaining voters has confirmed the removal: %w", ErrUnknownOutcome, ctx.Err())
	}
	return nil
}
