package migration

import (
	"errors"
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
	"norvale.example/fabric/internal/wire/pki"
)

const clientPortID, serverPortID, clusterID, entryCount = 7, 100, 99, 100

type testHost struct {
	*Replicator
	binding          flowtable.Binding
	connections      *conntrack.Table
	table            *flowtable.Table
	isCutOff         atomic.Bool // From the controller.
	isDecommissioned atomic.Bool
	authority        *pki.Authority
	credentials      *pki.Credentials
	// delay is that of each message to the host.
	delay time.Duration
	// The host loses one in lossInterval of the messages to it, unless that is 0.
	lossInterval, receivedCount, unexpectedCount atomic.Int64
	// The host loses the messages above maxMessageSize, unless that is 0.
	maxMessageSize atomic.Int64
}

// runWithHosts runs test on a virtual clock. The first host has the client, and entryCount of its connections.
func runWithHosts(t *testing.T, test func(t *testing.T, first, second, third *testHost)) {
	synctest.Test(t, func(t *testing.T) {
		hosts := [...]*testHost{{}, {}, {}}
		authority := newAuthority(t)
		for index, host := range hosts {
			address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), packet.GenevePort)
			host.binding = flowtable.Binding{HostID: uint64(index + 1), TunnelAddress: address, HasPrivilegedTunnelPort: true}
			host.connections = conntrack.Open(conntrack.Config{Capacity: 10_000, PortLimit: 10_000})
			network := datapathtest.NewNetwork(1, "10.0.0.0/24")
			host.table = datapathtest.PutEntries(flowtable.NewTable(host.binding.HostID), 1, network.Encode())
			host.authority, host.credentials = authority, issueCredentials(t, authority)
			host.Replicator = NewReplicator(Config{
				Connections: host.connections, ClusterID: clusterID, TunnelAddress: netio.NewAddress(address), HasPrivilegedTunnelPort: true,
				Membership: &Membership{
					GetCredentials: func() (*pki.Credentials, error) { return host.credentials, nil },
					IsSynchronized: func() bool { return !host.isCutOff.Load() },
					RequestGrant:   func(_, portID uint64) { host.requestGrant(t, portID) },
					CheckGrantee: func(portID uint64, grantee netip.AddrPort) {
						if !hosts[grantee.Addr().As4()[3]].isDecommissioned.Load() {
							go host.ConfirmGrantee(portID, grantee)
						}
					},
				},
				GetTime: func() conntrack.Seconds { return 1 },
				Send: func(peer netio.Address, portID uint64, data []byte) {
					hosts[peer.IP[3]].receiveMessage(host, portID, data)
				},
			})
			host.UpdatePorts(host.table, nil)
			defer host.connections.Close()
		}
		for _, host := range hosts {
			defer host.Close()
		}
		hosts[0].bindPort(clientPortID, nil, hosts[0])
		for sourcePort := range uint16(entryCount) {
			hosts[0].setEntry(sourcePort, conntrack.TCPEstablished)
		}
		test(t, hosts[0], hosts[1], hosts[2])
	})
}

func (h *testHost) getSource() Source { return Source{h.binding.TunnelAddress.Addr().As4(), true} }

func (h *testHost) receiveMessage(sender *testHost, portID uint64, data []byte) {
	if limit := h.maxMessageSize.Load(); limit != 0 && int64(len(data)) > limit {
		return
	}
	time.Sleep(h.delay)
	count, interval := h.receivedCount.Add(1), h.lossInterval.Load()
	if (interval == 0 || count%interval != 0) && errors.Is(h.HandleMessage(sender.getSource(), portID, data), ErrUnexpected) {
		h.unexpectedCount.Add(1)
	}
}

// bindPort applies a table in which the port is bound to hosts. previous may be nil.
func (h *testHost) bindPort(portID uint64, previous *testHost, hosts ...*testHost) {
	h.applyPort(newPort(portID, previous, hosts...))
}

// takePort moves the port from previous to h, in a later version than those of previous's next few tables.
func (h *testHost) takePort(portID uint64, previous *testHost) {
	h.advanceTable(previous.table.Version() + 5)
	h.bindPort(portID, previous, h)
}

func newPort(portID uint64, previous *testHost, hosts ...*testHost) flowtable.Port {
	port := datapathtest.NewPort(portID, netip.AddrFrom4([4]byte{10, 0, 0, byte(portID)}).String())
	for _, host := range hosts {
		port.Bindings = append(port.Bindings, host.binding)
	}
	if previous != nil {
		port.PreviousBinding = previous.binding
	}
	return port
}

