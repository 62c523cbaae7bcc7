package policyfile

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

//go:embed testdata/acme.yaml
var samplePolicy string

// A controller applies plans to a real state machine.
type controller struct {
	clusterID string // Empty, as for release 0.3.0, unless a test sets it.
	t         *testing.T
	state     *intent.State
}

func newController(t *testing.T) *controller {
	c := &controller{t: t, state: intent.NewState()}
	require.NoError(t, c.commit(
		client.Operation{Type: client.OperationHostCreate, Name: "host-0000", TunnelAddress: "192.0.2.1"},
		client.Operation{Type: client.OperationHostCreate, Name: "host-0001", TunnelAddress: "192.0.2.2"},
	))
	return c
}

func (c *controller) commit(operations ...client.Operation) error {
	_, err := c.state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
	if rejection, ok := errors.AsType[*intent.Error](err); ok {
		return &client.Problem{Detail: rejection.Message, Field: rejection.Field, OperationIndex: &rejection.OperationIndex}
	}
	return nil
}

// readPolicy returns the zero value for a tenant that does not exist, which is the only possible error.
func (c *controller) readPolicy(tenant string) (policy client.Policy) {
	policy, _ = c.state.GetPolicy(intent.SystemActor, tenant)
	if policy.Tenant.ID != 0 {
		policy.ClusterID = c.clusterID
	}
	return policy
}

func (c *controller) GetIdentity(context.Context) (client.Identity, error) {
	return client.Identity{ClusterID: c.clusterID}, nil
}

func (c *controller) GetEnforcement(_ context.Context, version uint64, _ client.EnforcementOptions) (client.Enforcement, error) {
	if c.state.CheckVersionCommitted(version) != nil {
		return client.Enforcement{}, &client.Problem{Status: http.StatusGone}
	}
	return client.Enforcement{}, nil
}

func (c *controller) GetPolicy(_ context.Context, tenant string) (client.Policy, error) {
	return c.readPolicy(tenant), nil
}

func (c *controller) GetNetwork(_ context.Context, tenant, name string) (client.Network, error) {
	network, _ := c.state.GetNetwork(intent.SystemActor, tenant, name)
	return network, nil
}

func (c *controller) ListHistory(_ context.Context, options client.HistoryOptions) ([]client.HistoryEntry, error) {
	scan, err := c.state.NewHistoryScan(intent.SystemActor, intent.HistoryQuery{Before: options.Before, Limit: options.Limit})
	if err != nil {
		return nil, err
	}
	entries, _, err := scan.ListEntries(nil)
	return entries, err
}

func (c *controller) buildPlan(text string, options Options) (*Plan, error) {
	set := Set{GetDefaultTenant: func() (string, error) { return "acme", nil }}
	if err := set.AddFile("policy.yaml", strings.NewReader(text)); err != nil {
		return nil, err
	}
	return set.BuildPlan(c.t.Context(), c, options)
}

// applyText returns the changes as "action kind name".
func (c *controller) applyText(text string, options Options) (changes []string, err error) {
	plan, err := c.buildPlan(text, options)
	if err != nil || len(plan.Operations) == 0 {
		return nil, err
	}
	for _, change := range plan.Changes {
		changes = append(changes, fmt.Sprint(change.Action, " ", change.Kind, " ", change.Name))
	}
	return changes, plan.LocateError(c.commit(plan.Operations...))
}

// requireApplied also checks that applying text a second time changes nothing.
func (c *controller) requireApplied(text string, options Options) []string {
	c.t.Helper()
	changes, err := c.applyText(text, options)
	require.NoError(c.t, err)
	repeatedChanges, err := c.applyText(text, options)
	require.NoError(c.t, err)
	require.Empty(c.t, repeatedChanges)
	return changes
}

func (c *controller) exportYAML(tenant string) string {
	var buffer bytes.Buffer
	require.NoError(c.t, Export(c.readPolicy(tenant)).WriteYAML(&buffer))
	return buffer.String()
}

