package client

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/internal/transport"
)

// A timeoutProxyTransport answers 504 to a slow request. Its replica has slow disks, and a pending switch.
type timeoutProxyTransport struct{}

func (timeoutProxyTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	const proxyTimeout, commitDuration = 2500 * time.Millisecond, 1700 * time.Millisecond
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
	duration, waitErr := time.ParseDuration(r.URL.Query().Get("wait"))
	status, body := http.StatusOK, `{"enforced":false,"pending":[{"host":"stopped"}]}`
	if r.Method == http.MethodPost {
		duration, body = duration+commitDuration, `{"version":1,"enforcement":`+body+"}"
		if waitErr != nil {
			body = `{"version":1}`
		}
	}
	if duration > proxyTimeout {
		duration, status, body = proxyTimeout, http.StatusGatewayTimeout, ""
	}
	if !transport.SleepFor(r.Context(), duration) {
		return nil, context.Cause(r.Context())
	}
	return newResponse(status, body), nil
}

func TestWaitIsSeparatedFromItsCommitAfterAProxyTimeout(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, 3 * time.Second} {
		runOnVirtualClock(t, func(t *testing.T) {
			c, err := New(Config{URLs: []string{"https://proxy.invalid"}, Transport: timeoutProxyTransport{}})
			require.NoError(t, err)
			startTime := time.Now()
			result, err := c.CommitWithOptions(t.Context(), []Operation{{}}, CommitOptions{Wait: wait})
			require.NoError(t, err)
			require.Equal(t, TransactionResult{Version: 1, Enforcement: &Enforcement{Pending: []PendingHost{{Host: "stopped"}}}}, result)
			require.Greater(t, time.Since(startTime), 4*time.Second+wait, "the whole wait follows the second attempt")
		})
	}
}
