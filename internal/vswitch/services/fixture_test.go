package services

import (
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const localHostID = 1

// redGuest and blueGuest belong to two tenants, and have the same address.
var (
	redGuest  = newNamedPort(1, "10.0.0.2", "client")
	blueGuest = newNamedPort(2, "10.0.0.2", "client")
	gatewayIP = netip.MustParseAddr("10.0.0.1")
)

func newNamedPort(id uint64, address, name string) flowtable.Port {
	port := datapathtest.NewPort(id, address, flowtable.Binding{HostID: localHostID})
	port.DNSName = name
	return port
}

// buildTable gives the red network 1 a peer 3 of its own tenant, and a peer 4 of another.
func buildTable() *flowtable.Table {
	red, blue := datapathtest.NewNetwork(1, "10.0.0.0/24"), datapathtest.NewNetwork(2, "10.0.0.0/24")
	own, foreign := datapathtest.NewNetwork(3, "10.3.0.0/24"), datapathtest.NewNetwork(4, "198.51.100.0/24")
	red.DNSDomain, own.DNSDomain, own.TenantID = "red.example", "data.red.example", red.TenantID
	foreign.DNSDomain = red.DNSDomain
	unbound := newNamedPort(13, "10.0.0.6", "stopped")
	unbound.Bindings = nil
	table := datapathtest.PutEntries(flowtable.NewTable(localHostID), 1, red.Encode(), redGuest.Encode(), unbound.Encode(),
		newNamedPort(11, "10.0.0.3", "web").Encode(), newNamedPort(12, "10.0.0.4", "web").Encode(),
		flowtable.Peer{NetworkID: 3, CIDRs: own.CIDRs}.Encode(), flowtable.Peer{NetworkID: 4, CIDRs: foreign.CIDRs}.Encode())
	table = datapathtest.PutEntries(table, 2, blue.Encode(), blueGuest.Encode(), newNamedPort(21, "10.0.0.9", "web").Encode())
	table = datapathtest.PutEntries(table, 3, own.Encode(), newNamedPort(31, "10.3.0.2", "database").Encode())
	return datapathtest.PutEntries(table, 4, foreign.Encode(), newNamedPort(41, "198.51.100.2", "secret").Encode())
}

type sentFrame struct {
	portID uint64
	data   []byte
}

type fixture struct {
	*Server
	t      testing.TB
	table  atomic.Pointer[flowtable.Table]
	frames chan sentFrame
}

func newFixture(t testing.TB, options Options) *fixture {
	f := &fixture{t: t, frames: make(chan sentFrame, 4*packetBurst)}
	f.table.Store(buildTable())
	f.Server = New(Config{
		Options: options, GetTable: f.table.Load, GetMTU: func() int { return 1430 }, Logger: slog.New(slog.DiscardHandler),
		SendFrame: func(portID uint64, frame []byte) bool {
			f.frames <- sentFrame{portID, frame}
			return true
		},
	})
	return f
}

func (f *fixture) putEntries(networkID uint64, entries ...flowtable.Entry) {
	f.table.Store(datapathtest.PutEntries(f.table.Load(), networkID, entries...))
}

func (f *fixture) buildRequest(service flowtable.Service, frame []byte) *request {
	r := &request{service: service, frame: frame}
	require.NoError(f.t, r.header.Parse(frame))
	r.frame = frame[:r.header.End]
	return r
}

func newGatewayFlow(port flowtable.Port) datapathtest.Flow {
	return datapathtest.Flow{SourceMAC: port.MAC, SourceIP: port.Addresses[0], DestinationIP: gatewayIP}
}

func (f *fixture) submitQuery(port flowtable.Port, message *dns.Msg) (isAccepted bool) {
	encoded, err := message.Pack()
	require.NoError(f.t, err)
	r := f.buildRequest(flowtable.ServiceDNS, newGatewayFlow(port).BuildUDP(4000, flowtable.DNSPort, encoded))
	return f.Submit(port.ID, r.service, r.frame, &r.header)
}

func (f *fixture) receiveReply(port flowtable.Port) *dns.Msg {
	reply := new(dns.Msg)
	select {
	case sent := <-f.frames:
		require.Equal(f.t, port.ID, sent.portID)
		require.LessOrEqual(f.t, len(sent.data), packet.EthernetHeaderSize+packet.IPv4HeaderSize+packet.UDPHeaderSize+maxUDPMessageSize)
		require.NoError(f.t, reply.Unpack(datapathtest.GetLayer[*layers.UDP](sent.data).Payload))
	case <-time.After(testutil.Timeout):
		f.t.Fatal("the query got no reply")
	}
	return reply
}

func (f *fixture) exchangeQuery(port flowtable.Port, message *dns.Msg) *dns.Msg {
	require.True(f.t, f.submitQuery(port, message))
	reply := f.receiveReply(port)
	require.Equal(f.t, message.Id, reply.Id)
	return reply
}

// startResolver serves handler over UDP on loopback.
func startResolver(t *testing.T, handler dns.HandlerFunc) netip.AddrPort {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() { _ = (&dns.Server{PacketConn: socket, Handler: handler}).ActivateAndServe() }()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}
