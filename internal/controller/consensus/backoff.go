package consensus

const (
	// The timeouts double with each recent election beyond toleratedElectionCount, at most maxDoublingCount times.
	toleratedElectionCount = 2
	maxDoublingCount       = 3
	// One election is forgotten each time that a leader has lasted stableLeaderTicks, times the current factor.
	stableLeaderTicks = 4 * electionTicks
)

// An electionBackoff lengthens the timeouts while elections follow one another. With fixed timeouts, replicas whose disks,
// links or processors need longer than that for a round of votes would never keep a leader. See journal/failover.md.
type electionBackoff struct{ electionCount, ticksWithLeader int }

func (b *electionBackoff) getFactor() int { return 1 << max(0, b.electionCount-toleratedElectionCount) }

func (b *electionBackoff) recordNewTerm() {
	b.electionCount = min(b.electionCount+1, toleratedElectionCount+maxDoublingCount)
	b.ticksWithLeader = 0
}

func (b *electionBackoff) recordTickWithLeader() {
	b.ticksWithLeader++
	if b.ticksWithLeader >= stableLeaderTicks*b.getFactor() {
		b.electionCount = max(0, b.electionCount-1)
		b.ticksWithLeader = 0
	}
}
