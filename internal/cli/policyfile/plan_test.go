package policyfile

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

const peeredTenants = `
tenant: acme
networks: [{name: web, cidr: 10.0.0.0/24}, {name: db, cidr: 10.0.1.0/24}]
peerings: [{a: web, b: db}, {a: web, b: globex/web}]
rules:
  - {name: deny-web, network: db, direction: ingress, priority: 9, action: deny, remote_network: web}
  - {name: allow-globex, network: web, direction: ingress, priority: 1, action: allow, remote_network: globex/web}
---
tenant: globex
networks: [{name: web, cidr: 10.9.0.0/24}]
peerings: [{a: globex/web, b: acme/web}]
`

var (
	administrator          = Options{IsAdministrator: true}
	pruningAdministrator   = Options{IsAdministrator: true, Prune: true}
	expectedVersionPattern = regexp.MustCompile(`expected_version: \d+\n`)
)

func (c *controller) getNetworkID(tenant, name string) uint64 {
	network, _ := c.GetNetwork(c.t.Context(), tenant, name)
	return network.ID
}

func (c *controller) listWarnings(text string, options Options) []string {
	plan, err := c.buildPlan(text, options)
	require.NoError(c.t, err)
	return plan.Warnings
}

func TestRenamedExportNamesItsOwnNetworks(t *testing.T) {
	c := newController(t)
	c.requireApplied(strings.Replace(samplePolicy, "remote_cidr: 10.0.0.0/24", "remote_network: acme/web", 1), administrator)
	renamed := strings.ReplaceAll(c.exportYAML("acme"), "acme", "staging")
	require.Contains(t, renamed, "remote_network: web\n")

	withID := strings.Replace(renamed, "remote_network: web", fmt.Sprint("remote_network: ", c.getNetworkID("acme", "web")), 1)
	_, err := c.applyText(withID, administrator)
	require.ErrorContains(t, err, `is not a network of tenant "staging" or a peer`)

	c.requireApplied(renamed, administrator)
	require.Equal(t, c.getNetworkID("staging", "web"), c.readPolicy("staging").Rules[0].RemoteNetwork)
}

func TestRemoteNetworkIDsRemainValid(t *testing.T) {
	c := newController(t)
	c.requireApplied(regexp.MustCompile(`(?m)^(peerings:|rules:|  -).*$`).ReplaceAllString(peeredTenants, ""), administrator)
	c.requireApplied(strings.NewReplacer(
		"remote_network: web", fmt.Sprint("remote_network: ", c.getNetworkID("acme", "web")),
		"remote_network: globex/web", fmt.Sprint("remote_network: ", c.getNetworkID("globex", "web")),
	).Replace(peeredTenants), administrator)
	require.Empty(t, c.requireApplied(peeredTenants, administrator))

	const numericName = "networks: [{name: %d, cidr: 10.0.7.0/24}]\n"
	const numericReference = "rules: [{name: x, network: db, direction: egress, priority: 1, action: deny, remote_network: %d}]"
	c.requireApplied(fmt.Sprintf(numericName, c.getNetworkID("acme", "web")), administrator)
	_, err := c.applyText(fmt.Sprintf(numericReference, c.getNetworkID("acme", "web")), administrator)
	require.ErrorContains(t, err, "is both an id and the name of a network")
}

func TestRuleOfUnreachableNetworkIsKeptButNotCopied(t *testing.T) {
	c := newController(t)
	c.requireApplied(peeredTenants, administrator)
	require.NoError(t, c.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "globex"}))
	exported := c.exportYAML("acme")
	require.Empty(t, c.requireApplied(exported, pruningAdministrator))

	empty := newController(t)
	require.Contains(t, empty.listWarnings(exported, administrator)[0], `rule "allow-globex" is not created`)
	empty.requireApplied(exported, administrator)
	require.Len(t, empty.readPolicy("acme").Rules, 1)
}

func TestExportOfDeletedTenantNeedsForce(t *testing.T) {
	c := newController(t)
	c.requireApplied(samplePolicy, administrator)
	exported := c.exportYAML("acme")
	require.NoError(t, c.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "acme"}))
	_, err := c.applyText(exported, administrator)
	require.ErrorContains(t, err, "use --force")
}

