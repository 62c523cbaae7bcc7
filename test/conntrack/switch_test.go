package conntrack_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const syntheticHeaderSize = 16

// A switchFirewall is a packet path with both guests on synthetic ports.
type switchFirewall struct {
	t        *testing.T
	datapath *datapath.Datapath
	peer     *net.UDPConn
}

func newPort(guest int) flowtable.Port {
	return datapathtest.NewPort(uint64(1+guest), addresses[guest].String(), flowtable.Binding{HostID: 1})
}

// newTable allows TCP and UDP up to maxAllowedPort, markers, and the other protocols from the client.
func newTable() *flowtable.Table {
	entries := []flowtable.Entry{datapathtest.NewNetwork(1, "10.0.0.0/24").Encode(), newPort(client).Encode(), newPort(server).Encode()}
	protocols := []uint8{packet.ProtocolICMP, packet.ProtocolTCP, packet.ProtocolUDP, protocolESP, packet.ProtocolSCTP, markerProtocol}
	for _, protocol := range protocols {
		rule := datapathtest.NewIngressRule(uint64(protocol), protocol, 0)
		if protocol == packet.ProtocolTCP || protocol == packet.ProtocolUDP {
			rule.PortMin, rule.PortMax = 1, maxAllowedPort
		} else if protocol != markerProtocol {
			rule.RemoteCIDR = netip.PrefixFrom(addresses[client], 32)
		}
		entries = append(entries, rule.Encode())
	}
	return datapathtest.PutEntries(flowtable.NewTable(1), 1, entries...)
}

func startSwitch(t *testing.T) *switchFirewall {
	address := testutil.ReserveLoopback(t).GetAddress(0)
	config := datapath.Config{
		TunnelAddress: netip.AddrPortFrom(address, packet.GenevePort), UseUnprivilegedTunnelPorts: true, UnderlayMTU: 1500,
		SyntheticAddress: netip.AddrPortFrom(address, 7000), SyntheticPeerAddress: netip.AddrPortFrom(address, 7001),
		Logger: testutil.NewLogger(t),
	}
	packetPath, err := datapath.New(config)
	require.NoError(t, err)
	packetPath.Publish(newTable())
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- packetPath.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, testutil.Receive(t, result))
	})
	peer, err := net.DialUDP("udp4", net.UDPAddrFromAddrPort(config.SyntheticPeerAddress), net.UDPAddrFromAddrPort(config.SyntheticAddress))
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	return &switchFirewall{t, packetPath, peer}
}

func (s *switchFirewall) sendFrame(sender int, frame []byte) {
	datagram := append(make([]byte, syntheticHeaderSize), frame...)
	binary.BigEndian.PutUint64(datagram, newPort(sender).ID)
	_, err := s.peer.Write(datagram)
	require.NoError(s.t, err)
}

func (s *switchFirewall) receivePacket(buffer []byte) []byte {
	require.NoError(s.t, s.peer.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	length, err := s.peer.Read(buffer)
	require.NoError(s.t, err)
	return buffer[syntheticHeaderSize+ethernetHeaderSize : length]
}

func (s *switchFirewall) getState(f flow) state {
	clientEnd := netip.AddrPortFrom(addresses[client], f.ports[client])
	serverEnd := netip.AddrPortFrom(addresses[server], f.ports[server])
	for _, connection := range s.datapath.ListConnections(0, math.MaxInt) {
		ends := [...]netip.AddrPort{connection.Initiator, connection.Responder}
		if connection.Protocol != uint8(f.protocol) || ends != [...]netip.AddrPort{clientEnd, serverEnd} &&
			ends != [...]netip.AddrPort{serverEnd, clientEnd} {
			continue
		}
		return state{initiator: connection.Initiator.Addr().String(), name: cmp.Or(connection.TCPState, connection.State)}
	}
	return state{}
}
