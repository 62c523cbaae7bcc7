package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
)

const (
	shortConnectionRate = 1000
	// dialerCount bounds the open short connections.
	dialerCount    = 64
	requestTimeout = 10 * time.Second
	webPort        = "80"

	// Each flooded address may have 262,144 entries, so together they fill the host's table.
	floodedAddressCount = 5
	floodFrameCount     = 1 << 21
	floodRate           = 300_000
	floodDuration       = 15 * time.Second
	connectionTableSize = 1 << 20
	// idleConnectionCount applies to each of inbound and shared NAT.
	idleConnectionCount = 2000
)

// startGuest gives a new tenant a guest on host, with address as its own or as a shared one. The rules admit everything.
func (s *gatewaySite) startGuest(ctx context.Context, fabric *testbed.Fabric, host *testbed.Host, address netip.Addr, isShared bool) (*testbed.Namespace, error) {
	tenant, target := "tenant-"+address.String(), client.PublicIPTarget{Port: "vm"}
	if isShared {
		target = client.PublicIPTarget{Network: "main"}
	}
	rule := client.Rule{Name: "all", Network: "main", Direction: client.DirectionIngress, Priority: 1, Action: client.ActionAllow, RemoteCIDR: "0.0.0.0/0"}
	err := fabric.Enforce(ctx, newTenantOperation(tenant), client.Operation{Type: client.OperationRulePut, Tenant: tenant, Rule: &rule},
		client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &client.Port{Name: "vm", Network: "main", Host: host.Name}},
		client.Operation{Type: client.OperationPublicIPCreate, Tenant: tenant, PublicIP: &client.PublicIP{Name: "vm", Address: address.String()}},
		client.Operation{Type: client.OperationPublicIPAttach, Tenant: tenant, Name: "vm", Target: &target})
	port, portErr := fabric.Client.GetPort(ctx, tenant, "vm")
	guest, guestErr := s.AddNamespace()
	if err := errors.Join(err, portErr, guestErr); err != nil {
		return nil, err
	}
	return guest, errors.Join(host.AttachGuest(ctx, guest, port), guest.RunScript(
		"ip link set %[1]s mtu %d; ip address add %s/24 dev %[1]s; ip route add default via 10.0.0.1", testbed.GuestDevice, guestMTU, port.IP))
}

func (s *gatewaySite) startFabricWithPool(ctx context.Context) (*testbed.Fabric, error) {
	fabric, err := s.startFabric(ctx, 1)
	if err != nil {
		return nil, err
	}
	if err := fabric.Enforce(ctx, client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: poolCIDR}); err != nil {
		return nil, err
	}
	return fabric, testbed.Retry(ctx, func() error { return s.gateway.RunScript("ip route show %s | grep .", poolCIDR) })
}

// serveTCP calls handle for each connection to webPort in namespace, and then closes it.
func (s *gatewaySite) serveTCP(namespace *testbed.Namespace, handle func(net.Conn)) error {
	return namespace.Call(func() error {
		listener, err := net.Listen("tcp4", ":"+webPort)
		if err != nil {
			return err
		}
		s.AddCleanup(listener.Close)
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				go func() {
					defer connection.Close()
					handle(connection)
				}()
			}
		}()
		return nil
	})
}

// exchangeByte sends one byte and expects it back.
func exchangeByte(connection net.Conn) error {
	buffer := []byte{1}
	_ = connection.SetDeadline(time.Now().Add(requestTimeout)) // The next calls report a closed connection.
	if _, err := connection.Write(buffer); err != nil {
		return err
	}
	_, err := io.ReadFull(connection, buffer)
	return err
}

