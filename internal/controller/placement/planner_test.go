package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type testSwitch struct {
	moveCount int
	// declines makes it ignore redirects.
	declines bool
}

type testStream struct {
	*testSwitch
	previousAddress string
	helloTime       time.Time
	isClosed        bool
}

func (s *testStream) GetOrigin() (string, time.Time) { return s.previousAddress, s.helloTime }
func (s *testStream) IsClosed() bool                 { return s.isClosed }

type testReplica struct {
	Replica
	planner Planner[*testStream]
	streams []*testStream
	// getDelay, if set, returns the delivery delay for a number of streams.
	getDelay func(streamCount int) time.Duration
}

// A fleet advances in steps of Interval, in which each redirect completes.
type fleet struct {
	now           time.Time
	random        *rand.Rand
	replicas      []*testReplica
	redirectCount int
}

func newFleet(voterCount, relayCount int) *fleet {
	f := &fleet{now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2))}
	for index := range voterCount + relayCount {
		f.addReplica(index >= voterCount)
	}
	return f
}

func (f *fleet) addReplica(isRelay bool) *testReplica {
	added := &testReplica{Replica: Replica{Address: fmt.Sprint(len(f.replicas)), IsRelay: isRelay, IsRunning: true}}
	f.replicas = append(f.replicas, added)
	return added
}

func (f *fleet) connect(s *testSwitch, replica *testReplica, previousAddress string) {
	s.moveCount++
	replica.streams = append(replica.streams, &testStream{testSwitch: s, previousAddress: previousAddress, helloTime: f.now})
}

// addSwitches gives count switches to random ones of replicas.
func (f *fleet) addSwitches(count int, replicas []*testReplica) {
	for range count {
		f.connect(&testSwitch{moveCount: -1}, replicas[f.random.IntN(len(replicas))], "")
	}
}

// stopReplica moves its switches to random ones of survivors.
func (f *fleet) stopReplica(failed *testReplica, survivors []*testReplica) {
	survivors = slices.DeleteFunc(slices.Clone(survivors), func(replica *testReplica) bool { return replica == failed })
	for _, stream := range failed.streams {
		f.connect(stream.testSwitch, survivors[f.random.IntN(len(survivors))], failed.Address)
	}
	failed.IsRunning, failed.streams, failed.planner = false, nil, Planner[*testStream]{}
}

func (f *fleet) advance(duration time.Duration) {
	for range duration / Interval {
		f.now = f.now.Add(Interval)
		var replicas []Replica
		for _, replica := range f.replicas {
			replica.StreamCount = len(replica.streams)
			reported := replica.Replica
			if replica.getDelay != nil {
				reported.StreamCapacity, reported.DeliveryDelay = replica.planner.GetStreamLimit(), replica.getDelay(replica.StreamCount)
			}
			replicas = append(replicas, reported)
		}
		for index, replica := range f.replicas {
			if replica.IsRunning {
				f.followRedirects(replica, View{replicas[index], slices.Delete(slices.Clone(replicas), index, index+1)})
			}
		}
	}
}

func (f *fleet) followRedirects(replica *testReplica, view View) {
	redirects := replica.planner.PlanRedirects(f.now, view, func() []*testStream { return replica.streams })
	for _, address := range slices.Sorted(maps.Keys(redirects)) {
		target := f.replicas[slices.IndexFunc(f.replicas, func(other *testReplica) bool { return other.Address == address })]
		for _, stream := range redirects[address] {
			if f.redirectCount++; !stream.declines {
				stream.isClosed = true
				f.connect(stream.testSwitch, target, "")
			}
		}
	}
	replica.streams = slices.DeleteFunc(replica.streams, (*testStream).IsClosed)
}

func listSwitches(replicas ...*testReplica) (switches []*testSwitch) {
	for _, replica := range replicas {
		for _, stream := range replica.streams {
			switches = append(switches, stream.testSwitch)
		}
	}
	return switches
}

func requireEvenSpread(t *testing.T, replicas []*testReplica) {
	t.Helper()
	mean := float64(len(listSwitches(replicas...))) / float64(len(replicas))
	for _, replica := range replicas {
		require.InDelta(t, mean, len(replica.streams), mean/8, replica.Address)
	}
}

func TestAddedReplicaGetsItsShareAndNoSwitchMovesTwice(t *testing.T) {
	for _, count := range []int{2, 12, 23} {
		f := newFleet(0, count)
		f.addSwitches(1000*count, f.replicas)
		f.advance(time.Second)
		added := f.addReplica(true)
		f.advance(time.Minute)
		requireEvenSpread(t, f.replicas)
		require.Len(t, added.streams, f.redirectCount)
	}
}

