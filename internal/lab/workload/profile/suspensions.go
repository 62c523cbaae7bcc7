package profile

import (
	"net/netip"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/workload"
)

// generateSuspensions adds to generateRoutes a tenant whose ports have every kind of path, and suspends them and both tenants.
func generateSuspensions(g *generator) {
	const suspensionRate = 20
	generateRoutes(g)
	pool := netip.MustParsePrefix("203.0.113.0/31")
	gateways, hosts := g.addGateways(2, pool), g.drawHosts(3)
	t := g.addTenant("suspensions", fixturePlans[0])
	n, rule := t.networks[0], buildGroupRule("allow-all", "")
	rule.RemoteCIDR = "0.0.0.0/0"
	g.addInitialOperation(t, n.buildRulePut(rule))
	g.addPorts(t, n, nil, "public", hosts[0], "shared", hosts[1], "router", hosts[2])
	g.addInitialOperation(t, buildPublicIPCreate(t, pool.Addr(), &client.PublicIPTarget{Port: "public"}))
	g.addInitialOperation(t, buildPublicIPCreate(t, pool.Addr().Next(), &client.PublicIPTarget{Network: n.Name}))
	g.addOutsideFlow("inbound", gateways[0], pool.Addr())
	for _, name := range n.portNames {
		g.addOutsideFlow("outbound", t.name+"/"+name, netip.MustParseAddr("198.51.100.1"))
	}
	g.addChange(0, "routing", g.drawVirtualIPPut(n, 0))
	g.addChange(0, "routing", client.Operation{Type: client.OperationRoutePut, Tenant: t.name, Route: &client.Route{
		Name: "route", Network: n.Name, DestinationCIDR: "192.168.0.0/16", NextHop: client.NextHop{Port: "router"},
	}})
	g.addHostOutage(hosts[0], g.getTime(0.7), g.getTime(0.8), buildHostPartition(workload.ScopeController, ""))
	for _, at := range g.drawArrivals(0, g.Traffic.Duration, suspensionRate) {
		onPort, onTenant := client.OperationPortResume, client.OperationTenantResume
		if g.drawBool(0.3) {
			onPort, onTenant = client.OperationPortSuspend, client.OperationTenantSuspend
		}
		port := drawElement(g, n.portNames)
		g.addChange(at, "suspension", drawElement(g, []client.Operation{
			{Type: onPort, Tenant: t.name, Name: port}, {Type: onPort, Tenant: t.name, Name: port},
			{Type: onTenant, Tenant: t.name}, {Type: onTenant, Tenant: "routes"},
			{Type: client.OperationPortMove, Tenant: t.name, Name: port, Host: drawElement(g, hosts)},
		}))
	}
}
