package consensus

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

// GetMembership returns the applied membership, which the caller must not modify. It is empty until
// the replica has usable state.
func (n *Node) GetMembership() Membership { return *n.membership.Load() }

// GetMembers returns the members of GetMembership.
func (n *Node) GetMembers() []Member { return n.membership.Load().Members }

// publishMembership ignores the earlier memberships that an engine passes while it replays the log.
func (n *Node) publishMembership(members Membership) {
	if members.Index > n.membership.Load().Index {
		n.recordCompletion(members)
		n.membership.Store(&members)
	}
}

func (e *engine) setMembers(members Membership) {
	e.members = members
	e.updateRoutes(members)
	maps.DeleteFunc(e.followers, func(id uint64, _ *followerState) bool { return members.IsRetired(id) })
	e.state.PeerAcknowledgments = slices.DeleteFunc(e.state.PeerAcknowledgments, func(a raftstore.Acknowledgment) bool {
		return members.IsRetired(a.ID)
	})
}

// AddMember registers the name and addresses of member, or updates the addresses of an existing
// name. A replica with an empty data directory then joins, and votes once it has caught up.
// The change applies only to the membership that each of preconditions has accepted. Their error ends the call.
// replacedIndex is membership.Change.ReplacedIndex.
func (n *Node) AddMember(ctx context.Context, member Member, replacedIndex uint64, preconditions ...func() error) error {
	for {
		e, err := n.getEngine()
		if err != nil {
			return err
		}
		change := membership.Change{Action: membership.Add, Member: member, ExpectedIndex: n.GetMembership().Index, ReplacedIndex: replacedIndex}
		if err := e.changeMembership(ctx, change, preconditions...); !errors.Is(err, errMembershipChanged) {
			return err
		}
	}
}

// RemoveMember removes the replica with name, unless the remaining voters would lack a majority. Judging that can take seconds,
// so each of preconditions is called just before the proposal, and its error ends the removal.
func (n *Node) RemoveMember(ctx context.Context, name string, preconditions ...func() error) error {
	for {
		if err := n.attemptRemoval(ctx, name, preconditions); !errors.Is(err, errMembershipChanged) {
			return err
		}
	}
}

// attemptRemoval judges a removal against the current membership, and commits it only to that one.
func (n *Node) attemptRemoval(ctx context.Context, name string, preconditions []func() error) error {
	if err := n.WaitCurrent(ctx); err != nil {
		return err
	}
	e, err := n.getEngine()
	if err != nil {
		return err
	}
	current := n.GetMembership()
	// No other voter has confirmed a sole voter's membership, which may be that of a rolled-back disk.
	if len(current.ListVoters()) == 1 {
		if err := n.CheckCompletion(ctx); err != nil {
			return err
		}
	}
	member, found := current.FindByName(name)
	if !found {
		// A client that repeats a removal takes ErrUnknownMember for its confirmation.
		return cmp.Or(e.waitUntilMembershipStored(ctx, current), fmt.Errorf("%w %q", ErrUnknownMember, name))
	}
	remaining := slices.DeleteFunc(current.ListVoters(), func(voter Member) bool { return voter.Name == name })
	count, isStorageChecked := e.countUnusableVoters(ctx, remaining)
	if count > 0 && 2*count >= len(remaining) {
		return fmt.Errorf("%w: without replica %q, %d of %d voters would be unreachable", ErrInvalidMembership, name, count, len(remaining))
	}
	if !isStorageChecked {
		return fmt.Errorf("%w: no leader has reported which voters store its entries", ErrRefused)
	}
	err = e.changeMembership(ctx, membership.Change{Action: membership.Remove, Member: member, ExpectedIndex: current.Index}, preconditions...)
	if errors.Is(err, ErrUnknownOutcome) {
		// The leader need not tell a removed replica of the commit. That replica learns of it from a peer's log state.
		listUnreachable(ctx, remaining, e.exchangeLogState)
		if !e.isLatestMember(name) {
			err = nil
		}
	}
	if err != nil || !member.Voter {
		return err
	}
	e.mutex.Lock()
	latestMembers := e.latestMembers
	e.mutex.Unlock()
	return e.waitUntilMembershipStored(ctx, latestMembers)
}

func (e *engine) isLatestMember(name string) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, found := e.latestMembers.FindByName(name)
	return found
}

// isOutdatedChange reports whether entry is a membership change that expects another membership. Raft logs a change
// only while no other is unapplied, so on the leader e.members is the membership that entry would change.
func (e *engine) isOutdatedChange(entry *raftpb.Entry) bool {
	if !isMembershipChange(entry) {
		return false
	}
	var change membership.Change
	content, err := decodeEntry(entry)
	if err != nil || json.Unmarshal(content.body, &change) != nil {
		return false
	}
	return change.ExpectedIndex != 0 && change.ExpectedIndex < e.members.Index
}

// listUnreachable runs call for all members concurrently and returns those for which it failed.
func listUnreachable(ctx context.Context, members []Member, call func(context.Context, Member) error) (unreachable []Member) {
	var calls sync.WaitGroup
	errs := make([]error, len(members))
	for index, member := range members {
		calls.Go(func() { errs[index] = call(ctx, member) })
	}
	calls.Wait()
	for index, member := range members {
		if errs[index] != nil {
			unreachable = append(unreachable, member)
		}
	}
	return unreachable
}

func (e *engine) changeMembership(ctx context.Context, change membership.Change, preconditions ...func() error) error {
	for _, checkPrecondition := range preconditions {
		if err := checkPrecondition(); err != nil {
			return err
		}
	}
	body, err := json.Marshal(change)
	if err == nil {
		_, err = e.proposeEntry(ctx, raftpb.EntryConfChange, body)
	}
	return err
}

type promotion struct{ isPromoting bool }

// A catchUpRound ends when a learner has stored the commit index of the round's start.
type catchUpRound struct{ index, startTick, maxTicks uint64 }

// recordProgress reports whether the learner has caught up, which is when a round was short. The limit doubles with each
// round, so a learner whose disk or link keeps it a constant time behind also reaches it.
func (r *catchUpRound) recordProgress(matchIndex, commitIndex, tickCount uint64) (isCaughtUp bool) {
	if matchIndex < r.index {
		return false
	}
	isCaughtUp = matchIndex >= commitIndex || (r.index != 0 && tickCount-r.startTick <= r.maxTicks)
	if !isCaughtUp {
		r.maxTicks = max(2*r.maxTicks, electionTicks)
	}
	r.index, r.startTick = commitIndex, tickCount
	return isCaughtUp
}

func (e *engine) promoteLearners() {
	for _, member := range e.members.Members {
		if e.role != raft.StateLeader || e.isPromoting || member.Voter || member.Relay || !e.isReplicating(member.ID) {
			continue
		}
		if e.getFollower(member.ID).round.recordProgress(e.getProgress(member.ID).Match, e.state.Commit, e.tickCount) {
			e.isPromoting = true
			e.workers.Go(func() {
				// After a failure, a later tick tries again.
				_ = e.changeMembership(e.ctx, membership.Change{Action: membership.Promote, Member: member})
				e.update(func() { e.isPromoting = false })
			})
		}
	}
}
