package api

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

func TestIdleConnectionsExcludeNoClient(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		r := request{Request: httpRequest, actor: intent.Actor{TenantID: 1}}
		r.claimConnection()
		writer.Header().Set("Client-Address", httpRequest.RemoteAddr)
	}))
	LimitConnections(server.Config, admission.NewConnectionPool(8, 8))
	server.StartTLS()
	defer server.Close()
	transport := server.Client().Transport.(*http.Transport)
	getClientAddress := func(transport *http.Transport) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.Header.Get("Client-Address")
	}
	expectedAddress := getClientAddress(transport)

	var idleConnections []io.Reader
	dialer := tls.Dialer{Config: transport.TLSClientConfig}
	for range 30 {
		connection, err := dialer.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		idleConnections = append(idleConnections, connection)
	}
	_, err := idleConnections[0].Read(make([]byte, 1))
	require.Error(t, err, "the oldest unauthenticated connection is closed")
	require.Equal(t, expectedAddress, getClientAddress(transport), "the tenant keeps its connection")
	require.NotEqual(t, expectedAddress, getClientAddress(transport.Clone()), "a new client connects")
}
