package main

import (
	"fmt"
	"slices"
	"strings"

	"norvale.example/fabric/internal/wire/flowtable"
)

// ovsNAT translates one address in both directions. Port 1 is the uplink, and port 2 leads to the hosts.
const ovsNAT = `
in_port=1,ip,nw_dst=%[1]s,actions=ct(commit,nat(dst=%[2]s)),mod_dl_dst:%[3]s,set_field:%[4]s->tun_dst,output:2
in_port=2,ip,nw_src=%[2]s,actions=ct(commit,nat(src=%[1]s)),mod_dl_dst:%[3]s,output:1`

// ovsNATBridge keeps the kernel from forwarding the same packets.
const ovsNATBridge = `
echo 0 >/proc/sys/net/ipv4/ip_forward
ovs-vsctl add-br nat -- set bridge nat datapath_type=netdev fail_mode=secure -- add-port nat uplink -- set interface uplink ofport_request=1
%s
ovs-ofctl add-flows nat "$OVS_RUNDIR/flows"`

// ovsTunnelPort follows Open vSwitch's guide to userspace tunneling.
const ovsTunnelPort = `
ovs-vsctl add-br br-phy -- set bridge br-phy datapath_type=netdev fail_mode=secure other-config:hwaddr=02:00:00:00:00:03 -- add-port br-phy inside
ovs-ofctl add-flow br-phy in_port=inside,actions=LOCAL
ovs-ofctl add-flow br-phy in_port=LOCAL,actions=inside
ip address add 100.65.0.2/24 dev br-phy
ip link set br-phy up
ip route replace 198.18.0.0/24 via 100.65.0.1 dev br-phy
ovs-vsctl add-port nat tunnel -- set interface tunnel ofport_request=2 type=geneve options:remote_ip=flow
ovs-appctl tnl/neigh/set br-phy 100.65.0.1 ` + sinkMAC

// plainGeneveHeader has no options, and announces an Ethernet frame.
var plainGeneveHeader = []byte{0, 0, 0x65, 0x58, 0, 0, 0, 0}

func (s *gatewaySite) startOVSNAT(insidePortScript string) error {
	instance := ovsInstance{s.Testbed, s.gateway.Host}
	var flows strings.Builder
	for flow := range rateFlow(publicIPCount) {
		fmt.Fprintf(&flows, ovsNAT, flow.getPublicIP(), flow.getPrivateIP(), sinkMAC, s.getHostIP(flow))
	}
	if _, err := instance.start(s.getGatewayCPUs(1), flows.String()); err != nil {
		return err
	}
	_, err := instance.runCommand("sh", "-ec", fmt.Sprintf(ovsNATBridge, insidePortScript))
	return err
}

// startOVSGateway has the job of the fabric's gateway, between an uplink and Geneve tunnels. Like OVN's, it also translates.
func (s *gatewaySite) startOVSGateway() (natSystem, error) {
	return natSystem{
		buildOutbound: func(flow rateFlow) []byte {
			payload := slices.Concat(plainGeneveHeader, flow.buildFrame(flow.getPrivateIP(), false))
			return s.buildTunnelFrame(flow, flowtable.MAC{2, 5: 3}, "100.65.0.2", payload)
		},
		isForwarded: func(flow rateFlow, frame []byte) bool {
			payload := s.getTunnelPayload(flow, frame)
			return len(payload) > len(plainGeneveHeader) && hasSameTuple(payload[len(plainGeneveHeader):], flow.buildFrame(flow.getPrivateIP(), true))
		},
	}, s.startOVSNAT(ovsTunnelPort)
}

// startPlainOVSNAT only translates, between two devices.
func (s *gatewaySite) startPlainOVSNAT() (natSystem, error) {
	return natSystem{
		buildOutbound: func(flow rateFlow) []byte { return flow.buildFrame(flow.getPrivateIP(), false) },
		isForwarded: func(flow rateFlow, frame []byte) bool {
			return hasSameTuple(frame, flow.buildFrame(flow.getPrivateIP(), true))
		},
	}, s.startOVSNAT("ovs-vsctl add-port nat inside -- set interface inside ofport_request=2")
}