func (h *testHost) applyPort(port flowtable.Port) {
	h.applyTable(datapathtest.PutEntries(h.table, 1, port.Encode()))
}

func (h *testHost) applyTable(next *flowtable.Table) {
	h.UpdatePorts(next, next.ListChangedLocalPorts(h.table))
	h.table = next
	synctest.Wait()
}

func newUpdate(sourcePort uint16, state conntrack.TCPState) update {
	address := packet.MapIPv4([4]byte{})
	tuple := packet.Tuple{SourceIP: address, DestinationIP: address, SourcePort: sourcePort, Protocol: packet.ProtocolTCP}
	return update{Entry: conntrack.Entry{
		Key: conntrack.NewKey(clientPortID, serverPortID, &tuple), ExpiresIn: 100, Age: 5,
		IsReplied: true, TCPState: state, TCPOptions: [2]conntrack.TCPOptions{0x17, 0x38}, HasSYN: true, SYNEnd: 1234,
	}}
}

func (h *testHost) setEntry(sourcePort uint16, state conntrack.TCPState) {
	entry := newUpdate(sourcePort, state).Entry
	h.connections.Import(&entry, conntrack.ImportSource{}, 1)
	h.Replicate(&entry, clientPortID)
}

func (h *testHost) listEntries() []conntrack.Entry { return slices.Collect(h.connections.Scan(0, 1)) }

// requireSessionsClosed checks that all sessions end, and that no host dropped a message.
func requireSessionsClosed(t *testing.T, hosts ...*testHost) {
	time.Sleep(2 * gracePeriod)
	synctest.Wait()
	for _, host := range hosts {
		require.Empty(t, host.sessions)
		require.Zero(t, host.unexpectedCount.Load())
	}
}

func TestMigrationSurvivesLossAndLatePeer(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
		expected := source.listEntries()
		source.lossInterval.Store(5)
		target.lossInterval.Store(3)
		// The old host applies both steps before the new host applies the first.
		for _, host := range []*testHost{source, target} {
			require.Zero(t, target.connections.Len())
			host.bindPort(clientPortID, nil, source, target)
			host.bindPort(clientPortID, source, target)
			time.Sleep(5 * time.Second)
		}
		require.ElementsMatch(t, expected, target.listEntries())
		requireSessionsClosed(t, source, target)
		require.Zero(t, source.connections.Len())
	})
}

func TestLostMessageOfMigrationIsRepeated(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
		target.bindPort(clientPortID, nil, source, target)
		target.lossInterval.Store(2)
		source.bindPort(clientPortID, nil, source, target)
		time.Sleep(time.Second)
		require.Equal(t, entryCount, target.connections.Len())
	})
}

func TestSuccessiveMigrationsNeedNoTimeoutAndDropNothing(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, third *testHost) {
		expected, route := first.listEntries(), []*testHost{first, second, third, second, first}
		for index, target := range route[1:] {
			for _, host := range route[:3] {
				host.bindPort(clientPortID, nil, route[index], target)
			}
			require.ElementsMatch(t, expected, target.listEntries())
			for _, host := range route[:3] {
				host.bindPort(clientPortID, route[index], target)
			}
			if index == 1 {
				time.Sleep(gracePeriod - time.Second)
			}
		}
		requireSessionsClosed(t, first, second, third)
		require.ElementsMatch(t, expected, first.listEntries())
	})
}

func TestResetsDuringMigrationStayClosed(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
		source.bindPort(clientPortID, nil, source, target)
		target.bindPort(clientPortID, nil, source, target)
		target.lossInterval.Store(1)
		const resetCount = 2*maxQueuedUpdateCount + 10
		for sourcePort := range uint16(resetCount) {
			source.setEntry(resetCount-1-sourcePort, conntrack.TCPClosed)
		}
		time.Sleep(fullTransferInterval + time.Second)
		target.lossInterval.Store(0)
		time.Sleep(time.Second)
		require.Equal(t, resetCount, target.connections.Len())
		for _, entry := range slices.Concat(source.listEntries(), target.listEntries()) {
			require.Equal(t, "closed", entry.GetState())
		}
	})
}

func TestAbortedTargetKeepsNoEntries(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
		source.bindPort(clientPortID, nil, source, target)
		target.bindPort(clientPortID, nil, source, target)
		source.bindPort(clientPortID, nil, source)
		target.bindPort(clientPortID, nil, source)
		requireSessionsClosed(t, source, target)
		require.Equal(t, entryCount, source.connections.Len())
		require.Zero(t, target.connections.Len())
	})
}

