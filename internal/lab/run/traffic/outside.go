package traffic

import (
	"fmt"
	"net/netip"
	"strings"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/lab/run/plan"
)

// outsideDestinationPort is below every source port, so that no outside flow is the reverse of another.
const outsideDestinationPort = 9

// outsideClient sends the packets that arrive at a gateway. The synthetic port with id 0 is the outside.
var outsideClient = synthetic.Identity{MAC: placeholderMAC, IP: netip.MustParseAddr("192.0.2.1")}

func listOutsideProbes(p *plan.Plan) (probes []probe, err error) {
	hostIndexes, traffic := p.Workload.Topology.IndexHosts(), &p.Workload.Traffic
	for index, specification := range traffic.OutsideFlows {
		tenant, name, isPort := strings.Cut(specification.Source, "/")
		source := p.GetPort(p.Model.FindPort(p.Topology.Version, tenant, name))
		if isPort && source == nil {
			return nil, fmt.Errorf("traffic.json: outside_flows[%d]: source=%q is not in the topology", index, specification.Source)
		}
		probes = append(probes, probe{
			schedule: schedule{0, traffic.Duration.Duration(), specification.PacketsPerSecond},
			first: flow{
				flowOrigin: flowOrigin{history.FlowOutside, uint32(index)},
				source:     source, destinationIP: specification.DestinationIP, protocol: history.ProtocolUDP,
				sourcePort: uint16(firstEphemeralPort + index%firstEphemeralPort), destinationPort: outsideDestinationPort,
			},
			flowCount: 1, gateway: int32(hostIndexes[specification.Source]),
		})
	}
	return probes, nil
}
