package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/testutil"
)

// A statusWriter reports the first status of a response, and discards its body.
type statusWriter struct{ statuses chan int }

func (w statusWriter) Header() http.Header { return http.Header{} }
func (w statusWriter) Flush()              {}

func (w statusWriter) WriteHeader(status int) {
	select {
	case w.statuses <- status:
	default:
	}
}

func (w statusWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return len(data), nil
}

func TestIdleWatchesLeaveMemoryForOtherRequests(t *testing.T) {
	f := newFixture(t)
	tokens := []string{f.tokens[client.RoleTenant]}
	for index := range 80 {
		name := fmt.Sprint("watcher-", index)
		f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: name})
		tokens = append(tokens, f.createToken(client.Token{Name: name, Role: client.RoleTenant, Tenant: name}))
	}
	f.restartWithFairQueue()
	testutil.WaitUntil(t, "the replica is ready", func() bool { return f.replica.CheckReady(t.Context()) == nil })
	countsByStatus, target := map[int]int{}, fmt.Sprint("/v1/watch?after=", f.replica.Version())
	for range 55 {
		writers := make([]statusWriter, len(tokens))
		for index, token := range tokens {
			writers[index].statuses = make(chan int, 1)
			go f.handler.ServeHTTP(writers[index], newHandlerRequest(t.Context(), token, http.MethodGet, target, nil))
		}
		for _, writer := range writers {
			countsByStatus[testutil.Receive(t, writer.statuses)]++
		}
	}
	require.Greater(t, countsByStatus[http.StatusOK], 2000)
	require.Positive(t, countsByStatus[http.StatusTooManyRequests])
	// On a slow machine, the start of acme's own watches exceeds its share of the time. That refusal must end.
	var actual *httptest.ResponseRecorder
	testutil.WaitUntil(t, "the request is not throttled", func() bool {
		actual = f.callHandler(t.Context(), tokens[0], http.MethodGet, "/v1/identity", nil)
		return !strings.Contains(actual.Body.String(), admission.ErrThrottled.Error())
	})
	require.Equal(t, http.StatusOK, actual.Code, actual.Body.String())
}
