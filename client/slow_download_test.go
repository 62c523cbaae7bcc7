package client

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/internal/transport"
)

// A discardingListener's connections discard their input once discardsInput is set, so that the server acknowledges no ping.
type discardingListener struct {
	net.Listener
	discardsInput atomic.Bool
}

type discardingConnection struct {
	net.Conn
	listener *discardingListener
}

func (l *discardingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return discardingConnection{connection, l}, err
}

func (c discardingConnection) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.listener.discardsInput.Load() {
			return size, err
		}
	}
}

// On a slow link, the acknowledgment of a ping is queued behind the response.
func TestDownloadOutlastsUnacknowledgedPing(t *testing.T) {
	t.Parallel()
	listener := &discardingListener{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, r *http.Request) {
		listener.discardsInput.Store(true)
		for range 3 {
			_, _ = io.WriteString(writer, " ")
			_ = http.NewResponseController(writer).Flush()
			transport.SleepFor(r.Context(), transport.DefaultConnectTimeout+time.Second)
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	listener.Listener, server.Listener, server.EnableHTTP2 = server.Listener, listener, true
	server.StartTLS()
	defer server.Close()
	c, err := New(Config{
		URLs: []string{server.URL}, TLSConfig: server.Client().Transport.(*http.Transport).TLSClientConfig,
		AttemptTimeout: time.Minute, DisableRetry: true,
	})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.GetIdentity(t.Context())
	require.NoError(t, err)
}
