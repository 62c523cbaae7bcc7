package profile

import (
	"net/netip"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
)

// defaultGroup contains most ports of each network.
const defaultGroup = "default"

func buildRule(name, direction, action string) client.Rule {
	return client.Rule{Name: name, Direction: direction, Priority: 5, Action: action}
}

// buildGroupRule returns a rule that allows ingress from group, or from everywhere if group is empty.
func buildGroupRule(name, group string) client.Rule {
	rule := buildRule(name, client.DirectionIngress, client.ActionAllow)
	rule.RemoteGroup = group
	return rule
}

// drawBaseRule returns the broad allow rule below all other rules of n.
func (g *generator) drawBaseRule(n *network) client.Rule {
	rule := buildGroupRule(g.allocateName("rule"), defaultGroup)
	if g.drawBool(0.5) {
		rule.RemoteGroup, rule.RemoteCIDR = "", drawElement(g, []string{n.CIDR.String(), "10.0.0.0/8"})
	}
	return rule
}

// drawRule returns a rule that conflicts with no other rule of n.
func (g *generator) drawRule(n *network, name string) client.Rule {
	for {
		rule := client.Rule{
			Name:      name,
			Direction: drawElement(g, []string{client.DirectionIngress, client.DirectionIngress, client.DirectionEgress}),
			Priority:  10 * (1 + g.random.IntN(20+min(len(n.ListRules(model.Latest)), 3000))),
			Action:    drawElement(g, []string{client.ActionAllow, client.ActionAllow, client.ActionDeny}),
			Protocol:  drawElement(g, []string{client.ProtocolTCP, client.ProtocolTCP, client.ProtocolTCP, client.ProtocolUDP, client.ProtocolICMP, ""}),
		}
		if rule.Protocol == "" || g.drawBool(0.6) {
			rule.TargetGroup = drawElement(g, groupNames)
		}
		switch g.random.IntN(5) {
		case 0, 1:
			rule.RemoteGroup = drawElement(g, groupNames)
		case 2, 3:
			address := n.getAddress(firstAddressOffset + g.random.IntN(len(n.portNames)+1))
			rule.RemoteCIDR = netip.PrefixFrom(address, drawElement(g, []int{8, 16, 24, 26, 28, 29, 30, 32})).Masked().String()
		}
		if rule.Protocol == client.ProtocolTCP || rule.Protocol == client.ProtocolUDP {
			rule.PortMin, rule.PortMax = g.drawPortRange()
		}
		if len(g.listConflicts(n, rule)) == 0 {
			return rule
		}
	}
}

func (g *generator) drawPortRange() (lowest, highest *int) {
	if g.drawBool(0.7) {
		port := int(drawElement(g, servicePorts))
		return &port, &port
	}
	port := 1 + g.random.IntN(30_000)
	return &port, new(port + g.random.IntN(1<<g.random.IntN(14)))
}

func (g *generator) listConflicts(n *network, rule client.Rule) []string {
	parsed, err := model.ParseRule(rule)
	if err != nil {
		g.err = err
		return nil
	}
	return n.ListConflicts(model.Latest, parsed)
}
