package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestEarlierHostSendsOnlyEntriesThatNobodyPulled(t *testing.T) {
	for hasSecondPulled, expectedCount := range map[bool]int{false: entryCount, true: 0} {
		runWithHosts(t, func(t *testing.T, first, second, third *testHost) {
			first.bindPort(clientPortID, nil)
			if hasSecondPulled { // The connections are closed there.
				second.bindPort(clientPortID, first, second)
				second.connections.RemoveEntries(clientPortID, func(*conntrack.Key) bool { return true })
			}
			port := newPort(clientPortID, second, third)
			port.MoveCount, port.EarlierBindings = 2, []flowtable.Binding{first.binding}
			second.applyPort(port)
			third.applyPort(port)
			requireQuietEnd(t, first, second, third)
			require.Equal(t, expectedCount, third.connections.Len())
		})
	}
}

func TestHostThatMissedMovesNoticesTheirCount(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, _, third *testHost) {
		port := newPort(clientPortID, third, first)
		first.applyPort(port)
		port.MoveCount += 3
		first.requireForgottenWindows(t, func() { first.applyPort(port) })
	})
}