func TestPeeringOfTwoFilesIsPrunedOnce(t *testing.T) {
	c := newController(t)
	c.requireApplied(peeredTenants, administrator)
	const globexWithoutPeering = "---\n{tenant: globex, peerings: []}"
	_, err := c.applyText(c.exportYAML("acme")+globexWithoutPeering, pruningAdministrator)
	require.ErrorContains(t, err, `tenant "globex" does not list this peering`)
	_, err = c.applyText(c.exportYAML("acme")+"---\n{tenant: globex, networks: []}", pruningAdministrator)
	require.ErrorContains(t, err, `network "globex/web" is not listed`)

	changes := c.requireApplied("peerings: [{a: web, b: db}]\n"+globexWithoutPeering, pruningAdministrator)
	require.Equal(t, []string{"delete peering acme/web globex/web"}, changes)
}

func TestConcurrentPrunesDoNotMerge(t *testing.T) {
	c := newController(t)
	c.requireApplied("networks: [{name: web, cidr: 10.0.0.0/24}]", Options{})
	const rules = "rules: [{name: %s, network: web, direction: ingress, priority: 1, action: allow}]"
	plan, err := c.buildPlan(fmt.Sprintf(rules, "first"), Options{Prune: true, Force: true})
	require.NoError(t, err)
	c.requireApplied(fmt.Sprintf(rules, "second"), Options{Prune: true})

	err = c.commit(plan.Operations...)
	require.True(t, plan.IsOutdated(err))
	require.ErrorContains(t, plan.LocateError(err), "modified concurrently")
}

func TestHostBindsOnlyUnboundPorts(t *testing.T) {
	c := newController(t)
	c.requireApplied(samplePolicy, administrator)
	require.NoError(t, c.commit(
		client.Operation{Type: client.OperationPortMove, Tenant: "acme", Name: "web-1", Host: "host-0001"},
		client.Operation{Type: client.OperationPortUnbind, Tenant: "acme", Name: "db-1"},
	))
	require.Equal(t, []string{"update port db-1"}, c.requireApplied(samplePolicy, administrator))
	require.Contains(t, c.listWarnings(samplePolicy, administrator)[0],
		`policy.yaml:10: ports[0].host: port "web-1" stays on host "host-0001"`)
	require.Equal(t, []string{"update port web-1"}, c.requireApplied(samplePolicy, Options{MovePorts: true}))
}

func TestOnlyAnAdministratorsStatedLimitsChange(t *testing.T) {
	c := newController(t)
	withField := func(field string) string { return strings.Replace(samplePolicy, "disabled: false", field, 1) }
	c.requireApplied(withField("limits: {bits_per_second: 1000000, concurrent_connections: 5}"), administrator)
	require.Contains(t, c.exportYAML("acme"), "limits: {bits_per_second: 1000000, concurrent_connections: 5}\n")

	require.Empty(t, c.requireApplied(samplePolicy, pruningAdministrator))
	require.Empty(t, c.listWarnings(c.exportYAML("acme"), Options{}))
	require.Len(t, c.listWarnings(withField("limits: {}"), Options{}), 1)
	c.requireApplied(withField("limits: {}\n    disabled: true"), Options{})
	require.Equal(t, &client.PortLimits{BitsPerSecond: 1_000_000, ConcurrentConnections: 5}, c.readPolicy("acme").Ports[0].Limits)

	c.requireApplied(withField("limits: {}"), administrator)
	require.Nil(t, c.readPolicy("acme").Ports[0].Limits)
}

