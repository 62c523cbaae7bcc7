package traffic

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/profile"
)

type generatedPacket struct {
	flow
	host    int32
	version uint64
}

// generatePackets returns 2 s of reference traffic with a phase from the first rack.
func generatePackets(t *testing.T) (*plan.Plan, []generatedPacket) {
	t.Helper()
	w, err := profile.Generate("reference", profile.Options{Scale: 0.03, Seed: 3, Duration: 2 * time.Second, ChangeRate: 200})
	require.NoError(t, err)
	w.Traffic.PacketsPerSecond, w.Traffic.NewFlowsPerSecond, w.Traffic.CrossTenantProbeShare = 2500.5, 700, 0.25
	w.Traffic.Phases = []workload.Phase{{
		Start: 500, End: 1000, NewFlowsPerSecond: 300, SourceRacks: []string{w.Topology.Hosts[0].Rack}, DestinationPorts: workload.PortsUniform,
	}}
	p, err := plan.New(w)
	require.NoError(t, err)
	population := newPopulation(p, make([]bool, len(w.Topology.Hosts)))
	probes, err := listProbes(p, population)
	require.NoError(t, err)

	var packets []generatedPacket
	var g *generator
	g = newGenerator(p, population, probes, func(f *flow, host int32) { packets = append(packets, generatedPacket{*f, host, g.version}) })
	for g.now < 2*time.Second {
		g.advanceTime(g.now + tickInterval)
	}
	return p, packets
}

func TestPacketsFollowTheTrafficFields(t *testing.T) {
	p, packets := generatePackets(t)
	hosts, counts := p.Workload.Topology.Hosts, map[history.FlowKind]int{}
	for _, packet := range packets {
		counts[packet.kind]++
		if state := packet.source.GetState(packet.version); state != nil {
			require.EqualValues(t, state.Host, packet.host)
		}
		source, destination := packet.source.Network, packet.destination.Network
		switch packet.kind {
		case history.FlowBackground:
			require.Contains(t, p.Workload.Traffic.ServicePorts, packet.destinationPort)
		case history.FlowCrossTenant:
			require.NotEqual(t, source.Tenant, destination.Tenant)
		case history.FlowPhase:
			require.Equal(t, hosts[0].Rack, hosts[packet.host].Rack)
			require.True(t, source == destination || slices.Contains(source.ListPeers(packet.version), destination))
		}
	}
	require.Equal(t, 5001, counts[history.FlowBackground]+counts[history.FlowCrossTenant])
	require.Equal(t, 150, counts[history.FlowPhase])
	require.Positive(t, counts[history.FlowCrossTenant])
}

func TestEveryShardGeneratesEqualPackets(t *testing.T) {
	var summaries [2][][4]int
	for index := range summaries {
		_, packets := generatePackets(t)
		for _, packet := range packets {
			summaries[index] = append(summaries[index], [4]int{packet.source.Index, packet.destination.Index, int(packet.sourcePort), int(packet.host)})
		}
	}
	require.Equal(t, summaries[0], summaries[1])
}

func TestConfirmationProbesChangeTheirVerdict(t *testing.T) {
	p, _ := generatePackets(t)
	probes := listConfirmations(p, newPopulation(p, make([]bool, len(p.Workload.Topology.Hosts))))
	require.NotEmpty(t, probes)
	for _, confirmation := range probes {
		f := confirmation.first
		isAllowed := func(at time.Duration) bool {
			return model.IsAllowed(p.GetVersion(at), f.source.Port, f.destination.Port, f.protocol, f.destinationPort)
		}
		require.NotEqual(t, isAllowed(confirmation.start), isAllowed(confirmation.end))
	}
}

func TestPayloadDetectsChangedHeadersAndGatewayReplies(t *testing.T) {
	datagram := synthetic.Datagram{PortID: 5, Packet: synthetic.Packet{
		SourceIP: netip.MustParseAddr("10.0.0.2"), DestinationIP: netip.MustParseAddr("10.0.0.1"), Protocol: synthetic.ICMP,
	}}
	expected := payload{flowOrigin: flowOrigin{history.FlowProbe, 3}, packetID: 4, senderPortID: datagram.PortID}
	expected.attachTo(&datagram.Packet, new([maxPayloadSize]byte))
	actual, isIntact := parsePayload(&datagram.Packet)
	require.True(t, isIntact)
	require.Equal(t, expected, actual)

	datagram.Packet = datagram.BuildReply()
	_, isIntact = parsePayload(&datagram.Packet)
	require.False(t, isIntact)
	require.True(t, isGatewayReply(&datagram))
	datagram.PortID++
	require.False(t, isGatewayReply(&datagram))
}

func TestOnlyTheGatewaysDNSErrorIsNoDelivery(t *testing.T) {
	refusal := []byte{payloadFormatVersion, 0, 0x80, 5, 0, 1, 0, 0, 0, 0, 0, 0}
	datagram := synthetic.Datagram{Packet: synthetic.Packet{SourceMAC: gatewayMAC, Protocol: synthetic.UDP, SourcePort: dnsPort, Payload: refusal}}
	require.True(t, isGatewayReply(&datagram))
	datagram.SourceMAC[0]++
	require.False(t, isGatewayReply(&datagram))
	datagram.SourceMAC, refusal[2] = gatewayMAC, 0
	require.False(t, isGatewayReply(&datagram))
}
