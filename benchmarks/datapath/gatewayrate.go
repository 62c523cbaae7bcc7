package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/gopacket/gopacket/layers"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

const (
	publicIPCount         = 1000
	firstTunnelSourcePort = 272
	// insideDevice connects the gateway to the generators that stand for the hosts. Its peer in the router's namespace has the same name.
	insideDevice = "inside"
	// The gateway's devices have gatewayMAC. It sends to sinkMAC, which the router's namespace counts and discards.
	gatewayMAC, sinkMAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
)

// rateLinks leaves segmentation to software, so that each counted packet is one on the wire, and the gateway pays for it.
const rateLinks = `
ip link add inside type veth peer name inside netns %[1]s
ip link set inside address %[2]s up
ip link set uplink address %[2]s
ip neighbor replace 100.64.0.1 lladdr %[3]s dev uplink
ip neighbor replace 100.65.0.1 lladdr %[3]s dev inside
ip route add 198.18.0.0/24 via 100.65.0.1 dev inside onlink
ethtool --offload inside tx-udp-segmentation off
ethtool --offload uplink tx-udp-segmentation off`

// ovsNAT translates in both directions. Unlike the fabric's gateway, it neither adds nor removes a tunnel header.
const ovsNAT = `
in_port=1,ip,nw_dst=%[1]s,actions=ct(commit,nat(dst=%[2]s)),mod_dl_dst:%[3]s,output:2
in_port=2,ip,nw_src=%[2]s,actions=ct(commit,nat(src=%[1]s)),mod_dl_dst:%[3]s,output:1`

// A rateFlow is one of packetRateFlowCount flows, which are divided among publicIPCount addresses.
type rateFlow int

func (f rateFlow) getAddressIndex() int { return int(f) % publicIPCount }

func addToAddress(first string, offset int) netip.Addr {
	address := packet.MapIPv4(netip.MustParseAddr(first).As4())
	address.Low += uint64(offset)
	return address.ToAddr()
}

func (f rateFlow) getPublicIP() netip.Addr  { return addToAddress("203.0.112.10", f.getAddressIndex()) }
func (f rateFlow) getPrivateIP() netip.Addr { return addToAddress("10.0.0.10", f.getAddressIndex()) }

// buildFrame returns a frame of frameSize bytes between localIP and a remote address of its own.
func (f rateFlow) buildFrame(localIP netip.Addr, isInbound bool) []byte {
	flow := datapathtest.Flow{DestinationMAC: flowtable.MAC{2, 5: 1}, SourceIP: localIP, DestinationIP: addToAddress("198.19.0.0", int(f))}
	localPort, remotePort := layers.UDPPort(443), layers.UDPPort(1024+f)
	if isInbound {
		flow.SourceIP, flow.DestinationIP, localPort, remotePort = flow.DestinationIP, flow.SourceIP, remotePort, localPort
	}
	return flow.BuildUDP(localPort, remotePort, make([]byte, frameSize-udpOffset-packet.UDPHeaderSize))
}

// A natSystem has the frames of each flow as it receives them, and the IP address that each must have when it leaves.
type natSystem struct {
	buildOutbound func(rateFlow) []byte
	// isForwarded reports whether a frame on the inside is the result of the flow's inbound frame.
	isForwarded func(rateFlow, []byte) bool
}

func (o *gatewayOptions) measureRates(ctx context.Context) error {
	names := []string{"Open vSwitch", "1 worker", "4 workers"}
	var rates [3][2]float64
	for index, workerCount := range []int{0, 1, 4} {
		fmt.Fprintf(os.Stderr, "Measuring %s\n", names[index])
		if err := o.runOnSite(func(s *gatewaySite) (err error) {
			rates[index], err = s.measureRate(ctx, workerCount)
			return err
		}); err != nil {
			return fmt.Errorf("measure %s: %w", names[index], err)
		}
	}
	fmt.Printf("64-byte packets/s: %d flows, %d public IPs, %d hosts\n", packetRateFlowCount, publicIPCount, o.hostCount)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "Direction\t%s\t1 worker / Open vSwitch\t4 workers / 1\n", strings.Join(names, "\t"))
	for direction, name := range []string{"inbound", "outbound"} {
		ovs, one, four := rates[0][direction], rates[1][direction], rates[2][direction]
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.2f\t%.2f\n", name, ovs, one, four, one/ovs, four/one)
	}
	return table.Flush()
}

