package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
)

func TestManySlowSwitchesDelayNoOther(t *testing.T) {
	for roundTrip, diskState := range map[time.Duration]enforcement.DiskState{
		200 * time.Millisecond: enforcement.DiskState_SLOW_DISK, time.Second: enforcement.DiskState_HEALTHY_DISK,
	} {
		m := newSimulation(101)
		healthy, slow := m.sessions[:1], m.sessions[1:]
		m.publishChange(0, m.sessions)
		m.runUntilAcknowledged(m.sessions)
		m.getAcknowledgmentTime = func(hostID uint64) time.Time {
			if hostID == 0 {
				return m.now.Add(time.Millisecond)
			}
			m.sessions[hostID].diskState = diskState
			return m.now.Add(roundTrip)
		}
		for networkID := range uint64(10) {
			m.publishChange(1+networkID, slow)
			m.runUntilAcknowledged(slow)
		}
		m.publishChange(20, slow)
		m.publishChange(21, healthy)
		require.Less(t, m.runUntilAcknowledged(healthy), 20*time.Millisecond, "round_trip=%s", roundTrip)
	}
}

func TestSlowSwitchesThatShareADiskStayPaced(t *testing.T) {
	m := newSimulation(2000)
	m.shareDisk(2 * simulationStep)
	for _, s := range m.sessions {
		s.diskState = enforcement.DiskState_SLOW_DISK
	}
	m.publishChange(1, m.sessions)
	m.runUntilAcknowledged(m.sessions)
	m.publishChange(2, m.sessions)
	m.runUntilAcknowledged(m.sessions[:1000])
	require.Less(t, len(m.sendTimes), 1200, "the backlog belongs in the scheduler, where deltas coalesce")
}

func TestSlowSwitchDoesNotWaitForMuchSlowerOnes(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	m := newSimulation(201)
	m.publishChange(0, m.sessions)
	m.runUntilAcknowledged(m.sessions)
	m.getAcknowledgmentTime = func(hostID uint64) time.Time {
		if hostID == 0 {
			return m.now.Add(roundTrip)
		}
		return m.now.Add(3 * time.Second)
	}
	for networkID := range uint64(6) {
		m.publishChange(networkID, m.sessions)
		m.runUntilAcknowledged(m.sessions)
	}
	m.publishChange(20, m.sessions[1:])
	m.publishChange(21, m.sessions[:1])
	require.Less(t, m.runUntilAcknowledged(m.sessions[:1]), roundTrip+20*time.Millisecond)
}
