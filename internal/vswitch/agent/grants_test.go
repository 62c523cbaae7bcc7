package agent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrantIsRequestedOnTheSynchronizedStream(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.startAgent(t)
		h.agent.RequestGrant(1, 2)
		h.advanceClock(5 * replicaTick)
		require.EqualValues(t, 2, h.received[len(h.received)-1].GrantRequest.GetPortId())
	})
}