// measureRate returns the inbound and the outbound rate. A workerCount of 0 selects Open vSwitch.
func (s *gatewaySite) measureRate(ctx context.Context, workerCount int) (rates [2]float64, err error) {
	router := s.outside.Router
	if err := errors.Join(s.gateway.RunScript(rateLinks, router.GetPath(), gatewayMAC, sinkMAC), router.RunScript("ip link set inside up")); err != nil {
		return rates, err
	}
	var system natSystem
	if workerCount == 0 {
		system, err = s.startOVSNAT()
	} else {
		system, err = s.startRateFabric(ctx, workerCount)
	}
	if err != nil {
		return rates, err
	}
	inbound := frameLoad{site: s, inputDevice: s.gateway.Name, outputDevice: insideDevice, isForwarded: system.isForwarded}
	outbound := frameLoad{site: s, inputDevice: insideDevice, outputDevice: s.gateway.Name, isForwarded: func(flow rateFlow, frame []byte) bool {
		return hasSameTuple(frame, flow.buildFrame(flow.getPublicIP(), false))
	}}
	for flow := range rateFlow(packetRateFlowCount) {
		inbound.frames = append(inbound.frames, flow.buildFrame(flow.getPublicIP(), true))
		outbound.frames = append(outbound.frames, system.buildOutbound(flow))
	}
	for index, offered := range []frameLoad{inbound, outbound} {
		if rates[index], err = offered.measureCapacity(ctx); err != nil {
			return rates, err
		}
	}
	return rates, nil
}

func hasSameTuple(a, b []byte) bool {
	var first, second packet.Header
	return first.Parse(a) == nil && second.Parse(b) == nil && first.Tuple == second.Tuple
}

func (s *gatewaySite) startOVSNAT() (natSystem, error) {
	instance := ovsInstance{s.Testbed, s.gateway.Host}
	var flows strings.Builder
	for flow := range rateFlow(publicIPCount) {
		fmt.Fprintf(&flows, ovsNAT, flow.getPublicIP(), flow.getPrivateIP(), sinkMAC)
	}
	_, err := instance.start(s.getGatewayCPUs(1), flows.String())
	if err == nil {
		// The kernel must not forward the same packets.
		_, err = instance.runCommand("sh", "-ec", `echo 0 >/proc/sys/net/ipv4/ip_forward
			ovs-vsctl add-br nat -- set bridge nat datapath_type=netdev fail_mode=secure \
				-- add-port nat uplink -- set interface uplink ofport_request=1 -- add-port nat inside -- set interface inside ofport_request=2
			ovs-ofctl add-flows nat "$OVS_RUNDIR/flows"`)
	}
	return natSystem{
		buildOutbound: func(flow rateFlow) []byte { return flow.buildFrame(flow.getPrivateIP(), false) },
		isForwarded: func(flow rateFlow, frame []byte) bool {
			return hasSameTuple(frame, flow.buildFrame(flow.getPrivateIP(), true))
		},
	}, err
}

