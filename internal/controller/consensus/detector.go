package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// A follower suspects a leader that was silent for minSuspicionTicks, or for twice the longest recent stall.
	minSuspicionTicks = 5
	// The longest recent stall counts one tick less after every stallDecayTicks.
	stallDecayTicks = int(time.Second / tickInterval)
	// A delay of minPauseDuration or more is a pause of the process or its machine, and no sign of a lack of CPU.
	minPauseDuration = time.Second
)

// A failureDetector finds a paused or disconnected leader before Raft's election timeout. A suspicion only starts a
// pre-vote, so a leader is replaced only if a majority suspects it at once. On the leader it watches the majority
// instead, whose members suspect nothing if only their own messages are lost. See journal/failover.md.
type failureDetector struct {
	// silentTicks counts the ticks since the leader's last message.
	silentTicks int
	// stallTicks is the longest recent silence that the leader survived, or delay between two ticks of this process.
	stallTicks, ticksSinceDecay int
	tickTime                    time.Time
}

func (d *failureDetector) recordContact() {
	d.recordStall(d.silentTicks)
	d.silentTicks = 0
}

func (d *failureDetector) recordStall(tickCount int) {
	if tickCount >= d.stallTicks {
		// At this limit, Raft's own timeout always expires first.
		d.stallTicks = min(tickCount, electionTicks)
		d.ticksSinceDecay = 0
	}
}

// recordTick reports whether the leader, whose last priority message arrived at contactTime, is suspect at now.
func (d *failureDetector) recordTick(now, contactTime time.Time) (isSuspect bool) {
	if contactTime.After(d.tickTime) {
		d.recordContact()
	}
	if delay := now.Sub(d.tickTime); delay < minPauseDuration {
		d.recordStall(int(delay.Round(tickInterval)/tickInterval) + 1)
	}
	d.tickTime = now
	d.ticksSinceDecay++
	if d.ticksSinceDecay > stallDecayTicks {
		d.stallTicks--
		d.ticksSinceDecay = 0
	}
	d.silentTicks++
	return d.silentTicks >= max(minSuspicionTicks, 2*d.stallTicks)
}

func (e *engine) tickFailureDetector() {
	contactTime := e.transport.GetContactTime(e.routes[e.leaderID].Name)
	if e.role == raft.StateLeader {
		contactTime = getQuorumContactTime(e.transport, e.members.ListVoters())
	}
	if e.leaderID == raft.None {
		e.detector.silentTicks = 0
	}
	isSuspect := e.detector.recordTick(time.Now(), contactTime)
	switch {
	case !isSuspect || e.backoff.getFactor() > 1:
	case e.role == raft.StateLeader:
		e.stepDown("it hears from no majority")
	default:
		e.scheduleCampaign()
	}
}
