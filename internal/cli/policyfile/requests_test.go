package policyfile

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

const (
	policyWithPeerRule = "peerings: [{a: web, b: globex/web}]\nrules:\n" +
		"- {name: peer, network: web, direction: ingress, priority: 1, action: allow, remote_network: globex/web}\n"
	allowAllRule       = "- {name: all, network: web, direction: ingress, priority: 2, action: allow}"
	acceptingPolicy    = "{tenant: globex, peerings: [{a: web, b: acme/web}]}"
	policyWithoutPeers = "{tenant: globex, peerings: []}"
)

func newControllerWithTenants(t *testing.T) *controller {
	c := newController(t)
	c.requireApplied("networks: [{name: web, cidr: 10.0.0.0/24}]\n---\n{tenant: globex, networks: [{name: web, cidr: 10.9.0.0/24}]}", administrator)
	return c
}

func TestAllowRuleOfARequestedPeerDoesNotBlockApply(t *testing.T) {
	c, pruning := newControllerWithTenants(t), Options{Prune: true}
	require.Equal(t, []string{"create peering acme/web globex/web"}, c.requireApplied(policyWithPeerRule, pruning))
	require.Contains(t, strings.Join(c.listWarnings(policyWithPeerRule, pruning), "\n"), `rule "peer" is not created`)
	c.requireApplied(acceptingPolicy, pruning)
	require.Equal(t, []string{"create rule peer", "create rule all"}, c.requireApplied(policyWithPeerRule+allowAllRule, pruning))

	c.requireApplied(policyWithoutPeers, pruning)
	_, err := c.applyText(strings.Replace(policyWithPeerRule, "name: peer", "name: all", 1), Options{})
	require.Error(t, err, "a rule that matches more than the listed one must not be kept")
	require.Contains(t, c.requireApplied(policyWithPeerRule, pruning), "delete rule all")
}

func TestDenyRuleOfARequestedPeerIsNeverSkipped(t *testing.T) {
	c, pruning := newControllerWithTenants(t), Options{Prune: true}
	policy := strings.Replace(policyWithPeerRule, "allow", "deny", 1)
	_, err := c.applyText(policy, pruning)
	require.ErrorContains(t, err, "fabricctl peering request acme/web globex/web")

	c.requireApplied(policy+allowAllRule, administrator)
	c.requireApplied(policyWithoutPeers, pruning)
	_, err = c.applyText(policy, pruning)
	testutil.ExpectKnownBug(t, "peer-rule-blocks-tenant-apply", err == nil)
}

func TestListedIncomingRequestGivesNoConsent(t *testing.T) {
	c := newControllerWithTenants(t)
	c.requireApplied(acceptingPolicy, Options{})
	listed, err := json.Marshal(map[string][]client.Peering{"peerings": c.readPolicy("acme").Peerings})
	require.NoError(t, err)
	require.Empty(t, c.requireApplied(string(listed), Options{}))
	require.Len(t, c.listWarnings(string(listed), Options{}), 1)

	c.requireApplied(policyWithoutPeers, Options{Prune: true})
	require.Empty(t, c.requireApplied(string(listed), Options{}), "a withdrawn request must not become an outgoing one")
}

func TestApplyDoesNotKeepAReplacedRuleOfARequestedPeer(t *testing.T) {
	for name, replacement := range map[string]string{
		"protocol":       strings.Replace(policyWithPeerRule, "action: allow", "action: allow, protocol: tcp", 1),
		"remote_network": strings.ReplaceAll(policyWithPeerRule, "globex/web", "globex/other"),
	} {
		t.Run(name, func(t *testing.T) {
			c := newControllerWithTenants(t)
			c.requireApplied(policyWithPeerRule, administrator)
			c.requireApplied(policyWithoutPeers, Options{Prune: true})
			_, err := c.applyText(replacement, Options{})
			require.ErrorContains(t, err, `rule "peer" cannot be changed`)
			require.Empty(t, c.readPolicy("acme").Peerings)
			require.Contains(t, c.requireApplied(replacement, Options{Prune: true}), "delete rule peer")
		})
	}
}

func TestExportIsStaleAfterAPeeringBecomesARequest(t *testing.T) {
	c := newControllerWithTenants(t)
	c.requireApplied(acceptingPolicy, administrator)
	exported := c.exportYAML("acme")
	c.requireApplied(policyWithoutPeers, Options{Prune: true})
	c.requireApplied("peerings: [{a: web, b: globex/web}]", Options{})
	_, err := c.applyText(exported, Options{})
	require.ErrorContains(t, err, "expected_version")
}
