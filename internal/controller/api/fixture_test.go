package api_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// A fixture is a cluster of one replica, which has no elections, and two tenants: acme and globex. The name
// of every resource of a tenant starts with the tenant's name. No switch is connected.
type fixture struct {
	*controllertest.Cluster
	t         testing.TB
	transport *http.Transport
	// tokens holds a secret for each role. The tenant token is acme's.
	tokens map[string]string
	// versions holds the version that created each tenant.
	versions map[string]uint64
	// replica and handler are set by restartWithFairQueue.
	replica *replica.Replica
	handler http.Handler
}

const hostName = "hypervisor-1"

func newFixture(t testing.TB) *fixture {
	f := &fixture{Cluster: controllertest.StartCluster(t, 1), t: t, versions: map[string]uint64{}}
	f.transport = newTransport(t, f.Replicas[0].Config.Directory)
	f.commit(client.Operation{Type: client.OperationHostCreate, Name: hostName, TunnelAddress: f.Loopback.GetAddress(100).String()})
	f.createTenants()
	return f
}

func (f *fixture) createTenants() {
	f.commit(client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: "203.0.113.0/24"})
	for _, tenant := range []string{"acme", "globex"} {
		f.versions[tenant] = f.commit(
			client.Operation{Type: client.OperationTenantCreate, Tenant: tenant,
				Networks: []client.Network{{Name: tenant + "-network", CIDR: "10.0.0.0/24"}}},
			client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &client.Port{
				Name: tenant + "-port", Network: tenant + "-network", Host: hostName, Groups: []string{tenant + "-group"},
			}},
			client.Operation{Type: client.OperationPublicIPCreate, Tenant: tenant, PublicIP: &client.PublicIP{Name: tenant + "-public_ip"}},
			client.Operation{Type: client.OperationVirtualIPPut, Tenant: tenant, VirtualIP: &client.VirtualIP{
				Name: tenant + "-virtual_ip", Network: tenant + "-network", IP: "10.0.0.200", Ports: []string{},
			}},
			client.Operation{Type: client.OperationRoutePut, Tenant: tenant, Route: &client.Route{
				Name: tenant + "-route", Network: tenant + "-network", DestinationCIDR: "192.168.0.0/16", NextHop: client.NextHop{Blackhole: true},
			}},
			newRulePut(tenant, tenant+"-rule", client.ActionAllow))
	}
	f.tokens = map[string]string{
		client.RoleAdministrator: f.Token,
		client.RoleReadOnly:      f.createToken(client.Token{Name: "auditor", Role: client.RoleReadOnly}),
		client.RoleTenant:        f.createToken(client.Token{Name: "acme-token", Role: client.RoleTenant, Tenant: "acme"}),
		client.RoleJoin: f.createToken(client.Token{Name: "installer", Role: client.RoleJoin,
			ExpiresAt: time.Now().Add(24 * time.Hour)}),
	}
}

func newTransport(t testing.TB, dataDirectory string) *http.Transport {
	credentials, err := pki.LoadCredentials(dataDirectory)
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: credentials.NewClientConfig(), DialContext: testutil.GetDialFunc(t)}
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

func newRulePut(tenant, name, action string) client.Operation {
	return client.Operation{Type: client.OperationRulePut, Tenant: tenant, Rule: &client.Rule{
		Name: name, Network: tenant + "-network", Direction: client.DirectionIngress, Priority: 100, Action: action,
	}}
}

func (f *fixture) commit(operations ...client.Operation) uint64 {
	version, err := f.Client.Commit(f.t.Context(), operations...)
	require.NoError(f.t, err)
	return version
}

func (f *fixture) createToken(token client.Token) string {
	secret, err := f.Client.CreateToken(f.t.Context(), token)
	require.NoError(f.t, err)
	return secret
}

type response struct {
	status  int
	header  http.Header
	body    string
	problem client.Problem
}

// send makes one attempt over HTTP/1.1, and checks that an error is a problem document. Of a watch stream it
// reads the first line.
func (f *fixture) send(token, method, target, body string) response {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.Replicas[0].URL+target, strings.NewReader(body))
	require.NoError(f.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	httpResponse, err := f.transport.RoundTrip(request)
	require.NoError(f.t, err)
	defer httpResponse.Body.Close()
	var content []byte
	if httpResponse.Header.Get("Content-Type") == "application/x-ndjson" {
		content, err = bufio.NewReader(httpResponse.Body).ReadBytes('\n')
	} else {
		content, err = io.ReadAll(httpResponse.Body)
	}
	require.NoError(f.t, err)
	result := response{status: httpResponse.StatusCode, header: httpResponse.Header, body: string(content)}
	if result.status >= http.StatusBadRequest {
		require.Equal(f.t, "application/problem+json", result.header.Get("Content-Type"), result.body)
		require.NoError(f.t, json.Unmarshal(content, &result.problem))
		require.Equal(f.t, result.status, result.problem.Status)
	}
	return result
}

func encodeJSON(t testing.TB, value any) string {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}

func requireProblem(t testing.TB, err error, expectedCode string) client.Problem {
	t.Helper()
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, expectedCode, problem.Code, problem.Detail)
	return *problem
}
