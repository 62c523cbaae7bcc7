package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/protocol"
)

func runWithStandby(t *testing.T, test func(*testing.T, *harness)) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.requireStandbyAfter(t, 2*minStandbyDelay)
		test(t, h)
	})
}

func (h *harness) requireStandbyAfter(t *testing.T, duration time.Duration) {
	h.advanceClock(duration)
	require.Len(t, h.streams, 1)
	require.Len(t, h.standbys, 1)
	require.NotEqual(t, h.streams[0].address, h.standbys[0].address)
	require.Equal(t, modeHealthy, h.modes[h.standbys[0].address])
}

func (h *harness) reportStall() {
	for _, s := range h.standbys {
		s.injected = append(s.injected, &protocol.ReplicaMessage{StandbyStatus: &protocol.StandbyStatus{IsStreamStalled: true, IsAdmitted: h.hasAdmission}})
	}
	h.advanceClock(heartbeatRequestTimeout + 3*replicaTick)
}

func TestFailoverReusesStandbyConnection(t *testing.T) {
	for _, mode := range []replicaMode{modeStopped, modePaused, modePartitioned} {
		runWithStandby(t, func(t *testing.T, h *harness) {
			h.advanceClock(time.Minute)
			expected := h.standbys[0]
			h.modes[h.streams[0].address] = mode
			h.source.AddPorts(1)
			h.reportStall()
			require.EqualValues(t, 2, h.getLastReport().Version)
			require.Equal(t, []*fakeStream{expected}, h.streams)
			require.Equal(t, 2, h.dialCount)
			h.requireStandbyAfter(t, 2*minStandbyDelay)
		})
	}
}

func TestReplicaThatAnswersKeepsItsSwitchAfterAStallReport(t *testing.T) {
	runWithStandby(t, func(t *testing.T, h *harness) {
		for range 20 {
			h.reportStall()
		}
		require.Len(t, h.hellos, 1)
	})
}

func TestRepeatedStallsCauseBoundedHandshakes(t *testing.T) {
	runWithStandby(t, func(t *testing.T, h *harness) {
		for start := time.Now(); time.Since(start) < time.Minute; {
			h.modes[h.streams[0].address] = modePaused
			h.reportStall()
			h.setAllModes(modeHealthy)
			h.advanceClock(2 * replicaTick)
			require.True(t, h.agent.GetStatus().IsSynchronized)
		}
		require.LessOrEqual(t, h.dialCount, 2+int(2*time.Minute/minStandbyDelay))
	})
}

func TestFailedStandbyIsReplaced(t *testing.T) {
	for _, mode := range []replicaMode{modeStopped, modePaused, modePartitioned} {
		runWithStandby(t, func(t *testing.T, h *harness) {
			current, failed := h.streams[0].address, h.standbys[0].address
			h.setAllModes(mode)
			h.modes[current], h.modes[failed] = modeHealthy, modeStopped
			h.advanceClock(time.Minute)
			require.Less(t, h.dialCount, 16)
			h.modes[failed] = modeHealthy
			h.requireStandbyAfter(t, 4*maxStandbyDelay)
			require.Len(t, h.hellos, 1)
		})
	}
}

func TestRedirectMovesTheStreamOnlyToACurrentReplica(t *testing.T) {
	for mode, standbyDelay := range map[replicaMode]time.Duration{
		modeHealthy: replicaTick, modeStopped: replicaTick, modePaused: 2 * minStandbyDelay, modePartitioned: 2 * minStandbyDelay,
		modeStale: 0,
	} {
		runWithStandby(t, func(t *testing.T, h *harness) {
			expected := h.streams[0].address
			if mode == modeHealthy {
				expected = "d"
			}
			h.modes["d"] = mode
			h.injectMessage(&protocol.ReplicaMessage{PreferredAddress: "d"})
			if mode != modeStale {
				h.requireStandbyAfter(t, standbyDelay)
			}
			require.Equal(t, expected, h.streams[0].address)
			require.Equal(t, mode == modeHealthy, len(h.hellos) > 1)
		})
	}
}

func TestStandbyAppliesNoDelta(t *testing.T) {
	runWithStandby(t, func(t *testing.T, h *harness) {
		digest := h.source.Entries.Digest()
		delta := &protocol.Delta{BaseVersion: 1, Version: 2, DigestHigh: digest.High, DigestLow: digest.Low}
		h.standbys[0].injected = []*protocol.ReplicaMessage{{Delta: delta}}
		h.advanceClock(2 * replicaTick)
		require.Empty(t, h.standbys)
		require.EqualValues(t, 1, h.getLastReport().Version)
	})
}

func TestReportOfAnIsolationEndsTheFreshnessOfEarlierMessages(t *testing.T) {
	runWithStandby(t, func(t *testing.T, h *harness) {
		h.modes[h.streams[0].address] = modePartitioned
		h.agent.mutex.Lock()
		current := h.agent.replicas.getSynchronizedStream()
		h.agent.replicas.recordMessage(current, &protocol.ReplicaMessage{StalenessMilliseconds: uint32(protocol.StalenessLimit.Milliseconds())})
		h.agent.unlock()
		h.advanceClock(3 * heartbeatRequestTimeout)
		require.Len(t, h.hellos, 2)
	})
}
