package placement

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// setCost makes each stream add costPerStream to the replica's delay. Each sample varies by a factor of about two either way,
// and a tenth of them are five times as long, as during a garbage collection.
func (f *fleet) setCost(replica *testReplica, costPerStream time.Duration) {
	replica.getDelay = func(streamCount int) time.Duration {
		factor := math.Exp(0.35 * f.random.NormFloat64())
		if f.random.IntN(10) == 0 {
			factor *= 5
		}
		return time.Duration(factor * float64(streamCount) * float64(costPerStream))
	}
}

const usualCost = 40 * time.Microsecond

// newLoadedFleet returns relays with 3,333 switches each.
func newLoadedFleet(relayCount int) *fleet {
	f := newFleet(0, relayCount)
	for index, relay := range f.replicas {
		f.addSwitches(3333, f.replicas[index:][:1])
		f.setCost(relay, usualCost)
	}
	return f
}

func TestSlowReplicaShedsStreamsUntilItsDelayIsNearThatOfItsPeers(t *testing.T) {
	for _, relayCount := range []int{2, 3, 9} {
		f := newLoadedFleet(relayCount)
		slow, others := f.replicas[0], f.replicas[1:]
		f.setCost(slow, 5*usualCost)
		f.advance(35 * time.Second)
		delayRatio := 5 * float64(len(slow.streams)) / float64(len(others[0].streams))
		t.Logf("%d relays: %d streams, delay ratio %.2f, %d redirects", relayCount, len(slow.streams), delayRatio, f.redirectCount)
		require.InDelta(t, 1.6, delayRatio, 0.9, "%d relays", relayCount)
		require.Equal(t, 3333-len(slow.streams), f.redirectCount, "only its own switches move")
		requireEvenSpread(t, others)

		redirectCount := f.redirectCount
		f.advance(15 * time.Minute)
		t.Logf("%d relays: %d redirects in the next 15 minutes", relayCount, f.redirectCount-redirectCount)
		require.Less(t, f.redirectCount-redirectCount, 3333, "the limit must not oscillate")
	}
}

func TestNoisyDelaysOfEqualReplicasMoveNoSwitch(t *testing.T) {
	for _, relayCount := range []int{2, 3, 9} {
		f := newLoadedFleet(relayCount)
		f.advance(15 * time.Minute)
		require.Zero(t, f.redirectCount, "%d relays", relayCount)
	}
}

func TestSmallDelaysMoveNoSwitch(t *testing.T) {
	f := newLoadedFleet(3)
	for index, relay := range f.replicas {
		f.setCost(relay, time.Duration(1+9*min(index, 1))*200*time.Nanosecond)
	}
	f.advance(10 * time.Minute)
	require.Zero(t, f.redirectCount)
}

func TestReplicaThatIsFastAgainRegainsItsShare(t *testing.T) {
	f := newLoadedFleet(9)
	f.setCost(f.replicas[0], 20*usualCost)
	f.advance(time.Minute)
	require.InDelta(t, 450, len(f.replicas[0].streams), 50, "it keeps an eighth of a share")
	f.setCost(f.replicas[0], usualCost)
	f.advance(5 * time.Minute)
	requireEvenSpread(t, f.replicas)
	require.Zero(t, f.replicas[0].planner.GetStreamLimit())
}

func TestUnevenFailoverMovesNoSwitchOfASurvivor(t *testing.T) {
	f := newLoadedFleet(3)
	f.advance(time.Minute)
	residents := listSwitches(f.replicas[1:]...)
	f.injectOutage(f.replicas[0], f.replicas[1:2], 20*time.Second) // That survivor's delay doubles.
	f.advance(5 * time.Minute)
	for _, s := range residents {
		require.Zero(t, s.moveCount)
	}
	requireEvenSpread(t, f.replicas)
}

func TestStoppingReplicaIsNoTargetOfRedirects(t *testing.T) {
	for _, voterCount := range []int{0, 1} {
		f := newFleet(voterCount, 3)
		relays := f.replicas[voterCount:]
		f.addSwitches(30_000, relays)
		f.advance(time.Second)
		stopping := relays[0]
		stopping.IsStopping = true
		f.addSwitches(1000*voterCount, f.replicas[:1])
		for len(stopping.streams) > 0 { // A handover closes 2,000 streams a second.
			count := min(len(stopping.streams), 500)
			for _, stream := range stopping.streams[:count] {
				f.connect(stream.testSwitch, relays[1+f.random.IntN(2)], stopping.Address)
			}
			stopping.streams = stopping.streams[count:]
			expectedCount := len(stopping.streams)
			f.advance(Interval)
			require.Len(t, stopping.streams, expectedCount)
		}
	}
}

func TestDisplacedSwitchesReturnTwiceAsFastWhileDeliveriesAreTimely(t *testing.T) {
	for delay, expectedRate := range map[time.Duration]int{maxReturnDelay: 2048, 2 * maxReturnDelay: 1024} {
		f := newFleet(3, 0)
		f.addSwitches(30_000, f.replicas)
		for _, replica := range f.replicas {
			replica.getDelay = func(int) time.Duration { return delay }
		}
		f.advance(time.Second)
		f.injectOutage(f.replicas[0], f.replicas, 5*time.Second)
		f.advance(time.Second)
		redirectCount := f.redirectCount
		f.advance(time.Second)
		require.Equal(t, expectedRate, f.redirectCount-redirectCount, "delay=%s", delay)
	}
}
