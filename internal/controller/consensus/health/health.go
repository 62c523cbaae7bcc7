// Package health decides when a leader must be replaced, beyond Raft's own timeouts. Evaluate is a pure function of the previous
// State and one Observation per tick. All durations count ticks, which a stalled process skips, so that its own stall expires none.
//
// A silent leader is suspected after a short timeout, which sets the failover time (journal/failover.md). A leader whose heartbeats
// arrive while its entries do not would keep its role for good. It resigns after one adaptive timeout (journal/leader-health.md).
package health

import (
	"slices"
	"time"
)

const (
	// TickInterval is the time between two observations.
	TickInterval = 50 * time.Millisecond
	// ElectionTicks is Raft's shortest election timeout.
	ElectionTicks = 8
	// ProbeIntervalTicks separates a leader's probes, and the link reports of all replicas.
	ProbeIntervalTicks = int(250 * time.Millisecond / TickInterval)
	// LinkTimeoutTicks without a large packet mean that one direction of a link loses them.
	LinkTimeoutTicks = int(1500 * time.Millisecond / TickInterval)
	// WriteTimeoutTicks is the longest log write that a replica survives.
	WriteTimeoutTicks = int(30 * time.Second / TickInterval)
	// ResignationTicks is the initial timeout of a leader. Each resignation doubles it, at most maxDoublingCount times.
	ResignationTicks = int(3 * time.Second / TickInterval)
	maxDoublingCount = 5
	// For campaignBackoffTicks after a resignation, a replica campaigns only after CampaignDelayTicks without a leader.
	campaignBackoffTicks = int(10 * time.Minute / TickInterval)
	// CampaignDelayTicks also applies to a replica whose links are worse than another voter's.
	CampaignDelayTicks = 5 * ElectionTicks
)

// An Observation is what a replica knows at one tick.
type Observation struct {
	IsLeader, HasLeader bool
	Time                time.Time
	// ContactTime is that of the last small message from the leader, or on the leader from a majority.
	ContactTime time.Time
	// HasLongTimeouts is set while repeated elections lengthen Raft's timeouts. Silence is then left to Raft.
	HasLongTimeouts bool

	CommitIndex, LastIndex uint64
	// TransferTicks is the time to send the first uncommitted entry over a slow link. WriteTicks is that of a local log write.
	TransferTicks, WriteTicks int
	Voters                    Voters
}

// HasLargeEntry reports whether a probe would wait behind the first uncommitted entry for longer than its interval.
func (o *Observation) HasLargeEntry() bool { return o.TransferTicks > ProbeIntervalTicks }

// A Verdict is the result of Evaluate. Its text, unless empty, is the reason for the log.
type Verdict string

// The verdicts. Each but Keep and Campaign makes the leader step down.
const (
	Keep Verdict = ""
	// Campaign only starts a pre-vote, so a leader is replaced only if a majority suspects it at once.
	Campaign Verdict = "the leader is silent"
	// NoContact covers followers that suspect nothing, because only their own messages are lost.
	NoContact Verdict = "it hears from no majority"
	NoCommit  Verdict = "no majority stores its entries"
	NoEcho    Verdict = "no majority echoes its probes"
	Outranked Verdict = "its links lose large packets, and another voter has better ones"
)

// A State is what Evaluate remembers. The zero value is that of a new replica.
type State struct {
	silence
	commitIndex uint64
	// commitTicks, probeTicks and outrankedTicks are for how long the leader has awaited a commit, has sent probes, and has
	// had a follower of a higher Rank.
	commitTicks, probeTicks, outrankedTicks int

	doublingCount int
	// healthyTicks is for how long the leader has had intact links, and no wait above an eighth of its timeout.
	healthyTicks int

	leaderlessTicks, remainingBackoffTicks int
}