func TestSpellingsApplyLikeCleanFile(t *testing.T) {
	expected := newController(t)
	expected.requireApplied(samplePolicy, Options{})
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(samplePolicy)
	require.NoError(t, err)
	exportedJSON, err := json.MarshalIndent(Export(expected.readPolicy("acme")), "", "\t")
	require.NoError(t, err)
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(samplePolicy) }

	for name, text := range map[string]string{
		"CRLF and BOM": "\ufeff" + replace("\n", "\r\n"),
		"UTF-16":       utf16,
		"YAML 1.2":     "%YAML 1.2\r\n---\n" + replace("rules:", "...\n%YAML  1.2 # comment\n---\nrules:"),
		"upper case": replace("tcp", "TCP", "ingress", "Ingress", "action: allow", "action: ALLOW", `"02:00:00:00:00:0a"`,
			"02-00-00-00-00-0A"),
		"quoted values": replace("5432", `"05432"`, "false", `"False"`),
		"several documents": "---\n# comment\n---\n" + replace("ports:", "---\n\ufefftenant: acme\nports:", "rules:",
			"---\nrules:") + "---\n",
		"standard tags":       replace("name: web-1", "name: !!str web-1 # Note! ", "1000", "!!int 1000"),
		"unqualified peering": replace("acme/", ""),
		"decimal point":       replace("1000", "1000.0"),
		"merge key":           replace("    protocol: tcp", "    <<: {protocol: tcp, priority: 1}"),
		"explicit defaults": replace("    protocol: tcp",
			"    protocol: tcp\n    remote_group: null\n    address_family: IPv4\n    id: 99"),
		"exported YAML": expected.exportYAML("acme"),
		"JSON stream":   `{"tenant": "acme"}` + "\r\n" + strings.ReplaceAll(string(exportedJSON), "/", `\/`),
	} {
		t.Run(name, func(t *testing.T) {
			actual := newController(t)
			actual.requireApplied(text, Options{Force: true})
			require.Equal(t, expected.readPolicy("acme"), actual.readPolicy("acme"))
		})
	}
}

func TestErrorsNameFileLineAndField(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"remote_cidr", "remote_cdir", "policy.yaml:24: rules[0].remote_cdir: unknown field"},
		{"remote_cidr: 10.0.0.0/24", "remote_cidr:", "policy.yaml:24: rules[0].remote_cidr: the value is empty"},
		{"priority: 1000", "priority: high", `policy.yaml:22: rules[0].priority: invalid value "high"`},
		{"priority: 1000", "priority: 40000", "policy.yaml:22: rules[0].priority: invalid rule.priority 40000"},
		{"priority: 1000", "priority: 1\n    priority: 2", "policy.yaml:22: rules[0].priority: the field is repeated in line 23"},
		{"    action: allow\n", "", "policy.yaml:19: rules[0].action: the field is required"},
		{"[frontend]", "frontend", "policy.yaml:12: ports[0].groups: expected a list"},
		{"false", "maybe", "policy.yaml:17: ports[1].disabled: invalid value"},
		{"ip: 10.0.1.5", "ip: 10.0.2.5", "policy.yaml:16: ports[1].ip: invalid port.ip"},
		{"name: db-1", "name: web-1", `policy.yaml:13: ports[1]: "web-1" is already defined at policy.yaml:8`},
		{"    cidr: 10.0.1", "\tcidr: 10.0.1", "policy.yaml:3: found a tab character"},
		{"tenant: acme", "format_version: 2", "policy.yaml:1: format_version: unsupported value 2"},
		{"acme/", "other/", "policy.yaml:29: peerings[0].a: expected a or b to have the form acme/NETWORK"},
		{"peerings:", "  - {name: x, network: db, direction: ingress, priority: 1000, action: deny}\npeerings:",
			`policy.yaml:28: rules[1].priority: rule "x" conflicts with rule "allow-postgres"`},
		{"remote_cidr: ", "remote_cidr: ! ", `policy.yaml:24: unsupported YAML tag "!"`},
		{"remote_cidr: ", "remote_cidr: &anchor !\n      ", `policy.yaml:24: unsupported YAML tag "!"`},
		{"remote_cidr: ", "remote_cidr: !", `policy.yaml:24: unsupported YAML tag "!10.0.0.0/24"`},
		{"remote_cidr: ", "remote_cidr: !!null ", `policy.yaml:24: unsupported YAML tag "!!null"`},
		{"remote_cidr: ", "! remote_cidr: ", `policy.yaml:24: unsupported YAML tag "!"`},
		{"[frontend]", "[!Ref Group]", `policy.yaml:12: unsupported YAML tag "!Ref"`},
		{"[frontend]", "!Not [frontend]", `policy.yaml:12: unsupported YAML tag "!Not"`},
		{"[frontend]", "", "policy.yaml:12: ports[0].groups: expected a list"},
		{"remote_cidr: 10.0.0.0/24", "remote_network: 0", "policy.yaml:24: rules[0].remote_network: invalid id 0"},
		{"remote_cidr: 10.0.0.0/24", "remote_network: absent", "policy.yaml:24: rules[0].remote_network: "},
		{"disabled: false", "limits: {bits_per_second: 10M}", `policy.yaml:17: ports[1].limits.bits_per_second: invalid value "10M"`},
		{samplePolicy, "{\n\"rules\": [\n{\"nme\": 1}]}", "policy.yaml:3: rules[0].nme: unknown field"},
		{"tenant: ", "tenant:\u00a0", "policy.yaml:2: mapping values are not allowed"},
		{"  - name: db\n", "\t- name: db\n", `policy.yaml:3: found character that cannot start any token: "\t- name: db"`},
		{samplePolicy, "# only a comment\n", "policy.yaml: the file has no document"},
		{samplePolicy, "- 1\n", "policy.yaml:1: document: expected a mapping"},
	} {
		_, err := newController(t).applyText(strings.ReplaceAll(samplePolicy, test.original, test.replacement), Options{})
		require.ErrorContains(t, err, test.expected)
	}
}

