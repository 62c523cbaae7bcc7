package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/internal/transport"
	"norvale.example/fabric/internal/testutil"
)

const noQuorumProblem = `{"detail":"no quorum","outcome":"refused"}`

// startHTTP2Server returns the server's address and a TLS configuration that accepts it as example.com.
func startHTTP2Server(t *testing.T, address string, handler http.HandlerFunc) (string, *tls.Config) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, EnableHTTP2: true,
		Config: &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig
}

func TestOneDNSNameFailsOverBetweenItsAddresses(t *testing.T) {
	for name, startFirst := range map[string]func(t *testing.T, address string){
		"stopped": func(*testing.T, string) {},
		"paused": func(t *testing.T, address string) {
			listener, err := net.Listen("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { listener.Close() })
		},
		"no quorum": func(t *testing.T, address string) {
			startHTTP2Server(t, address, respondWith(http.StatusServiceUnavailable, noQuorumProblem))
		},
		"local answer": func(t *testing.T, address string) {
			startHTTP2Server(t, address, respondWith(http.StatusOK, `{"items":[],"local":true}`))
		},
	} {
		t.Run(name, func(t *testing.T) {
			block := testutil.ReserveLoopback(t)
			addresses := []string{block.GetAddress(0).String(), block.GetAddress(1).String()}
			startFirst(t, addresses[0]+":7443")
			_, tlsConfig := startHTTP2Server(t, addresses[1]+":7443", respondWith(http.StatusOK, `{"items":[{"version":7}]}`))
			connectTimeout := transport.DefaultConnectTimeout
			if name != "paused" { // After a local answer, the second address gets only one attempt.
				connectTimeout = testutil.Timeout
			}
			c, err := newClient(Config{
				URLs: []string{"https://example.com:7443"}, TLSConfig: tlsConfig, AttemptTimeout: testutil.Timeout, RetryTimeout: testutil.Timeout,
			}, func(context.Context, string) ([]string, error) { return addresses, nil }, connectTimeout)
			require.NoError(t, err)
			defer c.Close()

			changes, err := c.ListPendingChanges(t.Context())
			require.NoError(t, err)
			require.Equal(t, []PendingChange{{Version: 7}}, changes)
		})
	}
}

// A TCP load balancer selects a replica for each connection.
func TestRetryUsesNewConnection(t *testing.T) {
	var firstConnection atomic.Pointer[string]
	address, tlsConfig := startHTTP2Server(t, "127.0.0.1:0", func(writer http.ResponseWriter, r *http.Request) {
		firstConnection.CompareAndSwap(nil, &r.RemoteAddr)
		if *firstConnection.Load() == r.RemoteAddr {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(writer, `{"version":7}`)
	})
	c, err := New(Config{URLs: []string{"https://" + address}, TLSConfig: tlsConfig})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Commit(t.Context(), Operation{})
	require.NoError(t, err)
}

func TestCanceledCallsLeaveOnlyASilentReplica(t *testing.T) {
	for silentCallCount, expectedHost := range map[int]string{2: "first.invalid", 3: "second.invalid"} {
		synctest.Test(t, func(t *testing.T) {
			var host string
			var isSilent bool
			c := newVirtualClient(t, 2, func(r *http.Request) *http.Response {
				if host = r.URL.Host; isSilent {
					<-r.Context().Done()
				}
				return newResponse(http.StatusOK, "{}")
			})
			c.sender.Config.DisableRetry = true // No probes, as with one URL.
			for range 2 {
				for index := range silentCallCount + 1 {
					isSilent = index < silentCallCount
					ctx, cancel := context.WithCancel(t.Context())
					time.AfterFunc(2*time.Second, cancel)
					_, err := c.Commit(ctx, Operation{})
					require.Equal(t, isSilent, err != nil)
				}
				require.Equal(t, expectedHost, host)
				silentCallCount = 2 // The response has ended the silence.
			}
		})
	}
}

// A roundTripFunc answers requests without a socket, so that a test can use a virtual clock.
type roundTripFunc func(*http.Request) *http.Response

func (f roundTripFunc) RoundTrip(r *http.Request) (*http.Response, error) {
	response := f(r)
	response.Request = r
	return response, r.Context().Err()
}

func newResponse(status int, body string) *http.Response {
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(body))}
}

