package health

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	never        = math.MaxInt / 2
	maxTickCount = 10_000
)

// A driver evaluates one observation again and again, on a simulated clock.
type driver struct {
	State
	Observation
	isSilent bool
}

// newLeader returns the driver of a leader whose followers are healthy and have stored every entry.
func newLeader(voterCount int) *driver {
	self := Voter{IsSelf: true, IsProbed: true, EchoAge: never, TransferAge: never, ReceiveAge: never}
	d := &driver{Observation: Observation{IsLeader: true, HasLeader: true, Time: time.Unix(1, 0), Voters: Voters{self}}}
	for range voterCount - 1 {
		d.Voters = append(d.Voters, Voter{
			Rank: RankExchanges, ReceivesLargePackets: true, SendsLargePackets: true, IsActive: true, IsReplicating: true,
			IsProbed: true, TransferAge: never, ReceiveAge: never,
		})
	}
	return d
}

func (d *driver) advanceClock(duration time.Duration) (verdict Verdict) {
	if d.Time = d.Time.Add(duration); !d.isSilent {
		d.ContactTime = d.Time
	}
	d.State, verdict = Evaluate(d.State, &d.Observation)
	return verdict
}

// runTicks returns the first verdict other than Keep within limit ticks, and the ticks until then.
func (d *driver) runTicks(limit int) (verdict Verdict, tickCount int) {
	for ; verdict == Keep && tickCount < limit; tickCount++ {
		verdict = d.advanceClock(TickInterval)
	}
	return verdict, tickCount
}

// changeFollowers changes the first count followers.
func (d *driver) changeFollowers(count int, change func(*Voter)) {
	for index := range count {
		change(&d.Voters[1+index])
	}
}

func loseEchoes(v *Voter)        { v.EchoAge = never }
func loseLargePackets(v *Voter)  { v.ReceivesLargePackets = false }
func loseLargeProposal(v *Voter) { v.SendsLargePackets = false }

func TestVerdictsOfALeader(t *testing.T) {
	const timeout = ResignationTicks + 1
	for name, test := range map[string]struct {
		voterCount, faultCount int
		fault                  func(*Voter)
		prepare                func(*driver)
		expected               Verdict
		expectedTicks          int
	}{
		"healthy":            {voterCount: 3},
		"sole voter":         {voterCount: 1, prepare: func(d *driver) { d.LastIndex = 1 }},
		"no contact":         {3, 0, nil, func(d *driver) { d.isSilent = true }, NoContact, SuspicionTicks},
		"repeated elections": {voterCount: 3, prepare: func(d *driver) { d.isSilent, d.HasLongTimeouts = true, true }},

		"minority without echoes":       {voterCount: 5, faultCount: 2, fault: loseEchoes},
		"majority without echoes":       {5, 3, loseEchoes, nil, NoEcho, timeout},
		"half without echoes":           {4, 2, loseEchoes, nil, NoEcho, timeout},
		"unchecked followers":           {voterCount: 3, faultCount: 2, fault: func(v *Voter) { v.EchoAge, v.IsProbed = never, false }},
		"probes behind a backlog":       {voterCount: 3, faultCount: 2, fault: func(v *Voter) { v.EchoAge, v.TransferAge = never, 0 }},
		"echoes beside large proposals": {voterCount: 3, faultCount: 2, fault: func(v *Voter) { v.EchoAge, v.ReceiveAge = never, 0 }},

		"no commit":                     {3, 2, loseEchoes, func(d *driver) { d.LastIndex = 1 }, NoCommit, timeout},
		"no commit of a large entry":    {3, 2, loseEchoes, func(d *driver) { d.LastIndex, d.TransferTicks = 1, 100 }, NoCommit, timeout + 100},
		"no commit despite echoes":      {3, 0, nil, func(d *driver) { d.LastIndex = 1 }, NoCommit, timeout + WriteTimeoutTicks},
		"no commit on slow disks":       {3, 0, nil, func(d *driver) { d.LastIndex, d.WriteTicks = 1, 70 }, NoCommit, timeout + WriteTimeoutTicks + 140},
		"echoes of inactive followers":  {3, 2, func(v *Voter) { v.IsActive = false }, func(d *driver) { d.LastIndex = 1 }, NoCommit, timeout},
		"a follower fetches a snapshot": {voterCount: 3, faultCount: 1, fault: func(v *Voter) { v.TransferAge = 0 }, prepare: func(d *driver) { d.LastIndex = 1 }},
		"a transfer that no commit needs": {
			5, 1, func(v *Voter) { v.TransferAge, v.StoredIndex = 0, 1 }, func(d *driver) { d.LastIndex = 1 }, NoCommit, timeout + WriteTimeoutTicks,
		},

		"one link loses large packets":  {voterCount: 3, faultCount: 1, fault: loseLargePackets},
		"both links lose large packets": {3, 2, loseLargePackets, nil, Outranked, timeout - LinkTimeoutTicks},
		"both lose large proposals":     {3, 2, loseLargeProposal, nil, Outranked, timeout - LinkTimeoutTicks},
		"no voter has better links":     {voterCount: 3, faultCount: 2, fault: func(v *Voter) { v.SendsLargePackets, v.Rank = false, RankSends }},
		"the better voters store nothing": {
			voterCount: 3, faultCount: 2, fault: func(v *Voter) { v.ReceivesLargePackets, v.IsReplicating = false, false },
		},
		"a snapshot starves the padding": {
			voterCount: 3, faultCount: 2, fault: func(v *Voter) { v.ReceivesLargePackets, v.IsFetchingSnapshot = false, true },
		},
	} {
		d := newLeader(test.voterCount)
		d.changeFollowers(test.faultCount, test.fault)
		if test.prepare != nil {
			test.prepare(d)
		}
		actual, tickCount := d.runTicks(maxTickCount)
		require.Equal(t, test.expected, actual, name)
		require.Equal(t, test.expectedTicks, tickCount%maxTickCount, name)
		require.Equal(t, actual != Keep && actual != NoContact, d.HasResignedRecently(), name)
	}
}

