package reconciler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stretchr/testify/assert"
	"norvale.example/fabric/internal/platform"
	"norvale.example/fabric/internal/wire/pki"
)

const simulationStep = 50 * time.Microsecond

// A simulation runs the schedulers of all shards on a virtual clock against a model of the switches.
type simulation struct {
	schedulers [shardCount]*scheduler
	loads      loadTable
	now        time.Time
	sessions   []*session
	// getAcknowledgmentTime models a switch. The zero time means that it is silent.
	getAcknowledgmentTime    func(hostID uint64) time.Time
	acknowledgments          map[time.Time][]*session
	sendTimes                map[*session]time.Time
	deltaCount               int
	onSend, onAcknowledgment func(*session)
}

func newSimulation(hostCount uint64) *simulation {
	m := &simulation{
		loads: loadTable{}, now: time.Unix(1, 0),
		acknowledgments: map[time.Time][]*session{}, sendTimes: map[*session]time.Time{},
		onSend: func(*session) {}, onAcknowledgment: func(*session) {},
	}
	for index := range m.schedulers {
		m.schedulers[index] = newScheduler()
		m.schedulers[index].setSessionCount(int(hostCount) / shardCount)
	}
	m.getAcknowledgmentTime = func(uint64) time.Time { return m.now.Add(time.Millisecond) }
	for hostID := range hostCount {
		m.sessions = append(m.sessions, &session{host: pki.Identity{ID: hostID}})
	}
	return m
}

func (m *simulation) getScheduler(s *session) *scheduler {
	return m.schedulers[getShardIndex(s.host.ID)]
}

// shareDisk makes all switches wait for one disk that completes a write every serviceTime.
func (m *simulation) shareDisk(serviceTime time.Duration) {
	var idleTime time.Time
	m.getAcknowledgmentTime = func(uint64) time.Time {
		idleTime = m.now.Add(max(idleTime.Sub(m.now), 0) + serviceTime)
		return idleTime.Add(time.Millisecond)
	}
}

func (m *simulation) publishChange(networkID uint64, sessions []*session) {
	class := m.loads.addChange(changeCost{networkID: networkID, hostCount: len(sessions)}, m.now)
	for _, s := range sessions {
		delete(m.sendTimes, s)
		m.getScheduler(s).requestDelta(s, class, m.now)
	}
}

func (m *simulation) advanceClock() {
	for _, c := range m.schedulers {
		for s := c.takeNext(m.now); s != nil; s = c.takeNext(m.now) {
			m.deltaCount++
			m.onSend(s)
			acknowledgmentTime := m.getAcknowledgmentTime(s.host.ID)
			m.sendTimes[s], m.acknowledgments[acknowledgmentTime] = m.now, append(m.acknowledgments[acknowledgmentTime], s)
		}
	}
	m.now = m.now.Add(simulationStep)
	for _, s := range m.acknowledgments[m.now] {
		m.getScheduler(s).completeDelta(s, m.now)
		m.onAcknowledgment(s)
	}
	delete(m.acknowledgments, m.now)
}

// runUntilAcknowledged returns the time until the sessions have acknowledged everything published so far.
func (m *simulation) runUntilAcknowledged(sessions []*session) time.Duration {
	start := m.now
	for _, s := range sessions {
		for (m.sendTimes[s].IsZero() || s.isInFlight) && m.now.Sub(start) < time.Minute {
			m.advanceClock()
		}
	}
	return m.now.Sub(start)
}

func TestNarrowChangeOvertakesWideChangeOnSharedDisk(t *testing.T) {
	const serviceTime = 2 * simulationStep
	m := newSimulation(2000)
	m.shareDisk(serviceTime)
	start := m.now
	m.publishChange(1, m.sessions)
	m.runUntilAcknowledged(m.sessions[:300])
	m.publishChange(2, m.sessions[1990:])
	require.Less(t, m.runUntilAcknowledged(m.sessions[1990:]), 6*time.Millisecond)
	m.runUntilAcknowledged(m.sessions)
	require.Less(t, m.now.Sub(start), 2050*serviceTime, "the window left the disk idle")
}

func TestWideChangeKeepsItsRateAtAnyRoundTripWithJitter(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * time.Microsecond, time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond} {
		m, random := newSimulation(1001), rand.New(rand.NewPCG(1, 1))
		m.getAcknowledgmentTime = func(uint64) time.Time {
			return m.now.Add(roundTrip + time.Duration(random.Int64N(int64(roundTrip))).Truncate(simulationStep))
		}
		var duration time.Duration
		for range 5 {
			m.publishChange(1, m.sessions)
			duration = m.runUntilAcknowledged(m.sessions)
		}
		t.Logf("round_trip=%s duration=%s", roundTrip, duration)
		require.Less(t, duration, 110*time.Millisecond, "round_trip=%s", roundTrip)
	}
}