func newVirtualClient(t *testing.T, replicaCount int, respond roundTripFunc) *Client {
	c, err := New(Config{URLs: []string{"https://first.invalid", "https://second.invalid"}[:replicaCount], Transport: respond})
	require.NoError(t, err)
	return c
}

func TestProxyErrorsAreRetried(t *testing.T) {
	for _, status := range []int{http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusRequestTimeout} {
		proxyError := respondWith(status, "<html><body>error</body></html>")
		_, err := newTestClient(t, Config{}, proxyError, respondWith(http.StatusOK, `{"version":7}`)).Commit(t.Context(), Operation{})
		require.NoError(t, err)
		_, err = newTestClient(t, Config{DisableRetry: true}, proxyError).Commit(t.Context(), Operation{})
		require.ErrorContains(t, err, http.StatusText(status))
		require.NotContains(t, err.Error(), "html")
	}
}

func TestRetryAfterDelaysOnlyItsOwnServer(t *testing.T) {
	for name, test := range map[string]struct {
		status, replicaCount int
		retryAfter           string
		expectedDelay        time.Duration
		isErrorExpected      bool
	}{
		"rate limit":         {http.StatusTooManyRequests, 2, "3", 3 * time.Second, false},
		"date":               {http.StatusTooManyRequests, 1, "Sat, 01 Jan 2000 00:00:04 GMT", 4 * time.Second, false},
		"only replica":       {http.StatusServiceUnavailable, 1, "3", 3 * time.Second, false},
		"another replica":    {http.StatusServiceUnavailable, 2, "3", 0, false},
		"beyond the timeout": {http.StatusTooManyRequests, 1, "3600", 0, true},
		"invalid":            {http.StatusTooManyRequests, 1, "-1", 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			refusal := newResponse(test.status, noQuorumProblem)
			refusal.Header.Set("Retry-After", test.retryAfter)
			responses := make(chan *http.Response, 2)
			responses <- refusal
			responses <- newResponse(http.StatusOK, `{"version":7}`)
			startTime := time.Now()
			c := newVirtualClient(t, test.replicaCount, func(*http.Request) *http.Response { return <-responses })
			_, err := c.Commit(t.Context(), Operation{})
			require.Equal(t, test.isErrorExpected, err != nil, name)
			require.Equal(t, test.expectedDelay, time.Since(startTime).Truncate(time.Second), name)
		})
	}
}

// newSlowReader returns one byte of source per second. At the end of source it blocks if isStalledAtEnd.
func newSlowReader(ctx context.Context, source io.Reader, isStalledAtEnd bool) io.ReadCloser {
	return io.NopCloser(transport.ReaderFunc(func(buffer []byte) (int, error) {
		time.Sleep(time.Second)
		size, err := source.Read(buffer[:1])
		if err != nil && isStalledAtEnd {
			<-ctx.Done()
		}
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
		return size, err
	}))
}

func TestTimeoutCountsFromLastProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
			_, _ = io.Copy(io.Discard, newSlowReader(r.Context(), r.Body, false))
			return &http.Response{StatusCode: http.StatusOK, Body: newSlowReader(r.Context(), strings.NewReader(`{"version":7}`), false)}
		})
		version, err := c.Commit(t.Context(), Operation{})
		require.NoError(t, err)
		require.EqualValues(t, 7, version)
	})
}

// A proxy answers HTTP/2 pings itself, so only the missing progress events reveal a paused replica.
func TestSilentWatchResumesOnAnotherReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVirtualClient(t, 2, func(r *http.Request) *http.Response {
			events := map[string]string{
				"https://first.invalid/v1/watch?after=0":  `{"version":5}`,
				"https://second.invalid/v1/watch?after=5": `{"version":6,"entry":{"version":6}}`,
			}[r.URL.String()]
			require.NotEmpty(t, events, r.URL)
			return &http.Response{StatusCode: http.StatusOK, Body: newSlowReader(r.Context(), strings.NewReader(events), true)}
		})
		for entry, err := range c.Watch(t.Context(), HistoryOptions{}) {
			require.NoError(t, err)
			require.EqualValues(t, 6, entry.Version)
			break
		}
	})
}

