package replica_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/api"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/agreement"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/controller/replica/usage"
	"norvale.example/fabric/internal/testutil"
)

func startAPIServer(t *testing.T, opened *testReplica, config replica.Config) *httptest.Server {
	usageService := usage.New(usage.Config{
		Replica: opened.Replica, Surveyor: diagnostics.NewSurveyor(opened.Replica), Directory: filepath.Join(t.TempDir(), "usage"), Logger: config.Logger,
	})
	var running sync.WaitGroup
	running.Go(func() { usageService.Run(t.Context()) })
	t.Cleanup(running.Wait)
	server := testutil.NewUnstartedServer(t, api.NewHandler(api.Config{
		Replica: opened.Replica, Status: opened.Reader, Diagnostics: opened.Client, Restore: opened.Reporter, Usage: usageService,
		Registerer: prometheus.NewRegistry(), Logger: config.Logger,
		Monitoring: http.NotFoundHandler(), Console: http.NotFoundHandler(),
	}))
	api.LimitConnections(server.Config, admission.NewConnectionPool(100, 100))
	server.StartTLS()
	server.Client().Transport.(*http.Transport).DialContext = testutil.GetDialFunc(t)
	server.Client().Timeout = testutil.Timeout
	return server
}

func TestDisputedReplicaRefusesReads(t *testing.T) {
	testutil.Simulate(t, testDisputedReplicaRefusesReads)
}

func testDisputedReplicaRefusesReads(t *testing.T) {
	var server *httptest.Server
	causeDispute := startReplicaPair(t, "secret", func(opened *testReplica, config replica.Config) {
		server = startAPIServer(t, opened, config)
	})
	sendRequest := func(method, target, body string) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), method, server.URL+target, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer secret")
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return response
	}
	var watch *http.Response
	testutil.WaitUntil(t, "a watch starts", func() bool {
		watch = sendRequest(http.MethodGet, "/v1/watch", "")
		return watch.StatusCode == http.StatusOK
	})
	// The new host has no switch, so this version stays pending.
	committed := make(chan *http.Response, 1)
	go func() {
		defer close(committed)
		committed <- sendRequest(http.MethodPost, "/v1/transactions?wait=3s", `{"operations":[
			{"type":"host_create","name":"absent","tunnel_address":"192.0.2.1"},
			{"type":"tenant_create","tenant":"waiting","networks":[{"name":"main","cidr":"10.0.0.0/24"}]},
			{"type":"port_create","tenant":"waiting","port":{"name":"vm","network":"main","host":"absent"}}]}`)
	}()
	testutil.WaitUntil(t, "the commit", func() bool { return sendRequest(http.MethodGet, "/v1/tenants/waiting", "").StatusCode == http.StatusOK })

	causeDispute()
	result, err := io.ReadAll((<-committed).Body)
	require.NoError(t, err)
	assert.Regexp(t, `"local":true|"host":"absent"`, string(result), "the wait ends after or before the dispute")
	for _, target := range []string{"/v1/tenants/blue/rules", "/v1/snapshot", "/v1/tenants/blue/enforcement", "/v1/versions/1/enforcement"} {
		assert.Equal(t, http.StatusServiceUnavailable, sendRequest(http.MethodGet, target, "").StatusCode, target)
	}
	for target, body := range map[string]string{
		"/v1/transactions?dry_run=true": `{"operations":[{"type":"tenant_check","tenant":"blue"}]}`,
		"/v1/enforcement":               `{"versions":[1]}`,
	} {
		assert.Equal(t, http.StatusServiceUnavailable, sendRequest(http.MethodPost, target, body).StatusCode, target)
	}
	for target, expected := range map[string]string{"/v1/pending": `"local":true`, "/v1/status": `"quorum":false`} {
		body, err := io.ReadAll(sendRequest(http.MethodGet, target, "").Body)
		require.NoError(t, err)
		assert.Contains(t, string(body), expected)
	}
	_, err = io.Copy(io.Discard, watch.Body)
	require.NoError(t, err, "the watch ends")
}

func TestDisputedReplicaGivesAStaleBackup(t *testing.T) {
	testutil.Simulate(t, testDisputedReplicaGivesAStaleBackup)
}

func testDisputedReplicaGivesAStaleBackup(t *testing.T) {
	var server *httptest.Server
	var keyPEM []byte
	causeDispute := startReplicaPair(t, "secret", func(opened *testReplica, config replica.Config) {
		server, keyPEM = startAPIServer(t, opened, config), config.Authority.KeyPEM()
	})
	requestBackup := func(proof string) (statusCode int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v1/snapshot?stale=true", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer secret")
		request.Header.Set(client.DirectoryProofHeader, proof)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		return response.StatusCode
	}
	testutil.WaitUntil(t, "the replica has a quorum", func() bool { return requestBackup("") == http.StatusOK })

	causeDispute()
	assert.Equal(t, http.StatusForbidden, requestBackup(""))
	assert.Equal(t, http.StatusOK, requestBackup(client.ComputeDirectoryProof(keyPEM, "secret")))
}

// startReplicaPair runs two replicas that have an administrator token with secret. It passes the first to beforeRun.
// causeDispute makes that replica's state differ from the other's.
func startReplicaPair(t *testing.T, secret string, beforeRun func(*testReplica, replica.Config)) (causeDispute func()) {
	c := startCluster(t, 2, nil)
	token := &client.Token{Name: "administrator", Role: client.RoleAdministrator, SecretHash: client.HashTokenSecret(secret)}
	c.commit(append(listTopology(), client.Operation{Type: client.OperationTokenCreate, Token: token})...)
	c.stops[0]()
	c.beforeRun = beforeRun
	c.startReplica(0)
	return func() {
		c.applyOnOneReplica(0, newAllowRule("blue", "rejected"))
		testutil.WaitUntil(t, "the state is disputed", func() bool { return errors.Is(c.replicas[0].CheckReady(t.Context()), agreement.ErrStatesDiffer) })
	}
}
