package isolation

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/testutil"
)

const (
	commonCreation = `
		{"type":"tenant_create","tenant":"acme","networks":[{"name":"a","cidr":"10.0.0.0/24"},{"name":"b","cidr":"10.0.1.0/24"}]},
		{"type":"port_create","tenant":"acme","port":{"name":"a","network":"a","host":"$host_0"}},
		{"type":"port_create","tenant":"acme","port":{"name":"b","network":"a","host":"$host_1"}},
		{"type":"rule_put","tenant":"acme","rule":{"name":"a","network":"b","direction":"ingress","priority":1,"action":"allow"}},
		{"type":"virtual_ip_put","tenant":"acme","virtual_ip":{"name":"a","network":"a","ip":"10.0.0.9","ports":["a","b"]}},
		{"type":"route_put","tenant":"acme","route":{"name":"a","network":"a","destination_cidr":"10.8.0.0/15","next_hop":{"port":"b"}}},
		{"type":"public_ip_create","tenant":"acme","public_ip":{"name":"a","address":"203.0.113.1","target":{"port":"a"}}},
		{"type":"public_ip_create","tenant":"acme","public_ip":{"name":"b","address":"203.0.113.2"}},
		{"type":"tenant_create","tenant":"partner","networks":[{"name":"a","cidr":"10.9.0.0/24"}]},
		{"type":"port_create","tenant":"partner","port":{"name":"$private_name","network":"a","host":"$host_2"}},
		{"type":"rule_put","tenant":"partner",
		 "rule":{"name":"$private_name","network":"a","direction":"ingress","priority":1,"action":"allow"}},
		{"type":"peering_create","tenant":"partner","a":"partner/a","b":"acme/a"}`
	hiddenNetworkCreation = `{"type":"network_create","tenant":"partner","network":{"name":"hidden","cidr":"10.7.0.0/24"}}`
	strangerCreation      = `
		{"type":"tenant_create","tenant":"stranger","networks":[{"name":"a","cidr":"10.0.0.0/24"},{"name":"b","cidr":"10.8.0.0/24"}]},
		{"type":"port_create","tenant":"stranger","port":{"name":"a","network":"a","host":"$host_0","groups":["g"]}},
		{"type":"port_create","tenant":"stranger","port":{"name":"b","network":"b","host":"$host_1"}},
		{"type":"public_ip_create","tenant":"stranger","public_ip":{"name":"a","pool":"other","target":{"network":"a"}}},
		{"type":"peering_create","tenant":"stranger","a":"stranger/b","b":"partner/a"}`
)

// A fabric is a cluster of the real programs. A dedicated one has one host. A shared one has three, and more tenants.
type fabric struct {
	*cluster.Cluster
	isShared     bool
	transport    *http.Transport
	subjectToken string
	variables    map[string]any
}

func startFabric(t *testing.T, isShared bool) *fabric {
	f := &fabric{isShared: isShared, variables: map[string]any{"private_name": "a", "foreign_id": 987654321}}
	hosts := cluster.NameHosts(1)
	if isShared {
		hosts, f.variables["private_name"] = cluster.NameHosts(3), "hidden"
	}
	for index := range 3 {
		f.variables[fmt.Sprint("host_", index)] = hosts[index%len(hosts)].Name
	}
	f.Cluster = clustertest.Start(t,
		cluster.Config{ReplicaCount: 1, Hosts: hosts, ReplicaArguments: []string{"--tenant-rate-limit=1000000"}})
	authority, err := os.ReadFile(f.CAFile)
	require.NoError(t, err)
	f.transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	f.transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	t.Cleanup(f.transport.CloseIdleConnections)
	f.requireCommitted(t, `{"type":"address_pool_create","name":"public","cidr":"203.0.113.0/24"}`,
		`{"type":"address_pool_create","name":"other","cidr":"198.51.100.0/24"}`,
		`{"type":"host_update","name":"$host_1","gateway":true}`, `{"type":"host_update","name":"$host_2","gateway":true}`)
	_, err = f.Client.ListUsage(t.Context()) // The client repeats this until the new replica serves lists of usage.
	require.NoError(t, err)
	return f
}

func (f *fabric) expandVariables(text string) string {
	return os.Expand(text, func(name string) string { return fmt.Sprint(f.variables[name]) })
}

func (f *fabric) listRoutes(t *testing.T) (routes []route) {
	var document struct{ Paths map[string]map[string]route }
	httpRequest, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.GetURLs()[0]+"/openapi.json", nil)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(f.fetchResponse(t, httpRequest).body), &document))
	for path, methods := range document.Paths {
		for method, route := range methods {
			route.method, route.path = strings.ToUpper(method), path
			routes = append(routes, route)
		}
	}
	slices.SortFunc(routes, func(a, b route) int { return strings.Compare(a.ID, b.ID) })
	return routes
}

// commitOperations commits as the administrator, and waits until every switch has the result.
func (f *fabric) commitOperations(t *testing.T, operations ...string) (version uint64, err error) {
	var decoded []client.Operation
	require.NoError(t, json.Unmarshal([]byte("["+f.expandVariables(strings.Join(operations, ","))+"]"), &decoded))
	result, err := f.Client.CommitWithOptions(t.Context(), decoded, client.CommitOptions{Wait: testutil.Timeout})
	require.True(t, err != nil || result.Enforcement.Enforced)
	return result.Version, err
}

func (f *fabric) requireCommitted(t *testing.T, operations ...string) uint64 {
	version, err := f.commitOperations(t, operations...)
	require.NoError(t, err)
	return version
}

