package reconciler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/wire/flowtable"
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
	getAcknowledgmentTime func(hostID uint64) time.Time
	acknowledgments       map[time.Time][]*session
	sendTimes             map[*session]time.Time
	deltaCount            int
}

func newSimulation(hostCount uint64) *simulation {
	m := &simulation{
		loads: loadTable{}, now: time.Unix(1, 0),
		acknowledgments: map[time.Time][]*session{}, sendTimes: map[*session]time.Time{},
	}
	for index := range m.schedulers {
		m.schedulers[index] = newScheduler()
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
	class := m.loads.addChange(networkID, len(sessions), 0, m.now)
	for _, s := range sessions {
		delete(m.sendTimes, s)
		m.getScheduler(s).requestDelta(s, class, m.now)
	}
}

func (m *simulation) advanceClock() {
	for _, c := range m.schedulers {
		for s := c.takeNext(m.now); s != nil; s = c.takeNext(m.now) {
			m.deltaCount++
			acknowledgmentTime := m.getAcknowledgmentTime(s.host.ID)
			m.sendTimes[s], m.acknowledgments[acknowledgmentTime] = m.now, append(m.acknowledgments[acknowledgmentTime], s)
		}
	}
	m.now = m.now.Add(simulationStep)
	for _, s := range m.acknowledgments[m.now] {
		m.getScheduler(s).completeDelta(s, m.now)
	}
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

func TestHighChangeRateCoalescesWithBoundedDelay(t *testing.T) {
	for roundTrip, expectedRate := range map[time.Duration]int{2 * time.Millisecond: shardCount * narrowDeltaRate, 800 * time.Microsecond: 20_000} {
		m, random := newSimulation(667), rand.New(rand.NewPCG(1, 1))
		m.getAcknowledgmentTime = func(uint64) time.Time { return m.now.Add(roundTrip) }
		for _, s := range m.sessions {
			s.slot.minRoundTrip = simulationStep
		}
		for step := range uint64(time.Second / simulationStep) { // 40,000 updates.
			m.publishChange(step, m.sessions[random.IntN(666):][:2])
			m.advanceClock()
		}
		require.InEpsilon(t, expectedRate, m.deltaCount, 0.05)
		require.Less(t, m.runUntilAcknowledged(m.sessions), 40*time.Millisecond)
	}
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
	require.Equal(t, classQuiet, loadTable{}.addChange(1, 10, 1000, time.Now()))
	require.Equal(t, classWide, loadTable{}.addChange(1, 10, 100<<20, time.Now()))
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
	network := updatelog.NetworkChange{Affected: true, SpanSize: len(m.sessions), Update: flowtable.Update{Encoded: make([]byte, bytesPerLoadUnit)}}
	class := m.loads.classifyChange(&updatelog.Change{IsPaced: true, Networks: []updatelog.NetworkChange{network}}, m.now)
	for _, s := range m.sessions {
		s.slot.minRoundTrip = nearbyRoundTrip
		m.getScheduler(s).requestDelta(s, class, m.now)
	}
	for range classDeferrals[classPaced] / simulationStep {
		m.advanceClock()
	}
	require.EqualValues(t, shardCount*pacedWindowSize*classDeferrals[classPaced]/roundTrip, m.deltaCount)
	remainingRoundCount := (len(m.sessions)-m.deltaCount)/(shardCount*wideWindowSize) + 1
	require.LessOrEqual(t, m.runUntilAcknowledged(m.sessions), time.Duration(remainingRoundCount)*roundTrip)
}
