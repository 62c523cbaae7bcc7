package datapath

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// sumUsage returns the internal, sent and received bytes of port on all hosts, once their batches have ended.
func (f *fixture) sumUsage(port flowtable.Port) (bytes [3]int) {
	for _, host := range f.hosts {
		host.Publish(host.table)
		for _, record := range host.ReportUsage(host.table, 0).Records {
			if record.PortId == port.ID {
				bytes[0] += int(record.InternalSentBytes)
				bytes[1] += int(record.OutsideSentBytes)
				bytes[2] += int(record.OutsideReceivedBytes)
			}
		}
	}
	return bytes
}

// sumRuleHits returns the packets by rule id on all hosts, once their batches have ended.
func (f *fixture) sumRuleHits() map[uint64]uint64 {
	hits := make(map[uint64]uint64)
	for _, host := range f.hosts {
		host.Publish(host.table)
		for _, rule := range host.ReportRuleHits(networkID).Rules {
			hits[rule.RuleId] += rule.PacketCount
		}
	}
	return hits
}

func TestEachPacketCountsOnceForItsPortAndItsRules(t *testing.T) {
	f := startFixture(t)
	egressRule := datapathtest.NewIngressRule(2, packet.ProtocolUDP, allowedPort)
	egressRule.Direction = flowtable.Egress
	f.server.Bindings = append(f.server.Bindings, f.hosts[2].binding)
	f.putEntries(egressRule.Encode(), f.server.Encode())
	request, reply := f.request.BuildUDP(5000, allowedPort, make([]byte, 100)), f.reply.BuildUDP(allowedPort, 5000, make([]byte, 700))
	f.hosts[0].injectFrame(f.client, request)
	f.hosts[1].requireDelivery(f.server, request)
	f.hosts[2].requireDelivery(f.server, request)
	f.hosts[1].injectFrame(f.server, reply)
	f.hosts[0].requireDelivery(f.client, reply)
	f.hosts[0].injectFrame(f.client, f.request.BuildUDP(5000, deniedPort, nil))
	f.hosts[0].waitForDrops("ingress_denied", 1)

	require.Equal(t, [][3]int{{len(request)}, {len(reply)}}, [][3]int{f.sumUsage(f.client), f.sumUsage(f.server)})
	require.Equal(t, map[uint64]uint64{0: 1, allowRule.ID: 1, egressRule.ID: 1}, f.sumRuleHits())
	report, err := f.hosts[0].ReportPort(f.hosts[0].table, f.client.ID)
	require.NoError(t, err)
	require.Equal(t, []uint64{uint64(len(request)), uint64(len(reply))}, []uint64{report.SentBytes, report.ReceivedBytes})
	require.Len(t, report.Drops, 1)
	require.Equal(t, []any{"ingress_denied", uint64(1), uint64(0)}, []any{report.Drops[0].Reason, report.Drops[0].PacketCount, report.LastDenial.RuleId})
}

func TestOutsideTrafficOfAMigratingPortCountsOnce(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		f.server.Bindings = append(f.server.Bindings, f.hosts[2].binding)
		f.putPorts(f.server)
		f.allowOutside(packet.ProtocolUDP, allowedPort)
		inbound := newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(5000, allowedPort, make([]byte, 300))
		f.sendFromOutside(inbound)
		f.hosts[1].receiveDatagram()
		f.hosts[2].receiveDatagram()
		outbound := newGuestFlow(f.server, remoteIP).BuildUDP(allowedPort, 5000, make([]byte, 900))
		f.hosts[2].injectFrame(f.server, outbound)
		f.receiveOutside()
		require.Equal(t, [3]int{0, len(outbound), len(inbound)}, f.sumUsage(f.server))
		require.Equal(t, map[uint64]uint64{100 + packet.ProtocolUDP: 1}, f.sumRuleHits())
	})
}

func TestFlowLogNamesTheRuleAndTheAppliedVersion(t *testing.T) {
	f := startFixture(t)
	denyRule := datapathtest.NewIngressRule(2, packet.ProtocolUDP, deniedPort)
	denyRule.Name, denyRule.Action, denyRule.Log = "no-ssh", flowtable.Deny, true
	f.putEntries(denyRule.Encode())
	f.hosts[0].injectFrame(f.client, f.request.BuildUDP(5000, allowedPort, nil))
	f.hosts[0].injectFrame(f.client, f.request.BuildUDP(5000, deniedPort, make([]byte, 58)))
	testutil.WaitUntil(t, "the record is written", func() bool { return f.hosts[0].GetStatistics().Counters["flow_log_records"] == 1 })

	content, err := os.ReadFile(f.hosts[0].config.FlowLogPath)
	require.NoError(t, err)
	var actual map[string]any
	require.NoError(t, json.Unmarshal(content, &actual))
	require.True(t, strings.HasSuffix(actual["start_time"].(string), "Z"))
	delete(actual, "start_time")
	delete(actual, "end_time")
	version := float64(f.hosts[0].table.Version())
	require.Equal(t, map[string]any{
		"type": "flow", "host_id": 1.0, "version": version, "last_version": version, "tenant_id": 1.0, "network_id": 1.0,
		"rule_id": 2.0, "rule": "no-ssh", "direction": "ingress", "action": "deny", "verdict": "drop",
		"source_port_id": 1.0, "destination_port_id": 2.0, "protocol": "udp", "source_ip": "10.0.0.2", "destination_ip": "10.0.0.3",
		"source_port": 5000.0, "destination_port": float64(deniedPort), "packet_count": 1.0, "byte_count": 100.0,
	}, actual)
	require.NoFileExists(t, f.hosts[1].config.FlowLogPath)
}

// antrea-io/antrea#5018.
func TestBlockedFlowLogReaderCostsNoPacket(t *testing.T) {
	const flowCount, burstSize = 50_000, 50
	f := startFixture(t)
	server := f.hosts[1]
	require.NoError(t, unix.Mkfifo(server.config.FlowLogPath, 0o600))
	reader, err := os.OpenFile(server.config.FlowLogPath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer reader.Close()
	loggedRule := allowRule
	loggedRule.Log = true
	f.putEntries(loggedRule.Encode())
	for index := range flowCount {
		f.hosts[0].injectFrame(f.client, f.request.BuildUDP(layers.UDPPort(index), allowedPort, nil))
		if index%burstSize == burstSize-1 {
			for range burstSize {
				server.receiveDatagram()
			}
		}
	}
	require.Greater(t, server.GetStatistics().Counters["unlogged_packets"], uint64(flowCount/2))
}
