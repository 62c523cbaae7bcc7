package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
)

func TestKnownBugSourceLacksEntriesOfTargetUntilItAppliesTheMigration(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
		target.bindPort(clientPortID, nil, source, target)
		target.setEntry(entryCount, conntrack.TCPEstablished)
		time.Sleep(5 * time.Second)
		hasEntryOfTarget := source.connections.Len() > entryCount

		// No time passes, so the transfer waits for no retransmission.
		source.bindPort(clientPortID, nil, source, target)
		require.Equal(t, entryCount+1, source.connections.Len())
		require.Equal(t, entryCount+1, target.connections.Len())
		testutil.ExpectKnownBug(t, "outdated-source-drops-copies-of-replies", hasEntryOfTarget)
	})
}
