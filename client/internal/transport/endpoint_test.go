package transport

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownAddressesServeWhileTheLookupHangs(t *testing.T) {
	server := httptest.NewServer(nil)
	defer server.Close()
	e := newEndpoint(server.URL, Config{ConnectTimeout: DefaultConnectTimeout})
	e.addresses = []string{"127.0.0.1"}
	e.lookUpHost = func(ctx context.Context, _ string) ([]string, error) {
		SleepFor(ctx, 2*time.Second)
		return nil, context.DeadlineExceeded
	}
	connection, err := e.dialFirstReachable(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}
