package profile

import (
	"fmt"
	"net/netip"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	routedPortCount    = 4
	routingChangeRate  = 25
	virtualIPCount     = 2
	firstVirtualOffset = firstAddressOffset - virtualIPCount
)

// The prefixes overlap each other, and the CIDRs of the networks.
var routeDestinations = []string{"0.0.0.0/0", "10.0.0.0/7", "172.16.0.0/12", "172.16.0.0/24", "172.20.0.0/16", "192.168.0.0/16"}

func generateRoutes(g *generator) {
	g.addBackground()
	hosts := g.drawHosts(routedPortCount - 1)
	g.addHostOutage(hosts[0], g.getTime(0.4), g.getTime(0.6), buildHostPartition(workload.ScopeController, ""))
	t := g.addTenant("routes", fixturePlans...)
	for _, n := range t.networks {
		for range routedPortCount {
			g.addPorts(t, n, []string{defaultGroup}, g.allocateName("port"), drawElement(g, hosts))
		}
		outside := buildGroupRule(g.allocateName("rule"), "")
		outside.RemoteCIDR = "172.16.0.0/12"
		g.addInitialOperation(t, n.buildRulePut(outside))
		g.addInitialOperation(t, n.buildRulePut(buildGroupRule(g.allocateName("rule"), "")))
	}
	n := t.networks[0]
	g.addChange(0, "routing", n.buildPeering(client.OperationPeeringCreate, t.networks[1].Network))
	for index := range virtualIPCount {
		g.addChange(0, "routing", g.drawVirtualIPPut(n, index))
	}
	for _, destination := range routeDestinations[1:] {
		g.addChange(0, "routing", g.drawRoutePut(n, destination))
	}
	for _, at := range g.drawArrivals(0, g.Traffic.Duration, routingChangeRate) {
		g.addChange(at, "routing", g.drawRoutingChange(n, hosts)...)
	}
}

func (g *generator) drawRoutingChange(n *network, hosts []string) []client.Operation {
	port, index, routes := drawElement(g, n.portNames), g.random.IntN(virtualIPCount), n.ListRoutes(model.Latest)
	switch choice := g.random.IntN(12); {
	case choice == 0:
		return []client.Operation{g.buildPortDelete(n, port), n.buildPortCreate(g.allocateName("port"), drawElement(g, hosts), defaultGroup)}
	case choice == 1:
		return []client.Operation{{Type: client.OperationPortMove, Tenant: n.Tenant, Name: port, Host: drawElement(g, hosts)}}
	case choice == 2:
		put := g.drawVirtualIPPut(n, index)
		return []client.Operation{{Type: client.OperationVirtualIPDelete, Tenant: n.Tenant, Name: put.VirtualIP.Name}, put}
	case choice < 5:
		return []client.Operation{g.drawVirtualIPPut(n, index)}
	case choice == 5:
		rule := buildRule("icmp", client.DirectionIngress, client.ActionDeny)
		rule.Priority, rule.Protocol, rule.ICMPType = 10, "1", drawElement(g, []*int{new(0), new(8), new(3)})
		return []client.Operation{n.buildRulePut(rule)}
	case choice < 8 && len(routes) > 0:
		return []client.Operation{{Type: client.OperationRouteDelete, Tenant: n.Tenant, Name: drawElement(g, routes).Name}}
	default:
		return []client.Operation{g.drawRoutePut(n, drawElement(g, routeDestinations))}
	}
}

func (g *generator) drawVirtualIPPut(n *network, index int) client.Operation {
	return client.Operation{Type: client.OperationVirtualIPPut, Tenant: n.Tenant, VirtualIP: &client.VirtualIP{
		Name: fmt.Sprint("virtual-ip-", index), Network: n.Name, IP: n.getAddress(firstVirtualOffset + index).String(),
		Ports: []string{drawElement(g, n.portNames), drawElement(g, n.portNames)},
	}}
}

func (g *generator) drawRoutePut(n *network, destination string) client.Operation {
	port := client.NextHop{Port: drawElement(g, n.portNames)}
	prefix := netip.MustParsePrefix(destination)
	return client.Operation{Type: client.OperationRoutePut, Tenant: n.Tenant, Route: &client.Route{
		Name: fmt.Sprintf("route-%s-%d", prefix.Addr(), prefix.Bits()), Network: n.Name, DestinationCIDR: destination,
		NextHop: drawElement(g, []client.NextHop{port, port, port, {VirtualIP: "virtual-ip-0"}, {VirtualIP: "virtual-ip-1"}, {Blackhole: true}}),
	}}
}