func (f *fabric) resetTenants(t *testing.T) {
	tenants, err := f.Client.ListTenants(t.Context())
	require.NoError(t, err)
	for _, tenant := range tenants {
		f.requireCommitted(t, `{"type":"tenant_delete","tenant":"`+tenant.Name+`"}`)
	}
	f.variables["own_version"] = f.requireCommitted(t, commonCreation)
	if f.isShared {
		f.variables["foreign_version"] = f.requireCommitted(t, hiddenNetworkCreation, strangerCreation)
		network, err := f.Client.GetNetwork(t.Context(), partner, "hidden")
		require.NoError(t, err)
		f.variables["foreign_id"] = network.ID
	} else {
		f.variables["foreign_version"] = f.requireCommitted(t, `{"type":"host_update","name":"$host_0","rack":"rack"}`)
	}
	f.subjectToken, err = f.Client.CreateToken(t.Context(), client.Token{Name: subject, Role: client.RoleTenant, Tenant: subject})
	require.NoError(t, err)
	f.variables["own_session"], f.variables["foreign_session"] = f.createSession(t, f.subjectToken), "1-"+rand.Text()
	if f.isShared {
		token, err := f.Client.CreateToken(t.Context(), client.Token{Name: partner, Role: client.RoleTenant, Tenant: partner})
		require.NoError(t, err)
		f.variables["foreign_session"] = f.createSession(t, token)
	}
}

func (f *fabric) createSession(t *testing.T, token string) string {
	tokenClient, err := client.New(client.Config{URLs: f.GetURLs(), Token: token, Transport: f.transport})
	require.NoError(t, err)
	id, err := tokenClient.CreateSession(t.Context())
	require.NoError(t, err)
	return id
}

func (f *fabric) applyProvision(t *testing.T, p provision) {
	if p.visible != "" {
		operations := []string{p.visible}
		if f.isShared {
			operations = []string{p.hidden, p.visible}
		}
		// The port may be absent or already exist, in both clusters alike.
		if _, err := f.commitOperations(t, operations...); err != nil {
			require.True(t, client.HasStatus(err, http.StatusNotFound) || client.HasStatus(err, http.StatusConflict), err)
		}
	}
	if p.unrelated != "" && f.isShared {
		f.requireCommitted(t, p.unrelated)
	}
}

type response struct {
	status int
	header http.Header
	body   string
}

// fetchResponse reads only the first line of a watch.
func (f *fabric) fetchResponse(t require.TestingT, httpRequest *http.Request) response {
	httpResponse, err := f.transport.RoundTrip(httpRequest)
	require.NoError(t, err)
	defer httpResponse.Body.Close()
	var body []byte
	if httpResponse.Header.Get("Content-Type") == "application/x-ndjson" {
		body, err = bufio.NewReader(httpResponse.Body).ReadBytes('\n')
	} else {
		body, err = io.ReadAll(httpResponse.Body)
	}
	require.NoError(t, err)
	httpResponse.Header.Del("Date")
	httpResponse.Header.Del("Content-Length")
	return response{httpResponse.StatusCode, httpResponse.Header, string(body)}
}

// sendRequest returns the normalized response to subject, after every switch has applied its effect.
func (f *fabric) sendRequest(t *testing.T, r request) response {
	body := strings.NewReader(f.expandVariables(r.body))
	httpRequest, err := http.NewRequestWithContext(t.Context(), r.route.method, f.GetURLs()[0]+f.expandVariables(r.target), body)
	require.NoError(t, err)
	httpRequest.Header.Set("Authorization", "Bearer "+f.subjectToken)
	actual := f.fetchResponse(t, httpRequest)
	if strings.HasPrefix(r.route.ID, "commit_") && actual.status == http.StatusOK {
		f.recordCommits(t, actual.body)
	}
	actual.body = normalizeBody(actual.body)
	return actual
}

func (f *fabric) recordCommits(t *testing.T, body string) {
	var decoded struct {
		client.TransactionResult
		client.BatchResults
	}
	require.NoError(t, json.Unmarshal([]byte(body), &decoded))
	for _, result := range append(decoded.Results, client.BatchResult{Version: decoded.Version}) {
		if decoded.DryRun || result.Version == 0 {
			continue
		}
		f.variables["own_version"] = result.Version
		enforcement, err := f.Client.GetEnforcement(t.Context(), result.Version, client.EnforcementOptions{Wait: testutil.Timeout})
		require.NoError(t, err)
		require.True(t, enforcement.Enforced)
	}
}

var (
	timePattern = regexp.MustCompile(`"(start_)?time":"[^"]+"`)
	// Each pattern has a prefix and a value. An allocated MAC address encodes the port's id.
	identifierPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(version(?:":| is | )|"next":")(\d+)`),
		regexp.MustCompile(`(id(?:":| is | )|remote_network(?:":| ))(\d+)`),
		regexp.MustCompile(`(")(\d+-[A-Z2-7]{26})`), // A session.
		regexp.MustCompile(`("mac":"06:)([\da-f:]+)`),
		regexp.MustCompile(`("cluster_id":")([\da-f]+)`),
	}
)

// normalizeBody numbers the distinct versions, and ids, in the order of their appearance, which preserves equalities.
func normalizeBody(body string) string {
	for _, pattern := range identifierPatterns {
		var seen []string
		body = pattern.ReplaceAllStringFunc(body, func(match string) string {
			groups := pattern.FindStringSubmatch(match)
			if !slices.Contains(seen, groups[2]) {
				seen = append(seen, groups[2])
			}
			return fmt.Sprint(groups[1], "#", slices.Index(seen, groups[2]))
		})
	}
	// Line breaks make the difference in a failure readable.
	return strings.ReplaceAll(timePattern.ReplaceAllString(body, ""), ",", ",\n")
}
