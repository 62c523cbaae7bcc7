package agent

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/tablestore"
)

func TestCutOffSwitchReplacesAnUnremovedStoreWhenTheDiskRecovers(t *testing.T) {
	for loadErr, expected := range map[error][]string{tablestore.ErrNotRemoved: {"save"}, syscall.EIO: nil} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			config := h.agent.config
			config.LoadErr = loadErr
			h.agent, h.storeErr = New(config), syscall.EROFS
			h.setAllModes(modePartitioned)
			h.startAgent(t)
			h.advanceClock(10 * time.Second)

			h.storeErr, h.steps = nil, nil
			h.advanceClock(10 * time.Second)
			require.Equal(t, expected, h.steps)
		})
	}
}