func TestUpdateKeepsUnstatedHostAndAddresses(t *testing.T) {
	c := newController(t)
	c.requireApplied(samplePolicy, Options{})
	expected := c.readPolicy("acme").Ports
	changes := c.requireApplied(`
networks: [{name: web, mtu: 1400}]
ports:
  - {name: db-1, network: db, additional_ips: [10.0.1.9], groups: [sql], disabled: true}
  - {name: web-1, network: web, host: host-0001}`, Options{MovePorts: true})
	require.Equal(t, []string{"update network web", "update port db-1", "update port web-1"}, changes)
	expected[0].AdditionalIPs, expected[0].Groups, expected[0].Disabled = []string{"10.0.1.9"}, []string{"sql"}, true
	expected[1].Host, expected[1].Groups = "host-0001", []string{}
	expected[0].Version, expected[1].Version = c.state.Version(), c.state.Version()
	require.Equal(t, expected, c.readPolicy("acme").Ports)
}

func TestAllocationAvoidsAddressesOfLaterPorts(t *testing.T) {
	c := newController(t)
	c.requireApplied(`{networks: [{name: n, cidr: 10.0.0.0/24}], ports: [{name: a, network: n}, {name: b, network: n, ip: 10.0.0.2}]}`,
		Options{})
	require.Equal(t, "10.0.0.3", c.readPolicy("acme").Ports[0].IP)
}

func TestPruneDeletesOnlyFromDeclaredLists(t *testing.T) {
	c := newController(t)
	c.requireApplied(samplePolicy, Options{})
	require.Empty(t, c.requireApplied("rules: []", Options{}))
	require.Equal(t, []string{"delete rule allow-postgres"}, c.requireApplied("rules: []\nports: null", Options{Prune: true}))

	_, err := c.applyText("networks: []\nports: [{name: web-1, network: web}]", Options{Prune: true})
	require.ErrorContains(t, err, `policy.yaml:2: ports[0].network: network "web" is not listed`)
	require.Len(t, c.requireApplied("{networks: [], ports: [], peerings: []}", Options{Prune: true}), 5)
	require.Empty(t, c.readPolicy("acme").Networks)
}

func TestConcurrentEditsAreDetected(t *testing.T) {
	c := newController(t)
	c.requireApplied(samplePolicy, Options{})
	exported := c.exportYAML("acme")
	firstEdit := strings.Replace(exported, "priority: 1000", "priority: 1", 1)
	secondEdit := strings.Replace(exported, "frontend", "backend", 1)
	c.requireApplied(firstEdit, Options{})
	_, err := c.applyText(secondEdit, Options{})
	require.ErrorContains(t, err, `policy.yaml:3: expected_version: tenant "acme" has version 3, but expected_version is 2`)

	stalePlan, err := c.buildPlan(samplePolicy, Options{})
	require.NoError(t, err)
	c.requireApplied(secondEdit, Options{Force: true})
	require.ErrorContains(t, stalePlan.LocateError(c.commit(stalePlan.Operations...)), "policy.yaml:19: rules[0]: modified concurrently")
}

func TestPeeringAcrossTenantsNeedsBothFiles(t *testing.T) {
	c := newController(t)
	c.requireApplied(samplePolicy+"---\n{tenant: globex, networks: [{name: web, cidr: 10.9.0.0/24}]}", Options{})
	const peerings = "\npeerings: [{a: globex/web, b: acme/web}]"
	c.requireApplied("tenant: globex"+peerings, Options{})

	require.Empty(t, c.requireApplied(c.exportYAML("acme"), Options{Prune: true}), "an export must neither accept nor decline")
	require.Empty(t, c.requireApplied(c.exportYAML("globex"), Options{IsAdministrator: true}))
	require.Equal(t, client.PeeringRequested, c.readPolicy("globex").Peerings[0].State)
	c.requireApplied("tenant: acme"+peerings, Options{})
	require.Equal(t, client.PeeringActive, c.readPolicy("globex").Peerings[0].State)
}

func FuzzApplyFile(f *testing.F) {
	f.Add(samplePolicy)
	f.Add(`{"networks": [{"name": "null", "cidr": "10.0.0.0\/24"}], "ports": [{"name": "007", "network": "null", "groups": ["a,b", "~"]}]}`)
	f.Add(peeredTenants)
	f.Fuzz(func(t *testing.T, text string) {
		c := newController(t)
		if _, err := c.applyText(text, Options{}); err == nil && c.readPolicy("acme").Tenant.ID != 0 {
			require.Empty(t, c.requireApplied(text, Options{}))
			require.Empty(t, c.requireApplied(c.exportYAML("acme"), Options{Prune: true}))
		}
	})
}
