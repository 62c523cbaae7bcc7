package monitoring

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandlerRoutes(t *testing.T) {
	handler := NewHandler(NewRegistry(),
		Check{Name: "store", Run: func(context.Context) error { return nil }},
		Check{Name: "quorum", Run: func(context.Context) error { return errors.New("no leader") }})
	for _, testCase := range []struct {
		target, remoteAddress string
		expectedStatus        int
		expectedBody          string
	}{
		{"/livez", "192.0.2.1:1", http.StatusOK, "^ok\n$"},
		{"/readyz", "192.0.2.1:1", http.StatusServiceUnavailable, `^\[-] quorum: no leader\nfailed`},
		{"/readyz?verbose", "192.0.2.1:1", http.StatusServiceUnavailable, `^\[\+] store: ok`},
		{"/metrics", "192.0.2.1:1", http.StatusOK, "go_goroutines"},
		{"/debug/pprof/", "192.0.2.1:1", http.StatusForbidden, "loopback"},
		{"/debug/pprof/", "127.0.0.1:1", http.StatusOK, "goroutine"},
	} {
		request := httptest.NewRequest(http.MethodGet, testCase.target, nil)
		request.RemoteAddr = testCase.remoteAddress
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		require.Equal(t, testCase.expectedStatus, recorder.Code, testCase.target)
		require.Regexp(t, testCase.expectedBody, recorder.Body.String(), testCase.target)
	}
}
