package api

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func newStaleSnapshotRequest(t *testing.T, remoteAddress, localAddress string) *request {
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(localAddress)))
	r := &request{Request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/snapshot?stale=true", nil)}
	r.RemoteAddr = remoteAddress
	require.NoError(t, r.parseQuery([]parameter{staleParameter}))
	return r
}

func TestIsFromLocalMachine(t *testing.T) {
	for _, test := range []struct {
		remoteAddress, localAddress string
		expected                    bool
	}{
		{"127.0.0.1:40000", "127.9.0.1:7443", true},
		{"[::1]:40000", "[2001:db8::1]:7443", true},
		{"192.0.2.1:40000", "192.0.2.1:7443", true},
		{"192.0.2.1:40000", "[::ffff:192.0.2.1]:7443", true},
		{"[2001:db8::1]:40000", "[2001:db8::1]:7443", true},
		{"192.0.2.100:7443", "192.0.2.1:7443", false},
		{"192.0.2.100:40000", "127.0.0.1:7443", false},
		{"[2001:db8::2]:40000", "[2001:db8::1]:7443", false},
		{"", "192.0.2.1:7443", false},
	} {
		actual := newStaleSnapshotRequest(t, test.remoteAddress, test.localAddress).isFromLocalMachine()
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}

// TestLostMajorityIsRestoredFromSurvivor in test/recovery covers the download by a local client.
func TestStaleSnapshotIsRefusedToRemoteClient(t *testing.T) {
	r := newStaleSnapshotRequest(t, "192.0.2.100:40000", "192.0.2.1:7443")
	r.Header.Set("X-Forwarded-For", "127.0.0.1")
	response := httptest.NewRecorder()
	r.writer = response

	problem := convertError(new(server).serveSnapshot(r))
	require.Equal(t, http.StatusForbidden, problem.Status)
	require.Contains(t, problem.Detail, "192.0.2.100")
	require.Empty(t, response.Body.Bytes())
}
