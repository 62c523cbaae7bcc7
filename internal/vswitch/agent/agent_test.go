package agent

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestDeltaIsSavedThenPublishedThenAcknowledged(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.source.AddPorts(1)
		h.advanceClock(3 * auditInterval)
		require.Equal(t, []string{"save", "publish", "acknowledge", "save", "publish", "acknowledge"}, h.steps)
		require.Equal(t, []appliedreport.Report{
			{Event: appliedreport.Synchronized, Durable: true, HostID: 1, Version: 1},
			{Event: appliedreport.Applied, Durable: true, HostID: 1, Version: 2},
		}, h.reports)
		require.EqualValues(t, 1, h.agent.GetCounters()["controller_connection_attempts"])
		require.True(t, h.agent.GetStatus().IsSynchronized)
	})
}

func TestFailoverMeetsTheRevocationBound(t *testing.T) {
	for name, mode := range map[string]replicaMode{
		"stopped": modeStopped, "paused": modePaused, "partitioned": modePartitioned, "stale": modeStale,
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, func(t *testing.T, h *harness) {
				h.startAgent(t)
				// Both the current replica and the next one to be dialed fail.
				h.modes[h.streams[0].address], h.modes[h.agent.replicas.selectReplica(time.Now()).address] = mode, mode
				h.source.AddPorts(1)
				h.advanceClock(1900 * time.Millisecond)
				require.EqualValues(t, 2, h.getLastReport().Version)
				require.Len(t, h.streams, 1)
				require.Equal(t, []byte{1}, h.hellos[1].CommitProof)
			})
		})
	}
}

func TestCatchUpAfterASilentPartition(t *testing.T) {
	for duration := 2 * time.Second; duration < 9*time.Second; duration += 370 * time.Millisecond {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.startAgent(t)
			h.setAllModes(modePartitioned)
			h.source.AddPorts(1)
			h.advanceClock(duration)
			status := h.agent.GetStatus()
			require.False(t, status.IsSynchronized)
			require.EqualValues(t, 1, status.Table.Version())
			require.Len(t, h.reports, 1)

			h.setAllModes(modeHealthy)
			h.advanceClock(350 * time.Millisecond)
			require.EqualValues(t, 2, h.getLastReport().Version, "partition of %s", duration)
		})
	}
}

func TestCatchUpSkipsPausedReplicas(t *testing.T) {
	for _, healthy := range []string{"a", "b", "c"} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.startAgent(t)
			h.setAllModes(modePartitioned)
			h.source.AddPorts(1)
			h.advanceClock(time.Minute)
			h.setAllModes(modePaused)
			h.modes[healthy] = modeHealthy
			h.advanceClock(time.Second)
			require.Equal(t, 1, len(h.streams)+h.pendingHandshakeCount, "a slow handshake must not be hedged yet")
			h.advanceClock(3 * time.Second)
			require.EqualValues(t, 2, h.getLastReport().Version)
		})
	}
}

func TestLostQuorumOrOverloadCausesNoRepeatedHandshakesWithoutAdmission(t *testing.T) {
	for _, mode := range []replicaMode{modeStale, modePaused} {
		runWithReplicas(t, false, func(t *testing.T, h *harness) {
			h.startAgent(t)
			h.setAllModes(mode)
			h.advanceClock(20 * time.Second)
			require.Len(t, h.streams, 3)
			h.source.AddPorts(1)
			h.modes[h.streams[2].address] = modeHealthy
			h.advanceClock(5 * replicaTick)
			require.EqualValues(t, 2, h.getLastReport().Version)
			require.Len(t, h.hellos, 3)
			require.Len(t, h.streams, 1)
		})
	}
}

func TestStalledProcessReadsBeforeItDials(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		replicas := &h.agent.replicas
		replicas.scheduleAttempt(0)
		h.advanceClock(time.Second)
		require.Nil(t, replicas.openStream(t.Context()))
		h.advanceClock(time.Second)
		require.NotNil(t, replicas.openStream(t.Context()), "repeated stalls must not prevent a failover")
	})
}

