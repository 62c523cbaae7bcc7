package profile

import (
	"cmp"
	"math"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	tenantZipfExponent = 0.9
	// maxTenantRate caps a tenant's Zipf share in changes per second, before the shares are normalized
	// again. With --one-at-a-time, a much higher rate would measure only the tenant's backlog.
	maxTenantRate = 25
)

// A changeKind draws one operation on a network, or reports that none is possible.
type changeKind struct {
	weight float64
	draw   func(*generator, *network) (operation client.Operation, isPossible bool)
}

var (
	portChanges = []changeKind{
		{20, (*generator).drawPortCreate}, {20, (*generator).drawPortDelete}, {9, (*generator).drawPortMove}, {14, (*generator).drawPortRegroup},
	}
	ruleChanges    = []changeKind{{13, (*generator).drawRuleCreate}, {6, (*generator).drawRuleReplace}, {13, (*generator).drawRuleDelete}}
	peeringChanges = []changeKind{{1, (*generator).drawPeeringCreate}, {10, (*generator).drawPeeringDelete}} // Few networks have a peer.
	localChanges   = slices.Concat(portChanges, ruleChanges)
	allChanges     = slices.Concat(localChanges, peeringChanges)
)

// addBackgroundChanges adds changes of all kinds, skewed toward busy tenants, throughout the run.
// If label is empty, each change is labelled with its type.
func (g *generator) addBackgroundChanges(label string) {
	addChange := g.newBackgroundSource(label, g.ChangeRate)
	for _, at := range g.drawArrivals(0, g.Traffic.Duration, g.ChangeRate) {
		addChange(at)
	}
}

// newBackgroundSource returns a function that adds one background change. It is called ratePerSecond times a second.
func (g *generator) newBackgroundSource(label string, ratePerSecond float64) func(at milliseconds) {
	getZipfWeight := func(rank int) float64 { return math.Pow(float64(rank+1), -tenantZipfExponent) }
	zipfSum := slices.Max(accumulateWeights(len(g.background), getZipfWeight))
	weights := accumulateWeights(len(g.background), func(rank int) float64 { return min(getZipfWeight(rank)/zipfSum*ratePerSecond, maxTenantRate) })
	var deleted *tenant
	return func(at milliseconds) {
		t := g.background[g.drawIndex(weights)]
		switch isTenantChange := g.drawBool(0.01); {
		case t == deleted || isTenantChange && deleted != nil:
			g.addTenantCreate(at, cmp.Or(label, client.OperationTenantCreate), deleted)
			deleted = nil
		case isTenantChange:
			deleted = drawElement(g, g.background[len(g.background)/4:])
			deleted.networks = nil
			g.addChange(at, cmp.Or(label, client.OperationTenantDelete), client.Operation{Type: client.OperationTenantDelete, Tenant: deleted.name})
		default:
			n := drawElement(g, t.networks)
			if !g.drawBool(0.01) || !g.addConflict(at, n) {
				g.addRandomChange(at, label, n, allChanges)
			}
		}
	}
}

// addTenantCreate replaces the deleted tenant t by a new customer, who may reuse its name.
func (g *generator) addTenantCreate(at milliseconds, label string, t *tenant) {
	if g.drawBool(0.5) {
		t.name = g.allocateName("new-tenant")
	}
	creation := buildTenantCreate(t.name, g.drawNetworkPlans(10, math.MaxInt))
	g.addChange(at, label, creation)
	g.attachNetworks(t, creation)
}

// addConflict adds a rule_put that conflicts with exactly one rule of n, and reports whether it found one.
func (g *generator) addConflict(at milliseconds, n *network) bool {
	rules := n.ListRules(model.Latest)
	if len(rules) == 0 {
		return false
	}
	existing := drawElement(g, rules)
	rule := existing.Rule
	rule.Name, rule.Action = g.allocateName("conflict"), client.ActionAllow
	if existing.Match.IsAllow {
		rule.Action = client.ActionDeny
	}
	if len(g.listConflicts(n, rule)) != 1 {
		return false
	}
	g.Events = append(g.Events, workload.Event{At: at, Label: "conflict", Operation: n.buildRulePut(rule), Expect: workload.ExpectConflict, ConflictsWith: existing.Name})
	return true
}

// addRandomChange adds one change to n. At least one of kinds must always be possible.
func (g *generator) addRandomChange(at milliseconds, label string, n *network, kinds []changeKind) {
	weights := accumulateWeights(len(kinds), func(index int) float64 { return kinds[index].weight })
	for {
		if operation, isPossible := kinds[g.drawIndex(weights)].draw(g, n); isPossible {
			g.addChange(at, cmp.Or(label, operation.Type), operation)
			return
		}
	}
}

func (g *generator) drawPortCreate(n *network) (client.Operation, bool) {
	operation := n.buildPortCreate(g.allocateName("port"), g.drawPlacement(n), g.drawGroups()...)
	if g.drawBool(0.05) && len(n.portNames) < firstAddressOffset/2 {
		operation.Port.IP, operation.Port.MAC = "", ""
	}
	return operation, true
}

func (g *generator) drawPortDelete(n *network) (client.Operation, bool) {
	if len(n.portNames) == 0 {
		return client.Operation{}, false
	}
	return g.releasePort(n, removeElement(g, &n.portNames)), true
}

func (g *generator) drawPortMove(n *network) (client.Operation, bool) {
	if len(n.portNames) == 0 {
		return client.Operation{}, false
	}
	return client.Operation{Type: client.OperationPortMove, Tenant: n.Tenant, Name: drawElement(g, n.portNames), Host: g.drawPlacement(n)}, true
}

func (g *generator) drawPortRegroup(n *network) (client.Operation, bool) {
	if len(n.portNames) == 0 {
		return client.Operation{}, false
	}
	return n.buildPortRegroup(drawElement(g, n.portNames), g.drawGroups()...), true
}

func (g *generator) drawRuleCreate(n *network) (client.Operation, bool) {
	return n.buildRulePut(g.drawRule(n, g.allocateName("rule"))), true
}

func (g *generator) drawRuleReplace(n *network) (client.Operation, bool) {
	deletion, isPossible := g.drawRuleDelete(n)
	return n.buildRulePut(g.drawRule(n, deletion.Name)), isPossible
}

func (g *generator) drawRuleDelete(n *network) (client.Operation, bool) {
	rules := n.ListRules(model.Latest)
	if len(rules) == 0 {
		return client.Operation{}, false
	}
	name := drawElement(g, rules).Name
	return n.buildRuleDelete(name), name != selfRuleName
}

func (g *generator) drawPeeringCreate(n *network) (client.Operation, bool) {
	other := drawElement(g, g.background)
	if len(other.networks) == 0 {
		return client.Operation{}, false
	}
	peer := drawElement(g, other.networks)
	if n.CIDR.Overlaps(peer.CIDR) || slices.ContainsFunc(n.peerCIDRs, peer.CIDR.Overlaps) || slices.ContainsFunc(peer.peerCIDRs, n.CIDR.Overlaps) {
		return client.Operation{}, false
	}
	n.peerCIDRs, peer.peerCIDRs = append(n.peerCIDRs, peer.CIDR), append(peer.peerCIDRs, n.CIDR)
	return n.buildPeering(client.OperationPeeringCreate, peer.Network), true
}

func (g *generator) drawPeeringDelete(n *network) (client.Operation, bool) {
	peers := n.ListPeers(model.Latest)
	if len(peers) == 0 {
		return client.Operation{}, false
	}
	return n.buildPeering(client.OperationPeeringDelete, drawElement(g, peers)), true
}
