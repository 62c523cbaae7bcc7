package agent

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/protocol"
)

func TestSlowResyncIsDownloadedOnceFromOneReplica(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.source.AddPorts(100)
		h.byteDelay = 2 * silenceTimeout / time.Duration(len(h.source.Entries.EncodeAddition().Encoded))
		h.startAgent(t)
		h.advanceClock(3 * silenceTimeout)
		require.Len(t, h.hellos, 1)
		require.EqualValues(t, 2, h.getLastReport().Version)
		h.setAllModes(modeStopped)
		h.advanceClock(time.Second)
	})
}

func TestChunksAreAppliedOnlyWithTheirDelta(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startAgent(t)
		entries := h.source.Entries
		updates := slices.Concat(entries.EncodeRemoval().Encoded, entries.EncodeAddition().Encoded)
		sendChunks := func() {
			for chunk := range slices.Chunk(updates, 7) {
				h.injectMessage(&protocol.ReplicaMessage{UpdateChunk: chunk})
			}
		}
		sendChunks()
		require.Len(t, h.reports, 1)
		h.injectMessage(&protocol.ReplicaMessage{Disconnect: new(protocol.Disconnect)})
		sendChunks()
		h.injectMessage(&protocol.ReplicaMessage{
			Delta: &protocol.Delta{BaseVersion: 1, Version: 2, DigestHigh: entries.Digest().High, DigestLow: entries.Digest().Low},
		})
		require.EqualValues(t, 2, h.getLastReport().Version)
		require.Zero(t, h.agent.GetCounters()["rejected_deltas"])
	})
}

func TestStalledWriteIsReported(t *testing.T) {
	const stallDuration = 5 * time.Second
	runWithHarness(t, func(t *testing.T, h *harness) {
		var delay atomic.Int64
		h.duringSave = func() { time.Sleep(time.Duration(delay.Load())) }
		h.startAgent(t)
		// A goroutine that waits for the agent's mutex stops the virtual clock, so the stall avoids the other timers.
		h.advanceClock(max(storedTableTimeout, 2*minStandbyDelay))
		delay.Store(int64(stallDuration))
		h.source.AddPorts(1)
		h.advanceClock(stallDuration / 2)
		require.Greater(t, h.received[len(h.received)-1].PendingWrite.GetElapsedMilliseconds(), uint32(2000))
		h.advanceClock(stallDuration)
		require.EqualValues(t, stallDuration.Milliseconds(), h.received[len(h.received)-1].Acknowledgment.GetWriteMilliseconds())
		require.Len(t, h.hellos, 1)
	})
}
