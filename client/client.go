package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
	"unicode"

	"golang.org/x/sync/semaphore"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"norvale.example/fabric/client/internal/transport"
)

const (
	defaultAttemptTimeout = 5 * time.Second
	defaultRetryTimeout   = 15 * time.Second
)

// Config describes how to reach a cluster.
type Config struct {
	// URLs holds the base URL of each replica, such as https://10.0.0.1:7443. A URL may also name a load
	// balancer, or a DNS name with the addresses of several replicas.
	URLs []string
	// Token is sent as the bearer token.
	Token string
	// CAFile is the path of the cluster's CA certificate. Empty means the system roots.
	CAFile string
	// TLSConfig replaces CAFile.
	TLSConfig *tls.Config
	// Transport replaces CAFile and TLSConfig, and the failover between the replicas behind one URL.
	Transport http.RoundTripper
	// DialContext opens a TCP connection to an IP address and a port. The default is that of a net.Dialer. Transport replaces it.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// AttemptTimeout ends an attempt that transfers nothing for this long, not counting a requested wait. Default 5 s.
	// Each time that it ends an attempt of a write, it doubles for the later attempts, at most three times.
	// One such attempt stays open beside the later ones, and its success ends the call.
	AttemptTimeout time.Duration
	// RetryTimeout is the time after which a call starts no further attempt. Default 15 s. However long it is, a write is
	// not repeated more than 100 s after an attempt with an unknown outcome, because its idempotency key could expire.
	// If a stalled replica has used up this time while another one is ready, the call makes one more attempt.
	RetryTimeout time.Duration
	// DisableRetry limits each call to one attempt. After a failure, the next call uses the next replica.
	// Only a write that is refused for an outdated KeySequenceHeader, and so had no effect, is sent once more.
	DisableRetry bool
}

// LoadConfigFromEnvironment reads FABRIC_URLS (comma-separated), FABRIC_TOKEN and FABRIC_CA_FILE.
func LoadConfigFromEnvironment() Config {
	return Config{
		URLs:   strings.Fields(strings.ReplaceAll(os.Getenv("FABRIC_URLS"), ",", " ")),
		Token:  os.Getenv("FABRIC_TOKEN"),
		CAFile: os.Getenv("FABRIC_CA_FILE"),
	}
}

// ReadTokenFile returns the token in the file at path, without surrounding whitespace. The file is UTF-8, or
// UTF-16 with a byte order mark.
func ReadTokenFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(textunicode.BOMOverride(transform.Nop), content)
	}
	if err != nil {
		return "", fmt.Errorf("read token file: %w", err)
	}
	token := strings.TrimSpace(string(content))
	if token == "" {
		return "", fmt.Errorf("token file %q is empty", path)
	}
	return token, nil
}

// A Client calls the API of one cluster. It keeps using the replica that last answered, and retries a
// failed call on the next one. A client that sends many batches moves to the leader. It is safe for concurrent use.
type Client struct {
	sender *transport.Sender
	// sessionRenewals keeps the client's queues from evicting each other's new sessions.
	sessionRenewals *semaphore.Weighted
}

// New validates config and returns a Client. It opens no connection.
func New(config Config) (*Client, error) {
	return newClient(config, net.DefaultResolver.LookupHost, transport.DefaultConnectTimeout)
}

func newClient(config Config, lookUpHost func(context.Context, string) ([]string, error), connectTimeout time.Duration) (*Client, error) {
	var err error
	if config.URLs, err = normalizeURLs(config.URLs); err != nil {
		return nil, err
	}
	tlsConfig, err := loadTLSConfig(config)
	if err != nil {
		return nil, err
	}
	token := strings.TrimSpace(config.Token)
	if index := strings.IndexFunc(token, unicode.IsControl); index >= 0 {
		return nil, fmt.Errorf("the token has a line break or another control character at byte %d: expected only the secret", index)
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	sender := transport.NewSender(transport.Config{
		URLs: config.URLs, Token: token, TLSConfig: tlsConfig, Transport: config.Transport,
		AttemptTimeout: config.AttemptTimeout, RetryTimeout: config.RetryTimeout, DisableRetry: config.DisableRetry,
		DialContext: config.DialContext, LookUpHost: lookUpHost, ConnectTimeout: connectTimeout,
	})
	return &Client{sender: sender, sessionRenewals: semaphore.NewWeighted(maxSessionRenewalCount)}, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.sender.Close() }

// IsOutcomeUnknown reports whether some attempt of the write that returned err may have been committed.
func IsOutcomeUnknown(err error) bool { return errors.Is(err, transport.ErrOutcomeUnknown) }

// WithRetryObserver returns a context whose calls pass the error of a failed attempt to observeRetry before they repeat it.
// Concurrent calls run observeRetry concurrently.
func WithRetryObserver(ctx context.Context, observeRetry func(error)) context.Context {
	return transport.WithRetryObserver(ctx, observeRetry)
}

func normalizeURLs(rawURLs []string) ([]string, error) {
	if len(rawURLs) == 0 {
		return nil, errors.New("no controller URL is configured: set FABRIC_URLS")
	}
	normalized := make([]string, len(rawURLs))
	for index, rawURL := range rawURLs {
		normalized[index] = strings.TrimRight(strings.TrimSpace(rawURL), "/")
		parsed, err := url.Parse(normalized[index])
		if err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return nil, fmt.Errorf("invalid controller URL %q: expected https://HOST:PORT", rawURL)
		}
	}
	return normalized, nil
}

// loadTLSConfig returns nil if the system's roots or Config.Transport are used.
func loadTLSConfig(config Config) (*tls.Config, error) {
	if config.Transport != nil || config.TLSConfig != nil || config.CAFile == "" {
		return config.TLSConfig.Clone(), nil
	}
	authorityPEM, err := os.ReadFile(config.CAFile)
	if err != nil {
		return nil, fmt.Errorf("read CA file: %w", err)
	}
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	if !tlsConfig.RootCAs.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("CA file %q holds no PEM certificate", config.CAFile)
	}
	return tlsConfig, nil
}
