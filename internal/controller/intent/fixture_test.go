package intent

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/wire/flowtable"
)

var testTime = time.Date(2027, time.January, 8, 0, 0, 0, 0, time.UTC)

// A fixture applies transactions, written as YAML flow mappings, as one actor.
type fixture struct {
	*State
	t     *testing.T
	actor Actor
}

// newFixture returns hosts h1 to h4 with ids 1 to 4, and the tenants acme, globex and initech.
func newFixture(t *testing.T) *fixture { return newFixtureAtLevel(t, MaxFeatureLevel) }

func newFixtureAtLevel(t *testing.T, featureLevel int) *fixture {
	f := &fixture{NewStateAtLevel(featureLevel), t, SystemActor}
	f.commit(
		`type: host_create, name: h1, tunnel_address: 192.0.2.1`,
		`type: host_create, name: h2, tunnel_address: 192.0.2.2`,
		`type: host_create, name: h3, tunnel_address: 192.0.2.3`,
		`type: host_create, name: h4, tunnel_address: 192.0.2.4`,
		`type: tenant_create, tenant: acme, networks: [{name: web, cidr: 10.0.0.0/24}, {name: db, cidr: 10.0.1.0/29}]`,
		`type: tenant_create, tenant: globex, networks: [{name: web, cidr: 10.1.0.0/24}]`,
		`type: tenant_create, tenant: initech, networks: [{name: web, cidr: 10.0.0.0/16}]`,
		`type: port_create, tenant: acme, port: {name: p1, network: web, host: h1, mac: "02:00:00:00:00:01", groups: [app]}`,
	)
	return f
}

// newCommand passes the command through its encoding, as the log does. It omits the checks before the proposal.
func (f *fixture) newCommand(key string, operations ...string) *Command {
	f.t.Helper()
	command := &Command{Actor: f.actor, Time: testTime, IdempotencyKey: key}
	var mappings []any
	require.NoError(f.t, yaml.Unmarshal([]byte("[{"+strings.Join(operations, "}, {")+"}]"), &mappings))
	text, err := json.Marshal(mappings)
	require.NoError(f.t, err)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	require.NoError(f.t, decoder.Decode(&command.Operations))
	return f.logCommand(command)
}

func (f *fixture) logCommand(command *Command) *Command {
	data, err := command.encodeFormat(command.getFormatVersion(max(f.FeatureLevel(), MinFeatureLevel)))
	require.NoError(f.t, err)
	command, err = DecodeCommand(data)
	require.NoError(f.t, err)
	return command
}

func (f *fixture) commit(operations ...string) Result {
	f.t.Helper()
	result, err := f.Apply(f.newCommand("", operations...))
	require.NoError(f.t, err)
	return result
}

func (f *fixture) expectRejection(code ErrorCode, operations ...string) Error {
	f.t.Helper()
	command := f.newCommand("", operations...)
	if refusal := checkProposal(f.actor, command.Operations, f.FeatureLevel()); refusal != nil && f.HasLevel(Level4) {
		return requireCode(f.t, code, refusal)
	}
	_, err := f.Apply(command)
	return requireCode(f.t, code, err)
}

func requireCode(t *testing.T, expected ErrorCode, err error) Error {
	t.Helper()
	var rejection *Error
	require.ErrorAs(t, err, &rejection)
	require.Equal(t, expected, rejection.Code, rejection.Message)
	return *rejection
}

// createActor creates a token whose secret is its name, and returns a fixture that uses it.
func (f *fixture) createActor(name, fields string) *fixture {
	f.t.Helper()
	f.commit(`type: token_create, token: {name: ` + name + `, secret_hash: "` + apitypes.HashTokenSecret(name) + `", ` + fields + `}`)
	actor, err := f.Authenticate(name, testTime)
	require.NoError(f.t, err)
	return &fixture{f.State, f.t, actor}
}

func (f *fixture) createTenantActor(tenant string) *fixture {
	return f.createActor(tenant+"-token", "role: tenant, tenant: "+tenant)
}

func (f *fixture) readPort(name string) apitypes.Port {
	f.t.Helper()
	port, err := f.GetPort(f.actor, "acme", name)
	require.NoError(f.t, err)
	return port
}

func (f *fixture) findPortRecord(name string) *Port {
	return f.tenantsByName.Find("acme").ports.Find(name)
}

func (f *fixture) readNetworkID(tenant, name string) uint64 {
	f.t.Helper()
	network, err := f.GetNetwork(f.actor, tenant, name)
	require.NoError(f.t, err)
	return network.ID
}

func (f *fixture) readPeerings(tenant string) []apitypes.Peering {
	f.t.Helper()
	peerings, _, err := listResources[apitypes.Peering](f, tenant, Page{})
	require.NoError(f.t, err)
	return peerings
}

func (f *fixture) readRequirements(version uint64) []Requirement {
	f.t.Helper()
	requirements, err := f.listVersionRequirements(SystemActor, version)
	require.NoError(f.t, err)
	return requirements
}

func encodeSnapshot(t require.TestingT, snapshot *Snapshot) []byte {
	var buffer bytes.Buffer
	require.NoError(t, snapshot.Encode(&buffer))
	return buffer.Bytes()
}

func reloadState(t require.TestingT, state *State) *State {
	reloaded, err := DecodeSnapshot(bytes.NewReader(encodeSnapshot(t, state.Snapshot())))
	require.NoError(t, err)
	return reloaded
}

func getView[Item apitypes.Resource]() *ResourceView {
	return ResourceViews[slices.IndexFunc(ResourceViews, func(view *ResourceView) bool { return view.ItemType == reflect.TypeFor[Item]() })]
}

func listResources[Item apitypes.Resource](f *fixture, tenant string, page Page) (items []Item, next string, err error) {
	value, err := getView[Item]().ListPage(f.State, f.actor, tenant, page)
	result, _ := value.(apitypes.Page[Item])
	return result.Items, result.Next, err
}

func (f *fixture) getRule(name string) (apitypes.Rule, error) {
	value, err := getView[apitypes.Rule]().Get(f.State, f.actor, "acme", name)
	rule, _ := value.(apitypes.Rule)
	return rule, err
}

func (c *NetworkChange) listEntryIDs(kind flowtable.Kind) []uint64 {
	return collection.MapSlice(c.selectEntries(kind), func(key flowtable.Key) uint64 { return key.ID })
}
