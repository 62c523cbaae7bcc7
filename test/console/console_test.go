// Package console_test uses the web console in Chromium, against real replica and switch processes.
package console_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/testutil"
)

// These valid names have a meaning in markup or in a URL.
const (
	tenantName = `acme<b>&?#%22`
	ruleName   = `"><marquee>web`
)

func startCluster(t *testing.T) *cluster.Cluster {
	fabric := clustertest.Start(t, cluster.Config{
		Hosts: []cluster.HostConfig{{Name: "host-a", Rack: "rack-1"}, {Name: "host-b", Rack: "rack-1"},
			{Name: "host-c", Rack: "<marquee>"}},
	})
	_, err := fabric.Client.Commit(t.Context(),
		client.Operation{Type: client.OperationTenantCreate, Tenant: "globex"},
		client.Operation{Type: client.OperationTenantCreate, Tenant: tenantName,
			Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/24"}}},
		client.Operation{Type: client.OperationPortCreate, Tenant: tenantName,
			Port: &client.Port{Name: "client", Network: "main", Host: "host-a"}},
		client.Operation{Type: client.OperationPortCreate, Tenant: tenantName,
			Port: &client.Port{Name: "server", Network: "main", Host: "host-b", IP: "10.0.0.9"}},
	)
	require.NoError(t, err)
	putRule(t, fabric)
	return fabric
}

func putRule(t testing.TB, fabric *cluster.Cluster) {
	_, err := fabric.Client.Commit(t.Context(), client.Operation{Type: client.OperationRulePut, Tenant: tenantName, Rule: &client.Rule{
		Name: ruleName, Network: "main", Direction: client.DirectionIngress, Priority: 100, Action: client.ActionAllow,
		Protocol: client.ProtocolTCP, PortMin: new(443), PortMax: new(443),
	}})
	require.NoError(t, err)
}

func TestOperatorConsole(t *testing.T) {
	b := startBrowser(t)
	fabric := startCluster(t)
	token, err := fabric.Client.CreateToken(t.Context(), client.Token{Name: "auditor", Role: client.RoleReadOnly})
	require.NoError(t, err)

	b.loadURL(fabric.GetURLs()[0])
	b.signIn("invalid-token")
	b.waitForText("unknown or revoked")
	b.signIn(token)
	b.waitForText("auditor (read-only)", "leader", "follower", "3 / 3", "Every change is enforced.", "SHA-256")
	testutil.WaitUntil(t, "the chart has two series", func() bool {
		putRule(t, fabric)
		return b.evaluate("document.querySelectorAll('.chart path').length") == "2"
	})

	b.clickElement("nav [href='#/tenants']")
	b.waitForText("globex", tenantName)
	b.setInput("[type=search]", "ACME")
	b.waitForElementCount("tbody tr", 1)
	b.clickElement("tbody a")
	b.waitForText(tenantName, "10.0.0.0/24", ruleName, "tcp 443", "host-a")
	b.waitForElementCount("b, marquee", 0)
	checkTraceForm(b)

	b.clickElement("nav [href='#/hosts']")
	b.waitForElementCount(".rack", 2)
	b.waitForElementCount(".host.ok", 3)
	b.waitForText("<marquee>")
	require.NoError(t, fabric.GetSwitch("host-b").Kill())
	putRule(t, fabric)
	b.waitForElementCount(".host.error[title^=host-b]", 1)
	b.clickElement(".host[title^=host-a]")
	b.waitForText("Applied version", "Ports (1)", "Counters")

	require.NoError(t, fabric.Replicas[1].Kill())
	require.NoError(t, fabric.Replicas[2].Kill())
	b.clickElement("nav [href='#/overview']")
	b.waitForText("Pending changes known to this replica", "no quorum", "unreachable", "host-b")
	b.clickElement("#session button")
	b.waitForElementCount("#sign-in", 1)

	b.signIn("invalid-token")
	b.waitForText("no quorum")
	b.waitForElementCount("#sign-in", 1)
	b.setInput("[name=token]", token)
	b.evaluate("document.getElementById('alert').textContent = ''")
	b.waitForText("The token could not be verified") // The retry must preserve the input.
	b.clickElement("main [type=submit]")
	b.waitForText("auditor (read-only)", "Pending changes known to this replica")
}

func TestConsoleShowsPublicAddresses(t *testing.T) {
	b := startBrowser(t)
	fabric := startCluster(t)
	_, err := fabric.Client.Commit(t.Context(),
		client.Operation{Type: client.OperationHostUpdate, Name: "host-c", Gateway: new(true)},
		client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: "203.0.113.0/24"},
		client.Operation{Type: client.OperationPublicIPCreate, Tenant: tenantName, PublicIP: &client.PublicIP{
			Name: "nat", Target: &client.PublicIPTarget{Network: "main"},
		}})
	require.NoError(t, err)
	b.loadURL(fabric.GetURLs()[0])
	b.signIn(fabric.Token)
	b.clickElement("nav [href='#/outside']")
	b.waitForText("Gateways", "203.0.113.0/24", "255")
	b.evaluate("location.hash = '#/tenants/' + encodeURIComponent(%q)", tenantName)
	b.waitForText("203.0.113.0:2048–3071", "network main", "61 free blocks")
	b.clickElement("td [href$='port=client']")
	b.setInput("[name=destination_ip]", "198.51.100.7")
	b.setInput("[name=direction]", "inbound")
	b.clickElement("main [type=submit]")
	b.waitForText("198.51.100.7 to "+tenantName+"/client", "Gateway for 203.0.113.0", "ingress_denied")
}

