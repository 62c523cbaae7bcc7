package console_test

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/partition"
)

// A consoleFixture is a browser that is signed in on the first replica with the read-only token "auditor".
type consoleFixture struct {
	*browser
	fabric *cluster.Cluster
}

func startConsole(t *testing.T) *consoleFixture {
	f := &consoleFixture{browser: startBrowser(t), fabric: startCluster(t)}
	f.loadURL(f.fabric.GetURLs()[0])
	f.signIn(f.createToken(client.Token{Name: "auditor", Role: client.RoleReadOnly}))
	f.waitForText("Every change is enforced.")
	return f
}

func (f *consoleFixture) createToken(token client.Token) string {
	secret, err := f.fabric.Client.CreateToken(f.t.Context(), token)
	require.NoError(f.t, err)
	return secret
}

func (f *consoleFixture) commitOperations(operations ...client.Operation) {
	_, err := f.fabric.Client.Commit(f.t.Context(), operations...)
	require.NoError(f.t, err)
}

func (f *consoleFixture) openPage(address string) { f.evaluate("location.hash = %q", address) }

func buildTraceAddress(destinationPort string) string {
	return "#/trace?" + url.Values{
		"tenant": {tenantName}, "port": {"client"}, "destination_ip": {"10.0.0.9"}, "destination_port": {destinationPort},
	}.Encode()
}

func TestPageOfSilentReplicaIsMarkedOutdated(t *testing.T) {
	f := startConsole(t)
	replica := f.fabric.Replicas[0]
	require.NoError(t, replica.Pause())
	f.waitForElementCount("main.outdated", 1)
	f.waitForText("may be outdated")
	require.Equal(t, "sticky", f.evaluate("getComputedStyle(document.getElementById('alert')).position"))
	require.NoError(t, replica.Resume())
	f.waitForElementCount("main.outdated", 0)

	require.NoError(t, replica.PeerEndpoint.Block(partition.Both))
	f.waitForText("no quorum", "Unknown: this replica has no quorum.")
	require.NoError(t, replica.Kill())
	f.waitForElementCount("main.outdated", 1)
}

func TestPartitionedReplicaShowsNoPageAsCurrent(t *testing.T) {
	f := startConsole(t)
	tenantAddress := "#/tenants/" + url.PathEscape(tenantName)
	f.openPage(tenantAddress)
	f.waitForText(ruleName)
	require.NoError(t, f.fabric.Replicas[0].PeerEndpoint.Block(partition.Both))
	require.NoError(t, f.fabric.GetSwitch("host-b").Pause())
	f.commitOperations(client.Operation{Type: client.OperationRuleDelete, Tenant: tenantName, Name: ruleName})
	f.waitForElementCount("main.outdated", 1)

	f.openPage("#/")
	f.waitForText("Unknown: this replica has no quorum.")
	require.NotContains(t, f.getText(), "Every change is enforced.")
	for _, address := range []string{"#/hosts", "#/hosts/host-b", buildTraceAddress("443")} {
		f.evaluate("document.querySelector('main').firstElementChild?.classList.add('previous-page')")
		f.openPage(address)
		f.waitForElementCount(".previous-page", 0)
		f.waitForText("no quorum")
		require.NotContains(t, f.getText(), "Verdict")
	}

	require.NoError(t, f.fabric.Replicas[0].PeerEndpoint.Unblock(partition.Both))
	f.openPage(tenantAddress)
	f.waitForText("Rules (0)")
	f.waitForElementCount("main.outdated", 0)
}

func TestOnlyTheLatestTraceIsShown(t *testing.T) {
	f := startConsole(t)
	f.openPage(buildTraceAddress("443"))
	f.waitForText("Verdict")
	// The response to the next trace of port 443 is held until deliverResponse is called.
	f.evaluate(`((original) => window.fetch = async (address, options) => {
		const response = await original(address, options);
		if (!options.body?.includes("443")) return response;
		const body = await response.json();
		return { ok: response.ok, json: () => new Promise((resolve) => window.deliverResponse = () => resolve(body)) };
	})(fetch)`)
	f.clickElement("main [type=submit]")
	f.waitUntilTrue("'deliverResponse' in window")
	f.setInput("[name=destination_port]", "22")
	f.clickElement("main [type=submit]")
	f.waitForText("deny by default")
	f.evaluate("deliverResponse()")
	require.NotContains(t, f.getText(), ruleName)
	require.Contains(t, f.getText(), "to 10.0.0.9, tcp port 22")
}

func TestTraceRefusesInvalidDestinationPort(t *testing.T) {
	f := startConsole(t)
	for _, port := range []string{"5432)", "", "0x16", "65536"} {
		f.openPage(buildTraceAddress(port))
		f.waitForText(`Invalid destination port "` + port + `"`)
		require.NotContains(t, f.getText(), "Verdict")
	}
}

