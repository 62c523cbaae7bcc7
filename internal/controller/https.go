package controller

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/api"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/platform/tcp"
)

const (
	maxConnectionCount      = 16384
	maxStreamsPerConnection = 1000
	maxHeaderSize           = 16 << 10
	readHeaderTimeout       = 10 * time.Second
	idleTimeout             = 5 * time.Minute
	// maxIdleConnectionCount, per tenant, exceeds the requests that a tenant may have in progress.
	maxIdleConnectionCount = 2048
	// drainTimeout is the time that requests in progress get at shutdown.
	drainTimeout = time.Second
	// voterPingTimeout ends a relay's silent connection to a voter's API.
	voterPingTimeout = 5 * time.Second
)

func newAPIServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamsPerConnection, MaxReceiveBufferPerStream: api.StreamWindowSize,
			// WriteTimeout only queues the reset of a stream, behind the write that a paused client blocks.
			WriteByteTimeout: api.TransferTimeout,
		},
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       api.TransferTimeout,
		WriteTimeout:      api.TransferTimeout,
		IdleTimeout:       idleTimeout,
	}
}

// A voterTransport is the client with which a relay forwards API requests. No request uses a connection that other CAs have verified.
type voterTransport struct {
	controller   *controller
	mutex        sync.Mutex
	authorityPEM []byte
	current      *http.Transport
}

func (t *voterTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.mutex.Lock()
	if trusted := t.controller.credentials.GetAuthorityPEM(); !bytes.Equal(trusted, t.authorityPEM) {
		t.authorityPEM, t.current = trusted, t.controller.newVoterTransport() // The former connections end at their idle timeout.
	}
	current := t.current
	t.mutex.Unlock()
	return current.RoundTrip(request)
}

func (c *controller) newVoterTransport() *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return tcp.GetNetwork(c.Network).Dial(ctx, address, tcp.DialOptions{})
		},
		TLSClientConfig: c.credentials.NewClientConfig(), TLSHandshakeTimeout: readHeaderTimeout, ForceAttemptHTTP2: true, DisableCompression: true,
		IdleConnTimeout: idleTimeout / 2, HTTP2: &http.HTTP2Config{SendPingTimeout: voterPingTimeout, PingTimeout: voterPingTimeout},
	}
}

// serveAPI serves HTTP/1.1 and HTTP/2 over TLS until ctx is done.
func (c *controller) serveAPI(ctx context.Context) error {
	server := newAPIServer(c.apiHandler)
	server.TLSConfig = c.credentials.NewPublicServerConfig(tls.NoClientCert)
	server.ErrorLog = slog.NewLogLogger(c.Logger.Handler(), slog.LevelInfo)
	api.LimitConnections(server, admission.NewConnectionPool(maxConnectionCount, maxIdleConnectionCount))
	defer server.Close()
	failure := make(chan error, 1)
	go func() { failure <- server.ServeTLS(daemon.RetryAccepts(c.apiListener), "", "") }()
	select {
	case err := <-failure:
		return fmt.Errorf("serve the API on %s: %w", c.apiListener.Addr(), err)
	case <-ctx.Done():
	}
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	_ = server.Shutdown(drainContext) // Watches and long polls outlast the timeout; Close ends them.
	return nil
}
