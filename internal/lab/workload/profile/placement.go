package profile

import (
	"norvale.example/fabric/internal/lab/check/model"
)

// maxPlacementDrawCount bounds the draws among a network's own hosts, which may all be in the lost zone.
const maxPlacementDrawCount = 16

// drawPlacement returns the host of a port that n gains or moves. It is never in the lost zone.
func (g *generator) drawPlacement(n *network) string {
	for drawCount := 0; ; drawCount++ {
		index := g.random.IntN(len(g.Topology.Hosts))
		switch {
		case drawCount >= maxPlacementDrawCount:
		case n.isRackLocal:
			index = min(n.firstRackHost+index%g.rackSize, len(g.Topology.Hosts)-1)
		case n.maxHostCount > 0 && n.CountHosts() >= n.maxHostCount:
			index = g.getHostIndex(n, drawElement(g, n.portNames))
		}
		if host := &g.Topology.Hosts[index]; g.lostZone == "" || host.Zone != g.lostZone {
			return host.Name
		}
	}
}

func (g *generator) getHostIndex(n *network, portName string) int {
	return g.model.FindPort(model.Latest, n.Tenant, portName).GetState(model.Latest).Host
}
