package client

import (
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLocalAnswerIsNeverEnforced(t *testing.T) {
	const local, confirmed = `{"enforced":true,"local":true}`, `{"enforced":true}`
	for replicaCount, expected := range map[int]Enforcement{1: {Local: true, Pending: []PendingHost{{Reason: "no_quorum"}}}, 2: {Enforced: true}} {
		for name, wait := range map[string]func(*testing.T, *Client) (*Enforcement, error){
			"version": func(t *testing.T, c *Client) (*Enforcement, error) {
				enforcement, err := c.GetEnforcement(t.Context(), 7, EnforcementOptions{})
				return &enforcement, err
			},
			"commit": func(t *testing.T, c *Client) (*Enforcement, error) {
				result, err := c.CommitWithOptions(t.Context(), []Operation{{}}, CommitOptions{Wait: time.Second})
				return result.Enforcement, err
			},
			"batch": func(t *testing.T, c *Client) (*Enforcement, error) {
				results, err := c.CommitBatch(t.Context(), Batch{Transactions: make([]Transaction, 1)}, time.Second)
				return results[0].Enforcement, err
			},
			"queue": func(t *testing.T, c *Client) (*Enforcement, error) {
				queue := c.NewQueue(QueueOptions{Wait: 3 * time.Second})
				defer queue.Close()
				result, err := submitForTenants(t, queue, "a").WaitForResult(t.Context())
				return result.Enforcement, err
			},
		} {
			t.Run(fmt.Sprint(name, replicaCount), func(t *testing.T) {
				runOnVirtualClock(t, func(t *testing.T) {
					actual, err := wait(t, newVirtualClient(t, replicaCount, func(r *http.Request) *http.Response {
						body := map[string]string{"first.invalid": local, "second.invalid": confirmed}[r.URL.Host]
						if r.Method == http.MethodPost {
							body = fmt.Sprintf(`{"id":"s","version":7,"enforcement":%s,"results":[{"version":7,"enforcement":%[1]s}]}`, body)
						}
						return newResponse(http.StatusOK, body)
					}))
					require.NoError(t, err)
					require.Equal(t, &expected, actual)
				})
			})
		}
	}
}

func TestConcurrentCallsAllReachTheMajority(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		var localCount atomic.Int64
		c := newVirtualClient(t, 2, func(r *http.Request) *http.Response {
			if r.URL.Host != "first.invalid" {
				return newResponse(http.StatusOK, `{}`)
			}
			time.Sleep(time.Duration(localCount.Add(1)) * time.Millisecond)
			return newResponse(http.StatusOK, `{"local":true}`)
		})
		var calls sync.WaitGroup
		for range 12 {
			calls.Go(func() {
				_, err := c.ListPendingChanges(t.Context())
				assert.NoError(t, err)
			})
		}
		calls.Wait()
	})
}

func TestLocalAnswerIsRetriedOnNewConnectionToLoadBalancer(t *testing.T) {
	var isolatedConnection atomic.Pointer[string]
	address, tlsConfig := startHTTP2Server(t, "127.0.0.1:0", func(writer http.ResponseWriter, r *http.Request) {
		isolatedConnection.CompareAndSwap(nil, &r.RemoteAddr)
		fmt.Fprintf(writer, `{"local":%t}`, *isolatedConnection.Load() == r.RemoteAddr)
	})
	config := Config{URLs: []string{"https://" + address}, TLSConfig: tlsConfig, AttemptTimeout: time.Minute}
	c, err := newClient(config, net.DefaultResolver.LookupHost, time.Minute)
	require.NoError(t, err)
	defer c.Close()
	_, err = c.ListPendingChanges(t.Context())
	require.NoError(t, err)
}

// An untrustedTransport fails the certificate check of some hosts.
type untrustedTransport map[string]bool

func (isUntrusted untrustedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if isUntrusted[r.URL.Host] {
		return nil, x509.UnknownAuthorityError{}
	}
	return newResponse(http.StatusOK, `{"version":7}`), nil
}

func TestUntrustedCertificateIsPermanentOnlyOnAllServers(t *testing.T) {
	for _, isSecondUntrusted := range []bool{false, true} {
		runOnVirtualClock(t, func(t *testing.T) {
			c, err := New(Config{
				URLs:      []string{"https://first.invalid", "https://second.invalid"},
				Transport: untrustedTransport{"first.invalid": true, "second.invalid": isSecondUntrusted},
			})
			require.NoError(t, err)
			startTime := time.Now()
			_, err = c.Commit(t.Context(), Operation{})
			require.Equal(t, isSecondUntrusted, err != nil, "%v", err)
			require.Less(t, time.Since(startTime), time.Second)
		})
	}
}

func TestFenceGoesToTheRestoredCluster(t *testing.T) {
	c := newTestClient(t, Config{},
		respondWith(http.StatusOK, `{"version":9}`), respondWith(http.StatusOK, `{"version":1000,"unreachable":[{"name":"former"}]}`))
	result, err := c.FenceFormerReplicas(t.Context())
	require.NoError(t, err)
	require.Len(t, result.Unreachable, 1)
}