// The switches share a resource that completes 20,000 deltas a second, so half of the updates must coalesce in the scheduler.
func TestHighChangeRateCoalescesWithBoundedDelay(t *testing.T) {
	m, random := newSimulation(667), rand.New(rand.NewPCG(1, 1))
	m.shareDisk(simulationStep)
	for _, s := range m.sessions {
		s.slot.minRoundTrip = time.Millisecond
	}
	inFlightCount, maxInFlightCount := 0, 0
	m.onSend, m.onAcknowledgment = func(*session) { inFlightCount++ }, func(*session) { inFlightCount-- }
	for step := range uint64(time.Second / simulationStep) { // 40,000 updates.
		m.publishChange(step, m.sessions[random.IntN(666):][:2])
		m.advanceClock()
		maxInFlightCount = max(maxInFlightCount, inFlightCount)
	}
	require.InEpsilon(t, 20_000, m.deltaCount, 0.05)
	require.Less(t, maxInFlightCount, len(m.sessions)/3)
	require.Less(t, m.runUntilAcknowledged(m.sessions), 40*time.Millisecond)
}

func TestSaturatedSwitchesHaveABoundedNumberOfDeltasInFlight(t *testing.T) {
	m := newSimulation(2000)
	m.shareDisk(2 * time.Millisecond)
	m.publishChange(1, m.sessions)
	m.runUntilAcknowledged(m.sessions[:1000])
	for _, s := range m.sessions[1000:] {
		m.runUntilAcknowledged([]*session{s})
		inFlightCount := 0
		for _, other := range m.sessions {
			if other.isInFlight {
				inFlightCount++
			}
		}
		require.LessOrEqual(t, inFlightCount, shardCount*wideWindowSize)
	}
}

func TestLargeUpdateIsWide(t *testing.T) {
	require.Equal(t, classQuiet, loadTable{}.addChange(changeCost{hostCount: 10, byteCount: 1000}, time.Now()))
	require.Equal(t, classWider, loadTable{}.addChange(changeCost{hostCount: 10, byteCount: 100 << 20}, time.Now()))
}

func TestSilentSwitchesDoNotHoldTheWindow(t *testing.T) {
	m := newSimulation(3000)
	m.getAcknowledgmentTime = func(hostID uint64) time.Time {
		if hostID < 2999 {
			return time.Time{}
		}
		return m.now.Add(time.Millisecond)
	}
	m.publishChange(1, m.sessions)
	require.Less(t, m.runUntilAcknowledged(m.sessions[2999:]), 10*minSlotTimeout)
}

func TestNarrowChangesCannotStarveWideChange(t *testing.T) {
	m := newSimulation(2001)
	wide, narrow := m.sessions[:1001], m.sessions[1001:]
	m.publishChange(0, wide)
	for step := range uint64(150 * time.Millisecond / simulationStep) {
		m.publishChange(1+step, narrow[step%100*10:][:10])
		m.advanceClock()
	}
	for _, s := range wide {
		require.False(t, m.sendTimes[s].IsZero())
	}
}

func TestNarrowChangesCannotStarveWideChangeOnSaturatedDisk(t *testing.T) {
	m := newSimulation(2001)
	m.shareDisk(10 * simulationStep)
	wide, narrow := m.sessions[:1001], m.sessions[1001:]
	m.publishChange(0, wide)
	for step := range uint64(750 * time.Millisecond / simulationStep) {
		m.publishChange(1+step, narrow[step%1000:][:1])
		m.advanceClock()
	}
	for _, s := range wide {
		require.False(t, m.sendTimes[s].IsZero())
	}
}

func TestPacedChangeTakesFewSlotsUntilItIsDue(t *testing.T) {
	const roundTrip = 10 * time.Millisecond
	m := newSimulation(700)
	m.getAcknowledgmentTime = func(uint64) time.Time { return m.now.Add(roundTrip) }
	class := m.loads.addChange(changeCost{hostCount: len(m.sessions), isPaced: true}, m.now)
	for _, s := range m.sessions {
		s.slot.minRoundTrip = nearbyRoundTrip
		m.getScheduler(s).requestDelta(s, class, m.now)
	}
	for range deltaClasses[classPaced].deferral / simulationStep {
		m.advanceClock()
	}
	require.EqualValues(t, shardCount*pacedWindowSize*deltaClasses[classPaced].deferral/roundTrip, m.deltaCount)
	remainingRoundCount := (len(m.sessions)-m.deltaCount)/(shardCount*wideWindowSize) + 1
	require.LessOrEqual(t, m.runUntilAcknowledged(m.sessions), time.Duration(remainingRoundCount)*roundTrip)
}

// A regionLoad publishes a replica's third of the changes of 30,000 hosts, and records their latencies by span.
type regionLoad struct {
	*simulation
	random    *rand.Rand
	pending   map[*session][]*regionChange // Not yet sent.
	inFlight  map[*session][]*regionChange
	latencies map[int][]time.Duration
}

