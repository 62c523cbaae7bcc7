package controller

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/api"
)

// A pipeListener accepts the connections that it receives, until it is closed.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

// A pausableConnection stops reading once isPaused is set.
type pausableConnection struct {
	net.Conn
	isPaused atomic.Bool
	closed   <-chan struct{}
}

func (c *pausableConnection) Read(data []byte) (int, error) {
	if c.isPaused.Load() {
		<-c.closed
		return 0, io.EOF
	}
	return c.Conn.Read(data)
}

func TestResponseToAPausedHTTP2ClientEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serverSide, clientSide := net.Pipe()
		connection := &pausableConnection{Conn: clientSide, closed: t.Context().Done()}
		var hasEnded atomic.Bool
		server := newAPIServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			connection.isPaused.Store(true)
			_, _ = writer.Write(make([]byte, 1<<20))
			hasEnded.Store(true)
		}))
		server.Protocols = new(http.Protocols)
		server.Protocols.SetUnencryptedHTTP2(true)
		listener := make(pipeListener, 1)
		listener <- serverSide
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		transport := &http.Transport{
			Protocols: server.Protocols, DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil },
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/", nil)
		require.NoError(t, err)
		go func() { _, _ = transport.RoundTrip(request) }()

		time.Sleep(api.TransferTimeout / 2)
		require.False(t, hasEnded.Load())
		time.Sleep(2 * api.TransferTimeout)
		require.True(t, hasEnded.Load())
	})
}
