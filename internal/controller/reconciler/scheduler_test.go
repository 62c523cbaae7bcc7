package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/pki"
)

const simulationStep = 50 * time.Microsecond

// A simulation runs a scheduler on a virtual clock against a model of the switches.
type simulation struct {
	scheduler
	loads    loadTable
	now      time.Time
	sessions []*session
	// getAcknowledgmentTime models a switch. The zero time means that it is silent.
	getAcknowledgmentTime func(hostID uint64) time.Time
	acknowledgments       map[time.Time][]*session
	sendTimes             map[*session]time.Time
}

func newSimulation(hostCount uint64) *simulation {
	m := &simulation{
		scheduler: newScheduler(), loads: loadTable{}, now: time.Unix(1, 0),
		acknowledgments: map[time.Time][]*session{}, sendTimes: map[*session]time.Time{},
	}
	m.getAcknowledgmentTime = func(uint64) time.Time { return m.now.Add(time.Millisecond) }
	for hostID := range hostCount {
		m.sessions = append(m.sessions, &session{host: pki.Identity{ID: hostID}})
	}
	return m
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
	dueTime := m.loads.addChange(networkID, len(sessions), m.now)
	for _, s := range sessions {
		delete(m.sendTimes, s)
		m.requestDelta(s, dueTime)
	}
}

func (m *simulation) advanceClock() {
	for s := m.takeNext(m.now); s != nil; s = m.takeNext(m.now) {
		acknowledgmentTime := m.getAcknowledgmentTime(s.host.ID)
		m.sendTimes[s], m.acknowledgments[acknowledgmentTime] = m.now, append(m.acknowledgments[acknowledgmentTime], s)
	}
	m.now = m.now.Add(simulationStep)
	for _, s := range m.acknowledgments[m.now] {
		m.completeDelta(s, m.now)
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
	m := newSimulation(1000)
	m.shareDisk(serviceTime)
	start := m.now
	m.publishChange(1, m.sessions)
	m.runUntilAcknowledged(m.sessions[:300])
	m.publishChange(2, m.sessions[990:])
	require.Less(t, m.runUntilAcknowledged(m.sessions[990:]), 6*time.Millisecond)
	m.runUntilAcknowledged(m.sessions)
	require.Less(t, m.now.Sub(start), 1050*serviceTime, "the window left the disk idle")
}

func TestWindowOpensForIndependentSwitches(t *testing.T) {
	m := newSimulation(3000)
	m.publishChange(1, m.sessions)
	require.Less(t, m.runUntilAcknowledged(m.sessions), 25*time.Millisecond)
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
	require.Less(t, m.runUntilAcknowledged(m.sessions[2999:]), 10*slotTimeout)
}

func TestNarrowChangesCannotStarveWideChange(t *testing.T) {
	m := newSimulation(2000)
	m.shareDisk(10 * simulationStep)
	wide, narrow := m.sessions[:1000], m.sessions[1000:]
	m.publishChange(0, wide)
	for step := range uint64((maxDeferral+maxOverdueDelay)/simulationStep) + 2 {
		m.publishChange(1+step, narrow[step%1000:][:1])
		m.advanceClock()
	}
	for _, s := range wide {
		require.False(t, m.sendTimes[s].IsZero())
	}
}
