package intent

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
)

// search calls betweenSteps, unless it is nil, before each step but the first.
func (f *fixture) search(query string, limit int, betweenSteps func()) (found []string) {
	search, err := f.NewSearch(f.actor, query, "", limit)
	require.NoError(f.t, err)
	shards := search.SplitIntoShards(3)
	for _, shard := range shards {
		for f.ContinueSearch(shard) {
			if betweenSteps != nil {
				betweenSteps()
			}
		}
	}
	results := MergeSearchResults(shards)
	for _, item := range results.Items {
		found = append(found, fmt.Sprintf("%s %s/%s by %s", item.Kind, item.Tenant, item.Name, item.Match))
	}
	if results.Truncated {
		found = append(found, "truncated")
	}
	return found
}

func TestSearchFindsEachAttribute(t *testing.T) {
	f, acme := newSuspensionFixture(t)
	f.commit(`type: port_update, tenant: acme, name: p2, additional_ips: [10.0.1.5], labels: {Owner: "Émile Zola", tier: p1-backup}`,
		`type: virtual_ip_put, tenant: acme, virtual_ip: {name: shared, network: web, ip: 10.0.0.9, ports: []}`,
		`type: port_create, tenant: initech, port: {name: P1, network: web, ip: 10.0.0.9}`)
	for query, expected := range map[string][]string{
		"p1":                {"port acme/p1 by name", "port initech/P1 by name", "port acme/p2 by label"},
		" 10.0.0.9\n":       {"virtual_ip acme/shared by ip", "port initech/P1 by ip"},
		"10.0.1.5":          {"port acme/p2 by ip"},
		"203.0.113.1":       {"public_ip acme/own by ip", "port acme/p1 by ip"},
		"192.0.2.3":         {"host /h3 by ip"},
		"02-00-00-00-00-01": {"port acme/p1 by mac"},
		"owner=émile":       {"port acme/p2 by label"},
		"acme":              {"tenant acme/acme by name", "token acme/acme-token by name"},
		"db":                {"network acme/db by name"},
		"absent":            nil,

		flowtable.FormatDeviceName(f.readPort("p2").ID): {"port acme/p2 by device"},
	} {
		assert.Equal(t, expected, f.search(query, 10, nil), query)
	}
	assert.Equal(t, []string{"port acme/p1 by name", "truncated"}, f.search("p1", 1, nil))

	assert.Equal(t, []string{"port acme/p1 by name", "port acme/p2 by label"}, acme.search("p1", 2, nil))
	for _, query := range []string{"h1", "192.0.2.1", "initech", "acme-token", "pool"} {
		assert.Empty(t, acme.search(query, 10, nil), query)
	}
	assert.Empty(t, f.createActor("reader", "role: read-only").search("acme-token", 10, nil))
	_, err := f.NewSearch(acme.actor, "p1", "initech", 1)
	requireCode(t, CodeNotFound, err)
	_, err = f.NewSearch(acme.actor, " ", "", 1)
	requireCode(t, CodeInvalid, err)
}

func TestSearchFindsEachResourceOnceDespiteChangesBetweenSteps(t *testing.T) {
	f := newFixture(t)
	var operations, expected []string
	for index := range searchStepSize / 2 {
		operations = append(operations, fmt.Sprintf(`type: host_create, name: found-%04d, tunnel_address: "192.0.2.9:%d"`, index, 1+index))
		expected = append(expected, fmt.Sprintf("host /found-%04d by name", index))
	}
	for index := range 3 * searchStepSize {
		operations = append(operations, fmt.Sprintf(`type: port_create, tenant: initech, port: {name: found-%04d, network: web}`, index))
		expected = append(expected, fmt.Sprintf("port initech/found-%04d by name", index))
	}
	for index := range searchStepSize {
		operations = append(operations, fmt.Sprintf(`type: tenant_create, tenant: z-found-%04d`, index))
		expected = append(expected, fmt.Sprintf("tenant z-found-%04d/z-found-%04[1]d by name", index))
	}
	f.commit(operations...)
	stepCount := 0
	require.Equal(t, expected, f.search("found", len(expected), func() {
		stepCount++
		f.commit(fmt.Sprintf(`type: port_create, tenant: initech, port: {name: a%d, network: web}`, stepCount))
	}))
	require.Greater(t, stepCount, len(expected)/searchStepSize)
}

func TestLabelsAreValidatedAndHashedInOrder(t *testing.T) {
	f := newFixture(t)
	const update = `type: port_update, tenant: acme, name: p1, labels: `
	for _, labels := range []string{`{"": a}`, `{"a=b": c}`, `{"a b": c}`, `{a: "\n"}`, `{a: ` + strings.Repeat("x", 256) + `}`} {
		f.expectRejection(CodeInvalid, update+labels)
	}
	for range 20 { // A retry has the same result only if it has the same hash.
		result, err := f.Apply(f.newCommand("key", update+`{a: "", b: "x=y", c: d, e: f}`))
		require.NoError(t, err)
		require.Equal(t, uint64(2), result.Version)
	}
	f.commit(`type: port_update, tenant: acme, name: p1, disabled: true`)
	require.Equal(t, map[string]string{"a": "", "b": "x=y", "c": "d", "e": "f"}, f.readPort("p1").Labels)
	f.commit(update + `{}`)
	require.Nil(t, f.readPort("p1").Labels)
}
