package migration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

var (
	fromClient = conntrack.NewKey(clientPortID, serverPortID, &packet.Tuple{SourcePort: 30000, DestinationPort: 53, Protocol: packet.ProtocolUDP})
	fromServer = fromClient.Reverse()
)

// trackDatagram is the policy stage of a host of the client, under rules that allow both directions.
func (h *testHost) trackDatagram(key conntrack.Key) {
	h.trackMarkedDatagram(key, packet.DirectionUnknown)
}

// trackMarkedDatagram gives the server's packets serverDirection.
func (h *testHost) trackMarkedDatagram(key conntrack.Key, serverDirection packet.Direction) {
	endpoint, _ := h.table.GetLocalEndpoint(clientPortID)
	tracked := conntrack.Packet{
		Key: key, IsAllowed: true, IsReverseAllowed: true, IsSourceLocal: key == fromClient, IsMigrating: endpoint.BindingCount > 1,
	}
	if key == fromServer {
		tracked.PeerDirection = serverDirection
	}
	var changed conntrack.Entry
	if _, isChanged := h.connections.Track(&tracked, 1, &changed); isChanged {
		h.Replicate(&changed, key.SourcePortID)
	}
}

// requireInitiator runs sendPackets while no entry is replicated, and then checks that both hosts converge on expected.
func requireInitiator(t *testing.T, expected conntrack.Key, source, target *testHost, sendPackets func()) {
	source.lossInterval.Store(1)
	target.lossInterval.Store(1)
	sendPackets()
	source.lossInterval.Store(0)
	target.lossInterval.Store(0)
	time.Sleep(2 * fullTransferInterval)
	require.True(t, source.connections.Contains(expected, 1), "the source has the reversed entry")
	require.True(t, target.connections.Contains(expected, 1), "the target has the reversed entry")
}

func TestMigrationKeepsInitiatorOfDatagrams(t *testing.T) {
	for name, test := range map[string]struct {
		beforeMigration, onSource, onTarget []conntrack.Key
		expected                            conntrack.Key
	}{
		"request after the switch-over":  {nil, []conntrack.Key{fromServer}, []conntrack.Key{fromClient, fromServer}, fromClient},
		"request before the switch-over": {nil, []conntrack.Key{fromClient, fromServer}, []conntrack.Key{fromServer, fromClient}, fromClient},
		"reply before the import":        {[]conntrack.Key{fromServer}, nil, []conntrack.Key{fromClient}, fromServer},
		"replies from both hosts":        {nil, []conntrack.Key{fromServer, fromClient}, []conntrack.Key{fromClient}, fromServer},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
				serverDirection := map[conntrack.Key]packet.Direction{fromServer: packet.DirectionRequest, fromClient: packet.DirectionReply}[test.expected]
				for _, key := range test.beforeMigration {
					source.trackMarkedDatagram(key, serverDirection)
				}
				requireInitiator(t, test.expected, source, target, func() {
					for host, keys := range map[*testHost][]conntrack.Key{source: test.onSource, target: test.onTarget} {
						host.bindPort(clientPortID, nil, source, target)
						for _, key := range keys {
							host.trackMarkedDatagram(key, serverDirection)
						}
					}
				})
			})
		})
	}
}

func TestRestartedSourceStaysTheEarlierHost(t *testing.T) {
	runWithHosts(t, func(t *testing.T, _, source, target *testHost) {
		// The source's first table has the migration, back to the port's previous host.
		source.bindPort(clientPortID, target, source, target)
		target.bindPort(clientPortID, target, source, target)
		require.False(t, source.findSession(clientPortID, target.getSource().IP).isPeerEarlier)
		requireInitiator(t, fromClient, source, target, func() {
			source.trackDatagram(fromClient)
			target.trackDatagram(fromServer)
			target.trackDatagram(fromClient)
		})
	})
}

func TestProvisionalEntryOfEarlierHostReplacesNoOther(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
		target.bindPort(clientPortID, nil, source, target)
		target.trackDatagram(fromClient)
		for _, age := range []conntrack.Seconds{0, 10} {
			reversed := update{Entry: conntrack.Entry{Key: fromServer, ExpiresIn: 100, Age: age, IsProvisional: true}}
			sent := message{kind: kindEntries, updates: []update{reversed}}
			require.NoError(t, target.HandleMessage(source.getSource(), clientPortID, sent.encode()))
			require.Equal(t, age == 0, target.connections.Contains(fromClient, 1), "only an older entry cannot be that of a reply")
		}
	})
}

func TestRequestThatOnlyTheSourceReceivedKeepsInitiator(t *testing.T) {
	for _, migratesClient := range []bool{false, true} {
		t.Run(fmt.Sprint("migratesClient=", migratesClient), func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				target := s.hosts[2]
				s.beginMigration(s.server, target)
				if migratesClient {
					s.beginMigration(s.client, s.hosts[3])
					s.client.guestHost = s.hosts[3]
				}
				s.advanceTime(time.Second)
				s.hosts[0].losesPackets = migratesClient
				s.hosts[0].setIsolated(migratesClient)
				target.losesPackets = true
				target.setIsolated(true)
				s.sendRequest()
				s.advanceTime(minGuestDowntime)
				s.server.guestHost, s.hosts[0].losesPackets = target, false
				require.Empty(t, s.sendData(s.server))
				s.endFaults(nil)
				s.advanceTime(time.Second)
				s.requireInitiators(t, target)
				s.requireInitiators(t, s.client.guestHost)
			})
		})
	}
}

func TestDelayedImportOfRequestReplacesEntryOfReply(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
		source.connections.RemoveEntries(0, func(*conntrack.Key) bool { return true })
		source.trackMarkedDatagram(fromServer, packet.DirectionRequest)
		sent := message{kind: kindEntries}
		for entry := range source.connections.Scan(0, 1) {
			sent.updates = append(sent.updates, update{Entry: entry})
		}
		delayed := sent.encode()
		target.bindPort(clientPortID, nil, source, target)
		target.trackDatagram(fromClient)
		time.Sleep(time.Second)
		require.NoError(t, target.HandleMessage(source.getSource(), clientPortID, delayed))
		require.True(t, target.connections.Contains(fromServer, 1))
	})
}

func TestPeerCannotMakeResponderTheInitiator(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
		source.bindPort(clientPortID, nil, source)
		source.trackMarkedDatagram(fromServer, packet.DirectionReply)
		source.trackDatagram(fromClient)
		requireInitiator(t, fromServer, source, target, func() {
			source.bindPort(clientPortID, nil, source, target)
			target.bindPort(clientPortID, nil, source, target)
			time.Sleep(minGuestDowntime)
			target.trackDatagram(fromClient)
		})
	})
}