func TestGroupsWithoutMembersAreReported(t *testing.T) {
	c := newController(t)
	c.requireApplied(samplePolicy, Options{})
	const rule = "rules: [{name: x, network: db, direction: ingress, priority: 1, action: deny, remote_group: frontend%s}]\n"
	expected := `policy.yaml:1: rules[0].remote_group: group "frontend" has no members in network "db", so rule "x" matches no packet`
	require.Equal(t, []string{expected}, c.listWarnings(fmt.Sprintf(rule, ""), Options{}))

	withNetwork := fmt.Sprintf(rule, ", remote_network: web")
	require.Empty(t, c.listWarnings(withNetwork+"ports: []", Options{}))
	require.Len(t, c.listWarnings(withNetwork+"ports: []", Options{Prune: true}), 1)
	require.Len(t, c.listWarnings(withNetwork+"ports: [{name: web-1, network: web}]", Options{}), 1)
}

func TestAddressesMoveBetweenPorts(t *testing.T) {
	c := newController(t)
	const ports = `{networks: [{name: n, cidr: 10.0.0.0/24}], ports: [{name: a, network: n, %s}, {name: b, network: n, %s}]}`
	first, second := `ip: 10.0.0.2, mac: "02:00:00:00:00:01"`, `ip: 10.0.0.3, mac: "02:00:00:00:00:02", additional_ips: [10.0.0.9]`
	c.requireApplied(fmt.Sprintf(ports, first, second), Options{})
	require.Len(t, c.requireApplied(fmt.Sprintf(ports, second, first), Options{}), 2)
}

func TestCopyOfUnreachableRuleCountsAsOmitted(t *testing.T) {
	source, target := newController(t), newController(t)
	source.requireApplied(peeredTenants, administrator)
	target.requireApplied("tenant: other\nnetworks: [{name: a, cidr: 10.0.0.0/24}, {name: b, cidr: 10.0.1.0/24}]", administrator)
	target.requireApplied(peeredTenants, administrator)
	require.NoError(t, source.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "globex"}))
	exported := expectedVersionPattern.ReplaceAllString(source.exportYAML("acme"), "")
	require.Contains(t, target.listWarnings(exported, administrator)[0], `rule "allow-globex" is not changed`)
	target.requireApplied(exported, pruningAdministrator)
	require.Len(t, target.readPolicy("acme").Rules, 1)
	require.Empty(t, target.requireApplied(exported, pruningAdministrator))
}

func TestExportsUndoAnAcceptedPeering(t *testing.T) {
	c := newController(t)
	c.requireApplied(peeredTenants, administrator)
	for _, operationType := range []string{client.OperationPeeringDelete, client.OperationPeeringRequest} {
		require.NoError(t, c.commit(client.Operation{Type: operationType, Tenant: "acme", A: "acme/web", B: "globex/web"}))
	}
	exportTenants := func() string {
		return expectedVersionPattern.ReplaceAllString(c.exportYAML("acme")+"---\n"+c.exportYAML("globex"), "")
	}
	expected := exportTenants()
	require.NoError(t, c.commit(client.Operation{Type: client.OperationPeeringAccept, Tenant: "globex", A: "globex/web", B: "acme/web"}))
	c.requireApplied(expected, pruningAdministrator)
	require.Equal(t, expected, exportTenants())

	for _, operationType := range []string{client.OperationPeeringDelete, client.OperationPeeringRequest} {
		require.NoError(t, c.commit(client.Operation{Type: operationType, Tenant: "globex", A: "globex/web", B: "acme/web"}))
	}
	c.requireApplied(expected, pruningAdministrator)
	require.Equal(t, expected, exportTenants(), "the listed request replaces the reversed one")
}

func TestEveryJSONSpellingIsAccepted(t *testing.T) {
	c := newController(t)
	c.requireApplied("{\n\t\"networks\"\n\t:\n\t"+`[{"n\u0061me": "\ud83d\ude00", "cidr": "10.0.0.0\/24"}]}`, Options{})
	require.Equal(t, "\U0001F600", c.readPolicy("acme").Networks[0].Name)
}

var randomTenants = []string{"acme", "globex", "7"}

