package migration

import (
	"math"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const migratingPortID = 7

var (
	oldHost = flowtable.Binding{HostID: 1, TunnelAddress: netip.MustParseAddrPort("192.0.2.1:6081")}
	newHost = flowtable.Binding{HostID: 2, TunnelAddress: netip.MustParseAddrPort("192.0.2.2:6081")}
)

// startPair returns the replicators of two hosts. Each loses one in lossInterval of the messages that it sends.
func startPair(t *testing.T, lossInterval int64) (source, target *Replicator) {
	var pair [2]*Replicator
	for index, host := range []flowtable.Binding{oldHost, newHost} {
		connections, err := conntrack.Open(conntrack.Config{Capacity: 1000, PortLimit: 1000})
		require.NoError(t, err)
		var messageCount atomic.Int64
		pair[index] = NewReplicator(connections, func() conntrack.Seconds { return 1 }, func(_ netio.Address, portID uint64, message []byte) {
			if messageCount.Add(1)%lossInterval != 0 {
				pair[1-index].HandleMessage(host.TunnelAddress.Addr().As4(), portID, message)
			}
		})
	}
	t.Cleanup(func() {
		pair[0].Close()
		pair[1].Close()
		require.NoError(t, pair[0].connections.Close())
		require.NoError(t, pair[1].connections.Close())
	})
	return pair[0], pair[1]
}

func bindPort(replicator *Replicator, hostID uint64, bindings ...flowtable.Binding) {
	port := datapathtest.NewPort(migratingPortID, "10.0.0.2", bindings...)
	table := datapathtest.PutEntries(flowtable.NewTable(hostID), 1, datapathtest.NewNetwork(1, "10.0.0.0/24").Encode(), port.Encode())
	replicator.UpdatePort(table, migratingPortID)
}

func newEntry(portID uint64, sourcePort uint16) conntrack.Entry {
	return conntrack.Entry{Key: conntrack.Key{SourcePortID: portID, DestinationPortID: 100, Tuple: packet.Tuple{SourcePort: sourcePort}}, ExpiresIn: 100}
}

func TestTransferSurvivesLossAndLatePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := startPair(t, 3)
		for sourcePort := range uint16(200) {
			source.connections.Import(newEntry(migratingPortID+uint64(sourcePort%2), sourcePort), 1)
		}
		// The old host applies both steps before the new host applies the first.
		bindPort(source, 1, oldHost, newHost)
		bindPort(source, 1, newHost)
		time.Sleep(time.Second)
		require.Zero(t, target.connections.Len())
		bindPort(target, 2, oldHost, newHost)
		bindPort(target, 2, newHost)
		time.Sleep(time.Second)
		require.ElementsMatch(t, slices.Collect(source.connections.Scan(migratingPortID, 1)), slices.Collect(target.connections.Scan(0, 1)))

		time.Sleep(gracePeriod)
		require.Nil(t, source.getSession(migratingPortID))
		require.Nil(t, target.getSession(migratingPortID))
	})
}

func TestTransferNeedsNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := startPair(t, math.MaxInt64)
		source.connections.Import(newEntry(migratingPortID, 1), 1)
		bindPort(source, 1, oldHost, newHost)
		synctest.Wait()
		bindPort(target, 2, oldHost, newHost)
		synctest.Wait()
		require.Equal(t, 1, target.connections.Len())
	})
}

func TestOnlyTheOtherHostMaySendEntriesOfThePort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, target := startPair(t, math.MaxInt64)
		sendEntry := func(host flowtable.Binding, portID uint64) bool {
			message := appendMessage(nil, 1, []conntrack.Entry{newEntry(portID, 1)})
			return target.HandleMessage(host.TunnelAddress.Addr().As4(), migratingPortID, message)
		}
		require.False(t, sendEntry(oldHost, migratingPortID), "no migration")
		bindPort(target, 2, oldHost, newHost)
		require.False(t, sendEntry(newHost, migratingPortID), "other source address")
		require.False(t, sendEntry(oldHost, migratingPortID+1), "other port")
		require.Zero(t, target.connections.Len())
		require.True(t, sendEntry(oldHost, migratingPortID))

		fenced := oldHost
		fenced.Fenced = true
		bindPort(target, 2, fenced, newHost)
		require.False(t, sendEntry(oldHost, migratingPortID), "fenced host")
	})
}

func FuzzParseMessage(f *testing.F) {
	f.Add(appendMessage(nil, 1, nil))
	f.Add(appendMessage(nil, 2, []conntrack.Entry{newEntry(1, 2)}))
	f.Fuzz(func(t *testing.T, message []byte) {
		if sequence, entries, ok := parseMessage(message); ok {
			require.Equal(t, message, appendMessage(nil, sequence, entries))
		}
	})
}
