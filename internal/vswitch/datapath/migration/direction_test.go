package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

var (
	fromClient = conntrack.NewKey(clientPortID, serverPortID, &packet.Tuple{SourcePort: 30000, DestinationPort: 53, Protocol: packet.ProtocolUDP})
	fromServer = fromClient.Reverse()
)

// trackDatagram is the policy stage of a host of the client, under rules that allow both directions.
func (h *testHost) trackDatagram(key conntrack.Key) {
	endpoint, _ := h.table.GetLocalEndpoint(clientPortID)
	tracked := conntrack.Packet{
		Key: key, IsAllowed: true, IsReverseAllowed: true, IsSourceLocal: key == fromClient, IsMigrating: endpoint.BindingCount > 1,
	}
	tracked.IsDestinationMigrating = tracked.IsMigrating && key == fromServer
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
				for _, key := range test.beforeMigration {
					source.trackDatagram(key)
				}
				requireInitiator(t, test.expected, source, target, func() {
					for host, keys := range map[*testHost][]conntrack.Key{source: test.onSource, target: test.onTarget} {
						host.bindPort(clientPortID, nil, source, target)
						for _, key := range keys {
							host.trackDatagram(key)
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
			sent := message{isFormat2: true, kind: kindEntries, updates: []update{reversed}}
			require.NoError(t, target.HandleMessage(source.getSource(), clientPortID, sent.encode()))
			require.Equal(t, age == 0, target.connections.Contains(fromClient, 1), "only an older entry cannot be that of a reply")
		}
	})
}

func TestRequestThatOnlyTheSourceReceivedKeepsInitiator(t *testing.T) {
	runWithHosts(t, func(t *testing.T, source, target, _ *testHost) {
		request, reply := fromServer, fromClient
		target.bindPort(clientPortID, nil, source, target)
		target.trackDatagram(reply)
		delayed := update{Entry: conntrack.Entry{Key: request, ExpiresIn: 100, Age: 1, IsProvisional: true}}
		sent := message{isFormat2: true, kind: kindEntries, updates: []update{delayed}}
		require.NoError(t, target.HandleMessage(source.getSource(), clientPortID, sent.encode()))
		testutil.ExpectKnownBug(t, "target-outage-reverses-migrating-server", target.connections.Contains(request, 1))
	})
}
