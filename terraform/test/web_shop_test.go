package provider_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

func readManual(t *testing.T) string {
	page, err := os.ReadFile("../../docs/terraform.md")
	require.NoError(t, err)
	return string(page)
}

func readWebShop(t *testing.T) string {
	return regexp.MustCompile("(?s)```hcl\n(.*?)```").FindStringSubmatch(readManual(t))[1]
}

func countResources(policy client.Policy) []int {
	return []int{
		len(policy.Networks), len(policy.Ports), len(policy.Rules), len(policy.Peerings), len(policy.VirtualIPs), len(policy.Routes), len(policy.PublicIPs),
	}
}

var webShopCounts = []int{2, 3, 3, 1, 1, 1, 1}

func TestWebShopIsCreatedChangedImportedAndDestroyed(t *testing.T) {
	c := newCluster(t)
	original := c.newWorkspace(client.RoleTenant, "shop", readWebShop(t))
	require.Contains(t, original.apply(), `address = "203.0.113.`)
	require.Equal(t, webShopCounts, countResources(c.readPolicy()))

	require.Equal(t, []string{"port_create web-2", "virtual_ip_put shop"}, c.listTransactions(func() { original.apply("-var=web_count=3") }))
	require.Equal(t, []string{"web-0", "web-1", "web-2"}, c.readPolicy().VirtualIPs[0].Ports)
	original.apply()

	configuration := readWebShop(t)
	for address, id := range map[string]string{
		"network.front": "front", "network.data": "data", "peering.front_data": "front/shop/data", "rules.front": "front", "rules.data": "data",
		"port.web[0]": "web-0", "port.web[1]": "web-1", "port.database": "database", "virtual_ip.shop": "shop", "public_ip.shop": "shop",
		"route.office": "office",
	} {
		configuration += fmt.Sprintf("import {\nto = fabric_%s\nid = %q\n}\n", address, id)
	}
	imported := c.newWorkspace(client.RoleTenant, "shop", configuration)
	require.Contains(t, imported.apply(), "11 imported, 0 added, 0 changed, 0 destroyed")

	imported.run("destroy", "-auto-approve")
	require.Equal(t, make([]int, len(webShopCounts)), countResources(c.readPolicy()))
}

func TestDriftShowsAndIsUndone(t *testing.T) {
	c := newCluster(t)
	w := c.newWorkspace(client.RoleTenant, "shop", readWebShop(t))
	w.apply()
	c.commit(
		client.Operation{Type: client.OperationRulePut, Rule: &client.Rule{Name: "backdoor", Network: "data", Direction: "ingress", Priority: 9, Action: "allow"}},
		client.Operation{Type: client.OperationRuleDelete, Name: "no-smtp"},
		client.Operation{Type: client.OperationPortRegroup, Name: "database", Groups: []string{"stray"}},
		client.Operation{Type: client.OperationPortDelete, Name: "web-0"},
		client.Operation{Type: client.OperationPeeringDelete, A: "shop/front", B: "shop/data"},
		client.Operation{Type: client.OperationPublicIPDetach, Name: "shop"},
		client.Operation{Type: client.OperationPortUpdate, Name: "web-1", Limits: &client.PortLimits{PacketsPerSecond: 1000}},
	)
	output, exitCode := w.tryRun("plan", "-detailed-exitcode")
	require.Equal(t, 2, exitCode, output)
	for _, expected := range []string{`- "backdoor"`, `+ "no-smtp"`, `- "stray"`, "fabric_port.web[0] will be created", "2 to add, 6 to change, 0 to destroy"} {
		require.Contains(t, output, expected)
	}
	require.ElementsMatch(t, []string{
		"rule_delete backdoor", "rule_put no-smtp", "port_regroup database", "port_create web-0", "peering_create shop/front shop/data",
		"public_ip_attach shop", "virtual_ip_put shop", "route_put office",
	}, c.listTransactions(func() { w.apply() }))
}

// Deleting a network deletes its rules and peerings, and the rules of others keep its id.
func TestReplacedNetworkGetsItsRulesAndReferencesBack(t *testing.T) {
	c := newCluster(t)
	w := c.newWorkspace(client.RoleTenant, "shop", readWebShop(t))
	w.apply()
	w.write(strings.Replace(readWebShop(t), "10.1.0.0/24", "10.3.0.0/24", 1))
	w.apply()
	policy := c.readPolicy()
	require.Equal(t, webShopCounts, countResources(policy))
	require.Equal(t, "10.3.0.0/24", policy.Networks[1].CIDR)
	require.Equal(t, policy.Networks[1].ID, policy.Rules[2].RemoteNetwork)
	require.Equal(t, "shop", policy.PublicIPs[0].Target.VirtualIP)
}

func TestSuccessorWithTheSameNameIsLeftAlone(t *testing.T) {
	c := newCluster(t)
	w := c.newWorkspace(client.RoleTenant, "shop", networkBlock)
	w.apply()
	c.commit(client.Operation{Type: client.OperationNetworkDelete, Name: "main"},
		client.Operation{Type: client.OperationNetworkCreate, Network: &client.Network{Name: "main", CIDR: "10.9.0.0/24"}})
	require.Empty(t, c.listTransactions(func() {
		w.run("destroy", "-auto-approve", "-refresh=false")
		w.expectApplyError(`import it with the id "main"`)
	}))
}

func TestPeeringBetweenTenantsNeedsBothDeclarations(t *testing.T) {
	c := newCluster(t)
	formatSide := func(cidr, peer string) string {
		return strings.Replace(networkBlock, "10.0.0.0/24", cidr, 1) +
			fmt.Sprintf("resource \"fabric_peering\" \"p\" {\nnetwork_id = fabric_network.main.id\npeer = \"%s/main\"\n}\n", peer)
	}
	partner := c.newWorkspace(client.RoleTenant, "partner", strings.Replace(networkBlock, "10.0.0.0/24", "10.5.0.0/24", 1))
	partner.apply()
	shop := c.newWorkspace(client.RoleTenant, "shop", formatSide("10.4.0.0/24", "partner"))
	shop.apply()
	shop.write(formatSide("10.4.0.0/24", "partner") + formatRules(`peer = { `+allowFields+`, remote_network_id = fabric_peering.p.peer_network_id }`))
	shop.expectApplyError("remote_network_id is empty")

	partner.write(formatSide("10.5.0.0/24", "shop"))
	partner.apply()
	shop.apply()
	policy := c.readPolicy()
	require.Equal(t, policy.Peerings[0].BID, policy.Rules[0].RemoteNetwork)
	partner.run("destroy", "-auto-approve")
	shop.run("destroy", "-auto-approve")
}

func TestDataSourceReadsAResourceOfAnotherConfiguration(t *testing.T) {
	c := newCluster(t)
	c.commit(client.Operation{Type: client.OperationNetworkCreate, Network: &client.Network{Name: "main", CIDR: "10.9.0.0/24"}})
	const configuration = `data "fabric_network" "main" { name = "main" }
		resource "fabric_port" "p" {
			name = "p"
			network_id = data.fabric_network.main.id
		}
		data "fabric_port" "p" { name = fabric_port.p.name }
		output "ip" { value = data.fabric_port.p.ip }`
	w := c.newWorkspace(client.RoleTenant, "shop", configuration)
	require.Contains(t, w.apply(), `ip = "10.9.0.2"`)
	w.write(strings.Replace(configuration, `"main" }`, `"absent" }`, 1))
	w.expectApplyError(`has no network with the name "absent"`)
}