// startRateFabric binds the ports to hosts that are enrolled but run no switch. The generators send their tunnel packets.
func (s *gatewaySite) startRateFabric(ctx context.Context, workerCount int) (natSystem, error) {
	fabric, err := s.startFabric(ctx, workerCount)
	if err != nil {
		return natSystem{}, err
	}
	getHostIP := func(flow rateFlow) netip.Addr { return addToAddress("198.18.0.1", flow.getAddressIndex()%s.hostCount) }
	for flow := range rateFlow(s.hostCount) {
		host := &testbed.Host{Namespace: s.Hosts[0].Namespace, Name: "idle-" + getHostIP(flow).String(), IP: getHostIP(flow).String()}
		if err := errors.Join(host.RunScript("ip address add %s/32 dev lo", host.IP), fabric.EnrollHost(ctx, host)); err != nil {
			return natSystem{}, err
		}
	}
	headers, err := s.createPublicIPs(ctx, fabric, func(flow rateFlow) string { return "idle-" + getHostIP(flow).String() })
	if err != nil {
		return natSystem{}, err
	}
	return natSystem{
		buildOutbound: func(flow rateFlow) []byte {
			inner, header := flow.buildFrame(flow.getPublicIP(), false), make([]byte, packet.TunnelHeaderSize)
			packet.SetDestinationMAC(inner, packet.GatewayMark{}.Encode())
			headers[flow.getAddressIndex()].Encode(header)
			outer := datapathtest.Flow{DestinationMAC: flowtable.MAC{2, 5: 1}, SourceIP: getHostIP(flow), DestinationIP: netip.MustParseAddr(s.gateway.IP)}
			sourcePort := firstTunnelSourcePort + int(flow)/publicIPCount%underlay.SourcePortCount
			return outer.BuildUDP(layers.UDPPort(sourcePort), packet.GenevePort, slices.Concat(header, inner))
		},
		isForwarded: func(flow rateFlow, frame []byte) bool {
			var outer packet.Header
			if outer.Parse(frame) != nil || outer.DestinationIP.ToAddr() != getHostIP(flow) {
				return false
			}
			header, inner, err := packet.ParseTunnelHeader(frame[udpOffset+packet.UDPHeaderSize:])
			expected := headers[flow.getAddressIndex()]
			expected.SourcePortID, expected.DestinationPortID = expected.DestinationPortID, expected.SourcePortID
			return err == nil && header == expected && hasSameTuple(inner, flow.buildFrame(flow.getPublicIP(), true))
		},
	}, nil
}

// createPublicIPs returns the outbound tunnel header of each address.
func (s *gatewaySite) createPublicIPs(ctx context.Context, fabric *testbed.Fabric, getHostName func(rateFlow) string) ([]packet.TunnelHeader, error) {
	const tenantSize = 20
	credentials, err := pki.LoadCredentials(filepath.Join(s.Directory, s.gateway.Name+"-credentials"))
	if err := errors.Join(err, fabric.Enforce(ctx, client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: poolCIDR})); err != nil {
		return nil, err
	}
	headers := make([]packet.TunnelHeader, publicIPCount)
	for flow := range rateFlow(publicIPCount) {
		tenant, name := fmt.Sprint("tenant-", flow/tenantSize), fmt.Sprint("vm-", flow)
		operations := []client.Operation{
			{Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/16"}}},
			{Type: client.OperationPortCreate, Tenant: tenant, Port: &client.Port{Name: name, Network: "main", Host: getHostName(flow)}},
			{Type: client.OperationPublicIPCreate, Tenant: tenant, PublicIP: &client.PublicIP{Name: name, Address: flow.getPublicIP().String()}},
			{Type: client.OperationPublicIPAttach, Tenant: tenant, Name: name, Target: &client.PublicIPTarget{Port: name}},
		}
		_, commitErr := fabric.Client.Commit(ctx, operations[min(flow%tenantSize, 1):]...)
		port, portErr := fabric.Client.GetPort(ctx, tenant, name)
		public, publicErr := fabric.Client.GetPublicIP(ctx, tenant, name)
		if err := errors.Join(commitErr, portErr, publicErr); err != nil {
			return nil, err
		}
		headers[flow] = packet.TunnelHeader{
			SourcePortID: port.ID, DestinationPortID: flowtable.NewOutsideID(public.ID, false), ClusterTag: packet.NewClusterTag(pki.GetClusterHash(credentials.GetCertificate())),
		}
	}
	return headers, nil
}
