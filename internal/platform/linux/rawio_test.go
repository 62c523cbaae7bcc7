package linux

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openSocketPair(t *testing.T) (pair [2]net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	for index, socket := range []net.Conn{dialed, accepted} {
		t.Cleanup(func() { socket.Close() })
		pair[index], err = WrapSocket(socket.(Socket))
		require.NoError(t, err)
	}
	return pair
}

func TestSocketTransfersMoreThanItsBuffer(t *testing.T) {
	pair, expected := openSocketPair(t), bytes.Repeat([]byte("0123456"), 1<<21)
	written := make(chan error, 1)
	go func() {
		_, err := pair[0].Write(expected)
		pair[0].Close()
		written <- err
	}()
	actual, err := io.ReadAll(pair[1])
	require.NoError(t, err)
	require.NoError(t, <-written)
	require.True(t, bytes.Equal(expected, actual))
}

func TestSocketReportsDeadlineAndClose(t *testing.T) {
	socket := openSocketPair(t)[0]
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, socket.Close())
	_, err = socket.Write([]byte{1})
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestTimerUsesTheLatestDelay(t *testing.T) {
	timer, err := NewTimer()
	require.NoError(t, err)
	timer.Reset(time.Hour)
	timer.Reset(0)
	require.True(t, timer.Wait())
	timer.Reset(0)
	timer.Reset(time.Hour)
	time.AfterFunc(10*time.Millisecond, timer.Close)
	require.False(t, timer.Wait())
}
