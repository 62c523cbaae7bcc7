package agent

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func (h *harness) injectOutdated() {
	h.injectMessage(&protocol.ReplicaMessage{Outdated: &protocol.Outdated{AcknowledgedVersion: 2}})
}

// startWithoutQuorum starts the agent with a stored table of version 1.
func (h *harness) startWithoutQuorum(t *testing.T) {
	h.agent.state.Table = flowtable.BuildTable(1, 1, h.source.Entries)
	h.setAllModes(modeStale)
	h.startAgent(t)
}

func TestOutdatedTableIsNotForwardedByUntilAResync(t *testing.T) {
	for delay, expected := range map[time.Duration][]string{0: {"discard"}, storedTableTimeout: {"publish", "withdraw", "discard"}} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.startWithoutQuorum(t)
			h.advanceClock(delay)
			h.injectOutdated()
			h.advanceClock(5 * storedTableTimeout)
			require.Equal(t, expected, h.steps)
			require.Nil(t, h.agent.GetStatus().Table)

			h.source.AddPorts(1)
			h.setAllModes(modeHealthy)
			h.advanceClock(time.Second)
			require.Zero(t, h.hellos[len(h.hellos)-1].Version)
			require.EqualValues(t, 2, h.agent.GetStatus().Table.Version())
		})
	}
}

func TestOutdatedReplyIsIgnoredOnceTheTableHasChanged(t *testing.T) {
	runWithReplicas(t, false, func(t *testing.T, h *harness) {
		h.startWithoutQuorum(t)
		digest := h.source.Entries.Digest()
		delta := &protocol.Delta{BaseVersion: 1, Version: 2, DigestHigh: digest.High, DigestLow: digest.Low}
		h.streams[1].injected = append(h.streams[1].injected, &protocol.ReplicaMessage{Delta: delta})
		h.advanceClock(time.Second)
		h.injectOutdated()
		require.NotContains(t, h.steps, "discard")
		require.EqualValues(t, 2, h.agent.GetStatus().Table.Version())
	})
}

func TestOutdatedReplyIsIgnoredAfterAReplicaWithAQuorumHasSynchronized(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startAgent(t)
		first := h.streams[0].address
		h.setAllModes(modeStale)
		h.modes[first] = modeStopped
		h.advanceClock(time.Second)
		h.injectOutdated()
		require.NotContains(t, h.steps, "discard")
		require.EqualValues(t, 1, h.agent.GetStatus().Table.Version())
		require.NotZero(t, h.hellos[0].ProcessId)
		require.Equal(t, h.hellos[0].ProcessId, h.hellos[1].ProcessId)
	})
}

func TestCutOffSwitchStoresItsTableWhenTheDiskRecovers(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.storeErr = syscall.ENOSPC
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go h.agent.Run(ctx)
			h.advanceClock(time.Second)
			h.setAllModes(modePartitioned)
			h.advanceClock(10 * time.Second)
			require.Error(t, h.agent.GetStatus().StoreErr)

			h.storeErr, h.steps = nil, nil
			if isStopped {
				stop()
			}
			h.advanceClock(10 * time.Second)
			require.Equal(t, []string{"save", "publish"}, h.steps)
			require.NoError(t, h.agent.GetStatus().StoreErr)
		})
	}
}

func TestStatusIsAvailableWhileTheDiskStalls(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		var status Status
		h.duringSave = func() {
			time.Sleep(protocol.StalledWriteDuration + time.Second)
			status = h.agent.GetStatus()
		}
		h.agent.storeErr = syscall.EIO
		go h.agent.retryStore()
		h.advanceClock(time.Minute)
		require.ErrorContains(t, status.StoreErr, "in progress for 3s")
		require.NoError(t, h.agent.GetStatus().StoreErr)
	})
}

func TestUnreadableStoreIsUsedOnceItIsReadable(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		config := h.agent.config
		config.LoadErr, h.storeErr = tablestore.ErrUnreadable, tablestore.ErrUnreadable
		h.agent = New(config)
		h.setAllModes(modeStopped)
		h.startAgent(t)
		h.advanceClock(time.Minute)
		h.storeErr = nil
		h.advanceClock(2 * storeRetryInterval)
		require.Equal(t, []string{"publish"}, h.steps)
	})
}
