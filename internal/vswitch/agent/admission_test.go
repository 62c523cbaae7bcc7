package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/protocol"
)

// runWithAdmission starts test with a stream, and with a standby or before one is opened.
func runWithAdmission(t *testing.T, test func(*testing.T, *harness)) {
	for _, delay := range []time.Duration{0, 2 * minStandbyDelay} {
		runWithReplicas(t, true, func(t *testing.T, h *harness) {
			h.startAgent(t)
			h.advanceClock(delay)
			test(t, h)
		})
	}
}

// listOthers returns the replicas to which the switch has no stream.
func (h *harness) listOthers() (addresses []string) {
	for _, address := range []string{"a", "b", "c"} {
		if address != h.streams[0].address {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func TestLagOfAllReplicasCostsNoHandshakeOrHello(t *testing.T) {
	runWithAdmission(t, func(t *testing.T, h *harness) {
		own := h.streams[0]
		for range 5 {
			h.setAllModes(modeStale)
			h.advanceClock(25 * time.Second)
			for _, address := range h.listOthers() {
				request := h.requests[address][len(h.requests[address])-1]
				require.True(t, request.HasStream)
				require.Equal(t, []byte{1}, request.CommitProof)
			}
			h.modes[own.address] = modeHealthy
			h.advanceClock(heartbeatInterval + replicaTick)
			h.setAllModes(modeHealthy)
			h.advanceClock(time.Second)
		}
		require.Equal(t, []*fakeStream{own}, h.streams)
		require.Len(t, h.hellos, 1)
		require.LessOrEqual(t, h.handshakeCount, 2)
		require.Less(t, h.dialCount, 40)
	})
}

func TestSwitchAsksNoOtherReplicaWhileItsOwnSaysThatAllLag(t *testing.T) {
	for _, endLag := range []func(*harness){
		func(h *harness) { h.isClusterLagging = false },
		func(h *harness) { h.modes[h.streams[0].address] = modePaused },
		func(h *harness) { h.modes[h.streams[0].address] = modeStopped },
	} {
		runWithReplicas(t, true, func(t *testing.T, h *harness) {
			h.startAgent(t)
			h.requireStandbyAfter(t, 2*minStandbyDelay)
			clear(h.requests)
			h.isClusterLagging, h.modes[h.streams[0].address] = true, modeStale
			h.advanceClock(time.Minute)
			require.Empty(t, h.requests)
			endLag(h)
			h.advanceClock(protocol.StalenessLimit + 10*replicaTick)
			require.True(t, h.agent.GetStatus().IsSynchronized)
		})
	}
}

func TestSwitchMovesOnceToTheReplicasThatBecomeCurrent(t *testing.T) {
	for _, currentIndexes := range [][]int{{0}, {1}, {0, 1}} {
		runWithAdmission(t, func(t *testing.T, h *harness) {
			h.setAllModes(modeStale)
			h.advanceClock(7 * time.Second)
			h.source.AddPorts(1)
			previous, others := h.streams[0].address, h.listOthers()
			for _, index := range currentIndexes {
				h.modes[others[index]] = modeHealthy
			}
			h.advanceClock(5 * replicaTick)
			require.EqualValues(t, 2, h.getLastReport().Version)
			require.Len(t, h.streams, 1)
			require.Len(t, h.hellos, 2)
			require.Equal(t, previous, h.hellos[1].PreviousAddress)
		})
	}
}

func TestDeferredSwitchGetsAStreamWithoutQuorumOnceItsOwnHasEnded(t *testing.T) {
	for mode, delay := range map[replicaMode]time.Duration{modeStopped: 0, modePaused: outageThreshold} {
		runWithAdmission(t, func(t *testing.T, h *harness) {
			h.setAllModes(modeStale)
			h.advanceClock(2 * time.Second)
			h.modes[h.streams[0].address] = mode
			h.advanceClock(delay + 10*replicaTick)
			require.Len(t, h.hellos, 2)
			h.advanceClock(20 * time.Second)
			require.Len(t, h.hellos, 2)
		})
	}
}

func TestRefusedSwitchObeysTheRetryDelayAndSendsItsProofToEveryReplica(t *testing.T) {
	runWithAdmission(t, func(t *testing.T, h *harness) {
		const roundCount = 20
		h.setAllModes(modeStopped)
		h.advanceClock(2 * replicaTick)
		h.setAllModes(modeFull)
		clear(h.requests)
		h.advanceClock(roundCount * refusalRetryDelay)
		require.Len(t, h.requests, 3)
		for _, requests := range h.requests {
			require.InDelta(t, roundCount, len(requests), 1)
			require.Equal(t, []byte{1}, requests[len(requests)-1].CommitProof)
		}
		h.modes["b"] = modeHealthy
		h.advanceClock(refusalRetryDelay + 5*replicaTick)
		require.True(t, h.agent.GetStatus().IsSynchronized)
	})
}

func TestQueuedSwitchKeepsItsTurnAndLaterJoinsTheOtherQueues(t *testing.T) {
	runWithReplicas(t, true, func(t *testing.T, h *harness) {
		h.setAllModes(modeBusy)
		h.startAgent(t)
		h.advanceClock(busyHedgeDelay - time.Second/2)
		require.Equal(t, 1, h.dialCount)
		h.advanceClock(20 * time.Second)
		require.Equal(t, 3, h.dialCount)
		h.setAllModes(modeHealthy)
		h.advanceClock(5 * replicaTick)
		require.True(t, h.agent.GetStatus().IsSynchronized)
		require.Equal(t, 1, h.handshakeCount)
	})
}

func TestRefusedStandbyIsRarelyRetried(t *testing.T) {
	runWithReplicas(t, true, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.setAllModes(modeFull)
		h.advanceClock(10 * refusedStandbyDelay)
		require.Less(t, h.dialCount, 35)
		h.setAllModes(modeHealthy)
		h.requireStandbyAfter(t, 2*refusedStandbyDelay)
	})
}

func TestStandbyWaitsForTheDelayOfTheReplica(t *testing.T) {
	runWithReplicas(t, true, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.injectMessage(&protocol.ReplicaMessage{ReplicaList: &protocol.ReplicaList{StandbyDelayMilliseconds: 20_000}})
		for range 2 {
			dialCount := h.dialCount
			h.advanceClock(9 * time.Second)
			require.Equal(t, dialCount, h.dialCount)
			h.requireStandbyAfter(t, 22*time.Second)
			h.standbys[0].injected = []*protocol.ReplicaMessage{{Disconnect: new(protocol.Disconnect)}}
		}
	})
}

func TestSwitchCompletesOneHandshakeWithReplicasThatStartTogether(t *testing.T) {
	runWithReplicas(t, true, func(t *testing.T, h *harness) {
		h.setAllModes(modeStarting)
		h.startAgent(t)
		h.advanceClock(protocol.DeferralTimeout - time.Second)
		require.Equal(t, 3, h.dialCount)
		h.advanceClock(protocol.DeferralTimeout)
		require.Equal(t, 3, h.pendingHandshakeCount)
		h.setAllModes(modeHealthy)
		h.advanceClock(5 * replicaTick)
		require.True(t, h.agent.GetStatus().IsSynchronized)
		require.Equal(t, 1, h.handshakeCount)
	})
}

func TestSwitchWaitsInOneQueueWhileAllReplicasLoad(t *testing.T) {
	runWithReplicas(t, true, func(t *testing.T, h *harness) {
		h.setAllModes(modeStarting)
		h.startAgent(t)
		h.advanceClock(time.Second)
		require.Equal(t, 3, h.pendingHandshakeCount)
		h.setAllModes(modeLoading)
		h.advanceClock(20 * time.Second)
		require.Equal(t, 1, h.pendingHandshakeCount)
		require.Equal(t, 3, h.dialCount)
		h.setAllModes(modeStarting) // Without a leader, each replica needs the commit proof again.
		h.advanceClock(2 * busyHedgeDelay)
		require.Equal(t, 3, h.pendingHandshakeCount)
	})
}

func TestOnlyASwitchThatHasJustStartedDelaysItsNextAttempt(t *testing.T) {
	runWithReplicas(t, true, func(t *testing.T, h *harness) {
		h.setAllModes(modeCrowded)
		h.startAgent(t)
		h.advanceClock(time.Second / 2)
		require.Equal(t, 1, h.pendingHandshakeCount)
		h.advanceClock(2 * time.Second)
		require.Equal(t, 3, h.pendingHandshakeCount)
		h.setAllModes(modeHealthy)
		h.advanceClock(time.Second)
		h.setAllModes(modeStopped)
		h.advanceClock(2 * replicaTick)
		h.setAllModes(modeCrowded)
		h.advanceClock(time.Second)
		require.Equal(t, 3, h.pendingHandshakeCount)
	})
}

func TestRedirectCostsOneHandshakeAndIsNotRepeatedSoon(t *testing.T) {
	for index := range 2 {
		runWithReplicas(t, true, func(t *testing.T, h *harness) {
			h.startAgent(t)
			h.requireStandbyAfter(t, 2*minStandbyDelay)
			first, expected := h.streams[0].address, h.listOthers()[index]
			for _, address := range []string{expected, first} {
				h.injectMessage(&protocol.ReplicaMessage{PreferredAddress: address})
				h.requireStandbyAfter(t, time.Second)
				require.Equal(t, expected, h.streams[0].address)
			}
			require.Equal(t, 3, h.handshakeCount)
			require.Empty(t, h.hellos[1].PreviousAddress)
		})
	}
}

func TestRedirectUsesAStandbyThatIsStillConnecting(t *testing.T) {
	runWithReplicas(t, true, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.dialDelay = 20 * replicaTick
		for h.dialCount < 2 {
			h.advanceClock(replicaTick)
		}
		expected := h.agent.replicas.standby.replica.address
		h.injectMessage(&protocol.ReplicaMessage{PreferredAddress: expected})
		h.requireStandbyAfter(t, time.Second)
		require.Equal(t, expected, h.streams[0].address)
		require.Equal(t, 3, h.dialCount)
	})
}

