package partition

import (
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// lossTimeout is how long a test watches for a packet that must not arrive.
const lossTimeout = 50 * time.Millisecond

func sendByte(t *testing.T, connection net.Conn) {
	t.Helper()
	_, err := connection.Write([]byte{1})
	require.NoError(t, err)
}

func receiveByte(connection net.Conn, timeout time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := io.ReadFull(connection, make([]byte, 1))
	return err
}

func dialFrom(source netip.Addr, listener net.Listener, timeout time.Duration) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Timeout: timeout}
	return dialer.Dial("tcp4", listener.Addr().String())
}

func requireDialTimeout(t *testing.T, source netip.Addr, listener net.Listener) {
	t.Helper()
	_, err := dialFrom(source, listener, lossTimeout)
	require.True(t, os.IsTimeout(err), "dial from %s: %v", source, err)
}

func connectFrom(t *testing.T, source netip.Addr, listener net.Listener) (dialed, accepted net.Conn) {
	t.Helper()
	dialed, err := dialFrom(source, listener, testutil.Timeout)
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		dialed.Close()
		accepted.Close()
	})
	return dialed, accepted
}

func TestTCPBlockAffectsOneEndpointInOneDirection(t *testing.T) {
	for _, direction := range []Direction{Inbound, Outbound} {
		block := testutil.ReserveLoopback(t)
		listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: block.GetAddress(0).AsSlice()})
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		channel := NewTCPChannel()
		channel.AddEndpoint(listener.Addr().(*net.TCPAddr).AddrPort(), os.Getpid)
		endpoint := channel.AddEndpoint(netip.AddrPortFrom(block.GetAddress(2), 0), os.Getpid)
		blockedSender, openSender := connectFrom(t, block.GetAddress(2), listener)
		if direction == Inbound {
			blockedSender, openSender = openSender, blockedSender
		}

		require.NoError(t, endpoint.Block(direction))
		require.NoError(t, endpoint.Block(direction))
		require.NoError(t, endpoint.Unblock(direction))
		sendByte(t, openSender)
		require.NoError(t, receiveByte(blockedSender, testutil.Timeout))
		sendByte(t, blockedSender)
		require.ErrorIs(t, receiveByte(openSender, lossTimeout), os.ErrDeadlineExceeded)
		requireDialTimeout(t, block.GetAddress(2), listener)
		connectFrom(t, block.GetAddress(1), listener)
		connectFrom(t, block.GetAddress(3), listener)

		require.NoError(t, endpoint.Unblock(direction))
		require.NoError(t, receiveByte(openSender, testutil.Timeout), "TCP retransmits the dropped byte")
		connectFrom(t, block.GetAddress(2), listener)
	}
}

func TestOwnSocketFilterDropsSegmentsUntilRemoved(t *testing.T) {
	block := testutil.ReserveLoopback(t)
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: block.GetAddress(0).AsSlice()})
	require.NoError(t, err)
	defer listener.Close()
	for _, direction := range []Direction{Inbound, Both} {
		own, remote := connectFrom(t, block.GetAddress(1), listener)
		require.NoError(t, FilterOwnSocket(own.(*net.TCPConn), block.GetAddress(0), 0, direction))
		sendByte(t, own)
		sendByte(t, remote)
		require.ErrorIs(t, receiveByte(own, lossTimeout), os.ErrDeadlineExceeded)
		if direction == Both {
			require.ErrorIs(t, receiveByte(remote, lossTimeout), os.ErrDeadlineExceeded)
		} else {
			require.NoError(t, receiveByte(remote, testutil.Timeout))
			sendByte(t, own)
		}
		require.NoError(t, FilterOwnSocket(own.(*net.TCPConn), block.GetAddress(0), direction, 0))
		require.NoError(t, receiveByte(own, testutil.Timeout))
		require.NoError(t, receiveByte(remote, testutil.Timeout))
	}
}

func TestListenerAdmitsExactlyTheUnblockedSources(t *testing.T) {
	block := testutil.ReserveLoopback(t)
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: block.GetAddress(100).AsSlice()})
	require.NoError(t, err)
	defer listener.Close()
	channel := NewTCPChannel()
	server := channel.AddEndpoint(listener.Addr().(*net.TCPAddr).AddrPort(), os.Getpid)
	var clients []*Endpoint
	for index := range 8 {
		clients = append(clients, channel.AddEndpoint(netip.AddrPortFrom(block.GetAddress(index), 0), os.Getpid))
		require.NoError(t, clients[index].Block(Both))
	}
	const unblockedIndex = 4
	require.NoError(t, clients[unblockedIndex].Unblock(Both))
	require.NoError(t, server.Block(Both))
	requireDialTimeout(t, block.GetAddress(unblockedIndex), listener)
	require.NoError(t, server.Unblock(Both))
	for index := range clients {
		if index == unblockedIndex {
			connectFrom(t, block.GetAddress(index), listener)
		} else {
			requireDialTimeout(t, block.GetAddress(index), listener)
		}
	}
}

func TestUDPBlockDropsDatagrams(t *testing.T) {
	for _, direction := range []Direction{Inbound, Outbound} {
		address := netip.AddrPortFrom(testutil.ReserveLoopback(t).GetAddress(0), 6081)
		receiver, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
		require.NoError(t, err)
		t.Cleanup(func() { receiver.Close() })
		sender, err := net.Dial("udp4", address.String())
		require.NoError(t, err)
		t.Cleanup(func() { sender.Close() })
		// While an endpoint has a process, its timer keeps setting the TTL of all UDP sockets, also of later tests.
		var pid atomic.Int64
		pid.Store(int64(os.Getpid()))
		endpoint := NewUDPChannel().AddEndpoint(address, func() int { return int(pid.Load()) })
		t.Cleanup(func() {
			pid.Store(0)
			require.NoError(t, endpoint.Unblock(Both)) // It waits for an installation in progress.
		})

		require.NoError(t, endpoint.Block(direction))
		sendByte(t, sender)
		require.ErrorIs(t, receiveByte(receiver, lossTimeout), os.ErrDeadlineExceeded)
		require.NoError(t, endpoint.Unblock(direction))
		sendByte(t, sender)
		require.NoError(t, receiveByte(receiver, testutil.Timeout))
	}
}
