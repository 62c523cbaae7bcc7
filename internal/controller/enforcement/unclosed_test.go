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

func TestEnrollmentRefutesAnUnclosedStreamAlsoOnARestoredReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, former, restored := startTrackers(t)
		n.setUnreachable("b")
		for hostID, contactVersion := range map[uint64]uint64{1: 9, 2: 10, 3: 9} {
			former.SetStream(&Stream{HostId: hostID, State: StreamState_APPLYING, ProcessId: 7, ContactVersion: contactVersion})
			former.RecordEnrollment(hostID, 10)
		}
		former.SetStream(&Stream{HostId: 3, State: StreamState_APPLYING, ProcessId: 8, ContactVersion: 9})
		advanceTime(maxReportDelay)
		n.setUnreachable()
		former.ResendState("b")
		advanceTime(maxReportDelay)
		require.Nil(t, restored.GetUnclosedStream(1))
		require.NotNil(t, restored.GetUnclosedStream(2), "the process ran after the enrollment")
		require.NotNil(t, restored.GetUnclosedStream(3), "the enrollment refuted another process")
	})
}
