package provider_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// Most tests of this file repeat a bug that users of another network's provider have reported.

const (
	networkBlock = `resource "fabric_network" "main" {
		name = "main"
		cidr = "10.0.0.0/24"
	}
	`
	allowFields = `direction = "ingress", action = "allow", priority = 1`
)

func formatRules(rules string) string {
	return "resource \"fabric_rules\" \"main\" {\nnetwork_id = fabric_network.main.id\nrules = {\n" + rules + "\n}\n}\n"
}

// oxidecomputer/terraform-provider-oxide#431 and hetznercloud/terraform-provider-hcloud#931
func TestChangeWritesOnlyTheRulesThatDiffer(t *testing.T) {
	c := newCluster(t)
	var rules string
	for number := 1; number <= 100; number++ {
		rules += fmt.Sprintf("r%d = { %s, protocol = \"tcp\", port_min = %[1]d, port_max = %[1]d }\n", number, allowFields)
	}
	w := c.newWorkspace(client.RoleTenant, "shop", networkBlock+formatRules(rules))
	require.Len(t, c.listTransactions(func() { w.apply() }), 2)
	expectTransaction := func(expected, configuration string) {
		w.write(configuration)
		require.Equal(t, []string{expected}, c.listTransactions(func() { w.apply() }))
	}
	rules = strings.Replace(rules, "port_max = 50 ", "port_max = 51 ", 1)
	expectTransaction("rule_put r50", networkBlock+formatRules(rules))

	// Separate transactions would conflict, or leave the port to the default.
	rules = strings.Replace(rules, `r7 = { direction = "ingress", action = "allow"`, `d7 = { direction = "ingress", action = "deny"`, 1)
	expectTransaction("rule_delete r7, rule_put d7", networkBlock+formatRules(rules))

	for _, setting := range []string{"mtu = 1300", `dns_servers = ["192.0.2.53"]`, `dns_domain = "a.example"`, "default_route = false"} {
		expectTransaction("network_update main", strings.Replace(networkBlock, "}", setting+"\n}", 1)+formatRules(rules))
	}
}

// hetznercloud/terraform-provider-hcloud#1482
func TestApplyReportsWhereARemovedRuleIsPending(t *testing.T) {
	c := newCluster(t)
	startSwitch := c.enrollHost(1)
	killSwitch := startSwitch()
	c.enrollHost(2)()
	formatConfiguration := func(settings, rules string) string {
		return "provider \"fabric\" {\n" + settings + "\n}\n" + networkBlock + formatRules(rules) + `resource "fabric_port" "p" {
			for_each = toset(["host-1", "host-2"])
			name = each.key
			network_id = fabric_network.main.id
			host = each.key
		}`
	}
	const rule, shortTimeout = "ssh = { " + allowFields + " }", "timeout = \"3s\"\n"
	w := c.newWorkspace(client.RoleOrchestrator, "shop", formatConfiguration("", rule))
	require.NotContains(t, w.apply(), "Warning")

	killSwitch()
	w.write(formatConfiguration(shortTimeout, ""))
	require.NotContains(t, w.expectApplyError("Error: A change is committed but not enforced", "host-1 (disconnected)"), "host-2 (")
	require.Regexp(t, `No changes.*Warning: A change is committed but not enforced.*host-1`, w.run("plan"))

	tenant := c.newWorkspace(client.RoleTenant, "shop", "provider \"fabric\" {\n"+shortTimeout+"}\n"+`data "fabric_network" "main" { name = "main" }
		resource "fabric_route" "r" {
			name = "r"
			network_id = data.fabric_network.main.id
			destination_cidr = "192.168.0.0/16"
			next_hop = { blackhole = true }
		}`)
	output := tenant.run("apply", "-auto-approve")
	require.Contains(t, output, "still pending on a host of the tenant's networks")
	require.NotContains(t, output, "host-1")

	w.write(formatConfiguration(shortTimeout+"allow_pending = true", rule))
	require.Contains(t, w.run("apply", "-auto-approve"), "Warning: A change is committed but not enforced")

	startSwitch()
	w.write(formatConfiguration("", ""))
	w.run("apply", "-auto-approve")
	require.NotContains(t, w.run("plan", "-detailed-exitcode"), "Warning")
}

