package migration

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// restartSwitch keeps the connection table and the flow table. The caller must close h.
func (h *testHost) restartSwitch() {
	h.Close()
	h.Replicator = NewReplicator(h.config)
	h.UpdatePorts(h.table, h.table.ListChangedLocalPorts(nil))
	time.Sleep(time.Second)
}

// trackSegment evaluates an ACK of the connection of newUpdate(0).
func (h *testHost) trackSegment(isFromClient bool, sequence uint32) conntrack.Verdict {
	tracked := conntrack.Packet{Key: newUpdate(0, 0).Key, IsAllowed: isFromClient, IsReverseAllowed: !isFromClient}
	tracked.TCP = packet.TCPSegment{Flags: packet.FlagACK, Sequence: sequence, Acknowledgment: sequence, Window: 100}
	if !isFromClient {
		tracked.Key = tracked.Reverse()
	}
	verdict, _ := h.connections.Track(&tracked, 1, nil)
	return verdict
}

// requireWindowsReset checks that change makes h learn the windows again.
func (h *testHost) requireWindowsReset(t *testing.T, change func()) {
	h.trackSegment(false, 1)
	h.trackSegment(true, 1)
	require.Equal(t, conntrack.InvalidReply, h.trackSegment(false, 1<<30))
	change()
	require.Equal(t, conntrack.AllowedAsReply, h.trackSegment(false, 1<<30))
}

func TestBothEndsLeaveDuringRestart(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, third *testHost) {
		server := newPort(serverPortID, nil, first)
		server.MoveCount = 1
		first.applyPort(server)
		first.table = datapathtest.PutEntries(first.table, 1,
			newPort(clientPortID, first, second).Encode(), newPort(serverPortID, first, third).Encode())
		first.restartSwitch()
		defer first.Close()
		second.bindPort(clientPortID, first, second)
		third.bindPort(serverPortID, first, third)
		require.Equal(t, entryCount, third.connections.Len())
		require.Zero(t, first.connections.Len())
	})
}

func TestSlowTransferOutlastsGracePeriod(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		const largeEntryCount = 6000
		for sourcePort := range uint16(largeEntryCount) {
			first.setEntry(sourcePort, conntrack.TCPEstablished)
		}
		second.delay = 200 * time.Millisecond
		first.bindPort(clientPortID, first, second)
		second.bindPort(clientPortID, first, second)
		time.Sleep(pullTimeout / 2)
		require.Equal(t, largeEntryCount, second.connections.Len())
	})
}

func TestUnbindDuringMigrationKeepsEntriesUntilPullTimeout(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, third *testHost) {
		source.bindPort(clientPortID, nil, source, target)
		target.bindPort(clientPortID, nil, source, target)
		source.bindPort(clientPortID, source)
		target.bindPort(clientPortID, source)
		time.Sleep(pullTimeout - time.Minute)
		source.bindPort(clientPortID, source, third)
		third.bindPort(clientPortID, source, third)
		require.Equal(t, entryCount, third.connections.Len())
		time.Sleep(2 * time.Minute)
		require.Zero(t, target.connections.Len())
	})
}

func TestClosedConnectionsDoNotReturnFromCutOffHost(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		first.isCutOff.Store(true)
		second.takePort(clientPortID, first)
		second.connections.RemoveEntries(clientPortID, func(*conntrack.Key) bool { return true })
		requireSessionsClosed(t, first, second)
		second.restartSwitch()
		defer second.Close()
		require.Zero(t, second.connections.Len())
		requireSessionsClosed(t, first, second)
		first.bindPort(clientPortID, first, second)
		require.Zero(t, first.connections.Len())
	})
}

func TestTargetForgetsWindowsWhenEitherEndMoves(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, third *testHost) {
		target.bindPort(serverPortID, nil, target)
		source.bindPort(clientPortID, nil, source, target)
		target.bindPort(clientPortID, nil, source, target)
		target.requireWindowsReset(t, func() { target.bindPort(serverPortID, target, third) })
		target.requireWindowsReset(t, func() { target.bindPort(clientPortID, source, target) })
	})
}

func TestRequesterWithEarlierTableGetsNoEntries(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, outdated, _ *testHost) {
		outdated.bindPort(clientPortID, first, outdated)
		first.bindPort(clientPortID+1, nil)
		first.bindPort(clientPortID, first)
		time.Sleep(time.Minute)
		require.Zero(t, outdated.connections.Len())
		require.Equal(t, entryCount, first.connections.Len())
	})
}

func TestReturningPortGetsRetainedEntries(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, other, _ *testHost) {
		first.bindPort(clientPortID, first)
		other.takePort(clientPortID, first)
		require.Zero(t, first.connections.Len())
		first.bindPort(clientPortID, nil, first)
		require.Equal(t, entryCount, first.connections.Len())
	})
}

func TestDeletedPortsKeepNoGoroutines(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		initialCount := runtime.NumGoroutine()
		for portID := range uint64(100) {
			port := newPort(101+portID, second, first)
			first.applyPort(port)
			first.applyTable(datapathtest.DeleteEntry(first.table, 1, port.Encode()))
		}
		requireSessionsClosed(t, first, second)
		require.Less(t, runtime.NumGoroutine(), initialCount+50)
	})
}

func TestEntriesFollowMoveOverNarrowPath(t *testing.T) {
	runWithGrants(t, func(t *testing.T, first, next, _ *testHost, lastVersion uint64) {
		const pathMTU, tunnelHeaderSize = 576, 56
		first.maxMessageSize.Store(pathMTU - tunnelHeaderSize)
		next.maxMessageSize.Store(pathMTU - tunnelHeaderSize)
		next.advanceTable(lastVersion)
		next.bindPort(clientPortID, first, next)
		requireSessionsClosed(t, first, next)
		require.Equal(t, entryCount, next.connections.Len())
	})
}