// measureShortConnections opens connections to one destination through one block, open loop. The server closes first.
func (o *gatewayOptions) measureShortConnections(ctx context.Context) error {
	return o.runOnSite(func(s *gatewaySite) error {
		fabric, err := s.startFabricWithPool(ctx)
		if err != nil {
			return err
		}
		guest, err := s.startGuest(ctx, fabric, s.Hosts[0], rateFlow(0).getPublicIP(), true)
		if err := errors.Join(err, s.serveTCP(s.outside.Client, func(connection net.Conn) { _, _ = io.CopyN(connection, connection, 1) })); err != nil {
			return err
		}
		durations := make([]time.Duration, int(o.connectionDuration.Seconds()*shortConnectionRate))
		var nextIndex, failureCount atomic.Int64
		var dialers errgroup.Group
		start := time.Now()
		for range dialerCount {
			dialers.Go(func() error {
				return guest.Call(func() error {
					for index := nextIndex.Add(1) - 1; index < int64(len(durations)) && ctx.Err() == nil; index = nextIndex.Add(1) - 1 {
						dueTime := start.Add(time.Duration(index) * time.Second / shortConnectionRate)
						time.Sleep(time.Until(dueTime))
						if runShortConnection() != nil {
							failureCount.Add(1)
						}
						durations[index] = time.Since(dueTime)
					}
					return ctx.Err()
				})
			})
		}
		waitErr := dialers.Wait()
		counters, err := fabric.Client.GetHostCounters(ctx, s.Hosts[0].Name)
		slices.Sort(durations)
		getQuantile := func(share float64) float64 { return getMilliseconds(durations[int(share*float64(len(durations)-1))]) }
		fmt.Printf("Shared NAT: %d connections to one destination in %.1f s, %d failed\n", len(durations), time.Since(start).Seconds(), failureCount.Load())
		fmt.Printf("From the scheduled time to the close, ms: p50 %.2f, p99 %.2f, p99.9 %.2f, maximum %.1f\n",
			getQuantile(0.5), getQuantile(0.99), getQuantile(0.999), getQuantile(1))
		fmt.Printf("Drops on the host: %v\n", counters.Drops)
		return errors.Join(waitErr, err)
	})
}

func runShortConnection() error {
	connection, err := net.DialTimeout("tcp4", net.JoinHostPort(testbed.ClientIP, webPort), requestTimeout)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := exchangeByte(connection); err != nil {
		return err
	}
	_, err = io.ReadAll(connection)
	return err
}

// measureSYNFlood fills the connection table of a host with SYNs from distinct sources, while other ports there keep idle connections.
func (o *gatewayOptions) measureSYNFlood(ctx context.Context) error {
	return o.runOnSite(func(s *gatewaySite) error {
		fabric, err := s.startFabricWithPool(ctx)
		if err != nil {
			return err
		}
		connections, err := s.openVictimConnections(ctx, fabric)
		if err != nil {
			return err
		}
		if err := s.floodUntilTableIsFull(ctx, fabric); err != nil {
			return err
		}
		counters, err := fabric.Client.GetHostCounters(ctx, s.Hosts[0].Name)
		var lostCount atomic.Int64
		var checks errgroup.Group
		for _, connection := range connections {
			checks.Go(func() error {
				if exchangeByte(connection) != nil {
					lostCount.Add(1)
				}
				return nil
			})
		}
		err = errors.Join(err, checks.Wait())
		fmt.Printf("SYN flood at %d public IPs: the host delivered %d packets, and has %d connection entries\n",
			floodedAddressCount, counters.Counters["delivered_packets"], counters.ConnectionCount)
		fmt.Printf("Idle connections of other ports: %d, of which %d were lost\n", len(connections), lostCount.Load())
		return err
	})
}

