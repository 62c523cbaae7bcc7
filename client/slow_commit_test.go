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

type slowCommitTransport struct{ commitDuration time.Duration }

func (s slowCommitTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
	if !transport.SleepFor(r.Context(), s.commitDuration) {
		return nil, context.Cause(r.Context())
	}
	return newResponse(http.StatusOK, `{"version":1,"id":"session","results":[{"version":1}]}`), nil
}

func TestCommitThatExceedsTheAttemptTimeoutSucceeds(t *testing.T) {
	for commitDuration, retryTimeout := range map[time.Duration]time.Duration{7 * time.Second: 0, 25 * time.Second: time.Minute} {
		runOnVirtualClock(t, func(t *testing.T) {
			c, err := New(Config{
				URLs: []string{"https://first.invalid", "https://second.invalid"}, Transport: slowCommitTransport{commitDuration}, RetryTimeout: retryTimeout,
			})
			require.NoError(t, err)
			_, err = c.Commit(t.Context(), Operation{})
			require.NoError(t, err)
		})
	}
}

func TestQueueOutlastsCommitsThatExceedTheAttemptTimeout(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		c, err := New(Config{URLs: []string{"https://first.invalid"}, Transport: slowCommitTransport{7 * time.Second}})
		require.NoError(t, err)
		queue := c.NewQueue(QueueOptions{})
		defer queue.Close()
		for range 2 { // The first batch follows the creation of the session, and the second its check.
			_, err = submitForTenants(t, queue, "a").WaitForVersion(t.Context())
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
	})
}

// A retry needs a commit of its own, which waits for that of the first attempt.
func TestResponseAfterTheAttemptTimeoutEndsTheCall(t *testing.T) {
	const commitDuration = 11 * time.Second
	for _, urls := range [][]string{{"https://first.invalid"}, {"https://first.invalid", "https://second.invalid"}} {
		runOnVirtualClock(t, func(t *testing.T) {
			c, err := New(Config{URLs: urls, Transport: slowCommitTransport{commitDuration}})
			require.NoError(t, err)
			startTime := time.Now()
			_, err = c.Commit(t.Context(), Operation{})
			require.NoError(t, err)
			require.Equal(t, commitDuration, time.Since(startTime))

			queue := c.NewQueue(QueueOptions{})
			defer queue.Close()
			for range 2 {
				_, err = submitForTenants(t, queue, "a").WaitForVersion(t.Context())
				require.NoError(t, err)
				time.Sleep(time.Second)
			}
		})
	}
}

func TestOpenAttemptDoesNotExtendTheCall(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		c, err := New(Config{URLs: []string{"https://first.invalid"}, Transport: slowCommitTransport{time.Hour}})
		require.NoError(t, err)
		startTime := time.Now()
		_, err = c.Commit(t.Context(), Operation{})
		require.ErrorIs(t, err, transport.ErrNoResponse)
		require.True(t, IsOutcomeUnknown(err))
		require.WithinDuration(t, startTime.Add(defaultRetryTimeout), time.Now(), time.Second)
	})
}

func TestReadFromASwitchThatExceedsTheAttemptTimeoutSucceeds(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		c, err := New(Config{URLs: []string{"https://first.invalid"}, Transport: slowCommitTransport{7 * time.Second}})
		require.NoError(t, err)
		_, err = c.GetHostTable(t.Context(), "host")
		require.NoError(t, err)
		_, err = c.Trace(t.Context(), "acme", TraceRequest{})
		require.NoError(t, err)
	})
}
