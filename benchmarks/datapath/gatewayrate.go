package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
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

// A natSystem describes the frames on the inside of a system that has been started.
type natSystem struct {
	buildOutbound func(rateFlow) []byte
	// isForwarded reports whether a frame on the inside is the result of the flow's inbound frame.
	isForwarded func(rateFlow, []byte) bool
}

// A rateSubject is one column of the results.
type rateSubject struct {
	name  string
	start func(context.Context, *gatewaySite) (natSystem, error)
}

var rateSubjects = []rateSubject{
	{"ovs", func(_ context.Context, s *gatewaySite) (natSystem, error) { return s.startOVSGateway() }},
	{"ovs-without-tunnel", func(_ context.Context, s *gatewaySite) (natSystem, error) { return s.startPlainOVSNAT() }},
	{"1-worker", func(ctx context.Context, s *gatewaySite) (natSystem, error) { return s.startRateFabric(ctx, 1) }},
	{"4-workers", func(ctx context.Context, s *gatewaySite) (natSystem, error) { return s.startRateFabric(ctx, 4) }},
}

func (o *gatewayOptions) measureRates(ctx context.Context) error {
	fmt.Printf("64-byte packets/s: %d flows, %d public IPs, %d hosts\n", packetRateFlowCount, publicIPCount, o.hostCount)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "System\tInbound\tOutbound")
	rates := make(map[string][2]float64)
	for _, subject := range rateSubjects {
		if len(o.systemNames) > 0 && !slices.Contains(o.systemNames, subject.name) {
			continue
		}
		fmt.Fprintf(os.Stderr, "Measuring %s\n", subject.name)
		if err := o.runOnSite(func(s *gatewaySite) (err error) {
			rates[subject.name], err = s.measureRate(ctx, subject)
			return err
		}); err != nil {
			return fmt.Errorf("measure %s: %w", subject.name, err)
		}
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\n", subject.name, rates[subject.name][0], rates[subject.name][1])
	}
	for _, names := range [][2]string{{"1-worker", "ovs"}, {"1-worker", "ovs-without-tunnel"}, {"4-workers", "1-worker"}} {
		if dividend, divisor := rates[names[0]], rates[names[1]]; dividend[0] > 0 && divisor[0] > 0 {
			fmt.Fprintf(table, "%s / %s\t%.2f\t%.2f\n", names[0], names[1], dividend[0]/divisor[0], dividend[1]/divisor[1])
		}
	}
	return table.Flush()
}

// measureRate returns the inbound and the outbound rate.
func (s *gatewaySite) measureRate(ctx context.Context, subject rateSubject) (rates [2]float64, err error) {
	router := s.outside.Router
	if err := errors.Join(s.gateway.RunScript(rateLinks, router.GetPath(), gatewayMAC, sinkMAC), router.RunScript("ip link set inside up")); err != nil {
		return rates, err
	}
	system, err := subject.start(ctx, s)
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

func (s *gatewaySite) getHostIP(flow rateFlow) netip.Addr {
	return addToAddress("198.18.0.1", flow.getAddressIndex()%s.hostCount)
}

// buildTunnelFrame returns the frame with which the host of flow sends payload.
func (s *gatewaySite) buildTunnelFrame(flow rateFlow, mac flowtable.MAC, gatewayIP string, payload []byte) []byte {
	outer := datapathtest.Flow{DestinationMAC: mac, SourceIP: s.getHostIP(flow), DestinationIP: netip.MustParseAddr(gatewayIP)}
	sourcePort := firstTunnelSourcePort + int(flow)/publicIPCount%underlay.SourcePortCount
	return outer.BuildUDP(layers.UDPPort(sourcePort), packet.GenevePort, payload)
}

// getTunnelPayload returns nil unless frame is for the host of flow.
func (s *gatewaySite) getTunnelPayload(flow rateFlow, frame []byte) []byte {
	var outer packet.Header
	if outer.Parse(frame) != nil || outer.Protocol != packet.ProtocolUDP || outer.DestinationIP.ToAddr() != s.getHostIP(flow) {
		return nil
	}
	return frame[outer.TransportOffset+packet.UDPHeaderSize:]
}

// startRateFabric binds the ports to hosts that are enrolled but run no switch. The generators send their tunnel packets.
func (s *gatewaySite) startRateFabric(ctx context.Context, workerCount int) (natSystem, error) {
	fabric, err := s.startFabric(ctx, workerCount)
	if err != nil {
		return natSystem{}, err
	}
	for flow := range rateFlow(s.hostCount) {
		host := &testbed.Host{Namespace: s.Hosts[0].Namespace, Name: "idle-" + s.getHostIP(flow).String(), IP: s.getHostIP(flow).String()}
		if err := errors.Join(host.RunScript("ip address add %s/32 dev lo", host.IP), fabric.EnrollHost(ctx, host)); err != nil {
			return natSystem{}, err
		}
	}
	headers, err := s.createPublicIPs(ctx, fabric, func(flow rateFlow) string { return "idle-" + s.getHostIP(flow).String() })
	if err != nil {
		return natSystem{}, err
	}
	return natSystem{
		buildOutbound: func(flow rateFlow) []byte {
			inner, header := flow.buildFrame(flow.getPublicIP(), false), make([]byte, packet.TunnelHeaderSize)
			packet.SetDestinationMAC(inner, packet.GatewayMark{}.Encode())
			headers[flow.getAddressIndex()].Encode(header)
			return s.buildTunnelFrame(flow, flowtable.MAC{2, 5: 1}, s.gateway.IP, slices.Concat(header, inner))
		},
		isForwarded: func(flow rateFlow, frame []byte) bool {
			header, inner, err := packet.ParseTunnelHeader(s.getTunnelPayload(flow, frame))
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
