package client

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// respondInOrder repeats its last handler.
func respondInOrder(handlers ...http.HandlerFunc) http.HandlerFunc {
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		handlers[min(int(requestCount.Add(1)), len(handlers))-1](writer, r)
	}
}

func TestWriteThatTheTransportRepeatsHasUnknownOutcome(t *testing.T) {
	c := newTestClient(t, Config{DisableRetry: true},
		respondInOrder(respondWith(http.StatusOK, `{}`), abortResponse, respondWith(http.StatusServiceUnavailable, noQuorumProblem)))
	_, err := c.GetIdentity(t.Context()) // HTTP/1.1 repeats a request only after the failure of a reused connection.
	require.NoError(t, err)
	_, err = c.Commit(t.Context(), Operation{})
	require.True(t, IsOutcomeUnknown(err), "%v", err)
}

func TestAddReplicaKeepsUnknownOutcome(t *testing.T) {
	c := newTestClient(t, Config{}, routeStatus(abortResponse), routeStatus(respondWith(http.StatusConflict, `{"detail":"conflict"}`)))
	_, err := c.AddReplica(t.Context(), Replica{})
	require.True(t, IsOutcomeUnknown(err), "%v", err)
}

func TestWriteIsNotRepeatedAfterItsKeyCanHaveExpired(t *testing.T) {
	const minKeyRetention = 2 * time.Minute
	for name, test := range map[string]struct {
		firstStatus          int
		uploadDuration       time.Duration
		isRepetitionExpected bool
	}{
		"long outage":       {http.StatusGatewayTimeout, 0, false},
		"slow retry":        {http.StatusGatewayTimeout, minKeyRetention, false},
		"refused until now": {http.StatusServiceUnavailable, 0, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var firstTime time.Time
			c := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
				httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
				time.Sleep(test.uploadDuration)
				_, err := io.Copy(io.Discard, r.Body)
				switch {
				case firstTime.IsZero():
					require.NoError(t, err, "the first upload may take any time")
					firstTime = time.Now()
					return newResponse(test.firstStatus, map[int]string{http.StatusServiceUnavailable: noQuorumProblem}[test.firstStatus])
				case err != nil || time.Since(firstTime) < minKeyRetention:
					return newResponse(http.StatusServiceUnavailable, noQuorumProblem)
				default:
					return newResponse(http.StatusOK, `{"version":7}`)
				}
			})
			c.sender.Config.RetryTimeout, c.sender.Config.AttemptTimeout = time.Hour, time.Hour
			_, err := c.Commit(t.Context(), Operation{})
			require.Equal(t, test.isRepetitionExpected, err == nil, name)
			require.Equal(t, !test.isRepetitionExpected, IsOutcomeUnknown(err), name)
		})
	}
}

// routeStatus answers the status route with a cluster of the replica "a".
func routeStatus(next http.HandlerFunc) http.HandlerFunc {
	mux := http.NewServeMux()
	mux.Handle("/v1/status", respondWith(http.StatusOK, `{"quorum":true,"replicas":[{"name":"a"}]}`))
	mux.Handle("/", next)
	return mux.ServeHTTP
}

func TestRemovalOfUnknownReplicaFailsAfterProxyError(t *testing.T) {
	c := newTestClient(t, Config{}, routeStatus(respondInOrder(
		respondWith(http.StatusServiceUnavailable, "<html>"), respondWith(http.StatusNotFound, `{"detail":"unknown replica"}`))))
	require.True(t, HasStatus(c.RemoveReplica(t.Context(), "typo"), http.StatusNotFound))
}
