package api_test

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/api"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/controller/replica/restore"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// newRulePuts returns count rules for acme's network that do not conflict with each other.
func newRulePuts(network string, count int) (operations []client.Operation) {
	for index := range count {
		operation := newRulePut("acme", fmt.Sprint(network, "-", index), client.ActionAllow)
		operation.Rule.Network, operation.Rule.Priority = network, 1+index
		operations = append(operations, operation)
	}
	return operations
}

func (f *fixture) createLargeNetwork(ruleCount int) {
	f.commit(client.Operation{
		Type: client.OperationNetworkCreate, Tenant: "acme", Network: &client.Network{Name: "large", CIDR: "10.1.0.0/16"},
	})
	f.commit(newRulePuts("large", ruleCount)...)
}

func (f *fixture) getUsage(tenant string) client.TenantUsage {
	var list client.List[client.TenantUsage]
	require.NoError(f.t, json.Unmarshal([]byte(f.send(f.Token, http.MethodGet, "/v1/usage", "").body), &list))
	usages := list.Items
	index := slices.IndexFunc(usages, func(usage client.TenantUsage) bool { return usage.Tenant == tenant })
	if index < 0 {
		return client.TenantUsage{}
	}
	return usages[index]
}

// getWorkSeconds returns the total work that has been charged in classes.
func (f *fixture) getWorkSeconds(classes ...string) (totalSeconds float64) {
	metrics := f.send(f.Token, http.MethodGet, "/metrics", "").body
	for _, class := range classes {
		_, value, _ := strings.Cut(metrics, `fabric_api_work_seconds_total{class="`+class+`"}`)
		var seconds float64
		_, err := fmt.Sscan(value, &seconds)
		require.NoError(f.t, err)
		totalSeconds += seconds
	}
	return totalSeconds
}

func TestShortRequestsAreChargedForTheirWork(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.createLargeNetwork(6000)
	rules, missing := newRulePuts("acme-network", 1000), newRulePuts("missing", 1)
	peering := client.Operation{Type: client.OperationPeeringCreate, Tenant: "acme", A: "acme/large", B: "acme/acme-network"}
	encode := func(operations ...client.Operation) string {
		return encodeJSON(t, client.Transaction{Operations: operations})
	}
	trace := `{"port": "acme-port", "destination_ip": "10.0.0.9", "protocol": "tcp"}`
	for _, test := range []struct {
		name, class, method, target, body string
		expectedStatus                    int
	}{
		{"dry run", "preparation", http.MethodPost, "/v1/transactions?dry_run=true", encode(rules...), http.StatusOK},
		{"rejection", "preparation", http.MethodPost, "/v1/transactions", encode(slices.Concat(rules, missing)...), http.StatusNotFound},
		{"fan-out", "write", http.MethodPost, "/v1/transactions", encode(peering), http.StatusOK},
		{"policy", "read", http.MethodGet, "/v1/tenants/acme/policy", "", http.StatusOK},
		{"filter", "read", http.MethodGet, "/v1/tenants/acme/rules?network=acme-network&limit=1", "", http.StatusOK},
		{"trace", "read", http.MethodPost, "/v1/tenants/acme/trace", trace, http.StatusOK},
		{"invalid body", "preparation", http.MethodPost, "/v1/transactions", strings.Repeat(" ", 1<<20), http.StatusBadRequest},
	} {
		before := f.getWorkSeconds(test.class)
		actual := f.send(f.tokens[client.RoleTenant], test.method, test.target, test.body)
		require.Equal(t, test.expectedStatus, actual.status, "%s: %s", test.name, actual.problem.Detail)
		assert.Greater(t, f.getWorkSeconds(test.class)-before, 0.001, test.name)
	}
	require.Greater(t, f.getUsage("acme").WriteShare, 100*f.getUsage("globex").WriteShare)
}

