package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

const (
	defaultAttemptTimeout = 5 * time.Second
	defaultRetryTimeout   = 15 * time.Second
	connectTimeout        = 2 * time.Second
)

// Config describes how to reach a cluster.
type Config struct {
	// URLs holds the base URL of each replica, such as https://10.0.0.1:7443.
	URLs []string
	// Token is sent as the bearer token.
	Token string
	// CAFile is the path of the cluster's CA certificate. Empty means the system roots.
	CAFile string
	// TLSConfig replaces CAFile.
	TLSConfig *tls.Config
	// Transport replaces CAFile and TLSConfig.
	Transport http.RoundTripper
	// AttemptTimeout bounds one attempt on one replica, not counting a requested wait. Default 5 s.
	AttemptTimeout time.Duration
	// RetryTimeout is the time after which a call starts no further attempt. Default 15 s.
	RetryTimeout time.Duration
	// DisableRetry limits each call to one attempt. After a failure, the next call uses the next replica.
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

// ReadTokenFile returns the token in the file at path, without a byte order mark or surrounding whitespace.
func ReadTokenFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read token file: %w", err)
	}
	return strings.Trim(string(content), "\ufeff \t\r\n"), nil
}

// A Client calls the API of one cluster. It keeps using the replica that last answered, and retries a
// failed call on the next one. It is safe for concurrent use.
type Client struct {
	config        Config
	authorization string
	httpClient    *http.Client
	replicaIndex  atomic.Int64
}

// New validates config and returns a Client. It opens no connection.
func New(config Config) (*Client, error) {
	var err error
	if config.URLs, err = normalizeURLs(config.URLs); err != nil {
		return nil, err
	}
	if config.Transport == nil {
		if config.Transport, err = newTransport(config); err != nil {
			return nil, err
		}
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	return &Client{
		config:        config,
		authorization: "Bearer " + strings.TrimSpace(config.Token),
		httpClient:    &http.Client{Transport: config.Transport},
	}, nil
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.httpClient.CloseIdleConnections()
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

func newTransport(config Config) (*http.Transport, error) {
	tlsConfig := config.TLSConfig.Clone()
	if tlsConfig == nil && config.CAFile != "" {
		authorityPEM, err := os.ReadFile(config.CAFile)
		if err != nil {
			return nil, fmt.Errorf("read CA file: %w", err)
		}
		tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !tlsConfig.RootCAs.AppendCertsFromPEM(authorityPEM) {
			return nil, fmt.Errorf("CA file %q holds no PEM certificate", config.CAFile)
		}
	}
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: connectTimeout,
		ForceAttemptHTTP2:   true,
		// Pings end a long poll or a watch on a replica that has become unreachable.
		HTTP2: &http.HTTP2Config{SendPingTimeout: connectTimeout, PingTimeout: defaultAttemptTimeout},
	}, nil
}
