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
func (e *engine) countUnusableVoters(ctx context.Context, voters []Member) int {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout+time.Second) // Each responder makes calls of its own.
	defer cancel()
	var leader Member
	e.update(func() { leader = e.routes[e.leaderID] })
	responders := voters
	if leader.Name != "" && !slices.ContainsFunc(voters, func(voter Member) bool { return voter.Name == leader.Name }) {
		responders = append(slices.Clip(voters), leader)
	}
	var mutex sync.Mutex
	reports := map[string][]string{} // By the name of each responder that answered.
	listUnreachable(ctx, responders, func(ctx context.Context, responder Member) error {
		unusableNames, err := e.exchangeAndProbe(ctx, responder, voters)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			reports[responder.Name] = unusableNames
		}
		return err
	})
	usable := slices.DeleteFunc(slices.Clone(voters), func(voter Member) bool {
		_, hasAnswered := reports[voter.Name]
		return !hasAnswered || slices.Contains(reports[leader.Name], voter.Name)
	})
	bestCount := 0
	for _, candidate := range usable {
		isUnusable := func(voter Member) bool { return slices.Contains(reports[candidate.Name], voter.Name) }
		bestCount = max(bestCount, len(slices.DeleteFunc(slices.Clone(usable), isUnusable)))
	}
	return len(voters) - bestCount
}

// listUnusableNames returns the members that this replica cannot call. A leader adds those that do not store its entries.
func (e *engine) listUnusableNames(ctx context.Context, members []Member) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	others := slices.DeleteFunc(members, func(member Member) bool { return member.ID == e.id })
	for _, member := range listUnreachable(ctx, others, func(ctx context.Context, member Member) error {
		err := e.exchangeEvidence(ctx, member)
		// After an election or a reconnection, replication resumes within a round trip.
		for isUsable := false; err == nil && !isUsable; {
			if e.update(func() { isUsable = e.role != raft.StateLeader || e.isReplicating(member.ID) }); !isUsable {
				err = sleep(ctx, pollInterval)
			}
		}
		return err
	}) {
		names = append(names, member.Name)
	}
	return names
}

// waitUntilMembershipStored returns when a majority of the latest voters has stored the commit of their membership.
// After a crash before that, they could need the vote of a removed replica, which the operator may have erased.
func (e *engine) waitUntilMembershipStored(ctx context.Context) error {
	e.mutex.Lock()
	members := e.latestMembers
	e.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := members.ListVoters()
	var storedCount atomic.Int64
	isStored := func() bool { return 2*int(storedCount.Load()) > len(voters) }
	listUnreachable(ctx, voters, func(ctx context.Context, voter Member) (err error) {
		for ; err == nil; err = sleep(ctx, tickInterval) {
			remote, callErr := e.node.fetchEvidence(ctx, voter.PeerAddress)
			if callErr != nil || remote.ClusterID != e.clusterID || remote.Committed.Index < members.Index+remote.UnstoredCommitCount {
				continue
			}
			// The majority that stored a later change has stored the commit of this one with it.
			if storedCount.Add(1); remote.Membership.Index > members.Index {
				storedCount.Add(int64(len(voters)))
			}
			if isStored() {
				cancel()
			}
			break
		}
		return err
	})
	if !isStored() {
		return fmt.Errorf("%w: no majority of the remaining voters has confirmed the removal: %w", ErrUnknownOutcome, ctx.Err())
	}
	return nil
}
