package datapath

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A burst goes through the scheduler, which looks up the port before the flow's decision does.
func TestBurstOfAStaleGatewayForADepartedPortIsDropped(t *testing.T) {
	const packetCount = maxUnscheduledFrameCount + 1
	f := &outsideFixture{fixture: newFixture(t, 1)}
	f.gateway, f.server.Outside.OneToOne = f.hosts[2], ownAddress
	f.putGateway(f.gateway.binding)
	f.putPorts(f.server)
	f.server.Bindings = f.client.Bindings
	f.putEntries(f.server.Encode())
	for range packetCount {
		f.gateway.injectFrame(flowtable.Port{ID: syntheticOutsideID}, newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(7, allowedPort, nil))
	}
	require.Empty(t, f.collectDeliveries())
	f.hosts[1].waitForDrops("unknown_port", packetCount)
}

func TestOutsideCannotSendFromARoutedPrefix(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		f.allowOutside(packet.ProtocolUDP, allowedPort)
		host, route := f.hosts[1], flowtable.Route{ID: 70, Destination: netip.PrefixFrom(remoteIP, 24).Masked(), PortID: f.neighbor.ID}
		requireAdmitted := func() {
			f.sendFromOutside(newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(7, allowedPort, nil))
			host.requireGuestPacket(f.server, newOutsideFlow(remoteIP, f.server.Addresses[0]).BuildUDP(7, allowedPort, nil))
		}
		requireAdmitted()
		f.putEntries(route.Encode())
		f.sendFromOutside(newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(7, allowedPort, nil))
		host.waitForDrops("spoofed_source", 1)

		// A router on the way to another destination may have such an address.
		destination := netip.MustParseAddr("192.0.2.1")
		host.injectFrame(f.server, newGuestFlow(f.server, destination).BuildUDP(7, 7, nil))
		f.sendFromOutside(newOutsideFlow(routerIP, ownAddress.Address).BuildICMP(packet.ICMPDestinationUnreachable, 0, getIPPacket(f.receiveOutside())))
		require.True(t, parseHeader(host.receiveDatagram()[syntheticHeaderSize:]).IsICMPError())

		// The next hop's own packets for the prefix leave through its public IP.
		route.PortID = f.server.ID
		f.putEntries(route.Encode())
		requireAdmitted()

		// A port with a public IP ignores a default route.
		route.Destination, route.PortID = netip.MustParsePrefix("0.0.0.0/0"), f.neighbor.ID
		f.putEntries(route.Encode())
		requireAdmitted()
	})
}

func TestGuestCannotReachAPrivateNetworkOfTheGateway(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		datapathtest.RunScript(t, `ip link add management up type veth peer name management-peer; ip link set management-peer up
			ip address add 192.168.5.1/24 dev management; ip route add 10.99.0.0/16 via 192.168.5.2
			ip route add 10.98.0.0/16 dev uplink`)
		testutil.WaitUntil(t, "the gateway has seen the routes", func() bool {
			return f.gateway.publisher.current.Load().attachment.Protected.Contains(netip.MustParseAddr("10.99.0.1"))
		})
		for index, address := range []string{"192.168.5.2", "10.99.0.1"} {
			f.hosts[1].injectFrame(f.server, newGuestFlow(f.server, netip.MustParseAddr(address)).BuildUDP(7, 7, nil))
			f.gateway.waitForDrops("protected_address", uint64(index+1))
		}
		behindUplink := netip.MustParseAddr("10.98.0.1")
		f.hosts[1].injectFrame(f.server, newGuestFlow(f.server, behindUplink).BuildUDP(7, 7, nil))
		f.requireOutside(newOutsideFlow(ownAddress.Address, behindUplink).BuildUDP(7, 7, nil))
	})
}

func TestDeletedPoolLeavesTheHostsOwnRouteOfItsPrefix(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		pool := flowtable.Pool{ID: 2, CIDR: netip.MustParsePrefix("192.0.2.0/24")}
		datapathtest.RunScript(t, "ip address add 192.0.2.2/24 dev uplink")
		f.putMappings(pool.Encode())
		testutil.WaitUntil(t, "the pool's route takes precedence", func() bool {
			return strings.Contains(datapathtest.RunScript(t, "ip route get 192.0.2.1"), "fabric-gateway")
		})
		pool.CIDR = netip.MustParsePrefix("198.18.0.0/24")
		f.putMappings(pool.Encode())
		testutil.WaitUntil(t, "the pool's route is deleted", func() bool {
			return !strings.Contains(datapathtest.RunScript(t, "ip route show 192.0.2.0/24"), "fabric-gateway")
		})
		require.Contains(t, datapathtest.RunScript(t, "ip route show 192.0.2.0/24"), "dev uplink")
	})
}

func TestOversizedPacketsOfOneTenantLeaveTheErrorsOfAnother(t *testing.T) {
	f := &outsideFixture{fixture: newFixture(t, 1)}
	f.gateway = f.hosts[2]
	f.gateway.workers[0].timer.readClock = func() time.Duration { return time.Hour }
	f.server.Outside.OneToOne, f.client.Outside.OneToOne = ownAddress, sharedAddress
	for index, packetCount := range []int{maxErrorCount + 20, 1} {
		mapping := newMapping([]flowtable.Port{f.server, f.client}[index])
		mapping.TenantID = uint64(1 + index)
		f.putMappings(mapping.Encode())
		flow, errorCount := newOutsideFlow(remoteIP, mapping.Address), 0
		flow.Flags = layers.IPv4DontFragment
		for range packetCount {
			f.gateway.injectFrame(flowtable.Port{ID: syntheticOutsideID}, flow.BuildUDP(7, 7, make([]byte, 1450)))
			errorCount += len(f.collectDeliveries()[syntheticOutsideID])
		}
		require.Equal(t, min(packetCount, maxErrorCount), errorCount)
	}
}
