package datapath

import (
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestConnectionToUnreachablePeerIsKeptButNotCounted(t *testing.T) {
	f := startFixture(t)
	other := datapathtest.NewPort(3, "10.0.0.4", f.hosts[2].binding)
	toOther := datapathtest.NewFlow(f.client, other)
	f.client.Limits.ConcurrentConnections = 1
	f.putEntries(f.client.Encode(), other.Encode())
	_, reply := f.establishConnection(1000)
	f.hosts[0].deleteEntry(f.server.Encode())
	testutil.WaitUntil(t, "the client can open another connection", func() bool {
		f.hosts[0].injectFrame(f.client, toOther.BuildUDP(1000, allowedPort, nil))
		return f.hosts[2].connections.Len() == 1
	})

	f.putEntries(f.server.Encode())
	f.hosts[1].injectFrame(f.server, reply)
	f.hosts[0].requireDelivery(f.client, reply)
}

// startLimitedFixture returns a fixture whose client has reached its limit of one connection, and a function that reports whether
// the client's switch admits another to destination.
func startLimitedFixture(t *testing.T) (f *fixture, tryConnection func(destination flowtable.Port) bool) {
	f = newFixture(t, 1)
	f.client.Limits.ConcurrentConnections = 1
	f.putEntries(f.client.Encode())
	tuple := packet.Tuple{Protocol: packet.ProtocolUDP, DestinationIP: packet.MapIPv4(f.request.DestinationIP.As4())}
	tryConnection = func(destination flowtable.Port) bool {
		tuple.SourceIP = packet.MapIPv4(f.request.SourceIP.As4())
		tuple.SourcePort++
		request := conntrack.Packet{Key: conntrack.NewKey(f.client.ID, destination.ID, &tuple), IsAllowed: true, IsSourceLocal: true}
		verdict, _ := f.hosts[0].connections.Track(&request, conntrack.Now(), nil)
		return verdict.Passes()
	}
	require.True(t, tryConnection(f.server))
	return f, tryConnection
}

func (f *fixture) setDisabled(port flowtable.Port, isDisabled bool) {
	port.Disabled = isDisabled
	f.putEntries(port.Encode())
	f.hosts[0].exemptUnreachableEntries()
}

func TestConnectionCountsAgainWhenItsPathReturns(t *testing.T) {
	f, tryConnection := startLimitedFixture(t)
	for _, port := range []flowtable.Port{f.client, f.server} {
		f.setDisabled(port, true)
		f.putEntries(port.Encode())
		require.False(t, tryConnection(f.server), "before the background pass, port id %d", port.ID)
		f.setDisabled(port, false)
		require.False(t, tryConnection(flowtable.Port{ID: 3}), "to another peer, port id %d", port.ID)
	}
}

func TestLimitHoldsAcrossPeersThatAreDisabledInTurn(t *testing.T) {
	f, tryConnection := startLimitedFixture(t)
	f.setDisabled(f.server, true)
	require.True(t, tryConnection(flowtable.Port{ID: 3}))
	f.setDisabled(f.server, false)
	connections, passingCount := f.hosts[0].connections, 0
	for entry := range connections.Scan(0, conntrack.Now()) {
		request := conntrack.Packet{Key: entry.Key, IsAllowed: true, IsSourceLocal: true}
		if verdict, _ := connections.Track(&request, conntrack.Now(), nil); verdict.Passes() {
			passingCount++
		}
	}
	testutil.ExpectKnownBug(t, "disabled-port-resets-connection-limit", passingCount == 1)
}

func TestDroppedResetOfInitiatorClosesConnection(t *testing.T) {
	tcpRule := datapathtest.NewIngressRule(2, packet.ProtocolTCP, allowedPort).Encode()
	for name, removePath := range map[string]func(*fixture){
		"disabled peer": func(f *fixture) { f.setDisabled(f.server, true) },
		"unbound peer":  func(f *fixture) { f.putEntries(datapathtest.NewPort(f.server.ID, "10.0.0.3").Encode()) },
		"absent peer":   func(f *fixture) { f.hosts[0].deleteEntry(f.server.Encode()) },
		"deleted rule":  func(f *fixture) { f.hosts[0].deleteEntry(tcpRule) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			host := f.hosts[0]
			f.client.Limits.ConcurrentConnections = 1
			f.putEntries(f.client.Encode(), tcpRule)
			sendRequest := func(header layers.TCP, payloadSize int) []byte {
				header.SrcPort, header.DstPort, header.Window = 1000, allowedPort, 1000
				request := f.request.BuildTCP(header, make([]byte, payloadSize))
				host.injectFrame(f.client, request)
				return request
			}
			waitForDropCount := func(expected uint64) {
				testutil.WaitUntil(t, "the switch drops the segments", func() bool {
					drops := host.GetStatistics().Drops
					return drops["port_disabled"]+drops["no_destination"]+drops["ingress_denied"] == expected
				})
			}
			f.hosts[1].requireDelivery(f.server, sendRequest(layers.TCP{SYN: true}, 0))
			reply := f.reply.BuildTCP(layers.TCP{SrcPort: allowedPort, DstPort: 1000, SYN: true, ACK: true, Ack: 1, Window: 1000}, nil)
			f.hosts[1].injectFrame(f.server, reply)
			host.requireDelivery(f.client, reply)
			f.hosts[1].requireDelivery(f.server, sendRequest(layers.TCP{ACK: true, Seq: 1, Ack: 1}, 0))

			removePath(f)
			host.exemptUnreachableEntries()
			sendRequest(layers.TCP{ACK: true, Seq: 1, Ack: 1}, 100)
			sendRequest(layers.TCP{RST: true, Seq: 50}, 0)
			waitForDropCount(2)
			require.Equal(t, "established", host.ListConnections(0, 1)[0].TCPState, "after an inexact reset")
			sendRequest(layers.TCP{RST: true, Seq: 101}, 0)
			waitForDropCount(3)
			for _, connection := range host.ListConnections(0, 1) { // It expires after 10 s.
				require.Equal(t, "closed", connection.State)
			}
		})
	}
}

func TestConnectionFromFormerAddressIsNotCounted(t *testing.T) {
	f, tryConnection := startLimitedFixture(t)
	readdressed := datapathtest.NewPort(f.client.ID, "10.0.0.9", f.hosts[0].binding)
	readdressed.Limits, f.request = f.client.Limits, datapathtest.NewFlow(readdressed, f.server)
	f.setDisabled(readdressed, false)
	require.True(t, tryConnection(f.server))
	require.False(t, tryConnection(f.server))
}
