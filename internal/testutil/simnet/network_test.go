package simnet_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
)

var dialerIP = netip.MustParseAddr("127.0.0.2")

func connectPair(t *testing.T, network tcp.Network, options tcp.DialOptions) (dialed, accepted tcp.Conn) {
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	options.LocalIP = dialerIP
	dialed, err = network.Dial(t.Context(), listener.Addr().String(), options)
	require.NoError(t, err)
	connection, err := listener.Accept()
	require.NoError(t, err)
	accepted, err = tcp.Wrap(connection)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestConnectionImplementsNetConn(t *testing.T) {
	nettest.TestConn(t, func() (dialed, accepted net.Conn, stop func(), _ error) {
		dialed, accepted = connectPair(t, simnet.New(simnet.Config{}), tcp.DialOptions{})
		return dialed, accepted, func() { _, _ = dialed.Close(), accepted.Close() }, nil
	})
}

func TestConnectionBehavesLikeASocket(t *testing.T) {
	for name, test := range map[string]func(t *testing.T, dialed, accepted tcp.Conn){
		"close follows the data": func(t *testing.T, dialed, accepted tcp.Conn) {
			dialed.LimitSegments(2)
			_, err := io.WriteString(dialed, "hello")
			require.NoError(t, err)
			require.NoError(t, dialed.Close())
			actual, err := io.ReadAll(accepted)
			require.NoError(t, err)
			require.Equal(t, "hello", string(actual))
			_, err = dialed.GetInfo()
			require.ErrorIs(t, err, net.ErrClosed)
		},
		"reset": func(t *testing.T, dialed, accepted tcp.Conn) {
			require.NoError(t, dialed.Reset())
			_, err := io.ReadAll(accepted)
			require.ErrorIs(t, err, syscall.ECONNRESET)
		},
		"write to a closed peer": func(t *testing.T, dialed, accepted tcp.Conn) {
			require.NoError(t, accepted.Close())
			testutil.WaitUntil(t, "a write fails", func() bool {
				_, err := dialed.TryWrite([]byte{0})
				return err != nil
			})
		},
		"full buffers": func(t *testing.T, dialed, _ tcp.Conn) {
			require.NoError(t, dialed.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			_, err := dialed.Write(make([]byte, 128<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			testutil.WaitUntil(t, "the send buffer takes nothing and has unsent bytes", func() bool {
				writtenCount, writeErr := dialed.TryWrite(make([]byte, 1<<20))
				info, err := dialed.GetInfo()
				require.NoError(t, errors.Join(writeErr, err))
				return writtenCount == 0 && info.Notsent_bytes > 0 && info.Bytes_acked > 0
			})
		},
	} {
		for networkName, network := range map[string]tcp.Network{"kernel": tcp.System, "simulated": simnet.New(simnet.Config{})} {
			t.Run(name+"/"+networkName, func(t *testing.T) {
				dialed, accepted := connectPair(t, network, tcp.DialOptions{})
				require.Equal(t, dialed.LocalAddr().String(), accepted.RemoteAddr().String())
				test(t, dialed, accepted)
			})
		}
	}
}

func TestDroppedPacketsExpireTheUserTimeout(t *testing.T) {
	t.Parallel()
	const userTimeout = 5 * time.Second
	for name, size := range map[string]int{"data": 1, "keepalive probe": 0} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			network := testutil.GetSimulatedNetwork(t)
			options := tcp.DialOptions{UserTimeout: userTimeout, KeepAlive: net.KeepAliveConfig{Enable: size == 0, Interval: time.Second}}
			dialed, accepted := connectPair(t, network, options)
			network.SetFilter(func(simnet.Packet) bool { return true })
			startTime := time.Now()
			_, err := dialed.Write(make([]byte, size))
			require.NoError(t, err)
			_, err = io.ReadAll(dialed)
			require.ErrorIs(t, err, syscall.ETIMEDOUT)
			require.InDelta(t, userTimeout, time.Since(startTime), float64(time.Second))
			network.SetFilter(nil)
			_, err = io.ReadAll(accepted)
			require.ErrorIs(t, err, syscall.ECONNRESET)
		})
	}
}

func measureDelay(t *testing.T, sender, receiver tcp.Conn) time.Duration {
	startTime := time.Now()
	_, err := sender.Write([]byte{0})
	require.NoError(t, err)
	_, err = receiver.Read(make([]byte, 1))
	require.NoError(t, err)
	return time.Since(startTime)
}

func TestSeedFixesDelaysAndStalls(t *testing.T) {
	testutil.Simulate(t, testSeedFixesDelaysAndStalls)
}

func testSeedFixesDelaysAndStalls(t *testing.T) {
	listDelays := func(seed uint64) (delays []time.Duration) {
		dialed, accepted := connectPair(t, simnet.New(simnet.Config{Seed: seed, MaxStall: time.Second}), tcp.DialOptions{})
		for range 200 {
			delays = append(delays, measureDelay(t, dialed, accepted))
			time.Sleep(100 * time.Millisecond)
		}
		return delays
	}
	expected := listDelays(1)
	require.Equal(t, expected, listDelays(1))
	require.NotEqual(t, expected, listDelays(2))
	require.Less(t, slices.Min(expected), time.Millisecond)
	require.Greater(t, slices.Max(expected), 200*time.Millisecond)
}

func TestStalledHostReceivesLate(t *testing.T) {
	testutil.Simulate(t, testStalledHostReceivesLate)
}

func testStalledHostReceivesLate(t *testing.T) {
	network := simnet.New(simnet.Config{})
	dialed, accepted := connectPair(t, network, tcp.DialOptions{})
	network.StallHost(dialerIP, time.Minute)
	require.InDelta(t, time.Minute, measureDelay(t, accepted, dialed), float64(time.Millisecond))
	require.Less(t, measureDelay(t, accepted, dialed), time.Millisecond)
}