// floodUntilTableIsFull continues for floodDuration from then on.
func (s *gatewaySite) floodUntilTableIsFull(ctx context.Context, fabric *testbed.Fabric) error {
	frames, err := s.prepareFlood(ctx, fabric)
	if err != nil {
		return err
	}
	floodCtx, cancel := context.WithCancel(ctx)
	var sender errgroup.Group
	sender.Go(func() error {
		return s.outside.Router.Call(func() error { return sendFrames(floodCtx, s.getLoadCPUs()[4:5], s.gateway.Name, frames, floodRate) })
	})
	err = testbed.Retry(ctx, func() error {
		time.Sleep(time.Second)
		counters, err := fabric.Client.GetHostCounters(ctx, s.Hosts[0].Name)
		if err == nil && counters.ConnectionCount < connectionTableSize {
			err = fmt.Errorf("the flood has created %d connection entries, expected %d", counters.ConnectionCount, connectionTableSize)
		}
		return err
	})
	time.Sleep(floodDuration)
	cancel()
	return errors.Join(err, sender.Wait())
}

// openVictimConnections returns the ends whose next segment passes only with a connection entry.
func (s *gatewaySite) openVictimConnections(ctx context.Context, fabric *testbed.Fabric) (connections []net.Conn, err error) {
	echo := func(connection net.Conn) { _, _ = io.Copy(connection, struct{ io.Reader }{connection}) }
	serverIP := rateFlow(0).getPublicIP()
	server, serverErr := s.startGuest(ctx, fabric, s.Hosts[0], serverIP, false)
	downloader, downloaderErr := s.startGuest(ctx, fabric, s.Hosts[0], rateFlow(1).getPublicIP(), true)
	denyEgress := client.Rule{Name: "none", Network: "main", Direction: client.DirectionEgress, Priority: 1, Action: client.ActionDeny}
	if err := errors.Join(serverErr, downloaderErr); err != nil {
		return nil, err
	}
	err = errors.Join(s.serveTCP(server, echo), s.serveTCP(s.outside.Client, echo), s.outside.Client.RunScript("ip address add 198.51.100.3/24 dev uplink"),
		fabric.Enforce(ctx, client.Operation{Type: client.OperationRulePut, Tenant: "tenant-" + serverIP.String(), Rule: &denyEgress}))
	for index := 0; err == nil && index < 2*idleConnectionCount; index++ {
		namespace, ip := s.outside.Client, serverIP.String()
		if index >= idleConnectionCount {
			namespace, ip = downloader, fmt.Sprint("198.51.100.", 2+index%2) // One block has too few ports for one destination.
		}
		var connection net.Conn
		if connection, err = namespace.Dial(ctx, "tcp4", net.JoinHostPort(ip, webPort)); err == nil {
			s.AddCleanup(connection.Close)
			connections, err = append(connections, connection), exchangeByte(connection)
		}
	}
	return connections, err
}

// prepareFlood starts guests that answer each SYN, and returns the SYNs.
func (s *gatewaySite) prepareFlood(ctx context.Context, fabric *testbed.Fabric) (frames [][]byte, err error) {
	for index := range rateFlow(floodedAddressCount) {
		guest, err := s.startGuest(ctx, fabric, s.Hosts[0], (10 + index).getPublicIP(), false)
		if err != nil {
			return nil, err
		}
		if err := s.serveTCP(guest, func(net.Conn) {}); err != nil {
			return nil, err
		}
	}
	for index := range floodFrameCount {
		flow := datapathtest.Flow{
			DestinationMAC: [6]byte{2, 5: 1}, SourceIP: addToAddress("198.19.0.0", index>>8), DestinationIP: rateFlow(10 + index%floodedAddressCount).getPublicIP(),
		}
		frames = append(frames, flow.BuildTCP(layers.TCP{SrcPort: layers.TCPPort(1024 + index&0xff), DstPort: 80, SYN: true, Window: 1000}, nil))
	}
	return frames, s.prepareRouterForFlood()
}

// prepareRouterForFlood gives the uplink the MAC of the generated frames, and discards the answers to them.
func (s *gatewaySite) prepareRouterForFlood() error {
	return errors.Join(s.gateway.RunScript("ip link set uplink address %s", gatewayMAC),
		s.outside.Router.RunScript("ip neighbor flush all; ip route add blackhole 198.19.0.0/16"))
}
