package conntrack

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// floodTable opens UDP flows from portCount ports that start at firstPortID.
func floodTable(table *Table, firstPortID, portCount, flowCount int, isAnswered bool) {
	for flowIndex := range flowCount {
		key := newKey(uint64(firstPortID+flowIndex%portCount), packet.ProtocolUDP, 1<<16+flowIndex)
		trackRequest(table, key, 2)
		if isAnswered {
			trackReply(table, key, 2)
		}
	}
}

func countEntries(table *Table, portID uint64) int { return len(slices.Collect(table.Scan(portID, 2))) }

func TestManyPortsOfOneTenantEvictNothingOfAnother(t *testing.T) {
	const capacity = 1 << 16
	for _, test := range []struct {
		connectionCount int
		isFloodAnswered bool
	}{{capacity * 4 / 10, true}, {capacity * 8 / 10, false}} {
		table := openTable(t, Config{Capacity: capacity, PortLimit: capacity})
		for flowIndex := range test.connectionCount {
			openTCP(table, newKey(1, packet.ProtocolTCP, flowIndex), 1)
		}
		portCount := 8
		if test.isFloodAnswered {
			portCount = 65
		}
		floodTable(table, 1000, portCount, 2*capacity, test.isFloodAnswered)
		require.Equal(t, test.connectionCount, countEntries(table, 1))
		require.Equal(t, capacity, table.Len())

		for _, portID := range []int{1999, 2000} {
			floodTable(table, portID, 1, 100, true)
			require.Equal(t, 100, countEntries(table, uint64(portID)), "a full table must admit a new port and a new tenant")
		}
	}
}

func TestFullTableConvergesToEqualSharesOfTenants(t *testing.T) {
	table := openTable(t, Config{Capacity: 3000, PortLimit: 3000})
	floodTable(table, 1000, 65, 10_000, true)
	floodTable(table, 2000, 2, 10_000, true)
	floodTable(table, 1, 1, 10_000, true)
	require.InDelta(t, 1000, countEntries(table, 1), 2)
	require.InDelta(t, 500, countEntries(table, 2000), 2)
}

func TestFloodKeepsIdleAndCutConnectionsOfItsOwnPort(t *testing.T) {
	for _, isFloodAnswered := range []bool{false, true} {
		table := openTable(t, Config{Capacity: 1 << 16, PortLimit: 1 << 12})
		established, answered := newKey(1, packet.ProtocolTCP, 1), newKey(1, packet.ProtocolUDP, 2)
		cut := newKey(1, packet.ProtocolUDP, 3)
		openTCP(table, established, 1)
		require.True(t, trackRequest(table, answered, 1) && trackReply(table, answered, 1) && trackRequest(table, cut, 1))
		trackPacket(table, Packet{Key: cut}, 1)

		floodTable(table, 1, 1, 20_000, isFloodAnswered)
		require.Equal(t, 1<<12, table.Len())
		require.True(t, trackReply(table, established, 2))
		require.True(t, table.Contains(cut, 2))
		require.Equal(t, !isFloodAnswered, table.Contains(answered, 2))
	}
}

func TestPortAtItsLimitCompletesConcurrentHandshakes(t *testing.T) {
	table := openTable(t, Config{Capacity: 4000, PortLimit: 1600})
	floodTable(table, 1, 1, 1600, true)
	for flowIndex := range 50 {
		trackRequest(table, newKey(1, packet.ProtocolUDP, flowIndex), 2)
	}
	for flowIndex := range 50 {
		require.True(t, trackReply(table, newKey(1, packet.ProtocolUDP, flowIndex), 2))
	}
}

func TestConcurrentConnectionLimit(t *testing.T) {
	table := openTable(t, Config{Capacity: 1 << 16, PortLimit: 1 << 16})
	trackRequest(table, newKey(1, packet.ProtocolUDP, 0), 1)
	table.SetLimits(1, Limits{ConcurrentConnections: 10})
	flowIndex := 0
	openNext := func(now Seconds) Verdict {
		flowIndex++
		return openTCP(table, newKey(1, packet.ProtocolTCP, flowIndex), now)
	}
	for range 9 {
		require.Equal(t, Allowed, openNext(1))
	}
	require.Equal(t, OverConnectionLimit, openNext(1))
	first, inbound := newKey(1, packet.ProtocolTCP, 1), newKey(1, packet.ProtocolTCP, 999)
	require.True(t, trackRequest(table, first, 1))
	require.Equal(t, Allowed, openTCP(table, inbound.Reverse(), 1))

	trackPacket(table, newReply(first).withSegment(rst, serverSequence, 0), 1)
	require.Equal(t, Allowed, openNext(1), "a closed connection counted")
	require.Equal(t, OverConnectionLimit, trackPacket(table, newRequest(first).withSegment(syn, 0, 0), 1))
	require.Equal(t, Allowed, openNext(1+defaultTimeout), "an expired connection counted")
	require.Equal(t, OverConnectionLimit, openNext(1+defaultTimeout))
	table.SetLimits(1, Limits{})
	require.Equal(t, Allowed, openNext(1+defaultTimeout))
}

func TestNewConnectionRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := openTable(t, smallConfig)
		verdictCounts := map[Verdict]int{}
		for flowIndex := range 3000 {
			table.SetLimits(1, Limits{NewConnectionsPerSecond: 100}) // Another change to the port must not refill the bucket.
			key := newKey(1, packet.ProtocolTCP, flowIndex)
			verdictCounts[trackPacket(table, newRequest(key).withSegment(syn, 1, 0), 1)]++
			trackPacket(table, newReply(key).withSegment(rst|ack, 0, 2), 1)
			require.Zero(t, table.Len())
			time.Sleep(time.Millisecond)
		}
		require.InDelta(t, 100+3*100, verdictCounts[Allowed], 1)
		require.Equal(t, 3000, verdictCounts[Allowed]+verdictCounts[OverRateLimit])
		table.SetLimits(1, Limits{})
		require.Empty(t, table.usages.ports)
	})
}
