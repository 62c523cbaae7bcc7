package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestEarlierHostSendsOnlyEntriesThatNobodyPulled(t *testing.T) {
	for hasSecondPulled, expectedCount := range map[bool]int{false: entryCount, true: 0} {
		runWithHosts(t, func(t *testing.T, first, second, third *testHost) {
			first.bindPort(clientPortID, nil)
			if hasSecondPulled { // The connections are closed there.
				second.takePort(clientPortID, first)
				second.connections.RemoveEntries(clientPortID, func(*conntrack.Key) bool { return true })
			}
			port := newPort(clientPortID, second, third)
			port.MoveCount, port.EarlierBindings = 2, []flowtable.Binding{first.binding}
			third.advanceTable(first.table.Version())
			second.applyPort(port)
			third.applyPort(port)
			requireSessionsClosed(t, first, second, third)
			require.Equal(t, expectedCount, third.connections.Len())
		})
	}
}

func TestHostThatMissedMovesNoticesTheirCount(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, _, third *testHost) {
		port := newPort(clientPortID, third, first)
		first.applyPort(port)
		port.MoveCount += 3
		first.requireWindowsReset(t, func() { first.applyPort(port) })
	})
}

func TestEarlierHostWithOutdatedBindingRequiresLaterGrantAndNoController(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, third *testHost) {
		first.bindPort(clientPortID, first, second)
		first.isCutOff.Store(true)
		port := newPort(clientPortID, second, third)
		port.MoveCount, port.EarlierBindings = 2, []flowtable.Binding{first.binding}
		third.applyPort(port)
		time.Sleep(time.Minute)
		require.Zero(t, third.connections.Len(), "the grant precedes the first host's table")

		first.isCutOff.Store(false)
		third.advanceTable(first.table.Version() + 1)
		time.Sleep(time.Minute)
		require.Zero(t, third.connections.Len(), "the first host is synchronized")

		first.isCutOff.Store(true)
		time.Sleep(2 * time.Second)
		require.Equal(t, entryCount, third.connections.Len())
	})
}