func TestRepeatedFaultsMoveOnlyTheSwitchesOfTheFailedReplica(t *testing.T) {
	for _, test := range []struct{ voterCount, relayCount, decliningPercent int }{{3, 0, 0}, {3, 0, 10}, {3, 2, 0}, {3, 12, 10}} {
		f := newFleet(test.voterCount, test.relayCount)
		servers := f.replicas[min(test.relayCount, 1)*test.voterCount:]
		f.addSwitches(15_000, servers)
		f.advance(time.Second)
		for round := range 3 {
			for _, s := range listSwitches(servers...) {
				s.moveCount, s.declines = 0, false
			}
			failed := servers[round%len(servers)]
			isDisplaced := map[*testSwitch]bool{}
			for _, s := range listSwitches(failed) {
				isDisplaced[s], s.declines = true, f.random.IntN(100) < test.decliningPercent
			}
			f.stopReplica(failed, servers)
			f.advance(5 * time.Second)
			failed.IsRunning = true
			f.advance(15 * time.Second)
			for _, s := range listSwitches(f.replicas...) {
				require.LessOrEqual(t, s.moveCount, map[bool]int{true: 2}[isDisplaced[s]], "%+v, round %d", test, round)
			}
			requireEvenSpread(t, servers)
		}
	}
}

func TestVotersKeepOnlyTheSwitchesThatTheRelaysCannotTake(t *testing.T) {
	f := newFleet(3, 2)
	voters, relays := f.replicas[:3], f.replicas[3:]
	f.addSwitches(12_000, voters)
	for _, relay := range relays {
		relay.StreamCapacity = 4000
	}
	f.advance(time.Minute)
	for _, relay := range relays {
		require.InDelta(t, 3800, len(relay.streams), 200)
	}
	f.addReplica(true)
	f.advance(time.Minute)
	require.Empty(t, listSwitches(voters...))
	requireEvenSpread(t, f.replicas[3:])
}

func TestRedirectsThatFailAreFewAndNotRepeatedWithinAMinute(t *testing.T) {
	f := newFleet(3, 0)
	f.addSwitches(10_000, f.replicas[:1])
	for _, s := range listSwitches(f.replicas...) {
		s.declines = true
	}
	f.advance(30 * time.Second)
	require.LessOrEqual(t, f.redirectCount, maxRedirectCount*int(30*time.Second/redirectTimeout))
	require.Len(t, f.replicas[0].planner.redirectTimes, f.redirectCount)
}

func TestRedirectsBackOffWhileTheyAreFollowedByLags(t *testing.T) {
	f := newFleet(1, 1)
	voter, relay := f.replicas[0], f.replicas[1]
	f.addSwitches(2000, f.replicas[:1])
	episodeCount := 0
	for endTime := f.now.Add(5 * time.Minute); f.now.Before(endTime); f.advance(Interval) {
		if len(relay.streams) > 1000 { // It cannot carry them, and they return.
			episodeCount++
			f.stopReplica(relay, []*testReplica{voter})
			relay.IsRunning, relay.IsLagging = true, true
			f.advance(2 * time.Second)
			relay.IsLagging = false
		}
	}
	require.InDelta(t, 7, episodeCount, 1)
}

func TestVoterRepeatsARedirectThatDirectlyFollowedTheHello(t *testing.T) {
	f := newFleet(1, 1)
	f.addSwitches(1, f.replicas[:1])
	listSwitches(f.replicas...)[0].declines = true
	f.advance(redirectTimeout + 2*Interval)
	require.Equal(t, 2, f.redirectCount)
	f.advance(retryInterval - time.Second)
	require.Equal(t, 2, f.redirectCount)
}

func TestFewDeclinedReturnsCauseNoLaterRedirects(t *testing.T) {
	f := newFleet(0, 2)
	f.addSwitches(3100, f.replicas[:1])
	f.addSwitches(2900, f.replicas[1:])
	f.advance(time.Second)
	failed := f.replicas[0]
	for _, s := range listSwitches(failed)[2900:][:8] {
		s.declines = true
	}
	f.stopReplica(failed, f.replicas)
	f.advance(5 * time.Second)
	failed.IsRunning = true
	f.advance(7 * time.Second)
	redirectCount := f.redirectCount
	f.advance(30 * time.Second)
	require.Equal(t, redirectCount, f.redirectCount)
}