func TestEntriesFollowMoveWhicheverHostAppliesItFirst(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		expected := first.listEntries()
		first.isCutOff.Store(true)
		second.takePort(clientPortID, first)
		require.ElementsMatch(t, expected, second.listEntries(), "the previous host is cut off from the controller")
		require.Equal(t, entryCount, first.connections.Len())
		first.setEntry(entryCount, conntrack.TCPEstablished)
		first.bindPort(clientPortID, nil) // Its table does not say where the port went.
		require.Equal(t, entryCount+1, second.connections.Len())
		require.Zero(t, first.connections.Len())

		first.isCutOff.Store(false)
		second.bindPort(clientPortID, nil)
		first.takePort(clientPortID, second)
		requireSessionsClosed(t, first, second)
		require.Equal(t, entryCount+1, first.connections.Len())
		require.Zero(t, second.connections.Len())
	})
}

func TestBothEndsLeaveOneHost(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, third *testHost) {
		for _, host := range []*testHost{first, second, third} {
			host.bindPort(serverPortID, nil, first)
			host.bindPort(serverPortID, nil)
			host.bindPort(clientPortID, nil)
		}
		second.takePort(clientPortID, first)
		third.takePort(serverPortID, first)
		require.Equal(t, []int{0, entryCount, entryCount},
			[]int{first.connections.Len(), second.connections.Len(), third.connections.Len()})
	})
}

func TestPullOutlastsOutageAndFollowsNextMove(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, third *testHost) {
		first.isCutOff.Store(true)
		first.lossInterval.Store(1)
		second.takePort(clientPortID, first)
		time.Sleep(pullTimeout / 2)
		second.bindPort(clientPortID, nil)
		third.takePort(clientPortID, second)
		first.lossInterval.Store(0)
		requireSessionsClosed(t, first, second, third)
		require.Equal(t, entryCount, third.connections.Len())
	})
}

func TestEntriesComeOnlyFromUnfencedHostsOfThePort(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, stranger *testHost) {
		source.lossInterval.Store(1)
		stranger.lossInterval.Store(1)
		isImported := func(sender Source, portID uint64) bool {
			previousCount := target.connections.Len()
			sent := newUpdate(uint16(previousCount), conntrack.TCPEstablished)
			sent.SourcePortID = portID
			entries := message{kind: kindEntries, updates: []update{sent}}
			_ = target.HandleMessage(sender, clientPortID, entries.encode())
			return target.connections.Len() > previousCount
		}
		require.False(t, isImported(source.getSource(), clientPortID), "the port is not local")
		for _, bindPort := range []func(){
			func() { target.bindPort(clientPortID, nil, source, target) },
			func() { target.bindPort(clientPortID, source, target) },
		} {
			bindPort()
			require.True(t, isImported(source.getSource(), clientPortID))
			require.False(t, isImported(stranger.getSource(), clientPortID), "another host")
			require.False(t, isImported(source.getSource(), clientPortID+1), "another port")
			require.False(t, isImported(Source{IP: source.getSource().IP}, clientPortID), "an unprivileged user of the host")
			source.binding.Fenced = true
			bindPort()
			require.False(t, isImported(source.getSource(), clientPortID), "a fenced host")
			source.binding.Fenced = false
			target.bindPort(clientPortID, nil, source, target)
		}
		target.bindPort(clientPortID, source, target)
		target.bindPort(clientPortID, nil, target)
		require.False(t, isImported(source.getSource(), clientPortID), "a decommissioned host")
	})
}

func TestOnlySwitchesOfTheClusterCanPullOrAcknowledge(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		unprivileged := Source{IP: second.getSource().IP}
		request := message{kind: kindRequest, sequence: clusterID, tunnelPort: packet.GenevePort}
		require.ErrorIs(t, first.HandleMessage(unprivileged, clientPortID, request.encode()), ErrUnprivileged)
		require.ErrorIs(t, first.HandleMessage(second.getSource(), 0, request.encode()), ErrUnexpected)
		request.sequence++
		require.ErrorIs(t, first.HandleMessage(second.getSource(), clientPortID, request.encode()), ErrUnexpected)
		synctest.Wait()
		require.Zero(t, second.receivedCount.Load())

		first.bindPort(clientPortID, nil, first, second)
		require.ErrorIs(t, first.HandleMessage(unprivileged, clientPortID, new(message).encode()), ErrUnprivileged)
	})
}