func TestConsoleShowsRoutesAndVirtualIPs(t *testing.T) {
	b := startBrowser(t)
	fabric := startCluster(t)
	_, err := fabric.Client.Commit(t.Context(),
		client.Operation{Type: client.OperationVirtualIPPut, Tenant: tenantName, VirtualIP: &client.VirtualIP{Name: "pair", Network: "main", Ports: []string{}}},
		client.Operation{Type: client.OperationRoutePut, Tenant: tenantName, Route: &client.Route{
			Name: "office", Network: "main", DestinationCIDR: "192.168.0.0/16", NextHop: client.NextHop{VirtualIP: "pair"},
		}},
		client.Operation{Type: client.OperationRulePut, Tenant: tenantName, Rule: &client.Rule{
			Name: "ping", Network: "main", Direction: "ingress", Priority: 7, Action: "allow", Protocol: "icmp", ICMPType: new(0),
		}})
	require.NoError(t, err)
	b.loadURL(fabric.GetURLs()[0])
	b.signIn(fabric.Token)
	b.waitForText("Connected hosts")
	b.evaluate("location.hash = '#/tenants/' + encodeURIComponent(%q)", tenantName)
	b.waitForText("192.168.0.0/16", "virtual IP pair", "Virtual IPs", "icmp type 0")
	b.clickElement("td [href$='port=client']")
	b.setInput("[name=destination_ip]", "192.168.0.1")
	b.clickElement("main [type=submit]")
	b.waitForText("(route office)")
}

func TestTenantConsole(t *testing.T) {
	b := startBrowser(t)
	fabric := startCluster(t)
	token, err := fabric.Client.CreateToken(t.Context(), client.Token{Name: "portal", Role: client.RoleTenant, Tenant: tenantName})
	require.NoError(t, err)

	b.loadURL(fabric.GetURLs()[0])
	b.signIn(token)
	b.waitForText(tenantName, ruleName)
	b.waitForElementCount("nav a", 4)
	require.NotContains(t, b.getText(), "host-")
	checkTraceForm(b)
	require.NotContains(t, b.getText(), "host-")

	b.evaluate("location.hash = '#/tenants/globex'")
	b.waitForText(`tenant "globex" does not exist`)
	b.evaluate("location.hash = '#/hosts'")
	b.waitForText("has role tenant")
	_, err = fabric.Client.Commit(t.Context(), client.Operation{Type: client.OperationTokenDelete, Name: "portal"})
	require.NoError(t, err)
	b.waitForElementCount("#sign-in", 1)
}

// checkTraceForm starts on the tenant's page.
func checkTraceForm(b *browser) {
	b.clickElement("td [href$='port=client']")
	b.setInput("[name=destination_ip]", "10.0.0.9")
	for _, packet := range []struct{ destinationPort, verdictClass, expectedText string }{
		{"443", "ok", "allow by " + ruleName + " (priority 100)"},
		{"22", "error", "deny by default"},
	} {
		b.setInput("[name=destination_port]", packet.destinationPort)
		testutil.WaitUntil(b.t, "the desired state and both switches agree", func() bool {
			b.clickElement("main [type=submit]")
			b.waitForElementCount("#trace-result > section", 1)
			return b.evaluate("document.querySelectorAll('#trace-result .%s').length", packet.verdictClass) == "3"
		})
		b.waitForText(packet.expectedText)
	}
}

func TestConsoleShowsEveryHostAndTenantOfALargeCluster(t *testing.T) {
	const hostCount, tenantCount = 20_500, 5100 // Each exceeds one page.
	b := startBrowser(t)
	fabric := startCluster(t)
	var operations []client.Operation
	for index := range hostCount {
		operations = append(operations, client.Operation{
			Type: client.OperationHostCreate, Name: fmt.Sprintf("large-%05d", index), Rack: fmt.Sprint("large-", index/500),
			TunnelAddress: fmt.Sprintf("127.9.%d.%d", index/250, index%250+1),
		})
	}
	for index := range tenantCount {
		operations = append(operations, client.Operation{Type: client.OperationTenantCreate, Tenant: fmt.Sprintf("tenant-%04d", index)})
	}
	_, err := fabric.Client.Commit(t.Context(), operations...)
	require.NoError(t, err)
	b.loadURL(fabric.GetURLs()[0])
	b.signIn(fabric.Token)

	b.clickElement("nav [href='#/hosts']")
	b.waitForText("20,503 hosts by rack")
	b.waitForElementCount(".summary .host", 43)
	b.clickElement(".host[title^='large-40:']")
	b.waitForText("Hosts of large-40", "500 hosts by rack")

	b.clickElement("nav [href='#/tenants']")
	b.clickElement("a[href*='after=tenant-4997']")
	b.waitForText("Tenants of this page (102)", "tenant-4998")
	b.setInput("[name=name]", "tenant-5090")
	b.clickElement("main [type=submit]")
	b.waitForText("Tenants of this page (10)", "tenant-5090")
}
