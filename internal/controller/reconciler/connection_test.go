package reconciler

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/testutil"
)

func TestReadDistinguishesResetFromCloseAfterFailedWrite(t *testing.T) {
	for name, test := range map[string]struct {
		lingerSeconds int
		expected      error
	}{"reset": {0, syscall.ECONNRESET}, "close": {-1, io.EOF}} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			require.NoError(t, err)
			defer listener.Close()
			peer, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
			require.NoError(t, err)
			accepted, err := listener.AcceptTCP()
			require.NoError(t, err)
			socket, err := tcp.Wrap(accepted)
			require.NoError(t, err)
			connection := newQueuedConnection(socket)
			defer connection.Close()

			require.NoError(t, peer.SetLinger(test.lingerSeconds))
			require.NoError(t, peer.Close())
			testutil.WaitUntil(t, "a write fails", func() bool {
				_, err := connection.Write([]byte{0})
				return err != nil
			})
			_, err = connection.Read(make([]byte, 1))
			require.ErrorIs(t, err, test.expected)
		})
	}
}
