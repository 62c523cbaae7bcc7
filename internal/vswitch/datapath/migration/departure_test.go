package migration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
)

func TestHostWithOutdatedTableCannotTakeEntriesFromTheRealHost(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, outdated, current *testHost) {
		expected := first.listEntries()
		first.bindPort(clientPortID, nil)
		outdated.takePort(clientPortID, first)
		time.Sleep(pullTimeout / 2)
		current.takePort(clientPortID, first)
		require.ElementsMatch(t, expected, current.listEntries())
		time.Sleep(pullTimeout)
		synctest.Wait()
		require.Zero(t, first.retainedEntryCount)
	})
}

func TestRepeatedPullDoesNotRestoreRemovedEntries(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		first.bindPort(clientPortID, nil)
		second.takePort(clientPortID, first)
		second.connections.RemoveEntries(clientPortID, func(*conntrack.Key) bool { return true })
		second.bindPort(clientPortID, nil, second)
		second.takePort(clientPortID, first) // A restarted switch pulls again too.
		require.Zero(t, second.connections.Len())
	})
}

func TestRequestThatContradictsTheTableIsRefused(t *testing.T) {
	for name, bindPort := range map[string]func(first, requester, third *testHost){
		"port of another host": func(first, _, third *testHost) { first.bindPort(clientPortID, first, third) },
		"fenced host":          func(first, requester, _ *testHost) { first.bindPort(clientPortID, first, requester) },
		"fenced target":        func(first, requester, _ *testHost) { first.bindPort(clientPortID, nil, first, requester) },
		"fenced previous host": func(first, requester, _ *testHost) { first.bindPort(clientPortID, requester, first) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithHosts(t, func(t *testing.T, first, requester, third *testHost) {
				requester.binding.Fenced = name != "port of another host"
				first.isCutOff.Store(true)
				bindPort(first, requester, third)
				if requester.binding.Fenced {
					requester.takePort(clientPortID, first)
				} else {
					requester.bindPort(clientPortID, first, requester) // Its grant precedes the first host's table.
				}
				require.Zero(t, requester.connections.Len())
				require.Equal(t, entryCount, first.connections.Len())
			})
		})
	}
}

func TestEntriesReturnToHostThatMissedBothMoves(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		first.bindPort(clientPortID, second, first)
		first.lossInterval.Store(1)
		second.bindPort(clientPortID, first, second)
		second.setEntry(entryCount, conntrack.TCPEstablished)
		second.bindPort(clientPortID, second, first)
		time.Sleep(time.Minute)
		first.lossInterval.Store(0)
		first.bindPort(clientPortID, second, first)
		requireSessionsClosed(t, first, second)
		require.Equal(t, entryCount+1, first.connections.Len())
		require.Zero(t, second.connections.Len())
	})
}

func TestMigrationBackWithinGracePeriodLosesNoEntry(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		first.bindPort(clientPortID, first, second)
		second.bindPort(clientPortID, first, second)
		require.Zero(t, first.connections.Len())
		// The source sends its entries while the target has only the session of the move.
		second.bindPort(clientPortID, first, second, first)
		first.bindPort(clientPortID, first, second, first)
		require.Equal(t, entryCount, first.connections.Len())
		require.Zero(t, first.unexpectedCount.Load())
	})
}
