package enforcement

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestKnownBugRestoredReplicaAdoptsAnUnclosedStreamOfTheFormerCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const version = maxAnchorAge + 1
		n, former, restored := startTrackers(t)
		n.setUnreachable("b")
		former.SetHistory(newHistory(t, version, 0xa))
		restored.SetHistory(newHistory(t, version, 0xb))
		connectHosts(former, 1)
		former.RecordAcknowledgment(1, version)
		advanceTime(maxReportDelay)
		require.Nil(t, restored.GetUnclosedStream(1))
		n.setUnreachable()
		former.ResendState("b")
		advanceTime(maxReportDelay)
		require.Zero(t, restored.GetAppliedVersion(1))
		testutil.ExpectKnownBug(t, "restore-marks-reinstalled-host-duplicate", restored.GetUnclosedStream(1) == nil)
	})
}