func TestWaitOutlastsProxyTimeout(t *testing.T) {
	const proxyTimeout, enforcementDelay = 2 * time.Second, 30 * time.Second
	for wait, isEnforcedExpected := range map[time.Duration]bool{time.Minute: true, 10 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			c := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
				requestedWait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
				time.Sleep(min(requestedWait, proxyTimeout))
				if requestedWait >= proxyTimeout {
					return newResponse(http.StatusGatewayTimeout, "<html>")
				}
				body := fmt.Sprintf(`{"enforced":%t}`, time.Since(startTime) >= enforcementDelay)
				if r.Method == http.MethodPost {
					body = `{"version":7,"enforcement":` + body + "}"
				}
				return newResponse(http.StatusOK, body)
			})
			result, err := c.CommitWithOptions(t.Context(), []Operation{{}}, CommitOptions{Wait: wait})
			require.NoError(t, err)
			require.Equal(t, TransactionResult{Version: 7, Enforcement: &Enforcement{Enforced: isEnforcedExpected}}, result)
			require.Equal(t, min(wait, enforcementDelay), time.Since(startTime))
		})
	}
}

func TestRemoveReplicaSucceedsIfItsResponseIsLost(t *testing.T) {
	notFound := respondWith(http.StatusNotFound, `{"detail":"unknown replica"}`)
	require.NoError(t, newTestClient(t, Config{}, routeStatus(abortResponse), notFound).RemoveReplica(t.Context(), "a"))
	refusal := routeStatus(respondWith(http.StatusServiceUnavailable, noQuorumProblem))
	err := newTestClient(t, Config{}, refusal, notFound).RemoveReplica(t.Context(), "a")
	require.True(t, HasStatus(err, http.StatusNotFound), "no attempt can have removed the replica")
}

func TestNewRouteIsRetriedOnUpgradedReplica(t *testing.T) {
	c := newTestClient(t, Config{},
		respondWith(http.StatusNotFound, `{"detail":"no route matches path \"/v1/tenants/acme/enforcement\": see /openapi.json"}`),
		respondWith(http.StatusOK, `{"enforced":true}`))
	enforcement, err := c.GetTenantEnforcement(t.Context(), "acme", EnforcementOptions{})
	require.NoError(t, err)
	require.True(t, enforcement.Enforced)
}

func TestShortWaitRetriesAfterASilentReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waitForEnforcement := func(wait time.Duration) error {
			requestCount := 0
			_, err := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
				if requestCount++; requestCount == 1 {
					<-r.Context().Done()
				}
				return newResponse(http.StatusOK, `{"enforced":true}`)
			}).GetEnforcement(t.Context(), 7, EnforcementOptions{Wait: wait})
			return err
		}
		require.NoError(t, waitForEnforcement(10*time.Second))
		require.NoError(t, waitForEnforcement(3*time.Second))
	})
}

func TestSwitchQueryOutlastsTheRetryTimeoutBehindAProxy(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		const proxyTimeout, uploadDuration = 2500 * time.Millisecond, time.Minute
		var queryIDs sync.Map
		c := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
			startTime, _ := queryIDs.LoadOrStore(r.Header.Get(QueryIDHeader), time.Now())
			if time.Sleep(proxyTimeout); time.Since(startTime.(time.Time)) < uploadDuration {
				return newResponse(http.StatusGatewayTimeout, "")
			}
			return newResponse(http.StatusOK, "{}")
		})
		for range 2 {
			startTime := time.Now()
			_, err := c.GetHostTable(t.Context(), "host-1")
			require.NoError(t, err)
			require.GreaterOrEqual(t, time.Since(startTime), uploadDuration, "each call has an id of its own")
		}
	})
}