func TestOpenPagesFollowChangesAndKeepTheirFilter(t *testing.T) {
	f := startConsole(t)
	f.openPage("#/tenants/" + url.PathEscape(tenantName))
	f.waitForText(ruleName, "server")
	const portFilter = "[aria-label='Filter Ports']"
	f.setInput(portFilter, "client")
	f.evaluate("document.querySelector(%q).focus()", portFilter)
	f.commitOperations(client.Operation{Type: client.OperationRuleDelete, Tenant: tenantName, Name: ruleName})
	f.waitForText("Rules (0)")
	require.NotContains(t, f.getText(), "server")
	require.Equal(t, "client", f.evaluate("document.activeElement.value"))

	f.openPage("#/hosts/host-a")
	f.waitForText("Ports (1)")
	f.commitOperations(client.Operation{Type: client.OperationPortMove, Tenant: tenantName, Name: "server", Host: "host-a"})
	f.waitForText("Ports (2)")
	f.openPage("#/tenants")
	f.waitForText("globex")
	f.commitOperations(client.Operation{Type: client.OperationTenantCreate, Tenant: "initech"})
	f.waitForText("initech")
}

func TestRevokedTokenLeavesNothingForTheNextUser(t *testing.T) {
	f := startConsole(t)
	f.openPage(buildTraceAddress("443"))
	f.waitForText("Verdict")
	f.commitOperations(client.Operation{Type: client.OperationTokenDelete, Name: "auditor"})
	f.waitForElementCount("#sign-in", 1)
	require.Equal(t, "#/", f.evaluate("location.hash"))
	f.signIn(f.createToken(client.Token{Name: "portal", Role: client.RoleTenant, Tenant: "globex"}))
	f.waitForText("Rules (0)")
	f.openPage("#/trace")
	f.waitForElementCount("[name=destination_ip]", 1)
	require.NotRegexp(t, `acme|client|10\.0\.0\.9`, f.evaluate("[...document.querySelectorAll('input')].map((input) => input.value)"))
	f.commitOperations(client.Operation{Type: client.OperationTokenDelete, Name: "portal"})
	f.waitForElementCount("#sign-in", 1)
}

func TestOverviewCountsOmittedPendingChanges(t *testing.T) {
	f := startConsole(t)
	require.NoError(t, f.fabric.GetSwitch("host-b").Kill())
	for range 14 {
		putRule(t, f.fabric)
	}
	f.waitForText("4 later changes are pending too", "Hosts lists every host")
}

func TestTablesShowTheWholeState(t *testing.T) {
	f := startConsole(t)
	operations := []client.Operation{
		{Type: client.OperationNetworkCreate, Tenant: "globex", Network: &client.Network{Name: "net1", CIDR: "10.1.0.0/24"}},
		{Type: client.OperationNetworkCreate, Tenant: "globex", Network: &client.Network{Name: "net01", CIDR: "10.2.0.0/24"}},
		{Type: client.OperationPeeringCreate, Tenant: "globex", A: "globex/net1", B: tenantName + "/main"},
		{Type: client.OperationPortCreate, Tenant: "globex",
			Port: &client.Port{Name: "vm", Network: "net1", Host: "host-a", AdditionalIPs: []string{"10.1.0.77"}, Disabled: true}},
		{Type: client.OperationMigrationBegin, Tenant: "globex", Name: "vm", Host: "host-b"},
		{Type: client.OperationHostFence, Name: "host-c"},
	}
	for index, network := range []string{"net1", "net01", "net1"} {
		operations = append(operations, client.Operation{Type: client.OperationRulePut, Tenant: "globex", Rule: &client.Rule{
			Name: "rule-" + strings.Repeat("x", index), Network: network, Direction: client.DirectionIngress,
			Priority: 1 + index, Action: client.ActionAllow,
		}})
	}
	operations[len(operations)-1].RemoteNetworkName = tenantName + "/main"
	f.commitOperations(operations...)
	f.openPage("#/tenants/globex")
	f.waitForText("network "+tenantName+"/main", "10.1.0.77", "host-a → host-b")
	require.Regexp(t, `(?s)rule-x\tnet01.*rule-xx\tnet1.*rule-\tnet1`, f.getText())

	f.setInput("[aria-label='Filter Ports']", "disabled")
	f.setInput("[aria-label='Filter Rules']", "any")
	require.NotContains(t, f.getText(), "No row matches")
	f.commitOperations(client.Operation{Type: client.OperationPeeringDelete, Tenant: "globex", A: "globex/net1", B: tenantName + "/main"})
	f.waitForText("unreachable network")

	f.openPage("#/hosts/host-a")
	f.waitForText("10.1.0.77", "host-a → host-b")
	f.openPage("#/hosts")
	f.waitForElementCount(".host.error[title='host-c: fenced, current']", 1)
	f.waitForText("fenced, current")
}

func TestRestartedReplicaClaimsNothingAboutEarlierChanges(t *testing.T) {
	f := startConsole(t)
	require.NoError(t, f.fabric.GetSwitch("host-b").Kill())
	putRule(t, f.fabric)
	const getAgeSeconds = "Number([...document.querySelectorAll('td .badge')].at(-1)?.textContent.match(/^([\\d.]+) s$/)?.[1])"
	f.waitUntilTrue(getAgeSeconds + " >= 10")

	require.NoError(t, f.fabric.Replicas[0].Kill())
	f.waitForElementCount("main.outdated", 1)
	require.NoError(t, f.fabric.Replicas[0].Start())
	f.waitUntilTrue("!document.querySelector('main.outdated') && " + getAgeSeconds + " > 0")
	require.Equal(t, "true", f.evaluate(getAgeSeconds+" >= 10"))
	require.NotContains(t, f.getText(), "No change was enforced")
}
