package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"
)

const (
	// DefaultConnectTimeout is the product's Config.ConnectTimeout.
	DefaultConnectTimeout = 2 * time.Second
	// idleConnectionTimeout is shorter than a replica's, so that the client is the side that closes.
	idleConnectionTimeout = 4 * time.Minute
	pingTimeout           = 10 * time.Minute
	// lookupTimeout lets a resolver with default options pass two silent name servers.
	lookupTimeout = 12 * time.Second
	// knownAddressDelay is how long a dial waits for a lookup if it has the result of an earlier one.
	knownAddressDelay = 500 * time.Millisecond
)

// An endpoint is one configured URL. Several replicas may serve it, as the addresses of a DNS name or behind a
// load balancer, so a failure replaces its connections and moves to its next address.
type endpoint struct {
	url        string
	tlsConfig  *tls.Config
	lookUpHost func(ctx context.Context, host string) (addresses []string, err error)
	dial       func(ctx context.Context, network, address string) (net.Conn, error)
	// connectTimeout bounds a dial, and a TLS handshake.
	connectTimeout time.Duration
	// hasCustomTransport means that Config.Transport manages addresses and connections.
	hasCustomTransport bool
	slowAttempts       slowAttemptSet

	mutex      sync.Mutex
	httpClient *http.Client
	// silenceStart is the start of the first attempt since the last response on httpClient, or zero.
	silenceStart time.Time
	// addresses is the result of the last lookup. The first is in use, and the last failed most recently.
	addresses []string
}

func newEndpoint(url string, config Config) *endpoint {
	e := &endpoint{
		url: url, tlsConfig: config.TLSConfig, lookUpHost: config.LookUpHost, dial: config.DialContext,
		connectTimeout: config.ConnectTimeout, hasCustomTransport: config.Transport != nil,
	}
	if e.dial == nil {
		e.dial = new(net.Dialer).DialContext
	}
	if e.hasCustomTransport {
		e.httpClient = &http.Client{CheckRedirect: checkRedirect, Transport: config.Transport}
	} else {
		e.httpClient = e.newHTTPClient()
	}
	return e
}

// checkRedirect allows only a redirect that keeps the method, path and query. Any other would answer another request.
func checkRedirect(next *http.Request, previous []*http.Request) error {
	const maxRedirectCount = 10
	if first := previous[0]; next.Method != first.Method || next.URL.RequestURI() != first.URL.RequestURI() || len(previous) > maxRedirectCount {
		return http.ErrUseLastResponse
	}
	return nil
}

func (e *endpoint) newHTTPClient() *http.Client {
	return &http.Client{CheckRedirect: checkRedirect, Transport: &http.Transport{
		DialContext:         e.dialFirstReachable,
		TLSClientConfig:     e.tlsConfig.Clone(),
		TLSHandshakeTimeout: e.connectTimeout,
		IdleConnTimeout:     idleConnectionTimeout,
		ForceAttemptHTTP2:   true,
		// Pings keep a connection through a proxy open. Their timeout is long, because an acknowledgment is queued behind the
		// bytes of a transfer, and those do not reset it.
		HTTP2: &http.HTTP2Config{SendPingTimeout: e.connectTimeout, PingTimeout: pingTimeout},
	}}
}

func (e *endpoint) getHTTPClient() *http.Client {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.httpClient
}

// startAttempt returns the http.Client for an attempt.
func (e *endpoint) startAttempt() *http.Client {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.silenceStart.IsZero() {
		e.silenceStart = time.Now()
	}
	return e.httpClient
}

func (e *endpoint) resetSilence(httpClient *http.Client) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.httpClient == httpClient {
		e.silenceStart = time.Time{}
	}
}

// isSilentFor reports whether the attempts on httpClient have received no response for at least duration.
func (e *endpoint) isSilentFor(httpClient *http.Client, duration time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.httpClient == httpClient && !e.silenceStart.IsZero() && time.Since(e.silenceStart) >= duration
}

// getServerKey identifies the server of the next request, as far as the client can distinguish servers.
func (e *endpoint) getServerKey() string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.addresses) < 2 {
		return e.url
	}
	return e.url + " " + e.addresses[0]
}

func (e *endpoint) countServers() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return max(1, len(e.addresses))
}

// abandonConnections makes later requests dial again, starting at the next address. Requests in progress continue.
// Concurrent failures of the same httpClient count once.
func (e *endpoint) abandonConnections(failed *http.Client) {
	if e.hasCustomTransport {
		e.resetSilence(failed)
		return
	}
	failed.CloseIdleConnections()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.httpClient != failed {
		return
	}
	e.httpClient, e.silenceStart = e.newHTTPClient(), time.Time{}
	if len(e.addresses) > 0 {
		e.rotateAddresses(1)
	}
}

// closeAbandonedConnections closes the connections of httpClient that have become idle after abandonConnections.
func (e *endpoint) closeAbandonedConnections(httpClient *http.Client) {
	if httpClient != e.getHTTPClient() {
		httpClient.CloseIdleConnections()
	}
}

// rotateAddresses moves the first count addresses to the end. The caller holds e.mutex.
func (e *endpoint) rotateAddresses(count int) {
	e.addresses = slices.Concat(e.addresses[count:], e.addresses[:count])
}

// dialFirstReachable gives each address its own timeout. A net.Dialer would spend all of it on the first.
func (e *endpoint) dialFirstReachable(ctx context.Context, network, hostAndPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostAndPort)
	if err != nil {
		return nil, err
	}
	addresses, err := e.resolveAddresses(ctx, host)
	if err != nil {
		return nil, err
	}
	var errs []error
	for _, address := range addresses {
		dialCtx, cancel := context.WithTimeout(ctx, e.connectTimeout)
		connection, err := e.dial(dialCtx, network, net.JoinHostPort(address, port))
		cancel()
		if err == nil || ctx.Err() != nil {
			return connection, err
		}
		errs = append(errs, err)
		e.skipAddress(address)
	}
	return nil, errors.Join(errs...)
}

// resolveAddresses returns the known addresses if the lookup fails or is slow. A slow lookup still updates them for later dials.
func (e *endpoint) resolveAddresses(ctx context.Context, host string) (addresses []string, err error) {
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.DNSStart != nil && trace.DNSDone != nil {
		trace.DNSStart(httptrace.DNSStartInfo{Host: host})
		defer trace.DNSDone(httptrace.DNSDoneInfo{})
	}
	var fallback <-chan time.Time
	if len(e.getAddresses()) > 0 {
		fallback = time.After(knownAddressDelay)
	}
	lookupErrors := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
		defer cancel()
		resolved, err := e.lookUpHost(ctx, host)
		if err == nil {
			e.updateAddresses(resolved)
		}
		lookupErrors <- err
	}()
	select {
	case err = <-lookupErrors:
	case <-fallback:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if addresses = e.getAddresses(); len(addresses) > 0 {
		return addresses, nil
	}
	return nil, err
}

func (e *endpoint) getAddresses() []string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.addresses
}

// updateAddresses keeps the order of the known addresses, because a DNS server may rotate its answers.
func (e *endpoint) updateAddresses(resolved []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.addresses = slices.SortedStableFunc(slices.Values(resolved), func(a, b string) int {
		return slices.Index(e.addresses, a) - slices.Index(e.addresses, b)
	})
}

func (e *endpoint) skipAddress(unreachable string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.addresses[0] == unreachable {
		e.rotateAddresses(1)
	}
}