// drawOperation returns an operation that the state may reject. It never leaves a rule with an unreachable network.
func drawOperation(t *rapid.T) client.Operation {
	tenants, names := rapid.SampledFrom(randomTenants), rapid.SampledFrom([]string{"web", "4", "!\U0001F600", "null"})
	name, network := names.Draw(t, "name"), names.Draw(t, "network")
	tenant, peer := tenants.Draw(t, "tenant"), tenants.Draw(t, "peer")+"/"+name
	number := rapid.IntRange(2, 250).Draw(t, "number")
	rule := client.Rule{Name: name, Network: network, Direction: "ingress", Action: "allow", Priority: number}
	operation := rapid.SampledFrom([]client.Operation{
		{Type: client.OperationPortCreate,
			Port: &client.Port{Name: name + network, Network: network, Host: "host-0000", Groups: []string{name}}},
		{Type: client.OperationPortUpdate, Name: name, Limits: &client.PortLimits{PacketsPerSecond: uint64(number)}, Disabled: new(true)},
		{Type: client.OperationPortDelete, Name: name},
		{Type: client.OperationPeeringCreate, A: tenant + "/" + network, B: peer},
		{Type: client.OperationPeeringRequest, A: tenant + "/" + network, B: peer},
		{Type: client.OperationRulePut, Rule: &rule, RemoteNetworkName: peer},
	}).Draw(t, "operation")
	operation.Tenant = tenant
	return operation
}

func newRandomController(t *testing.T, random *rapid.T, hasRequests bool) *controller {
	c := newController(t)
	for _, tenant := range rapid.Permutation(randomTenants).Draw(random, "creation order") {
		const networks = `{tenant: %q, networks: [{name: web, cidr: 10.%[2]d.0.0/24}, {name: "4", cidr: 10.%[2]d.1.0/24}]}`
		c.requireApplied(fmt.Sprintf(networks, tenant, slices.Index(randomTenants, tenant)), administrator)
	}
	for range 150 {
		if operation := drawOperation(random); hasRequests || operation.Type != client.OperationPeeringRequest {
			_ = c.commit(operation)
		}
	}
	return c
}

func TestExportsReproduceTheirCluster(t *testing.T) {
	exportAll := func(c *controller) (text string) {
		for _, tenant := range randomTenants {
			text += "---\n" + expectedVersionPattern.ReplaceAllString(c.exportYAML(tenant), "")
		}
		return text
	}
	testutil.CheckProperty(t, func(random *rapid.T) {
		hasRequests := rapid.Bool().Draw(random, "has requests")
		original := newRandomController(t, random, hasRequests)
		var exportedJSON strings.Builder
		for _, tenant := range rapid.Permutation(randomTenants).Draw(random, "file order") {
			require.NoError(random, json.NewEncoder(&exportedJSON).Encode(Export(original.readPolicy(tenant))))
		}
		require.Empty(random, original.requireApplied(exportedJSON.String(), pruningAdministrator))

		empty := newController(t)
		empty.requireApplied(exportedJSON.String(), administrator)
		require.Equal(random, exportAll(original), exportAll(empty))

		if hasRequests { // A listed request does not end an active peering.
			return
		}
		other := newRandomController(t, random, true)
		other.requireApplied(exportAll(original), pruningAdministrator)
		require.Equal(random, exportAll(original), exportAll(other))
	})
}

func TestPruneRestoresARequestBetweenTwoNetworksOfOneTenant(t *testing.T) {
	const networks = "tenant: acme\nnetworks: [{name: a, cidr: 10.1.0.0/24}, {name: b, cidr: 10.2.0.0/24}]\n"
	for _, options := range []Options{{Prune: true}, pruningAdministrator} {
		for _, operationTypes := range [][]string{{client.OperationPeeringAccept}, {client.OperationPeeringDelete, client.OperationPeeringRequest}} {
			c := newController(t)
			c.requireApplied(networks+"peerings: [{a: b, b: a, state: requested}]", options)
			exportTenant := func() string { return expectedVersionPattern.ReplaceAllString(c.exportYAML("acme"), "") }
			expected := exportTenant()
			for _, operationType := range operationTypes {
				require.NoError(t, c.commit(client.Operation{Type: operationType, Tenant: "acme", A: "acme/a", B: "acme/b"}))
			}
			c.requireApplied(expected, options)
			require.Equal(t, expected, exportTenant(), "after %q", operationTypes)
		}
	}
}
