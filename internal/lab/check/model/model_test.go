package model

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
)

// applyJSON applies comma-separated operations of tenant "t".
func applyJSON(t *testing.T, m *Model, version uint64, text string) Effect {
	var operations []client.Operation
	require.NoError(t, json.Unmarshal([]byte("["+text+"]"), &operations))
	for index := range operations {
		operations[index].Tenant = "t"
	}
	effect, err := m.Apply(version, operations, nil)
	require.NoError(t, err)
	return effect
}

// newChain returns version 1 of the networks a, b and c, in which b is peered with both others.
func newChain(t *testing.T) *Model {
	m := New([]string{"h0", "h1", "h2", "h3", "h4"})
	applyJSON(t, m, 1, `
		{"type": "tenant_create", "networks": [{"name": "a", "cidr": "10.0.0.0/24"}, {"name": "b", "cidr": "10.0.1.0/24"}, {"name": "c", "cidr": "10.0.2.0/24"}]},
		{"type": "port_create", "port": {"name": "a1", "network": "a", "host": "h0", "ip": "10.0.0.2", "groups": ["db"]}},
		{"type": "port_create", "port": {"name": "a2", "network": "a", "host": "h1", "ip": "10.0.0.3", "groups": ["web"]}},
		{"type": "port_create", "port": {"name": "b1", "network": "b", "host": "h2", "ip": "10.0.1.2", "groups": ["web"]}},
		{"type": "port_create", "port": {"name": "c1", "network": "c", "host": "h3", "ip": "10.0.2.2", "groups": ["web"]}},
		{"type": "peering_create", "a": "t/a", "b": "t/b"},
		{"type": "peering_create", "a": "t/c", "b": "t/b"}`)
	return m
}

// formatRulePut returns an ingress allow rule of network a with priority 10, overridden by fields.
func formatRulePut(name, fields string) string {
	return fmt.Sprintf(`{"type": "rule_put", "rule": {"direction": "ingress", "action": "allow", "priority": 10, "network": "a", %s "name": %q}}`, fields, name)
}

func TestIsAllowed(t *testing.T) {
	for name, c := range map[string]struct{ rules, expectedSources []string }{
		"ingress denies by default":       {nil, nil},
		"peering is not transitive":       {[]string{``}, []string{"a2", "b1"}},
		"a peer cannot join a group":      {[]string{`"remote_group": "web",`}, []string{"a2"}},
		"a CIDR matches a peer":           {[]string{`"remote_cidr": "10.0.1.0/24",`}, []string{"b1"}},
		"the target is in another group":  {[]string{`"target_group": "web",`}, nil},
		"another protocol":                {[]string{`"protocol": "udp",`}, nil},
		"a port range is inclusive":       {[]string{`"protocol": "tcp", "port_min": 80, "port_max": 80,`}, []string{"a2", "b1"}},
		"a port range starts above":       {[]string{`"protocol": "tcp", "port_min": 81,`}, nil},
		"the highest priority wins":       {[]string{`"priority": 20, "action": "deny", "remote_group": "web",`, ``}, []string{"b1"}},
		"the source's egress rule denies": {[]string{``, `"network": "b", "direction": "egress", "action": "deny",`}, []string{"a2"}},
	} {
		m := newChain(t)
		for index, fields := range c.rules {
			applyJSON(t, m, uint64(2+index), formatRulePut(fmt.Sprint(index), fields))
		}
		var actual []string
		for _, source := range []string{"a2", "b1", "c1"} {
			if IsAllowed(Latest, m.FindPort(Latest, "t", source), m.FindPort(Latest, "t", "a1"), history.ProtocolTCP, 80) {
				actual = append(actual, source)
			}
		}
		assert.Equal(t, c.expectedSources, actual, name)
	}
}

func TestListConflicts(t *testing.T) {
	m := newChain(t)
	applyJSON(t, m, 2, formatRulePut("first", `"action": "deny", "target_group": "db", "remote_group": "web", "protocol": "tcp", "port_min": 80, "port_max": 90,`))
	for fields, expected := range map[string]bool{
		``:                                   true,
		`"target_group": "other",`:           true,
		`"remote_group": "other",`:           true,
		`"remote_cidr": "10.0.0.128/25",`:    true,
		`"protocol": "tcp", "port_min": 90,`: true,
		`"protocol": "tcp", "port_min": 91,`: false,
		`"protocol": "udp",`:                 false,
		`"remote_cidr": "10.0.1.0/24",`:      false,
		`"priority": 11,`:                    false,
		`"direction": "egress",`:             false,
		`"action": "deny",`:                  false,
	} {
		var operation client.Operation
		require.NoError(t, json.Unmarshal([]byte(formatRulePut("second", fields)), &operation))
		rule, err := ParseRule(*operation.Rule)
		require.NoError(t, err)
		assert.Equal(t, expected, len(m.FindNetwork(Latest, "t", "a").ListConflicts(Latest, rule)) > 0, fields)
	}
}

func TestEarlierVersionsAndSpansAreKept(t *testing.T) {
	m := newChain(t)
	a, peerAddress := m.FindNetwork(1, "t", "a"), netip.MustParseAddr("10.0.1.2")
	before := m.BuildSegment(1, a).Summarize()

	assert.Equal(t, []int{0, 1, 2, 4}, applyJSON(t, m, 2, `{"type": "port_move", "name": "a1", "host": "h4"}`).ListAffectedHosts())
	assert.Equal(t, []int{1, 2, 3, 4}, applyJSON(t, m, 3, `{"type": "peering_delete", "a": "t/b", "b": "t/a"}`).ListAffectedHosts())
	assert.Equal(t, []int{1, 4}, a.ListSpan(3))
	applyJSON(t, m, 4, `{"type": "tenant_delete"}, {"type": "tenant_create", "networks": [{"name": "a", "cidr": "10.0.0.0/24"}]}`)

	assert.NotSame(t, a, m.FindNetwork(4, "t", "a"))
	assert.Empty(t, a.ListSpan(4))
	assert.NotNil(t, a.FindDestination(2, peerAddress))
	assert.Nil(t, a.FindDestination(3, peerAddress))
	assert.Equal(t, before, m.BuildSegment(1, a).Summarize())
	assert.NotEqual(t, before, m.BuildSegment(2, a).Summarize())
}
