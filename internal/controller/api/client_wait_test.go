package api

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

// A pausableConnection returns from no read while isPaused, until done is closed.
type pausableConnection struct {
	net.Conn
	isPaused *atomic.Bool
	done     <-chan struct{}
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isPaused.Load() {
		<-c.done
	}
	return size, err
}

func TestCanceledRequestEndsAlthoughItsClientIsIdle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ usesHTTP2, isUpload, pausesSocket bool }{
		"HTTP/1.1 upload":      {isUpload: true},
		"HTTP/2 upload":        {usesHTTP2: true, isUpload: true},
		"HTTP/1.1 response":    {},
		"HTTP/2 response":      {usesHTTP2: true},
		"HTTP/2 paused socket": {usesHTTP2: true, pausesSocket: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const capacity = 1 << 20
			var isPaused atomic.Bool
			pool, started, ended := admission.NewMemoryPool(capacity, 0), make(chan error, 1), make(chan bool, 1)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
				r := &request{Request: httpRequest, actor: intent.Actor{TenantID: 1}, memoryPool: pool}
				r.writer = cancelableWriter{writer, r}
				defer func() { ended <- true }()
				defer r.reduceMemory(0)
				isPaused.Store(test.pausesSocket)
				started <- r.reserveMemory(capacity)
				_, err := r.readBody(maxBodySize)
				for err == nil {
					_, err = r.writer.Write(make([]byte, responseChunkSize))
				}
				writeProblem(r.writer, convertError(err))
			}))
			server.EnableHTTP2 = test.usesHTTP2
			LimitConnections(server.Config, admission.NewConnectionPool(10, 10))
			addConnection := server.Config.ConnContext
			server.Config.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
				_ = socket.(*tls.Conn).NetConn().(*net.TCPConn).SetWriteBuffer(64 << 10) // This fails only on a closed socket.
				return addConnection(ctx, socket)
			}
			server.StartTLS()
			t.Cleanup(server.Close)
			t.Cleanup(server.CloseClientConnections)
			transport := server.Client().Transport.(*http.Transport)
			transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
			if test.pausesSocket { // The socket's buffers must fill before the stream's window does.
				transport.HTTP2 = nil
			}
			transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := new(net.Dialer).DialContext(ctx, network, address)
				return pausableConnection{connection, &isPaused, t.Context().Done()}, err
			}
			httpRequest, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, nil)
			require.NoError(t, err)
			if test.isUpload {
				body, sender := io.Pipe()
				defer sender.Close()
				httpRequest.Body = body
			}
			statuses := make(chan int, 1)
			go func() {
				if actual, err := transport.RoundTrip(httpRequest); err == nil {
					defer actual.Body.Close()
					statuses <- actual.StatusCode
					<-t.Context().Done()
				}
			}()

			require.NoError(t, testutil.Receive(t, started))
			time.Sleep(300 * time.Millisecond) // This lets the response fill the buffers.
			testutil.WaitUntil(t, "another owner gets memory", func() bool { return pool.Reserve(2, requestMemorySize) })
			testutil.Receive(t, ended)
			require.Zero(t, pool.GetSize(1))
			if test.isUpload {
				require.Equal(t, http.StatusTooManyRequests, testutil.Receive(t, statuses))
			}
		})
	}
}