// With the race detector, its transaction needs seconds of CPU within one commit timeout, so it does not run in parallel.
func TestAdministratorsWorkIsChargedToItsTenant(t *testing.T) {
	f := newFixture(t)
	f.createLargeNetwork(20_000)
	require.Greater(t, f.getUsage("acme").WriteShare, 100*f.getUsage("globex").WriteShare)
	metrics := f.send(f.Token, http.MethodGet, "/metrics", "").body
	require.Contains(t, metrics, `fabric_api_tenant_work_ratio{class="preparation",tenant="acme"}`)
	require.NotContains(t, metrics, "globex")
}

// openRequest returns a response with an unread body, which is closed when the test ends.
func (f *fixture) openRequest(method, target, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.Replicas[0].URL+target, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+f.tokens[client.RoleTenant])
	return f.transport.RoundTrip(request)
}

// restartWithFairQueue restarts the replica behind a test server, and returns the fair queue of that server.
func (f *fixture) restartWithFairQueue() *admission.FairQueue {
	member := f.Replicas[0]
	require.NoError(f.t, member.Stop())
	directory, logger, registry := member.Config.Directory, member.Config.Logger, prometheus.NewRegistry()
	authority, err := pki.LoadAuthority(directory)
	require.NoError(f.t, err)
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(f.t, err)
	openListener := func(port uint16) net.Listener {
		return testutil.Listen(f.t, netip.AddrPortFrom(member.Settings.Address, port).String())
	}
	opened, err := replica.Open(replica.Config{
		Consensus:   consensus.Config{Directory: filepath.Join(directory, controller.ConsensusDirectoryName)},
		Credentials: credentials, Authority: authority, Registerer: registry, Logger: logger,
		Network: testutil.GetNetwork(f.t), PeerListener: openListener(member.Settings.PeerPort), SwitchListener: openListener(member.Settings.SwitchPort),
	})
	require.NoError(f.t, err)
	switches := diagnostics.NewClient(opened)
	reporter := restore.NewReporter(opened, switches, credentials)
	f.replica, f.handler = opened, api.NewHandler(api.Config{
		Replica: opened, Status: status.NewReader(opened, registry), Diagnostics: switches, Restore: reporter,
		TenantRateLimit: api.DefaultTenantRateLimit, Registerer: registry, Logger: logger,
		Monitoring: http.NotFoundHandler(), Console: http.NotFoundHandler(),
	})
	server := testutil.NewUnstartedServer(f.t, f.handler)
	server.Start()
	member.URL = server.URL
	var running sync.WaitGroup
	running.Go(func() { f.t.Log("the replica stopped:", opened.Run(f.t.Context())) })
	running.Go(func() { reporter.Run(f.t.Context()) })
	f.t.Cleanup(running.Wait)
	f.t.Cleanup(server.Close)
	testutil.WaitUntil(f.t, "the replica is ready", func() bool { return opened.CheckReady(f.t.Context()) == nil })
	return opened.FairQueue()
}

func TestExpensiveRequestsWithinTheRateLimitAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.createLargeNetwork(9900)
	fairQueue := f.restartWithFairQueue()
	// An expensive request of each class stays in progress until the test ends, also among those of flooding tenants.
	for _, account := range []admission.AccountKey{
		{Tenant: "initech", Class: admission.ClassPreparation}, {Tenant: "hooli", Class: admission.ClassPreparation},
		{Tenant: "initech", Class: admission.ClassRead}, {Tenant: "hooli", Class: admission.ClassRead},
	} {
		request := admission.Request{AccountKey: account, Estimate: time.Second}
		testutil.WaitUntil(t, "the queue is occupied", func() bool {
			fairQueue.MarkFlooding("initech")
			_, err := fairQueue.Acquire(t.Context(), request)
			return err == nil
		})
	}
	deletion := client.Operation{Type: client.OperationNetworkDelete, Tenant: "acme", Name: "large"}
	deletions := encodeJSON(t, client.Transaction{Operations: []client.Operation{deletion, deletion}})
	responses := make(chan response, 3)
	for _, test := range []struct{ method, target, body string }{
		{http.MethodPost, "/v1/transactions", deletions},
		{http.MethodPost, "/v1/transactions?dry_run=true", deletions},
		{http.MethodGet, "/v1/tenants/acme/policy", ""},
	} {
		go func() { responses <- f.send(f.tokens[client.RoleTenant], test.method, test.target, test.body) }()
	}
	quietBody := encodeJSON(t, client.Transaction{Operations: []client.Operation{newRulePut("globex", "rule", client.ActionAllow)}})
	for range cap(responses) {
		require.Equal(t, http.StatusOK, f.send(f.Token, http.MethodPost, "/v1/transactions", quietBody).status)
		require.Equal(t, http.StatusOK, f.send(f.Token, http.MethodGet, "/v1/tenants/globex/policy", "").status)
		actual := testutil.Receive(t, responses)
		require.Equal(t, http.StatusTooManyRequests, actual.status)
		require.Contains(t, actual.problem.Detail, "exceed its share")
		require.Equal(t, "1", actual.header.Get("Retry-After"))
	}
	require.Positive(t, f.getUsage("acme").RefusalsPerSecond)
	require.Zero(t, f.getUsage("globex").RefusalsPerSecond)
}

