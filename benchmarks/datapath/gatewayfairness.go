package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/wire/flowtable"
)

// measureStreams runs one TCP stream in each direction between a guest and the outside client.
func (o *gatewayOptions) measureStreams(ctx context.Context) error {
	return o.runOnSite(func(s *gatewaySite) error {
		fabric, err := s.startFabricWithPool(ctx)
		if err != nil {
			return err
		}
		if _, err := s.StartProcess(s.outside.Client, "iperf", s.getLoadCPUs()[4:5].wrapCommand("iperf3", "--server")...); err != nil {
			return err
		}
		for index, kind := range []string{"One-to-one", "Shared"} {
			guest, err := s.startGuest(ctx, fabric, s.Hosts[0], rateFlow(index).getPublicIP(), index == 1)
			if err != nil {
				return err
			}
			var rates [2]float64
			for direction, arguments := range [][]string{{testbed.ClientIP}, {testbed.ClientIP, "--reverse"}} {
				if rates[direction], err = measureMedian(ctx, trialCount, func(ctx context.Context) (float64, error) {
					return runTCPClient(ctx, guest, s.getLoadCPUs()[5:6], o.duration, arguments...)
				}); err != nil {
					return err
				}
			}
			fmt.Printf("%s NAT, one TCP stream, Gbit/s: %.2f outbound, %.2f inbound\n", kind, rates[0], rates[1])
		}
		return nil
	})
}

// measureNeighbor floods the gateway's only worker for a tenant on the second host, while one on the first exchanges probes with the outside.
func (o *gatewayOptions) measureNeighbor(ctx context.Context) error {
	return o.runOnSite(func(s *gatewaySite) error {
		fabric, err := s.startFabricWithPool(ctx)
		if err != nil {
			return err
		}
		floodedIP := rateFlow(1).getPublicIP()
		neighbor, neighborErr := s.startGuest(ctx, fabric, s.Hosts[0], rateFlow(0).getPublicIP(), false)
		flooder, flooderErr := s.startGuest(ctx, fabric, s.Hosts[1], floodedIP, false)
		port, portErr := fabric.Client.GetPort(ctx, "tenant-"+floodedIP.String(), "vm")
		mac, macErr := net.ParseMAC(port.MAC)
		if err := errors.Join(neighborErr, flooderErr, portErr, macErr, s.prepareRouterForFlood(),
			s.outside.Client.Call(func() error { return startEchoServer(s.Testbed) })); err != nil {
			return err
		}
		remoteIP := addToAddress("198.19.0.0", 1)
		inbound := datapathtest.Flow{DestinationMAC: flowtable.MAC{2, 5: 1}, SourceIP: remoteIP, DestinationIP: floodedIP}
		outbound := datapathtest.Flow{SourceMAC: flowtable.MAC(mac), DestinationMAC: flowtable.GatewayMAC, SourceIP: netip.MustParseAddr(port.IP), DestinationIP: remoteIP}
		for _, flood := range []neighborFlood{
			{name: "no flood"},
			{"inbound flood", s.outside.Router, s.gateway.Name, inbound, s.getLoadCPUs()[4:6]},
			{"outbound flood", flooder, testbed.GuestDevice, outbound, s.getLoadCPUs()[4:6]},
		} {
			if err := flood.measureProbes(ctx, neighbor, 2*o.duration); err != nil {
				return err
			}
		}
		counters, err := fabric.Client.GetHostCounters(ctx, s.gateway.Name)
		fmt.Printf("Drops on the gateway: %v\n", counters.Drops)
		return err
	})
}

// A neighborFlood has one sender on each of cpus. Together they send neighborFloodRate, if they can.
type neighborFlood struct {
	name      string
	namespace *testbed.Namespace
	device    string
	flow      datapathtest.Flow
	cpus      cpuSet
}

const neighborFloodRate = 700_000

func (f *neighborFlood) measureProbes(ctx context.Context, neighbor *testbed.Namespace, duration time.Duration) error {
	floodCtx, cancel := context.WithCancel(ctx)
	var senders errgroup.Group
	for index := range f.cpus {
		var frames [][]byte
		for port := range layers.UDPPort(64) {
			frames = append(frames, f.flow.BuildUDP(1024+port, 9, nil))
		}
		senders.Go(func() error {
			return f.namespace.Call(func() error {
				return sendFrames(floodCtx, f.cpus[index:index+1], f.device, frames, neighborFloodRate/float64(len(f.cpus)))
			})
		})
	}
	time.Sleep(warmUpTime)
	times, lostCount, err := measureRoundTrips(ctx, neighbor, testbed.ClientIP, duration)
	cancel()
	if err == nil {
		fmt.Printf("Another tenant's probes, %s: %d of %d lost, p50 %.2f ms, p99 %.2f ms\n", f.name, lostCount, len(times), times[len(times)/2], times[len(times)*99/100])
	}
	return errors.Join(err, senders.Wait())
}
