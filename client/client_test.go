package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newTestClient returns a client of one HTTPS server per handler. No server is ready, so that the duration of an attempt
// never selects the next one.
func newTestClient(t *testing.T, config Config, handlers ...http.HandlerFunc) *Client {
	for _, handler := range handlers {
		mux := http.NewServeMux()
		mux.Handle("/v1/", handler)
		mux.HandleFunc("/readyz", func(writer http.ResponseWriter, _ *http.Request) {
			// On a connection that a probe has used, net/http would itself repeat an aborted request.
			writer.Header().Set("Connection", "close")
			writer.WriteHeader(http.StatusServiceUnavailable)
		})
		server := httptest.NewTLSServer(mux)
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL)
		config.Transport = server.Client().Transport
	}
	config.RetryTimeout = time.Minute
	if config.AttemptTimeout == 0 {
		config.AttemptTimeout = time.Minute
	}
	c, err := New(config)
	require.NoError(t, err)
	return c
}

func respondWith(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
	}
}

func abortResponse(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestCommitRetriesOnNextReplicaWithSameKey(t *testing.T) {
	keys := make(chan string, 10)
	recordKey := func(next http.HandlerFunc) http.HandlerFunc {
		return func(writer http.ResponseWriter, r *http.Request) {
			keys <- r.Header.Get("Idempotency-Key")
			next(writer, r)
		}
	}
	c := newTestClient(t, Config{},
		recordKey(abortResponse),
		recordKey(respondWith(http.StatusServiceUnavailable, `{"detail":"no quorum","outcome":"unknown"}`)),
		recordKey(respondWith(http.StatusOK, `{"version":7}`)))

	version, err := c.Commit(t.Context(), Operation{})
	require.NoError(t, err)
	require.EqualValues(t, 7, version)
	firstKey := <-keys
	require.NotEmpty(t, firstKey)
	require.Equal(t, []string{firstKey, firstKey}, []string{<-keys, <-keys})

	_, err = c.Commit(t.Context(), Operation{})
	require.NoError(t, err)
	require.NotEqual(t, firstKey, <-keys)
	require.Empty(t, keys, "the second call starts at the replica that answered")
}

func TestCommitSkipsSilentReplica(t *testing.T) {
	c := newTestClient(t, Config{AttemptTimeout: 500 * time.Millisecond},
		func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		},
		respondWith(http.StatusOK, `{"version":7}`))
	version, err := c.Commit(t.Context(), Operation{})
	require.NoError(t, err)
	require.EqualValues(t, 7, version)
}

func TestCommitReportsOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		handler         http.HandlerFunc
		expectedUnknown bool
	}{
		"refused":         {respondWith(http.StatusServiceUnavailable, `{"detail":"x","outcome":"refused"}`), false},
		"rate limited":    {respondWith(http.StatusTooManyRequests, `{"detail":"x"}`), false},
		"unknown":         {respondWith(http.StatusServiceUnavailable, `{"detail":"x","outcome":"unknown"}`), true},
		"proxy error":     {respondWith(http.StatusBadGateway, `<html>`), true},
		"lost connection": {abortResponse, true},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := newTestClient(t, Config{DisableRetry: true}, test.handler).Commit(t.Context(), Operation{})
			require.Error(t, err)
			require.Equal(t, test.expectedUnknown, IsOutcomeUnknown(err))
		})
	}
}

func TestErrorDistinguishesTheLastAttemptFromAnEarlierOne(t *testing.T) {
	c := newTestClient(t, Config{}, abortResponse, respondWith(http.StatusConflict, `{"detail":"x"}`))
	_, err := c.Commit(t.Context(), Operation{})
	require.EqualError(t, err, "last attempt: x (HTTP 409); the change may have been committed by an earlier attempt")
}

func TestCommitReturnsRejectionWithoutRetry(t *testing.T) {
	c := newTestClient(t, Config{},
		respondWith(http.StatusConflict, `{"detail":"conflict","conflicts_with":"web"}`),
		respondWith(http.StatusOK, `{"version":7}`))
	_, err := c.Commit(t.Context(), Operation{})
	require.Equal(t, &Problem{Status: http.StatusConflict, Detail: "conflict", ConflictsWith: "web"}, err)
}

func TestListFollowsPagesAndEscapesNames(t *testing.T) {
	c := newTestClient(t, Config{DisableRetry: true}, func(writer http.ResponseWriter, r *http.Request) {
		fmt.Fprint(writer, map[string]string{
			"/v1/tenants/a%3Fb/ports":             `{"items":[{"name":"p&1"}],"next":"p&1"}`,
			"/v1/tenants/a%3Fb/ports?after=p%261": `{"items":[{"name":"q"}]}`,
		}[r.RequestURI])
	})
	ports, err := c.ListPorts(t.Context(), "a?b")
	require.NoError(t, err)
	require.Equal(t, []Port{{Name: "p&1"}, {Name: "q"}}, ports)
}

func TestWatchResumesAfterLastCompleteEvent(t *testing.T) {
	c := newTestClient(t, Config{}, func(writer http.ResponseWriter, r *http.Request) {
		map[string]http.HandlerFunc{
			"1": respondWith(http.StatusOK, `{"version":2,"entry":{"version":2}} {"version":5} {"version":6,"ent`),
			"5": respondWith(http.StatusOK, `{"version":6,"entry":{"version":6}}`),
			"6": respondWith(http.StatusGone, `{"detail":"expired"}`),
		}[r.URL.Query().Get("after")](writer, r)
	})
	var versions []uint64
	var lastErr error
	for entry, err := range c.Watch(t.Context(), HistoryOptions{After: 1}) {
		versions, lastErr = append(versions, entry.Version), err
	}
	require.Equal(t, []uint64{2, 6, 0}, versions)
	require.True(t, HasStatus(lastErr, http.StatusGone))
}

func TestConfiguration(t *testing.T) {
	t.Setenv("FABRIC_URLS", " https://127.0.0.1:1/, https://127.0.0.2:1,")
	c, err := New(Config{URLs: LoadConfigFromEnvironment().URLs})
	require.NoError(t, err)
	require.Equal(t, []string{"https://127.0.0.1:1", "https://127.0.0.2:1"}, c.sender.Config.URLs)

	_, err = New(Config{URLs: []string{"http://127.0.0.1:1"}})
	require.ErrorContains(t, err, "expected https://HOST:PORT")
	_, err = New(Config{})
	require.ErrorContains(t, err, "FABRIC_URLS")

	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("\ufeffsecret\r\n\r\n"), 0o600))
	token, err := ReadTokenFile(path)
	require.NoError(t, err)
	require.Equal(t, "secret", token)
}
