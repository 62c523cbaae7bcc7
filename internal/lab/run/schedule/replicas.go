package schedule

import (
	"context"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/deployment"
)

// A replica is a machine for the controller.
type replica struct {
	*deployment.Replica
	*node
	// isMember means that the cluster may count the replica. isIntact means that it was seen as a
	// current voter, and has been neither damaged nor removed since.
	isMember, isIntact bool
	// isDamaged means that it has lost stored state since it was last intact. A new member is neither intact nor damaged.
	isDamaged bool
	// isFormer means that the replica belongs to a cluster that a restore has replaced.
	isFormer bool
}

func (r *run) listMembers() []*replica {
	return filterItems(r.replicas, func(candidate *replica) bool { return candidate.isMember })
}

func (r *run) getMajoritySize() int { return len(r.listMembers())/2 + 1 }

// readOwnStatus returns what member reports about itself, or the zero value if it does not answer.
func (r *run) readOwnStatus(member *replica) (own client.ReplicaStatus) {
	_ = r.callWithTimeout(requestTimeout, func(ctx context.Context) error {
		status, err := member.Client.GetLocalStatus(ctx)
		if index := slices.IndexFunc(status.Replicas, func(s client.ReplicaStatus) bool { return s.Name == member.Name }); index >= 0 {
			own = status.Replicas[index]
		}
		return err
	})
	return own
}

func (r *run) hasIntactMajorityWithout(excluded *replica) bool {
	intact := filterItems(r.replicas, func(member *replica) bool { return member.isIntact && member != excluded })
	return len(intact) >= r.getMajoritySize()
}

// joinReplica erases a machine, and adds it to the cluster or replaces the member that it was.
func (r *run) joinReplica(joiner *replica) error {
	joiner.isDamaged = joiner.isMember && (joiner.isIntact || joiner.isDamaged)
	if joiner.isMember {
		r.eraseNode(joiner.node)
		joiner.isIntact = false
	}
	err := r.callWritable("join", joiner.Name, func(ctx context.Context, member *replica) error {
		r.eraseNode(joiner.node)
		if joiner.isFormer {
			r.recovery.restoreMutex.Lock()
			joiner.isFormer = false
			r.recovery.restoreMutex.Unlock()
		}
		return joiner.Join(ctx, member.Replica)
	})
	joiner.isMember = joiner.isMember || !isRefused(err)
	joiner.isInstalled = err == nil
	r.startNode(joiner.node)
	return err
}

func (r *run) addReplica() {
	if index := slices.IndexFunc(r.replicas, func(candidate *replica) bool { return !candidate.isMember }); index >= 0 {
		_ = r.joinReplica(r.replicas[index])
	}
}

func (r *run) removeReplica(member *replica) {
	if !member.isMember || len(r.listMembers()) < initialReplicaCount || !r.hasIntactMajorityWithout(member) {
		return
	}
	err := r.callWritable("replica remove", member.Name, func(ctx context.Context, writable *replica) error {
		member.isIntact = false
		return writable.Client.RemoveReplica(ctx, member.Name)
	})
	member.isMember = err != nil
}

func (r *run) planMembershipChange() procedure {
	member := pickItem(r.random, r.listMembers())
	stopMember := func() { r.stopNodes(r.drawStopMethod(), member.node) }
	removeMember := func() { r.removeReplica(member) }
	rejoinMember := func() {
		if r.hasIntactMajorityWithout(member) {
			_ = r.joinReplica(member)
		}
	}
	return pickItem(r.random, []procedure{
		{stopMember, removeMember, r.makeChange, r.addReplica, r.makeChange},
		{r.addReplica, r.makeChange, stopMember, removeMember, func() { r.startNode(member.node) }, r.makeChange},
		{stopMember, r.makeChange, rejoinMember, r.makeChange},
		{r.addReplica, r.makeChange, r.addReplica, r.makeChange},
	})
}
