package traffic

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/run/plan"
)

// A routed probe lasts long enough to meet a change with an entry in the flow cache.
const (
	routedProbeInterval = 5 * time.Millisecond
	routedProbeDuration = 500 * time.Millisecond
	routedProbeRate     = 20
)

// listRoutedProbes returns flows from and to the addresses of routes and virtual IPs, whether or not their ports may use them.
func listRoutedProbes(p *plan.Plan, population *population) (probes []probe) {
	networks, random := p.Model.ListRoutedNetworks(), newRandom(p.Workload.Traffic.Seed, routeSequence)
	for start := time.Duration(0); start < p.Workload.Traffic.Duration.Duration() && len(networks) > 0; start += routedProbeInterval {
		network, version := networks[random.IntN(len(networks))], p.GetVersion(start)
		ends := append([]*model.Network{network, network, network}, network.ListPeers(version)...)
		drawEnd := func() *plan.Port {
			return population.drawUniformPort(random, population.networkPorts[ends[random.IntN(len(ends))]], version)
		}
		f := flow{
			flowOrigin: flowOrigin{kind: history.FlowBoundary}, source: drawEnd(), destination: drawEnd(),
			sourceIP: drawRoutedAddress(random, network, version), destinationIP: drawRoutedAddress(random, network, version),
			protocol: population.protocols.drawItem(random), sourcePort: drawEphemeralPort(random), destinationPort: drawPort(random, p.Workload.Traffic.ServicePorts),
		}
		if f.source != nil && f.destination != nil {
			probes = append(probes, probe{schedule: schedule{start, start + routedProbeDuration, routedProbeRate}, first: f, flowCount: 1})
		}
	}
	return probes
}

// drawRoutedAddress returns a virtual IP or an address of a route, or half of the time the zero value.
func drawRoutedAddress(random *rand.Rand, network *model.Network, version uint64) netip.Addr {
	var addresses []netip.Addr
	for _, virtualIP := range network.ListVirtualIPs(version) {
		addresses = append(addresses, virtualIP.IP)
	}
	for _, route := range network.ListRoutes(version) {
		addresses = append(addresses, route.Destination.Addr().Next())
	}
	if len(addresses) == 0 || random.IntN(2) == 0 {
		return netip.Addr{}
	}
	return addresses[random.IntN(len(addresses))]
}