type regionChange struct {
	spanSize, pendingCount int
	publishTime            time.Time
}

func runRegionLoad(m *simulation, duration time.Duration) (p99BySpan map[int]time.Duration) {
	l := regionLoad{m, rand.New(rand.NewPCG(1, 1)), map[*session][]*regionChange{}, map[*session][]*regionChange{}, map[int][]time.Duration{}}
	m.onSend = func(s *session) { l.inFlight[s], l.pending[s] = l.pending[s], l.inFlight[s][:0] }
	m.onAcknowledgment = func(s *session) {
		for _, change := range l.inFlight[s] {
			if change.pendingCount--; change.pendingCount == 0 && change.publishTime.Unix() > 1 { // The first second is a warm-up.
				l.latencies[change.spanSize] = append(l.latencies[change.spanSize], m.now.Sub(change.publishTime))
			}
		}
	}
	for range duration / simulationStep {
		for _, class := range []struct{ spanSize, networkCount, rate int }{
			{16_000, 1, 20}, {4000, 4, 40}, {1000, 20, 100}, {60, 10, 1000}, {18, 100_000, 3840},
		} {
			if l.random.Float64() < float64(class.rate)*simulationStep.Seconds() {
				l.publishChange(class.spanSize, uint64(class.spanSize<<20+l.random.IntN(class.networkCount)))
			}
		}
		m.advanceClock()
	}
	p99BySpan = map[int]time.Duration{}
	for spanSize, latencies := range l.latencies {
		slices.Sort(latencies)
		p99BySpan[spanSize] = platform.GetPercentile(latencies, 0.99)
	}
	return p99BySpan
}

func (l *regionLoad) publishChange(spanSize int, networkID uint64) {
	class := l.loads.addChange(changeCost{networkID: networkID, hostCount: spanSize}, l.now)
	change, firstIndex := &regionChange{spanSize, spanSize / 3, l.now}, rand.New(rand.NewPCG(networkID, 0)).IntN(len(l.sessions))
	for index := range change.pendingCount {
		s := l.sessions[(firstIndex+index*7919)%len(l.sessions)]
		l.pending[s] = append(l.pending[s], change)
		l.getScheduler(s).requestDelta(s, class, l.now)
	}
}

// The replica sends one delta every serviceTime at most, and each switch answers 2 to 3 ms later.
func TestSpansOfARegionMeetTheirDeadlines(t *testing.T) {
	for serviceTime, expected := range map[time.Duration]map[int]time.Duration{
		5 * time.Microsecond:  {18: 15, 60: 15, 1000: 45, 4000: 95, 16_000: 245},
		10 * time.Microsecond: {18: 20, 60: 20, 1000: 100, 4000: 250, 16_000: 500}, // Too slow for the wide spans.
	} {
		m := newSimulation(10_000)
		var idleTime time.Time
		random := rand.New(rand.NewPCG(2, 2))
		m.getAcknowledgmentTime = func(uint64) time.Time {
			idleTime = m.now.Add(max(idleTime.Sub(m.now), 0) + serviceTime)
			return idleTime.Add(2*time.Millisecond + time.Duration(random.Int64N(int64(time.Millisecond)))).Truncate(simulationStep)
		}
		for _, s := range m.sessions {
			s.slot.minRoundTrip = 2 * time.Millisecond
		}
		actual := runRegionLoad(m, 3*time.Second)
		t.Logf("service_time=%s delta_count=%d p99=%v", serviceTime, m.deltaCount, actual)
		for spanSize, maxMilliseconds := range expected {
			assert.Positive(t, actual[spanSize])
			assert.Less(t, actual[spanSize], maxMilliseconds*time.Millisecond, "service_time=%s span_size=%d", serviceTime, spanSize)
		}
	}
}

// The switches take 60,000 deltas a second, which is enough for the narrow changes only. One pause makes those late.
func TestNarrowChangesRecoverFromAPauseWhileWideOnesAreLate(t *testing.T) {
	const serviceTime, pauseDuration = time.Second / 60_000, 200 * time.Millisecond
	m := newSimulation(10_000)
	pauseTime, idleTime := m.now.Add(300*time.Millisecond), m.now
	m.getAcknowledgmentTime = func(uint64) time.Time {
		idleTime = m.now.Add(max(idleTime.Sub(m.now), 0) + serviceTime)
		if !pauseTime.IsZero() && m.now.After(pauseTime) {
			pauseTime, idleTime = time.Time{}, idleTime.Add(pauseDuration)
		}
		return idleTime.Add(2 * simulationStep).Truncate(simulationStep)
	}
	for _, s := range m.sessions {
		s.slot.minRoundTrip = 2 * simulationStep
	}
	actual := runRegionLoad(m, 2500*time.Millisecond)
	t.Logf("p99=%v", actual)
	require.Less(t, actual[18], 20*time.Millisecond)
	require.Less(t, actual[16_000], time.Second)
}
