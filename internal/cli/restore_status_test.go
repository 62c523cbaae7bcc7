package cli_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestRestoreStatusPrintsARefusalOnceWhileItRetries(t *testing.T) {
	testutil.Simulate(t, testRestoreStatusPrintsARefusalOnceWhileItRetries)
}

func testRestoreStatusPrintsARefusalOnceWhileItRetries(t *testing.T) {
	var requestCount atomic.Int64
	output := newFixture(t, 1).startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
		switch {
		case r.URL.Path != "/v1/restore":
			replica.ServeHTTP(writer, r)
		case requestCount.Add(1) <= 5:
			writer.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(writer, `{"detail":"join the other replicas"}`)
		default:
			fmt.Fprint(writer, "{}")
		}
	}).requireSuccess("backup restore-status")
	require.Equal(t, 1, strings.Count(output, "join the other replicas"), output)
}