func TestTimeoutDoublesWithEachResignationAndShrinksOnlyUnderAHealthyLeader(t *testing.T) {
	d := newLeader(3)
	for _, factor := range []int{2, 4, 8, 16, 32, 32} {
		d.IsLeader = true
		d.changeFollowers(2, loseEchoes)
		verdict, _ := d.runTicks(maxTickCount)
		require.Equal(t, NoEcho, verdict)
		d.IsLeader = false
		d.runTicks(maxTickCount)
		require.Equal(t, factor*ResignationTicks, d.GetTimeoutTicks())
	}
	d.IsLeader = true
	for _, fault := range []func(*Voter){
		func(v *Voter) { v.EchoAge = 4 * ResignationTicks }, func(v *Voter) { v.SendsLargePackets, v.Rank = false, RankSends },
	} {
		d.Voters = newLeader(3).Voters
		d.changeFollowers(2, fault)
		d.runTicks(maxTickCount)
		require.Equal(t, 32*ResignationTicks, d.GetTimeoutTicks())
	}
	d.Voters = newLeader(3).Voters
	for _, factor := range []int{16, 8, 4, 2, 1, 1} {
		d.runTicks(d.GetTimeoutTicks())
		require.Equal(t, factor*ResignationTicks, d.GetTimeoutTicks())
	}
}

func TestCandidacyWaitsForBetterVotersButNotForGood(t *testing.T) {
	resigned, outranked := newLeader(3), newLeader(3)
	require.False(t, resigned.IsCandidacyDelayed(resigned.Voters))
	resigned.changeFollowers(2, loseEchoes)
	resigned.runTicks(maxTickCount)
	outranked.changeFollowers(2, loseLargePackets)
	for _, d := range []*driver{resigned, outranked} {
		d.IsLeader, d.HasLeader = false, false
		d.runTicks(CampaignDelayTicks - 1)
		require.True(t, d.IsCandidacyDelayed(d.Voters))
		d.runTicks(1)
		require.False(t, d.IsCandidacyDelayed(d.Voters))
	}
	resigned.HasLeader = true
	resigned.runTicks(campaignBackoffTicks)
	require.False(t, resigned.IsCandidacyDelayed(resigned.Voters))
}

func TestSuspicionTimeoutFollowsRecentStalls(t *testing.T) {
	d := &driver{Observation: Observation{HasLeader: true, Time: time.Unix(1, 0)}}
	requireTimeout := func(expected int, description string) {
		d.isSilent = false
		d.runTicks(1)
		silent := *d
		silent.isSilent = true
		verdict, tickCount := silent.runTicks(maxTickCount)
		require.Equal(t, Campaign, verdict)
		require.Equal(t, expected, 1+tickCount, description)
		d.isSilent = true
	}
	d.runTicks(100)
	requireTimeout(SuspicionTicks, "without a stall")

	verdict, _ := d.runTicks(3)
	require.Equal(t, Keep, verdict)
	requireTimeout(8, "after a silence of 4 ticks")

	require.Equal(t, Keep, d.advanceClock(time.Minute), "a pause of this process is no failure of the leader")
	requireTimeout(8, "after a pause of this process")

	require.Equal(t, Keep, d.advanceClock(minPauseDuration/2))
	requireTimeout(2*ElectionTicks, "after a stall of this process")

	d.isSilent = false
	d.runTicks(ElectionTicks * stallDecayTicks)
	requireTimeout(SuspicionTicks, "after the decay")
}

func TestOnlyABriefWrongSuspicionLengthensTheTimeout(t *testing.T) {
	for leaderlessTicks, expected := range map[int]int{2: 2 * SuspicionTicks, 40: SuspicionTicks} {
		d := &driver{Observation: Observation{Time: time.Unix(1, 0)}}
		d.runTicks(leaderlessTicks)
		d.RecordWrongSuspicion()
		require.Equal(t, expected, d.GetSuspicionTicks())
	}
}