// Evaluate returns the state after o, and what the replica must do.
func Evaluate(s State, o *Observation) (State, Verdict) {
	s.remainingBackoffTicks = max(s.remainingBackoffTicks-1, 0)
	if s.leaderlessTicks++; o.HasLeader {
		s.leaderlessTicks = 0
	}
	isSilent := s.recordTick(o) && !o.HasLongTimeouts
	verdict := s.evaluateLeadership(o)
	switch {
	case verdict != Keep:
		s.doublingCount, s.healthyTicks, s.remainingBackoffTicks = min(s.doublingCount+1, maxDoublingCount), 0, campaignBackoffTicks
	case isSilent && o.IsLeader:
		verdict = NoContact
	case isSilent:
		verdict = Campaign
	}
	return s, verdict
}

func (s *State) evaluateLeadership(o *Observation) Verdict {
	isWaiting := o.CommitIndex == s.commitIndex && o.CommitIndex < o.LastIndex
	s.commitIndex = o.CommitIndex
	if !o.IsLeader || len(o.Voters) <= 1 {
		s.commitTicks, s.probeTicks, s.outrankedTicks, s.healthyTicks = 0, 0, 0, 0
		return Keep
	}
	rank, timeoutTicks := o.Voters.GetRank(), s.GetTimeoutTicks()
	s.commitTicks = countWhile(s.commitTicks, isWaiting)
	s.probeTicks = countWhile(s.probeTicks, !o.HasLargeEntry())
	s.outrankedTicks = countWhile(s.outrankedTicks, slices.ContainsFunc(o.Voters, func(v Voter) bool { return v.Rank > rank && v.IsReplicating }))
	echoTicks := min(s.probeTicks, o.Voters.getMajoritySilence())
	switch {
	case s.isCommitOverdue(o):
		return NoCommit
	case echoTicks > timeoutTicks:
		return NoEcho
	// The two ends of a link notice its fault at different times. With LinkTimeoutTicks, this wait makes up the timeout.
	case s.outrankedTicks > timeoutTicks-LinkTimeoutTicks:
		return Outranked
	}
	// Time alone makes no slow disk or link faster, so only a healthy period as the leader shortens the timeout.
	s.healthyTicks = countWhile(s.healthyTicks, rank == RankExchanges && 8*max(s.commitTicks, echoTicks) < timeoutTicks)
	if s.healthyTicks >= timeoutTicks {
		s.doublingCount, s.healthyTicks = max(s.doublingCount-1, 0), 0
	}
	return Keep
}

func countWhile(count int, condition bool) int {
	if condition {
		return count + 1
	}
	return 0
}

func (s *State) isCommitOverdue(o *Observation) bool {
	// An entry waits for a follower's current write, and then for its own.
	timeoutTicks := s.GetTimeoutTicks() + o.TransferTicks + 2*o.WriteTicks
	if o.Voters.hasMajority(Voter.isEchoing) { // The entry has arrived, so it waits only for disks, which another leader would need too.
		timeoutTicks += WriteTimeoutTicks
	}
	return s.commitTicks > timeoutTicks && !slices.ContainsFunc(o.Voters, func(v Voter) bool {
		return v.IsActive && v.StoredIndex <= o.CommitIndex && v.TransferAge < timeoutTicks
	})
}

// RecordWrongSuspicion lengthens the timeout for silence after a suspected leader has been heard again. A long time without
// a leader was a partition or a pause, and says nothing about the next silence.
func (s *State) RecordWrongSuspicion() {
	if s.leaderlessTicks < int(minPauseDuration/TickInterval) {
		s.recordStall(SuspicionTicks)
	}
}

// GetTimeoutTicks returns the adaptive timeout of a leader.
func (s *State) GetTimeoutTicks() int { return ResignationTicks << s.doublingCount }

// HasResignedRecently does not count NoContact, after which the replica's log and links may still be the best.
func (s *State) HasResignedRecently() bool { return s.remainingBackoffTicks > 0 }

// IsCandidacyDelayed keeps a leader that resigned, whose log is the longest, from winning the next election, and
// likewise a replica with worse links than another voter. It still campaigns if the others cannot elect a leader.
func (s *State) IsCandidacyDelayed(voters Voters) bool {
	rank := voters.GetRank()
	return s.leaderlessTicks < CampaignDelayTicks && (s.HasResignedRecently() || slices.ContainsFunc(voters, func(v Voter) bool { return v.Rank > rank }))
}
