// Package transport sends the client's requests, and repeats a failed one on another replica while that is safe.
package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// Config holds the validated fields of client.Config.
type Config struct {
	URLs           []string
	Token          string
	TLSConfig      *tls.Config
	Transport      http.RoundTripper
	AttemptTimeout time.Duration
	RetryTimeout   time.Duration
	DisableRetry   bool

	// DialContext may be nil.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// LookUpHost resolves the host name of a URL.
	LookUpHost func(ctx context.Context, host string) (addresses []string, err error)
	// ConnectTimeout bounds a dial, and a TLS handshake.
	ConnectTimeout time.Duration
}

// A Sender keeps using the replica that last answered, except that batches move it to the leader. It is safe for concurrent use.
type Sender struct {
	// Config must not change after the first request.
	Config        Config
	authorization string
	endpoints     []*endpoint
	endpointIndex atomic.Int64
	// keySequence is the KeySequenceHeader of the latest response.
	keySequence  atomic.Uint64
	leaderSearch leaderSearch
}

// NewSender opens no connection.
func NewSender(config Config) *Sender {
	c := &Sender{Config: config, authorization: "Bearer " + config.Token}
	for _, baseURL := range config.URLs {
		c.endpoints = append(c.endpoints, newEndpoint(baseURL, config))
	}
	return c
}

// Close closes the idle connections.
func (c *Sender) Close() {
	for _, endpoint := range c.endpoints {
		endpoint.getHTTPClient().CloseIdleConnections()
	}
}
