package enforcement

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAllHostsOfASilentReplicaAreStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, a, b := startTrackers(t)
		connectHosts(a, 1, 2)
		connectHosts(b, 3)
		advanceTime(time.Minute)
		require.Empty(t, b.ListStalledHosts(time.Now()))

		n.setUnreachable("b")
		partitionTime := time.Now()
		advanceTime(stallTimeout + keepaliveInterval)
		require.ElementsMatch(t, []uint64{1, 2}, b.ListStalledHosts(time.Now()))
		require.NotContains(t, b.ListLoads(time.Now()), "a")
		require.Empty(t, b.ListStalledHosts(partitionTime))

		connectHosts(b, 1)
		require.Equal(t, []uint64{2}, b.ListStalledHosts(time.Now()), "host 1 has moved")
	})
}

func TestOverdueHostIsStalledOnlyIfItsReplicaReportsNoAcknowledgment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startTrackers(t)
		connectHosts(a, 1, 2, 3)
		addNetwork(a, 5, 1, 2)
		addNetwork(b, 5, 1, 2)
		advanceTime(stallTimeout + keepaliveInterval)
		require.ElementsMatch(t, []uint64{1, 2}, b.ListStalledHosts(time.Now()))
		a.RecordAcknowledgment(1, 5)
		advanceTime(maxReportDelay)
		require.Empty(t, b.ListStalledHosts(time.Now()))
	})
}

func TestHostWithoutAKnownStreamIsSuspectOnlyWhileAReplicaIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, a, b := startTrackers(t)
		listCandidates := func() []uint64 { return []uint64{1, 2, 3} }
		connectHosts(a, 1)
		connectHosts(b, 3)
		advanceTime(time.Minute)
		require.Empty(t, b.ListUnreportedHosts(time.Now(), listCandidates))

		n.setUnreachable("b")
		connectHosts(a, 2)
		advanceTime(stallTimeout + keepaliveInterval)
		require.Equal(t, []uint64{1}, b.ListStalledHosts(time.Now()))
		require.Equal(t, []uint64{2}, b.ListUnreportedHosts(time.Now(), listCandidates))
	})
}
