package profile

import (
	"fmt"
	"net/netip"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

// addGateways adds a pool, and returns the hosts that it makes gateways.
func (g *generator) addGateways(count int, pool netip.Prefix) []string {
	gateways := g.drawHosts(count)
	for index := range g.Topology.Hosts {
		g.Topology.Hosts[index].IsGateway = slices.Contains(gateways, g.Topology.Hosts[index].Name)
	}
	g.Topology.AddressPools = []netip.Prefix{pool}
	g.applyOperations((&workload.Topology{Hosts: g.Topology.Hosts, AddressPools: g.Topology.AddressPools}).ListOperations()...)
	return gateways
}

// buildPublicIPCreate names the public IP after its address. target may be nil.
func buildPublicIPCreate(t *tenant, address netip.Addr, target *client.PublicIPTarget) client.Operation {
	return client.Operation{Type: client.OperationPublicIPCreate, Tenant: t.name, PublicIP: &client.PublicIP{
		Name: getPublicIPName(address), Address: address.String(), Target: target,
	}}
}

func getPublicIPName(address netip.Addr) string {
	return fmt.Sprintf("ip-%x", address.AsSlice())
}

// generatePublicIPs gives each tenant of the reference fabric as many public IPs as it has ports.
func generatePublicIPs(g *generator) {
	const attachedShare = 0.8
	g.addFabric(1)
	pool := netip.MustParsePrefix("100.64.0.0/12")
	g.addGateways(4, pool)
	address, addresses := pool.Addr(), map[*model.Network][]netip.Addr{}
	for _, t := range g.background {
		for _, n := range t.networks {
			for _, name := range n.portNames {
				var target *client.PublicIPTarget
				if g.drawBool(attachedShare) {
					target = &client.PublicIPTarget{Port: name}
				}
				g.addInitialOperation(t, buildPublicIPCreate(t, address, target))
				addresses[n.Network], address = append(addresses[n.Network], address), address.Next()
			}
		}
	}
	addOtherChange := g.newBackgroundSource(labelOther, g.ChangeRate)
	for _, at := range g.drawArrivals(0, g.Traffic.Duration, g.ChangeRate*10/9) {
		if !g.drawBool(0.1) || !g.addAttachment(at, addresses) {
			addOtherChange(at)
		}
	}
	g.addHostChurn()
}

// addAttachment attaches one of a network's addresses to a port of it that has none, and reports whether it found such a port.
func (g *generator) addAttachment(at milliseconds, addresses map[*model.Network][]netip.Addr) bool {
	const maxDrawCount = 100
	for range maxDrawCount {
		// The busier tenants come first, and get more of the other changes too.
		t := g.background[g.random.IntN(1+g.random.IntN(len(g.background)))]
		if len(t.networks) == 0 {
			continue
		}
		n := drawElement(g, t.networks)
		if len(n.portNames) == 0 || len(addresses[n.Network]) == 0 {
			continue
		}
		if name := drawElement(g, n.portNames); g.model.FindPort(model.Latest, t.name, name).GetState(model.Latest).PublicIP == nil {
			g.addChange(at, "attach", client.Operation{
				Type: client.OperationPublicIPAttach, Tenant: t.name,
				Name: getPublicIPName(drawElement(g, addresses[n.Network])), Target: &client.PublicIPTarget{Port: name},
			})
			return true
		}
	}
	return false
}

// generateAddressHandover passes a few addresses between tenants, all of whose ports keep sending, while hosts and gateways are cut off.
func generateAddressHandover(g *generator) {
	const gatewayCount, tenantCount, handoversPerSecond = 3, 5, 10
	g.addBackground()
	pool := netip.MustParsePrefix("203.0.113.0/30")
	gateways := g.addGateways(gatewayCount, pool)
	hosts := slices.DeleteFunc(g.drawHosts(gatewayCount+tenantCount), func(host string) bool { return slices.Contains(gateways, host) })
	var addresses []netip.Addr
	for address := pool.Addr(); pool.Contains(address); address = address.Next() {
		addresses = append(addresses, address)
		for _, gateway := range gateways {
			g.addOutsideFlow("inbound", gateway, address)
		}
	}
	var idleTenants []*tenant
	for index := range tenantCount {
		t := g.addTenant(fmt.Sprint("owner-", index), fixturePlans[0])
		rule := buildGroupRule("allow-outside", "")
		rule.RemoteCIDR = "0.0.0.0/0"
		g.addInitialOperation(t, t.networks[0].buildRulePut(rule))
		g.addPorts(t, t.networks[0], nil, "first", hosts[index], "second", drawElement(g, slices.Concat(hosts, gateways)))
		for _, name := range t.networks[0].portNames {
			g.addOutsideFlow("outbound", t.name+"/"+name, netip.MustParseAddr("198.51.100.1"))
			g.addOutsideFlow("between-addresses", t.name+"/"+name, drawElement(g, addresses))
		}
		idleTenants = append(idleTenants, t)
	}

	// Each tenant has at most one address.
	targets := []*client.PublicIPTarget{{Port: "first"}, {Port: "second"}, {Network: idleTenants[0].networks[0].Name}}
	owners := make([]*tenant, len(addresses))
	for index, address := range addresses {
		owners[index] = removeElement(g, &idleTenants)
		g.addInitialOperation(owners[index], buildPublicIPCreate(owners[index], address, drawElement(g, targets)))
	}
	for _, at := range g.drawArrivals(0, g.getTime(0.9), handoversPerSecond) {
		index := g.random.IntN(len(addresses))
		operation := client.Operation{Type: client.OperationPublicIPDelete, Tenant: owners[index].name, Name: getPublicIPName(addresses[index])}
		if g.drawBool(0.3) {
			operation.Type, operation.Target = client.OperationPublicIPAttach, drawElement(g, targets)
			g.addChange(at, "attach", operation)
			continue
		}
		next := removeElement(g, &idleTenants)
		owners[index], idleTenants = next, append(idleTenants, owners[index])
		g.addChange(at, "release", operation)
		g.addChange(at, "allocation", buildPublicIPCreate(next, addresses[index], drawElement(g, targets)))
	}
	g.addGatewayFaults(gateways, hosts)
	g.Criteria.MinLaterOwnerPacketCount = int(100 * g.Duration.Seconds())
}

func (g *generator) addOutsideFlow(label, source string, destinationIP netip.Addr) {
	g.Traffic.OutsideFlows = append(g.Traffic.OutsideFlows, workload.OutsideFlow{Label: label, Source: source, DestinationIP: destinationIP, PacketsPerSecond: 100})
}

// addGatewayFaults cuts off most of hosts again and again. They take with them, in turn, a gateway, a gateway that loses its role
// meanwhile, no gateway, and a gateway with a random fault. Sometimes the leader is killed too.
func (g *generator) addGatewayFaults(gateways, hosts []string) {
	cutOff := buildHostPartition(workload.ScopeController, "")
	for index, start := 0, g.drawTime(200, 500); start+500 < g.getTime(0.85); index++ {
		end, gateway := min(start+g.drawTime(600, 1200), g.getTime(0.85)), drawElement(g, gateways)
		for _, host := range hosts {
			if g.drawBool(0.75) {
				g.addHostOutage(host, start, end+g.drawTime(0, 300), cutOff)
			}
		}
		if index > 1 && g.drawBool(0.3) { // The next leader has none of the gateway's acknowledgments.
			g.addFault((start+end)/2, workload.EventLeaderKill, workload.Event{Downtime: end - start})
		}
		switch index % 4 {
		case 0:
			g.addHostOutage(gateway, start, end, cutOff)
		case 1:
			g.addHostOutage(gateway, start, end, cutOff)
			g.addHostFault(start, workload.EventHostGateway, gateway, workload.Event{Operation: client.Operation{Gateway: new(false)}})
			g.addHostFault(end+300, workload.EventHostGateway, gateway, workload.Event{Operation: client.Operation{Gateway: new(true)}})
		case 3:
			g.addHostOutage(gateway, start, end, drawElement(g, []outage{
				buildHostPartition(drawElement(g, scopes), drawElement(g, directions)), buildHostReboot(drawElement(g, intactDisks)), hostPause,
			}))
		}
		start = end + g.drawTime(800, 1500)
	}
}
