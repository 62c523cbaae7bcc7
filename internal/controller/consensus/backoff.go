package consensus

const (
	// The timeouts double with each recent election beyond toleratedElectionCount, at most maxDoublingCount times.
	toleratedElectionCount = 2
	maxDoublingCount       = 3
	// Only a term without a leader shows that the timeouts are still too short. It raises that limit.
	maxLeaderlessDoublingCount = 6
	// One election is forgotten each time that a leader has lasted stableLeaderTicks, times the current factor.
	stableLeaderTicks = 4 * electionTicks
)

// An electionBackoff lengthens the timeouts while elections follow one another. With fixed timeouts, replicas whose disks,
// links or processors need longer than that for a round of votes would never keep a leader. See journal/failover.md.
type electionBackoff struct {
	electionCount, ticksWithLeader int
	// isLeaderless is set from the start of a term until it has a leader.
	isLeaderless bool
}

func (b *electionBackoff) getFactor() int { return 1 << max(0, b.electionCount-toleratedElectionCount) }

func (b *electionBackoff) recordNewTerm() {
	doublingCount := maxDoublingCount
	if b.isLeaderless {
		doublingCount = maxLeaderlessDoublingCount
	}
	b.electionCount = min(b.electionCount+1, toleratedElectionCount+doublingCount)
	b.ticksWithLeader, b.isLeaderless = 0, true
}

func (b *electionBackoff) recordTickWithLeader() {
	// Heartbeats wait for no disk, so the longest timeouts would only delay the detection of this leader's failure.
	b.electionCount, b.isLeaderless = min(b.electionCount, toleratedElectionCount+maxDoublingCount), false
	b.ticksWithLeader++
	if b.ticksWithLeader >= stableLeaderTicks*b.getFactor() {
		b.electionCount = max(0, b.electionCount-1)
		b.ticksWithLeader = 0
	}
}
