package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/protocol"
)

// useStaticReplicas precedes startAgent.
func (h *harness) useStaticReplicas(addresses ...string) {
	config := h.agent.config
	config.UseStaticReplicas, config.ReplicaAddresses = true, addresses
	h.agent = New(config)
}

func TestSlowUploadOfEntryHashesIsNotRepeated(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.uploadDelay = 10 * time.Second
		h.injectMessage(&protocol.ReplicaMessage{EntryHashRequest: new(protocol.EntryHashRequest)})
		h.uploadDelay = 0
		h.advanceClock(time.Minute)
		require.Len(t, h.hellos, 1)
		require.True(t, slices.ContainsFunc(h.received, func(message *protocol.SwitchMessage) bool { return message.EntryHashes != nil }))
	})
}

func TestSlowDialCompletes(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 6 * time.Second} {
		for _, addresses := range [][]string{{"a"}, {"a", "b", "c"}} {
			runWithHarness(t, func(t *testing.T, h *harness) {
				h.dialDelay = delay
				h.useStaticReplicas(addresses...)
				h.startAgent(t)
				h.advanceClock(delay)
				require.True(t, h.agent.GetStatus().IsSynchronized)
				h.advanceClock(time.Minute)
				require.Len(t, h.hellos, 1)
			})
		}
	}
}

func TestSwitchBehindOneProxyLeavesAFailedReplica(t *testing.T) {
	for _, mode := range []replicaMode{modeStale, modePaused} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.aliases = map[string]string{"proxy": "a"}
			h.useStaticReplicas("proxy")
			h.startAgent(t)
			for _, next := range []string{"b", "c"} {
				h.modes[h.aliases["proxy"]], h.aliases["proxy"] = mode, next
				h.source.AddPorts(1)
				h.advanceClock(1900 * time.Millisecond)
				require.Equal(t, h.source.Version, h.getLastReport().Version)
				require.Len(t, h.streams, 1)
			}
		})
	}
}

func TestSwitchBehindOneProxyKeepsItsStreamUntilAnotherReplicaAnswers(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.aliases = map[string]string{"proxy": "a"}
		h.useStaticReplicas("proxy")
		h.startAgent(t)
		h.modes["a"] = modeStale
		h.advanceClock(time.Minute)
		require.Len(t, h.hellos, 1)
		require.Less(t, h.dialCount, 30)
		h.aliases["proxy"] = "b"
		h.advanceClock(4 * time.Second)
		require.True(t, h.agent.GetStatus().IsSynchronized)
	})
}

func TestReplicaWithTwoAddressesGetsOneStream(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.aliases = map[string]string{"b": "a", "c": "a"}
		h.startAgent(t)
		h.modes["a"] = modeStale
		h.advanceClock(20 * time.Second)
		require.Len(t, h.hellos, 1)
		require.LessOrEqual(t, h.dialCount, 4, "one dial for each address, and one for a standby")

		h.streams[0].isLost, h.modes["a"] = true, modeHealthy
		h.advanceClock(1900 * time.Millisecond)
		require.True(t, h.agent.GetStatus().IsSynchronized, "another address must replace a silent stream")
	})
}

func TestStaticSwitchFollowsOnlyARedirectToAKnownAddress(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.useStaticReplicas("a", "b")
		h.modes["b"] = modeStopped
		h.startAgent(t)
		h.modes["b"] = modeHealthy
		h.injectMessage(&protocol.ReplicaMessage{PreferredAddress: "c"})
		h.advanceClock(time.Second)
		require.Len(t, h.hellos, 1)
		h.injectMessage(&protocol.ReplicaMessage{PreferredAddress: "b"})
		require.Equal(t, "b", h.streams[0].address)
	})
}

func TestRedirectDiscardsNoTransfer(t *testing.T) {
	runWithStandby(t, func(t *testing.T, h *harness) {
		h.injectMessage(&protocol.ReplicaMessage{UpdateChunk: h.source.Entries.EncodeRemoval().Encoded})
		h.injectMessage(&protocol.ReplicaMessage{PreferredAddress: "d"})
		require.Len(t, h.hellos, 1)
	})
}

func TestHeldStreamRenewsTheCertificate(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startWithoutQuorum(t)
		h.injectMessage(&protocol.ReplicaMessage{Hold: new(protocol.Hold)})
		go func() { _, _ = h.agent.SignCertificate(t.Context(), []byte("request")) }()
		h.advanceClock(replicaTick)
		require.NotEmpty(t, h.received)
		require.NotNil(t, h.received[len(h.received)-1].CertificateRequest)
	})
}

func TestRefusedSwitchRenewsItsCertificateWithAHello(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.setAllModes(modeRefusing)
		h.startAgent(t)
		go func() { _, _ = h.agent.SignCertificate(t.Context(), []byte("request")) }()
		h.advanceClock(time.Second)
		require.Equal(t, "request", string(h.hellos[len(h.hellos)-1].CertificateRequest.GetSigningRequestPem()))
	})
}

func TestRestartedSwitchDialsAFormerMemberOnlyInAnOutage(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		config := h.agent.config
		config.FormerReplicaAddresses = []string{"b", "c"}
		h.agent, h.modes["a"] = New(config), modeStopped
		h.startAgent(t)
		h.advanceClock(outageThreshold / 2)
		require.Empty(t, h.hellos)
		h.advanceClock(outageThreshold)
		require.True(t, h.agent.GetStatus().IsSynchronized)
	})
}

func TestSwitchWithAProxyForEachReplicaRedialsASilentAddress(t *testing.T) {
	for _, addresses := range [][]string{{"a"}, {"a", "b", "c"}} {
		for outageSeconds := range time.Duration(20) {
			runWithHarness(t, func(t *testing.T, h *harness) {
				h.useStaticReplicas(addresses...)
				h.modes["c"] = modeStopped
				h.startAgent(t)
				h.injectMessage(&protocol.ReplicaMessage{ReplicaList: &protocol.ReplicaList{Addresses: addresses}})
				h.advanceClock(maxStandbyDelay)
				h.modes["a"], h.modes["b"] = modePaused, modePaused // The proxy accepts connections.
				h.source.AddPorts(1)
				h.advanceClock(outageSeconds * time.Second)
				for _, s := range slices.Concat(h.streams, h.standbys) {
					s.isLost = true
				}
				h.modes["a"], h.modes["b"] = modeHealthy, modeHealthy
				h.advanceClock(5 * time.Second)
				require.Equal(t, h.source.Version, h.getLastReport().Version)
				require.Len(t, h.streams, 1)
			})
		}
	}
}