// dropResponses routes w through a proxy that drops the first response to each accepted write.
func (w *workspace) dropResponses() (dropCount *atomic.Int64) {
	authority, err := os.ReadFile(w.config.CAFile)
	require.NoError(w, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	target, err := url.Parse(w.config.URLs[0])
	require.NoError(w, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
	var seenKeys sync.Map
	dropCount = new(atomic.Int64)
	proxy.ModifyResponse = func(response *http.Response) error {
		if key := response.Request.Header.Get("Idempotency-Key"); key != "" && response.StatusCode == http.StatusOK {
			if _, isRetry := seenKeys.LoadOrStore(key, true); !isRetry {
				dropCount.Add(1)
				response.Body.Close()
				panic(http.ErrAbortHandler)
			}
		}
		return nil
	}
	server := httptest.NewTLSServer(proxy)
	w.Cleanup(server.Close)
	w.config.URLs, w.config.CAFile = []string{server.URL}, filepath.Join(w.directory, "proxy.pem")
	require.NoError(w, os.WriteFile(w.config.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return dropCount
}

// terraform-provider-openstack/terraform-provider-openstack#952
func TestLostResponsesDuplicateNothing(t *testing.T) {
	c := newCluster(t)
	w := c.newWorkspace(client.RoleTenant, "shop", readWebShop(t))
	dropCount := w.dropResponses()
	require.Len(t, c.listTransactions(func() { w.apply("-var=web_count=8") }), 17)
	require.Len(t, c.listTransactions(func() { w.run("destroy", "-auto-approve") }), 17)
	require.EqualValues(t, 34, dropCount.Load())
}

// digitalocean/terraform-provider-digitalocean#52
func TestDefaultsAndSpellingsCauseNoDifference(t *testing.T) {
	c := newCluster(t)
	configuration := strings.Replace(networkBlock, "}", "dns_domain = \"Shop.Example.\"\ndefault_route = true\ndns_servers = []\n}", 1) + formatRules(
		"omitted = { "+allowFields+" }\n"+
			"stated = { "+allowFields+`, protocol = "6", port_min = 0, port_max = 65535, address_family = "ipv4", log = false }`) +
		`resource "fabric_port" "p" {
			name = "p"
			network_id = fabric_network.main.id
			mac = "06-AB-00-00-00-01"
			dns_name = "Web"
			groups = ["b", "a"]
			additional_ips = ["10.0.0.90", "10.0.0.100"]
			labels = {}
			disabled = false
		}`
	w := c.newWorkspace(client.RoleTenant, "shop", configuration)
	w.apply()
	w.run("plan", "-refresh-only", "-detailed-exitcode")
	imported := c.newWorkspace(client.RoleTenantReadOnly, "shop", configuration)
	for address, id := range map[string]string{"fabric_network.main": "main", "fabric_rules.main": "main", "fabric_port.p": "p"} {
		imported.run("import", address, id)
	}
	imported.run("plan", "-detailed-exitcode")
}

func TestMistakesChangeNoRule(t *testing.T) {
	c := newCluster(t)
	w := c.newWorkspace(client.RoleTenant, "shop", networkBlock)
	w.apply()
	putRule := func(name, network string) client.Operation {
		return client.Operation{Type: client.OperationRulePut, Rule: &client.Rule{Name: name, Network: network, Direction: "egress", Priority: 1, Action: "deny"}}
	}
	c.commit(client.Operation{Type: client.OperationNetworkCreate, Network: &client.Network{Name: "other", CIDR: "10.9.0.0/24"}}, putRule("taken", "other"))
	require.Empty(t, c.listTransactions(func() {
		for rules, expected := range map[string]string{
			`a = { ` + allowFields + `, remote_cidr = "" }`:                                             `rules["a"].remote_cidr is empty`,
			`a = { ` + allowFields + `, remote_network_id = "other" }`:                                  `remote_network_id is "other", expected the id`,
			`a = { ` + allowFields + `, remote_cidr = "10.0.0.1/8" }`:                                   `rule "a": `,
			`a = { ` + allowFields + ` }, b = { direction = "ingress", action = "deny", priority = 1 }`: "conflicts",
			`taken = { ` + allowFields + ` }`:                                                           `rule "taken"`,
			`a = null`:                                                                                  `rules["a"]`,
		} {
			w.write(networkBlock + formatRules(rules))
			w.expectApplyError(expected)
		}
		w.write(`provider "fabric" { tenant = "misspelled" }` + "\n" + networkBlock)
		w.expectApplyError(`"misspelled"`)
	}))
	c.commit(putRule("existing", "main"))
	w.write(networkBlock + formatRules(""))
	w.expectApplyError(`already has 1 rules, such as "existing"`)
}