func TestOutdatedStreamRestartsOnceItsReplicaIsCurrent(t *testing.T) {
	runWithReplicas(t, false, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.setAllModes(modeStale)
		h.advanceClock(2 * time.Second)
		delta := h.source.AddPorts(0)
		h.injectMessage(&protocol.ReplicaMessage{
			Delta: &protocol.Delta{BaseVersion: 1, Version: 2, DigestHigh: delta.Digest.High, DigestLow: delta.Digest.Low},
		})
		h.advanceClock(10 * time.Second)
		require.Len(t, h.hellos, 3, "stale replicas must not be redialed")
		h.source.AddPorts(1)
		h.modes[h.streams[1].address] = modeHealthy
		h.advanceClock(5 * replicaTick)
		require.EqualValues(t, 3, h.getLastReport().Version)
		require.EqualValues(t, 2, h.hellos[3].Version)
		require.Zero(t, h.agent.GetCounters()["rejected_deltas"])
	})
}

func TestRefusalsAreRetriedWithBackoff(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const duration = 30 * time.Second
		h.setAllModes(modeRefusing)
		h.startAgent(t)
		h.advanceClock(duration)
		require.Greater(t, len(h.hellos), int(duration/time.Second))
		require.Less(t, len(h.hellos), 3*int(5+duration/(maxRetryInterval/2)))
		require.Empty(t, h.reports, "an empty store must forward nothing")
	})
}

func TestStoredTableIsPublishedOnlyWithoutAResync(t *testing.T) {
	for mode, expected := range map[replicaMode]appliedreport.Event{
		modeHealthy: appliedreport.Synchronized, modePartitioned: appliedreport.Restored, modeStale: appliedreport.Restored,
	} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.agent.state.Table = flowtable.BuildTable(1, 1, h.source.Entries)
			h.setAllModes(modePartitioned)
			h.startAgent(t)
			require.Nil(t, h.agent.GetStatus().Table)
			h.setAllModes(mode)
			h.advanceClock(storedTableTimeout)
			require.Equal(t, []appliedreport.Report{{Event: expected, Durable: true, HostID: 1, Version: 1}}, h.reports)
		})
	}
}

func TestStoreFailureIsReportedWhileDeltasStillApply(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.storeErr = syscall.ENOSPC
		h.startAgent(t)
		require.Equal(t, "no space left on device", h.received[1].Acknowledgment.StoreError)
		require.Equal(t, appliedreport.Report{Event: appliedreport.Synchronized, HostID: 1, Version: 1}, h.getLastReport())

		h.storeErr = nil
		digest := h.source.Entries.Digest()
		h.injectMessage(&protocol.ReplicaMessage{
			Delta: &protocol.Delta{BaseVersion: 1, Version: 1, DigestHigh: digest.High, DigestLow: digest.Low},
		})
		require.Empty(t, h.received[0].Acknowledgment.StoreError)
		require.True(t, h.getLastReport().Durable)
	})
}

func TestUnusableDeltaIsRejectedAndTheTableKept(t *testing.T) {
	for expected, delta := range map[error]*protocol.Delta{
		flowtable.ErrMalformed:       {BaseVersion: 1, Version: 2, Updates: []byte{9}},
		flowtable.ErrVersionMismatch: {BaseVersion: 1, Version: 0},
		flowtable.ErrDigestMismatch:  {BaseVersion: 1, Version: 2},
	} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.startAgent(t)
			h.injectMessage(&protocol.ReplicaMessage{Delta: delta})
			require.Contains(t, h.received[0].Acknowledgment.Rejection, expected.Error())
			require.EqualValues(t, 1, h.hellos[1].Version)
			require.Len(t, h.hellos[1].Segments, 1)
			require.Equal(t, errors.Is(expected, flowtable.ErrDigestMismatch), h.hellos[1].DigestMismatch)
			require.Equal(t, h.reports[0], h.getLastReport())
		})
	}
}

