package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/testutil"
)

// addResources adds scale times 100 hosts, tenants and tokens, and as many ports and rules of acme.
func (f *fixture) addResources(scale int) {
	f.createLargeNetwork(100 * scale)
	var operations []client.Operation
	for index := range 100 * scale {
		name := fmt.Sprint("item-", index)
		token := &client.Token{Name: name, Role: client.RoleReadOnly, SecretHash: client.HashTokenSecret(name)}
		port := &client.Port{Name: name, Network: "large", Host: hostName, Groups: []string{name}}
		operations = append(operations,
			client.Operation{Type: client.OperationHostCreate, Name: name, TunnelAddress: f.Loopback.GetAddress(1000 + index).String()},
			client.Operation{Type: client.OperationTenantCreate, Tenant: name},
			client.Operation{Type: client.OperationTokenCreate, Token: token},
			client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: port})
	}
	f.versions["acme"] = f.commit(operations...)
}

// startProcessFixture is newFixture with the real programs, and with a switch.
func startProcessFixture(b *testing.B) *fixture {
	started := clustertest.Start(b, cluster.Config{ReplicaCount: 1, Hosts: []cluster.HostConfig{{Name: hostName}}})
	f := &fixture{t: b, versions: map[string]uint64{}, transport: newTransport(b, started.Replicas[0].DataDirectory)}
	f.Cluster = &controllertest.Cluster{
		Replicas: []*controllertest.Replica{{URL: started.Replicas[0].URL}},
		Token:    started.Token, Client: started.Client, Loopback: testutil.ReserveLoopback(b),
	}
	f.createTenants()
	return f
}

// buildSizedRequest is buildRequest for acme, with size items in the body if it has a list.
func (f *fixture) buildSizedRequest(route documentedRoute, token string, size int) (target, body string) {
	target, body = f.buildRequest(route, "acme")
	switch route.ID {
	case "commit_transaction":
		body = encodeJSON(f.t, client.Transaction{Operations: newRulePuts("large", size)})
	case "commit_batch":
		session := client.Session{ID: "refused"}
		require.NoError(f.t, json.Unmarshal([]byte(f.send(token, http.MethodPost, "/v1/sessions", "").body), &session))
		body = encodeJSON(f.t, newBatch(session.ID, 1, newRulePuts("large", size)...))
	case "stream_enforcement":
		body = encodeJSON(f.t, client.VersionList{Versions: slices.Repeat([]uint64{f.versions["acme"]}, size)})
	case "trace_packet":
		body = encodeJSON(f.t, client.TraceRequest{Port: "item-0", DestinationIP: "10.1.0.3", Protocol: client.ProtocolTCP})
	}
	return target, body
}

// BenchmarkRoutes times every route at two sizes of the state and of the request. It reports the fastest request, because the
// mean includes the pauses of the fair queue.
func BenchmarkRoutes(b *testing.B) {
	for _, scale := range []int{1, 10} {
		f := startProcessFixture(b)
		f.addResources(scale)
		for _, route := range f.listDocumentedRoutes() {
			b.Run(fmt.Sprintf("%s/scale=%d", route.ID, scale), func(b *testing.B) {
				minDuration := time.Hour
				for b.Loop() {
					minDuration = min(minDuration, f.timeRoute(route, 100*scale))
				}
				b.ReportMetric(float64(minDuration.Microseconds()), "min-µs")
			})
		}
	}
}

// timeMembershipChanges includes the client's read of the membership version, which a reused name requires.
func (f *fixture) timeMembershipChanges() map[string]time.Duration {
	address, startTime := fmt.Sprint(f.Loopback.GetAddress(1), ":1"), time.Now()
	_, err := f.Client.AddReplica(f.t.Context(), client.Replica{Name: "spare", APIAddress: address, PeerAddress: address, SwitchAddress: address})
	require.NoError(f.t, err)
	additionTime := time.Now()
	require.NoError(f.t, f.Client.RemoveReplica(f.t.Context(), "spare"))
	return map[string]time.Duration{"add_replica": additionTime.Sub(startTime), "remove_replica": time.Since(additionTime)}
}

func (f *fixture) timeRoute(route documentedRoute, size int) time.Duration {
	if route.ID == "add_replica" || route.ID == "remove_replica" {
		return f.timeMembershipChanges()[route.ID]
	}
	target, body := f.buildSizedRequest(route, f.Token, size)
	startTime := time.Now()
	actual := f.send(f.Token, route.method, target, body)
	duration := time.Since(startTime)
	if route.ID != "get_restore" { // The cluster was never restored.
		require.Equal(f.t, http.StatusOK, actual.status, actual.body)
	}
	return duration
}
