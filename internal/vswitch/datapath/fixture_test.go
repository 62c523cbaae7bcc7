package datapath

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	networkID   = 1
	allowedPort = 80
	deniedPort  = 22
)

var allowRule = datapathtest.NewIngressRule(1, packet.ProtocolUDP, allowedPort)

type testHost struct {
	*Datapath
	t       testing.TB
	binding flowtable.Binding
	table   *flowtable.Table
	peer    *net.UDPConn
}

// A fixture has three hosts with synthetic ports. The client is on the first and the
// server on the second. Ingress is denied except by allowRule.
type fixture struct {
	hosts          [3]*testHost
	client, server flowtable.Port
	request, reply datapathtest.Flow
}

func newFixture(t testing.TB, workerCount int) *fixture {
	f := new(fixture)
	block := testutil.ReserveLoopback(t)
	for index := range f.hosts {
		f.hosts[index] = newHost(t, uint64(index+1), block.GetAddress(index), workerCount)
	}
	f.client, f.server = datapathtest.NewPort(1, "10.0.0.2", f.hosts[0].binding), datapathtest.NewPort(2, "10.0.0.3", f.hosts[1].binding)
	f.request, f.reply = datapathtest.NewFlow(f.client, f.server), datapathtest.NewFlow(f.server, f.client)
	f.putEntries(datapathtest.NewNetwork(networkID, "10.0.0.0/24").Encode(), f.client.Encode(), f.server.Encode(), allowRule.Encode())
	return f
}

func startFixture(t *testing.T) *fixture {
	f := newFixture(t, 2)
	for _, host := range f.hosts {
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- host.Run(ctx) }()
		t.Cleanup(func() {
			cancel()
			require.NoError(t, testutil.Receive(t, result))
		})
	}
	return f
}

func newHost(t testing.TB, hostID uint64, address netip.Addr, workerCount int) *testHost {
	config := Config{
		TunnelAddress:              netip.AddrPortFrom(address, packet.GenevePort),
		SyntheticAddress:           netip.AddrPortFrom(address, 7000),
		SyntheticPeerAddress:       netip.AddrPortFrom(address, 7001),
		ConnectionFile:             filepath.Join(t.TempDir(), "connections"),
		LiveUsagePath:              filepath.Join(t.TempDir(), "usage"),
		FlowLogPath:                filepath.Join(t.TempDir(), "flows"),
		WorkerCount:                workerCount,
		UseUnprivilegedTunnelPorts: true,
		UnderlayMTU:                1500,
		Logger:                     testutil.NewLogger(t),
	}
	datapath, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, datapath.Close()) })
	peer, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(config.SyntheticPeerAddress))
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	return &testHost{datapath, t, flowtable.Binding{HostID: hostID, TunnelAddress: config.TunnelAddress}, flowtable.NewTable(hostID), peer}
}

func (f *fixture) putEntries(entries ...flowtable.Entry) {
	for _, host := range f.hosts {
		host.putEntries(entries...)
	}
}

func (h *testHost) putEntries(entries ...flowtable.Entry) {
	h.table = datapathtest.PutEntries(h.table, networkID, entries...)
	h.Publish(h.table)
}

func (h *testHost) deleteEntry(entry flowtable.Entry) {
	h.table = datapathtest.DeleteEntry(h.table, networkID, entry)
	h.Publish(h.table)
}

func encodeSynthetic(portID, version uint64, frame []byte) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, portID), version), frame...)
}

func encodeTunnel(header packet.TunnelHeader, frame []byte) []byte {
	datagram := append(make([]byte, packet.TunnelHeaderSize), frame...)
	header.ClusterTag = packet.NewClusterTag(0) // The hosts of a fixture have cluster id 0.
	header.Encode(datagram)
	return datagram
}

func (h *testHost) sendDatagram(destination netip.AddrPort, datagram []byte) {
	_, err := h.peer.WriteToUDPAddrPort(datagram, destination)
	require.NoError(h.t, err)
}

func (h *testHost) injectFrame(port flowtable.Port, frame []byte) {
	h.sendDatagram(h.config.SyntheticAddress, encodeSynthetic(port.ID, 0, frame))
}

func (h *testHost) receiveDatagram() []byte {
	h.t.Helper()
	require.NoError(h.t, h.peer.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	buffer := make([]byte, 1<<16)
	length, err := h.peer.Read(buffer)
	require.NoError(h.t, err)
	return buffer[:length]
}

// requireDelivery checks that the next datagrams deliver frames to port, in any order, with only the destination MAC changed.
func (h *testHost) requireDelivery(port flowtable.Port, frames ...[]byte) {
	h.t.Helper()
	var expected, actual [][]byte
	for _, frame := range frames {
		expected = append(expected, encodeSynthetic(port.ID, h.table.Version(), slices.Concat(port.MAC[:], frame[6:])))
		actual = append(actual, h.receiveDatagram())
	}
	require.ElementsMatch(h.t, expected, actual)
}

// waitForDrops waits until the total for reason is count.
func (h *testHost) waitForDrops(reason string, count uint64) {
	h.t.Helper()
	testutil.WaitUntil(h.t, "the switch counts "+reason, func() bool { return h.GetStatistics().Drops[reason] == count })
}
