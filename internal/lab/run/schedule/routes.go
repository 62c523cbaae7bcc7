package schedule

import (
	"fmt"
	"net/netip"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// createRoute gives a port a prefix, directly or through a virtual IP, and adds flows to and from those addresses.
func (r *run) createRoute() {
	network := pickItem(r.random, r.policy.listActive(client.OperationNetworkDelete, nil))
	if network == nil || !r.config.hasLevel4() {
		return
	}
	ports := shuffleItems(r.random, r.policy.listActive(client.OperationPortDelete, network))
	if len(ports) < 2 {
		return
	}
	c, nextHop := &creation{policy: &r.policy}, ports[0]
	rule := c.addOutsideRule(network)
	addFlows := func(address netip.Addr, permissions ...*oracle.Resource) {
		for _, other := range ports[1:] {
			c.flows = append(c.flows,
				&flow{Flow: oracle.Flow{Source: other, Destination: nextHop, Rule: rule, Permissions: permissions}, destinationIP: address},
				&flow{Flow: oracle.Flow{Source: nextHop, Destination: other, Rule: rule, Permissions: permissions}, sourceIP: address})
		}
	}
	route := client.Route{Name: r.policy.allocateName("route"), Network: network.Deletion.Name, NextHop: client.NextHop{Port: nextHop.Deletion.Name}}
	var permissions []*oracle.Resource
	if r.drawChance(0.5) {
		// The allocator starts at the low addresses.
		octets := netip.MustParseAddr(nextHop.Port.IP).As4()
		r.policy.virtualIPCount++
		octets[3] = byte(254 - r.policy.virtualIPCount)
		virtualIP := client.VirtualIP{
			Name: r.policy.allocateName("virtual-ip"), Network: route.Network, IP: netip.AddrFrom4(octets).String(), Ports: []string{nextHop.Deletion.Name},
		}
		permissions = append(permissions, c.addResource(client.Operation{Type: client.OperationVirtualIPPut, VirtualIP: &virtualIP},
			client.Operation{Type: client.OperationVirtualIPDelete, Name: virtualIP.Name}, network))
		route.NextHop = client.NextHop{VirtualIP: virtualIP.Name}
		addFlows(netip.AddrFrom4(octets), permissions...)
	}
	route.DestinationCIDR = fmt.Sprintf("172.%d.%d.0/24", 16+r.policy.nameCount/256, r.policy.nameCount%256)
	permissions = append(permissions, c.addResource(client.Operation{Type: client.OperationRoutePut, Route: &route},
		client.Operation{Type: client.OperationRouteDelete, Name: route.Name}, network))
	addFlows(netip.MustParsePrefix(route.DestinationCIDR).Addr().Next(), permissions...)
	r.addToPolicy(c)
}