func readMemoryStatistics() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics
}

func TestTraceMemoryIsIndependentOfTheTable(t *testing.T) {
	f := newFixture(t)
	f.commit(newRulePuts("acme-network", 9900)...)
	port, err := f.Client.GetPort(t.Context(), "acme", "acme-port")
	require.NoError(t, err)
	body := encodeJSON(t, client.TraceRequest{Port: port.Name, DestinationIP: port.IP, Protocol: client.ProtocolTCP})
	var allocatedSizes []uint64
	for range 3 {
		before := readMemoryStatistics().TotalAlloc
		require.Contains(t, f.send(f.Token, http.MethodPost, "/v1/tenants/acme/trace", body).body, "acme-network-9899")
		allocatedSizes = append(allocatedSizes, readMemoryStatistics().TotalAlloc-before)
	}
	require.Less(t, slices.Min(allocatedSizes), uint64(1<<20))
}

func TestUnreadWatchesStayWithinTheMemoryBudget(t *testing.T) {
	f := newFixture(t)
	f.transport.ForceAttemptHTTP2 = true
	f.transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 4096}
	for index := range 12 {
		operations := newRulePuts("acme-network", 1000)
		for _, operation := range operations {
			operation.Rule.Priority += index
		}
		f.commit(operations...)
	}
	before := readMemoryStatistics().HeapAlloc
	status := http.StatusOK
	for watchCount := 0; watchCount < 600 && status == http.StatusOK; watchCount++ {
		actual, err := f.openRequest(http.MethodGet, "/v1/watch", "")
		require.NoError(t, err)
		defer actual.Body.Close()
		require.Equal(t, 2, actual.ProtoMajor)
		status = actual.StatusCode
	}
	require.Equal(t, http.StatusTooManyRequests, status)
	require.Less(t, readMemoryStatistics().HeapAlloc, before+80<<20)
	otherToken := f.createToken(client.Token{Name: "globex-token", Role: client.RoleTenant, Tenant: "globex"})
	require.Equal(t, http.StatusOK, f.send(otherToken, http.MethodGet, "/v1/watch", "").status)
}

func TestLargeResponseIsSentInChunks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.createLargeNetwork(1)
	var groups []string
	for index := range 16 {
		groups = append(groups, fmt.Sprintf("%0250d", index))
	}
	var operations []client.Operation
	for index := range 1000 {
		port := &client.Port{Name: fmt.Sprint("port-", index), Network: "large", Groups: groups}
		operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: port})
	}
	f.commit(operations...)
	actual := f.send(f.tokens[client.RoleTenant], http.MethodGet, "/v1/tenants/acme/ports?network=large", "")
	require.Empty(t, actual.header.Get("Content-Length"), "the whole body was encoded in advance")
	var page client.Page[client.Port]
	require.NoError(t, json.Unmarshal([]byte(actual.body), &page))
	require.Len(t, page.Items, 1000)
}
