package enforcement

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPeerLagCountsOnlyRunningReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, a, b := startTrackers(t)
		a.SetHistory(newHistory(t, maxAnchorAge+7))
		advanceTime(keepaliveInterval)
		require.EqualValues(t, 7, a.GetPeerLag())
		require.Zero(t, b.GetPeerLag())

		n.setUnreachable("a")
		advanceTime(maxLagReportAge)
		require.Zero(t, a.GetPeerLag())
	})
}
