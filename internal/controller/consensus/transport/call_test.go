package transport_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// A recordingListener keeps the last socket that it accepted.
type recordingListener struct {
	net.Listener
	socket syscall.RawConn
}

func (l *recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.socket, err = connection.(*net.TCPConn).SyscallConn()
	}
	return connection, err
}

// A signalingWriter calls onWrite before each write to buffer.
type signalingWriter struct {
	buffer  bytes.Buffer
	onWrite func()
}

func (w *signalingWriter) Write(data []byte) (int, error) {
	w.onWrite()
	return w.buffer.Write(data)
}

func TestTransferInProgressOutlastsAShortOutage(t *testing.T) {
	t.Parallel()
	cluster := transporttest.NewCluster(t)
	config := cluster.NewConfig(1, pki.Identity{Role: pki.RoleReplica, Name: serverName})
	listener := &recordingListener{Listener: config.Listener}
	config.Listener = listener
	client, server := cluster.NewTransport(0), transport.New(config)
	firstWrite, signalWrite := context.WithCancel(t.Context())
	defer signalWrite()
	server.HandleTransfer(transport.KindSnapshot, func(_ context.Context, _ string, _ []byte, response io.Writer) error {
		_, firstErr := io.WriteString(response, "first ")
		<-firstWrite.Done()
		time.Sleep(500 * time.Millisecond) // Without the acknowledgment, retransmissions would keep the caller's socket alive.
		controlErr := listener.socket.Control(func(descriptor uintptr) {
			dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
			assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
			time.Sleep(4 * time.Second)
			assert.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		})
		_, err := io.WriteString(response, "second")
		return errors.Join(firstErr, controlErr, err)
	})
	transporttest.Run(t, server)
	response := &signalingWriter{onWrite: signalWrite}
	require.NoError(t, client.CallTransfer(t.Context(), transport.Request{Address: server.Address(), Kind: transport.KindSnapshot}, response))
	require.Equal(t, "first second", response.buffer.String())
}

func TestPriorityStreamUsesSmallSegments(t *testing.T) {
	t.Parallel()
	_, client, server := newPair(t)
	sizes := make(chan int, 1)
	server.HandleMessage(transport.KindEnforcement, func(_ string, payload []byte) { sizes <- len(payload) })
	transporttest.Run(t, server)
	transporttest.Run(t, client)
	testutil.WaitUntil(t, "the stream is connected", func() bool { return client.Send(serverName, transport.KindEnforcement, nil) })
	require.NoError(t, client.SetUserTimeout(serverName, testutil.Timeout))
	testutil.Receive(t, sizes)
	for _, size := range []int{1500, 8000, 1 << 20} {
		startCount := client.CountSentSegments(serverName)
		require.True(t, client.Send(serverName, transport.KindEnforcement, make([]byte, size)))
		require.Equal(t, size, testutil.Receive(t, sizes))
		require.Greater(t, client.CountSentSegments(serverName)-startCount, size/1200, "segments of a message of %d bytes", size)
	}
	// The congestion window counts segments, so small messages that wait for it must share one.
	const messageCount = 200
	require.NoError(t, client.EnableCork(serverName))
	startCount := client.CountSentSegments(serverName)
	for range messageCount {
		require.True(t, client.Send(serverName, transport.KindEnforcement, nil))
	}
	for range messageCount {
		testutil.Receive(t, sizes)
	}
	require.Less(t, client.CountSentSegments(serverName)-startCount, messageCount/2)
}

func TestPriorityStreamToARelayUsesFullSegments(t *testing.T) {
	t.Parallel()
	_, client, server := newPair(t)
	client.SetRelays([]string{serverName})
	sizes := make(chan int, 1)
	server.HandleMessage(transport.KindEnforcement, func(_ string, payload []byte) { sizes <- len(payload) })
	transporttest.Run(t, server)
	transporttest.Run(t, client)
	testutil.WaitUntil(t, "the stream is connected", func() bool { return client.Send(serverName, transport.KindEnforcement, nil) })
	testutil.Receive(t, sizes)
	const size = 1 << 20
	startCount := client.CountSentSegments(serverName)
	require.True(t, client.Send(serverName, transport.KindEnforcement, make([]byte, size)))
	testutil.Receive(t, sizes)
	require.Less(t, client.CountSentSegments(serverName)-startCount, size/1200/2)
}