func TestSwitchThatNeededTwoHandshakesToStartIgnoresARedirect(t *testing.T) {
	runWithReplicas(t, true, func(t *testing.T, h *harness) {
		h.helloDelay = hedgeDelay + 10*replicaTick
		h.startAgent(t)
		h.advanceClock(hedgeDelay + 20*replicaTick)
		require.Len(t, h.hellos, 2)
		h.injectMessage(&protocol.ReplicaMessage{PreferredAddress: h.listOthers()[0]})
		h.advanceClock(10 * time.Second)
		require.Equal(t, 3, h.handshakeCount)
	})
}

func TestDeltasOfALaggingReplicaDoNotOutdateTheHelloToACurrentOne(t *testing.T) {
	runWithAdmission(t, func(t *testing.T, h *harness) {
		lagging, digest := h.streams[0], h.source.Entries.Digest()
		h.modes[lagging.address], h.source.Version = modeStale, 1000
		for version := range uint64(500) {
			delta := &protocol.Delta{BaseVersion: version + 1, Version: version + 2, DigestHigh: digest.High, DigestLow: digest.Low}
			lagging.injected = append(lagging.injected, &protocol.ReplicaMessage{Delta: delta})
		}
		h.helloDelay = 10 * replicaTick
		h.advanceClock(2 * time.Second)
		require.EqualValues(t, 1000, h.getLastReport().Version)
		require.Len(t, h.hellos, 2)
	})
}

func TestSmallFabricReplacesALostStandbyWithinItsShortDelay(t *testing.T) {
	runWithReplicas(t, true, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.injectMessage(&protocol.ReplicaMessage{ReplicaList: &protocol.ReplicaList{StandbyDelayMilliseconds: 1}})
		for range 10 {
			h.requireStandbyAfter(t, 2*minFirstStandbyDelay+4*replicaTick)
			h.standbys[0].injected = []*protocol.ReplicaMessage{{Disconnect: new(protocol.Disconnect)}}
		}
	})
}
