package schedule

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
)

// A diskRollback gave replica, at time, the disk that it had after imageTime.
type diskRollback struct {
	replica         *replica
	imageTime, time time.Duration
}

// mayHaveErased reports whether the replica can have stored w after the image and before the rollback.
func (d diskRollback) mayHaveErased(w *write) bool {
	return d.imageTime <= w.time && w.requestTime <= d.time && d.replica.mayHaveStored(w)
}

// A faultState describes the nodes and the network at the end of a step.
type faultState struct {
	time        time.Duration
	nodes       map[*node]nodeState
	losses      []deployment.Loss
	memberCount int
}

type nodeState struct {
	startTime time.Duration
	// givesEvidence also holds with a full disk, unlike canLead.
	isResponsive, givesEvidence, canLead bool
}

func (r *run) recordFaultState() {
	state := faultState{time: clock.Now(), nodes: map[*node]nodeState{}, losses: slices.Clone(r.losses), memberCount: len(r.listMembers())}
	for _, n := range filterItems(r.listNodes(), (*node).isResponsive) {
		isIntactVoter := slices.ContainsFunc(r.replicas, func(member *replica) bool { return member.node == n && member.isIntact })
		isRemoved := slices.ContainsFunc(r.replicas, func(member *replica) bool { return member.node == n && !member.isMember })
		state.nodes[n] = nodeState{
			startTime: n.startTime, isResponsive: true, givesEvidence: !n.hasDamagedConfiguration && !n.isNotReading && !isRemoved,
			canLead: isIntactVoter && n.isHealthy(),
		}
	}
	r.recovery.faultStates = append(r.recovery.faultStates, state)
}

// A stepInterval lasts from the end of one step until the end of the next. An election can meet the faults of either.
type stepInterval struct{ before, after faultState }

// hasContact reports whether one process of witness gave evidence throughout, and lost no packets to or from voter.
func (s stepInterval) hasContact(witness *node, voter *replica) bool {
	before, after := s.before.nodes[witness], s.after.nodes[witness]
	losses := filterItems(slices.Concat(s.before.losses, s.after.losses), witness.isAffectedBy)
	return before.givesEvidence && after.givesEvidence && before.startTime == after.startTime &&
		(witness == voter.node || !slices.ContainsFunc(losses, voter.isAffectedBy))
}

// isLossUndetectable reports whether the undetectable case of docs/recovery.md can have lost w: in some step between a rollback
// and the first change of the new history, the rolled-back replica ran with a majority that no holder of w could warn.
func (r *run) isLossUndetectable(w *write) bool {
	states := r.recovery.faultStates
	for _, rollback := range filterItems(r.recovery.rollbacks, func(d diskRollback) bool { return d.mayHaveErased(w) }) {
		electionEndTime := r.findFirstRetainedWriteTime(max(rollback.time, w.time))
		for index := 1; index < len(states) && states[index-1].time <= electionEndTime; index++ {
			if states[index-1].time < rollback.time { // The step of a rollback leaves the replica stopped.
				continue
			}
			step := stepInterval{states[index-1], states[index]}
			for _, quorum := range r.listRunningQuorums(step) {
				if slices.Contains(quorum, rollback.replica) && !r.hasWitness(step, quorum, w) && r.mayLackHolder(step, quorum, w) {
					return true
				}
			}
		}
	}
	return false
}

// findFirstRetainedWriteTime returns the earliest response to a request after startTime whose change is not lost.
func (r *run) findFirstRetainedWriteTime(startTime time.Duration) time.Duration {
	firstTime := time.Duration(math.MaxInt64)
	for _, w := range r.ledger.listWrites() {
		if w.requestTime > startTime && !w.isLost {
			firstTime = min(firstTime, w.time)
		}
	}
	return firstTime
}

// listRunningQuorums returns each set of minQuorumSize replicas that were responsive at some time of step.
func (r *run) listRunningQuorums(step stepInterval) (quorums [][]*replica) {
	running := filterItems(r.replicas, func(member *replica) bool {
		return step.before.nodes[member.node].isResponsive || step.after.nodes[member.node].isResponsive
	})
	for mask := range uint(1) << len(running) {
		if bits.OnesCount(mask) == r.recovery.minQuorumSize {
			quorums = append(quorums, filterItems(running, func(member *replica) bool { return mask>>slices.Index(running, member)&1 != 0 }))
		}
	}
	return quorums
}

// hasWitness reports whether quorum had contact with a switch that applied a lost change, or with the process that returned w.
func (r *run) hasWitness(step stepInterval, quorum []*replica, w *write) bool {
	return slices.ContainsFunc(quorum, func(voter *replica) bool {
		return w.replica != nil && step.hasContact(w.replica.node, voter) && step.after.nodes[w.replica.node].startTime <= w.requestTime ||
			slices.ContainsFunc(r.listWitnesses(step.before.time), func(m *machine) bool { return step.hasContact(m.node, voter) })
	})
}

// mayLackHolder reports whether a majority can have stored w of which each replica was rolled back, or else was outside quorum
// and unable to win an election with its votes.
func (r *run) mayLackHolder(step stepInterval, quorum []*replica, w *write) bool {
	absentHolders := filterItems(r.replicas, func(holder *replica) bool {
		isRolledBack := slices.ContainsFunc(r.recovery.rollbacks, func(d diskRollback) bool {
			return d.replica == holder && d.time <= step.before.time && d.mayHaveErased(w)
		})
		contactCount := len(filterItems(quorum, func(voter *replica) bool { return step.hasContact(holder.node, voter) }))
		canWin := step.before.nodes[holder.node].canLead && step.after.nodes[holder.node].canLead &&
			contactCount >= max(step.before.memberCount, step.after.memberCount)/2
		return isRolledBack || holder.mayHaveStored(w) && !slices.Contains(quorum, holder) && !canWin
	})
	return len(absentHolders) >= r.recovery.minQuorumSize
}