func TestRedirectAndMemberListSelectTheReplica(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.injectMessage(&protocol.ReplicaMessage{PreferredAddress: "d"})
		require.Equal(t, "d", h.streams[0].address)

		h.injectMessage(&protocol.ReplicaMessage{ReplicaList: &protocol.ReplicaList{Addresses: []string{"d", "e"}}})
		h.modes["d"] = modeStopped
		h.advanceClock(time.Second)
		require.Equal(t, "e", h.streams[0].address)

		h.modes["e"] = modeStopped
		h.advanceClock(outageThreshold + time.Second)
		require.Contains(t, []string{"a", "b", "c"}, h.streams[0].address)
	})
}

func TestDiagnosticRequests(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startAgent(t)
		sendRequest := func(kind protocol.DiagnosticKind) *protocol.DiagnosticResponse {
			h.injectMessage(&protocol.ReplicaMessage{
				DiagnosticRequest: &protocol.DiagnosticRequest{Id: 7, Kind: kind, Flow: new(protocol.Flow)},
			})
			require.EqualValues(t, 7, h.received[0].DiagnosticResponse.Id)
			return h.received[0].DiagnosticResponse
		}
		require.Len(t, sendRequest(protocol.DiagnosticKind_DIAGNOSTIC_KIND_TABLE).Segments, 1)
		require.EqualValues(t, 1, sendRequest(protocol.DiagnosticKind_DIAGNOSTIC_KIND_TRACE).Version)
		require.Contains(t, string(sendRequest(protocol.DiagnosticKind_DIAGNOSTIC_KIND_CONNECTIONS).Body), `"connection_count":3`)
		require.Regexp(t, `"received_packets":5.*"resyncs":1`, string(sendRequest(protocol.DiagnosticKind_DIAGNOSTIC_KIND_COUNTERS).Body))
		require.Equal(t, "unsupported diagnostic kind 99", sendRequest(99).Error)
	})
}

func TestSignCertificate(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		_, err := h.agent.SignCertificate(t.Context(), nil)
		require.ErrorContains(t, err, "no replica")
		h.startAgent(t)
		var actual []byte
		go func() { actual, err = h.agent.SignCertificate(t.Context(), []byte("request")) }()
		h.advanceClock(replicaTick)
		require.Equal(t, "request", string(h.received[2].CertificateRequest.SigningRequestPem))
		h.injectMessage(&protocol.ReplicaMessage{CertificateResponse: &protocol.CertificateResponse{CertificatePem: []byte("certificate")}})
		require.NoError(t, err)
		require.Equal(t, "certificate", string(actual))
	})
}

func TestFallbacksAreDialedOnlyAfterEveryRelay(t *testing.T) {
	for _, mode := range []replicaMode{modeStopped, modePartitioned} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.startAgent(t)
			relays := []string{"d", "e", "f"}
			h.injectMessage(&protocol.ReplicaMessage{
				ReplicaList: &protocol.ReplicaList{Addresses: append([]string{"a", "b", "c"}, relays...), FallbackAddresses: []string{"a", "b", "c"}},
			})
			h.injectMessage(&protocol.ReplicaMessage{PreferredAddress: "d"})
			h.modes["d"], h.modes["e"] = modeStopped, mode
			h.advanceClock(2 * time.Second)
			require.Equal(t, "f", h.streams[0].address)

			h.modes["f"] = modeStopped
			h.advanceClock(time.Second)
			require.NotContains(t, relays, h.streams[0].address)
		})
	}
}

// The wrong variants are DESIGN_ACKNOWLEDGE_SKIPPED_DELTA, DESIGN_IGNORE_SKIPPED_DELTA and NO_BASE_CHECK of test/models/relays.pml.
func TestDeltaForAnotherBaseIsNeitherAppliedNorAcknowledgedAndCausesAResync(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startAgent(t)
		digest := h.agent.state.Table.Digest()
		h.injectMessage(&protocol.ReplicaMessage{Delta: &protocol.Delta{BaseVersion: 2, Version: 3, DigestHigh: digest.High, DigestLow: digest.Low}})
		require.NotEmpty(t, h.received[0].Acknowledgment.Rejection)
		require.EqualValues(t, 1, h.getLastReport().Version)
		require.EqualValues(t, 1, h.hellos[1].Version)
	})
}