// injectOutage keeps the planner of failed, as a pause or a partition does. The replica lags for two intervals after its return.
func (f *fleet) injectOutage(failed *testReplica, survivors []*testReplica, duration time.Duration) {
	planner := failed.planner
	for _, stream := range failed.streams {
		stream.isClosed = true
	}
	f.stopReplica(failed, survivors)
	f.advance(duration)
	failed.planner, failed.IsRunning, failed.IsLagging = planner, true, true
	f.advance(2 * Interval)
	failed.IsLagging = false
}

func TestFrequentOutagesLeaveTheSwitchesEvenlySpread(t *testing.T) {
	f := newFleet(3, 0)
	f.addSwitches(2000, f.replicas)
	f.advance(time.Second)
	for round := range 40 {
		failed := f.replicas[f.random.IntN(len(f.replicas))]
		maxMoveCounts := map[*testSwitch]int{}
		for _, s := range listSwitches(failed) {
			maxMoveCounts[s] = 2
		}
		f.injectOutage(failed, f.replicas, 2500*time.Millisecond)
		f.advance(2 * time.Second)
		for _, s := range listSwitches(f.replicas...) {
			require.LessOrEqual(t, s.moveCount, maxMoveCounts[s], "round %d", round)
			s.moveCount = 0
		}
		requireEvenSpread(t, f.replicas)
	}
}

func TestOutageBeforeTheReturnsOfAnotherLeavesNoReplicaDepleted(t *testing.T) {
	f := newFleet(3, 0)
	f.addSwitches(2000, f.replicas)
	f.advance(time.Second)
	f.injectOutage(f.replicas[0], f.replicas, time.Second)
	f.injectOutage(f.replicas[1], f.replicas[2:], time.Second) // No switch has its standby on the first.
	f.advance(6 * time.Second)
	requireEvenSpread(t, f.replicas)
	redirectCount := f.redirectCount
	require.LessOrEqual(t, redirectCount, 2000*2/3)
	f.advance(3 * recoveryPeriod)
	require.Equal(t, redirectCount, f.redirectCount)
}

func TestLagThatOutlastsTheCatchUpPeriodDelaysRedirects(t *testing.T) {
	f := newFleet(2, 0)
	f.addSwitches(2000, f.replicas[:1])
	f.advance(Interval)
	f.injectOutage(f.replicas[1], f.replicas, time.Second)
	f.replicas[1].IsLagging = true
	f.advance(catchUpPeriod)
	f.replicas[1].IsLagging = false
	redirectCount := f.redirectCount
	f.advance(minLagBackoff)
	require.Equal(t, redirectCount, f.redirectCount)
	f.advance(Interval)
	require.Greater(t, f.redirectCount, redirectCount)
}

// A stopping replica closes its streams before its reports end, and the survivors learn each other's counts with a delay.
func TestFailoverThatPrecedesItsDetectionCausesNoRedirect(t *testing.T) {
	for _, reportedCount := range []int{0, 100} {
		f := newFleet(0, 3)
		for index := range f.replicas {
			f.addSwitches(100, f.replicas[index:][:1])
		}
		f.advance(time.Second)
		failed, survivors := f.replicas[0], f.replicas[1:]
		f.stopReplica(failed, survivors)
		f.now = f.now.Add(Interval)
		for index, survivor := range survivors {
			view := View{survivor.Replica, []Replica{failed.Replica, survivors[1-index].Replica}}
			view.Local.StreamCount, view.Peers[0].IsRunning, view.Peers[0].StreamCount = len(survivor.streams), true, reportedCount
			f.followRedirects(survivor, view)
		}
		require.Zero(t, f.redirectCount, "reportedCount %d", reportedCount)
	}
}

func TestReplicaThatStopsAfterAHandoverGetsOnlyDisplacedSwitches(t *testing.T) {
	f := newFleet(0, 2)
	for index := range f.replicas {
		f.addSwitches(100, f.replicas[index:][:1])
	}
	f.advance(time.Second)
	failed, residents := f.replicas[0], listSwitches(f.replicas[1])
	for _, s := range listSwitches(failed)[:50] {
		s.declines = true
	}
	f.stopReplica(failed, f.replicas)
	failed.IsRunning = true // Its reports outlast its streams.
	f.advance(Interval)
	failed.IsRunning = false
	f.advance(5 * time.Second)
	failed.IsRunning = true
	f.advance(recoveryPeriod - time.Second)
	require.Len(t, failed.streams, 50)
	for _, s := range residents {
		require.Zero(t, s.moveCount)
	}
}
