package datapath

import (
	"bytes"
	"net/netip"
	"slices"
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

// openSharedExchange sends a datagram from port 5000 of a guest to port 53 of remoteIP, and returns its public port.
func (f *outsideFixture) openSharedExchange(host *testHost, port flowtable.Port) layers.UDPPort {
	f.t.Helper()
	host.injectFrame(port, newGuestFlow(port, remoteIP).BuildUDP(5000, 53, []byte("query")))
	actual := f.receiveOutside()
	publicPort := parseHeader(actual).SourcePort
	require.True(f.t, port.Outside.Shared.ContainsPort(publicPort), publicPort)
	expected := newOutsideFlow(sharedAddress.Address, remoteIP).BuildUDP(layers.UDPPort(publicPort), 53, []byte("query"))
	require.Equal(f.t, getIPPacket(expected), getIPPacket(actual))
	return layers.UDPPort(publicPort)
}

func (f *outsideFixture) requireSharedReply(host *testHost, port flowtable.Port, publicPort layers.UDPPort) {
	f.t.Helper()
	f.sendFromOutside(newOutsideFlow(remoteIP, sharedAddress.Address).BuildUDP(53, publicPort, []byte("answer")))
	host.requireGuestPacket(port, newOutsideFlow(remoteIP, port.Addresses[0]).BuildUDP(53, 5000, []byte("answer")))
}

func TestOnlyARuleWithAPrefixAdmitsOutsideTraffic(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		host, request := f.hosts[1], newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(7, allowedPort, nil)
		f.sendFromOutside(request)
		host.waitForDrops("ingress_denied", 1)

		f.allowOutside(packet.ProtocolUDP, allowedPort)
		f.sendFromOutside(request)
		host.requireGuestPacket(f.server, newOutsideFlow(remoteIP, f.server.Addresses[0]).BuildUDP(7, allowedPort, nil))
		host.injectFrame(f.server, newGuestFlow(f.server, remoteIP).BuildUDP(allowedPort, 7, nil))
		f.requireOutside(newOutsideFlow(ownAddress.Address, remoteIP).BuildUDP(allowedPort, 7, nil))

		f.sendFromOutside(newOutsideFlow(netip.MustParseAddr("10.0.0.99"), ownAddress.Address).BuildUDP(7, allowedPort, nil))
		host.waitForDrops("spoofed_source", 1)
		f.sendFromOutside(newOutsideFlow(remoteIP, sharedAddress.Address).BuildUDP(7, 1030, nil))
		f.hosts[0].waitForDrops("untranslatable", 1)

		denyRule := datapathtest.NewIngressRule(2, 0, 0)
		denyRule.Action, denyRule.Priority = flowtable.Deny, 200
		f.putEntries(denyRule.Encode())
		f.sendFromOutside(request)
		host.waitForDrops("ingress_denied", 2)
	})
}

func TestSharedAddressCarriesOnlyRepliesThatTheRulesStillAllow(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		f.allowOutside(packet.ProtocolUDP, 0)
		clientPort, neighborPort := f.openSharedExchange(f.hosts[0], f.client), f.openSharedExchange(f.hosts[2], f.neighbor)
		f.requireSharedReply(f.hosts[0], f.client, clientPort)
		f.requireSharedReply(f.hosts[2], f.neighbor, neighborPort)
		f.sendFromOutside(newOutsideFlow(routerIP, sharedAddress.Address).BuildUDP(53, clientPort, nil))
		f.hosts[0].waitForDrops("untranslatable", 1)

		f.hosts[0].injectFrame(f.client, newGuestFlow(f.client, remoteIP).BuildICMP(packet.ICMPEchoRequest, 77, nil))
		identifier := parseHeader(f.receiveOutside()).SourcePort
		f.sendFromOutside(newOutsideFlow(remoteIP, sharedAddress.Address).BuildICMP(packet.ICMPEchoReply, identifier, nil))
		f.hosts[0].requireGuestPacket(f.client, newOutsideFlow(remoteIP, f.client.Addresses[0]).BuildICMP(packet.ICMPEchoReply, 77, nil))

		f.putEntries(flowtable.Rule{ID: 2, Direction: flowtable.Egress, Action: flowtable.Deny, Family: flowtable.IPv4}.Encode())
		f.sendFromOutside(newOutsideFlow(remoteIP, sharedAddress.Address).BuildUDP(53, clientPort, nil))
		f.hosts[0].waitForDrops("ingress_denied", 1)
		f.hosts[0].injectFrame(f.client, newGuestFlow(f.client, remoteIP).BuildUDP(5000, 53, nil))
		f.hosts[0].waitForDrops("egress_denied", 1)
	})
}

func TestReplacedBlockEndsCachedFlowsAndConnections(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		formerPort := f.openSharedExchange(f.hosts[0], f.client)
		f.requireSharedReply(f.hosts[0], f.client, formerPort)
		// The gateway keeps the former block too, as a stale one would.
		f.client.Outside.Shared.FirstPort, f.client.Outside.Shared.LastPort = 4096, 5119
		f.putPorts(f.client)
		f.sendFromOutside(newOutsideFlow(remoteIP, sharedAddress.Address).BuildUDP(53, formerPort, nil))
		f.hosts[0].waitForDrops("untranslatable", 1)
		f.requireSharedReply(f.hosts[0], f.client, f.openSharedExchange(f.hosts[0], f.client))
	})
}

func TestBothEndsCheckTheAllocation(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		f.allowOutside(packet.ProtocolUDP, allowedPort)
		host, request := f.hosts[1], newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(7, allowedPort, nil)
		reply := newGuestFlow(f.server, remoteIP).BuildUDP(allowedPort, 7, nil)
		f.sendFromOutside(request)
		host.receiveDatagram()
		host.injectFrame(f.server, reply)
		f.receiveOutside()

		reallocated := f.server
		reallocated.Outside.OneToOne.AllocationID++
		f.putMappings(newMapping(reallocated).Encode())
		host.injectFrame(f.server, reply)
		f.gateway.waitForDrops("stale_tunnel", 1)
		f.sendFromOutside(request)
		host.waitForDrops("stale_tunnel", 1)

		f.putMappings(newMapping(f.server).Encode())
		detached := f.server
		detached.Outside = flowtable.OutsideAccess{}
		f.putEntries(detached.Encode())
		f.sendFromOutside(request)
		host.waitForDrops("stale_tunnel", 2)
		host.injectFrame(f.server, reply)
		host.waitForDrops("no_destination", 1)
	})
}

func TestFencedSendersCarryNoOutsideTraffic(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		f.allowOutside(packet.ProtocolUDP, allowedPort)
		f.requireSilentUplink()
		fenced := newMapping(f.server)
		fenced.Targets[0].Bindings[0].Fenced = true
		f.putMappings(fenced.Encode())
		outbound := newGuestFlow(f.server, remoteIP).BuildUDP(9, 9, nil)
		f.hosts[1].injectFrame(f.server, outbound)
		f.gateway.waitForDrops("fenced_host", 1)

		f.gateway.binding.Fenced = true
		f.putGateway(f.gateway.binding)
		f.sendFromOutside(newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(7, allowedPort, nil))
		f.hosts[1].waitForDrops("fenced_host", 1)
		f.hosts[1].injectFrame(f.server, outbound)
		f.hosts[1].waitForDrops("no_gateway", 1)
	})
}

func TestGatewayTakesAPublicSourceOnlyFromItsHostAndBlock(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		header := packet.TunnelHeader{SourcePortID: f.client.ID, DestinationPortID: flowtable.NewOutsideID(sharedAddress.AllocationID, true)}
		flow := newOutsideFlow(sharedAddress.Address, remoteIP)
		flow.DestinationMAC = packet.GatewayMark{BlockPort: 1024}.Encode()
		f.hosts[0].sendDatagram(f.gateway.config.TunnelAddress, encodeTunnel(header, flow.BuildUDP(2048, 53, nil)))
		f.gateway.waitForDrops("spoofed_source", 1)
		f.hosts[2].sendDatagram(f.gateway.config.TunnelAddress, encodeTunnel(header, flow.BuildUDP(1024, 53, nil)))
		f.gateway.waitForDrops("stale_tunnel", 1)
		f.hosts[0].sendDatagram(f.gateway.config.TunnelAddress, encodeTunnel(header, flow.BuildUDP(1024, 53, nil)))
		f.requireOutside(flow.BuildUDP(1024, 53, nil))

		f.allowOutside(packet.ProtocolUDP, allowedPort)
		f.sendFromOutside(newOutsideFlow(sharedAddress.Address, ownAddress.Address).BuildUDP(1024, allowedPort, nil))
		f.gateway.waitForDrops("spoofed_source", 2)
		header = packet.TunnelHeader{SourcePortID: flowtable.NewOutsideID(ownAddress.AllocationID, false), DestinationPortID: f.server.ID}
		inbound := newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(7, allowedPort, nil)
		f.hosts[0].sendDatagram(f.hosts[1].config.TunnelAddress, encodeTunnel(header, inbound))
		f.hosts[1].waitForDrops("stale_tunnel", 1)
	})
}

func TestUnusedAddressesAndProtectedOnesGetOneCountedDrop(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		f.sendFromOutside(newOutsideFlow(remoteIP, netip.MustParseAddr("203.0.113.99")).BuildUDP(7, 7, nil))
		f.gateway.waitForDrops("unallocated_address", 1)
		f.sendFromOutside(newOutsideFlow(remoteIP, sharedAddress.Address).BuildUDP(7, 60000, nil))
		f.gateway.waitForDrops("no_destination", 1)
		for index, address := range []string{"100.64.0.1", "172.16.0.1", "240.0.0.1"} {
			f.hosts[1].injectFrame(f.server, newGuestFlow(f.server, netip.MustParseAddr(address)).BuildUDP(7, 7, nil))
			f.gateway.waitForDrops("protected_address", uint64(index+1))
		}
		f.requireSilentUplink()
	})
}

func TestTrafficBetweenPublicAddressesPassesTheGateway(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		f.hosts[0].injectFrame(f.client, newGuestFlow(f.client, ownAddress.Address).BuildUDP(5000, allowedPort, nil))
		f.hosts[1].waitForDrops("ingress_denied", 1)
		f.allowOutside(packet.ProtocolUDP, allowedPort)
		f.hosts[1].injectFrame(f.server, newGuestFlow(f.server, ownAddress.Address).BuildUDP(5000, allowedPort, nil))
		f.hosts[1].requireGuestPacket(f.server, newOutsideFlow(ownAddress.Address, f.server.Addresses[0]).BuildUDP(5000, allowedPort, nil))

		for _, host := range f.hosts[:2] { // The client is remote, and then on the server's host.
			f.client.Bindings[0] = host.binding
			f.putPorts(f.client)
			host.injectFrame(f.client, newGuestFlow(f.client, ownAddress.Address).BuildUDP(5000, allowedPort, nil))
			request := parseHeader(f.hosts[1].receiveDatagram()[syntheticHeaderSize:])
			require.Equal(t, sharedAddress.Address, request.SourceIP.ToAddr())
			f.hosts[1].injectFrame(f.server, newGuestFlow(f.server, sharedAddress.Address).BuildUDP(allowedPort, layers.UDPPort(request.SourcePort), nil))
			host.requireGuestPacket(f.client, newOutsideFlow(ownAddress.Address, f.client.Addresses[0]).BuildUDP(allowedPort, 5000, nil))
		}
		f.requireSilentUplink()
	})
}

func TestICMPErrorsAreTranslatedWithTheirQuotedPackets(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		buildError := func(flow datapathtest.Flow, quoted []byte) []byte {
			return flow.BuildICMP(packet.ICMPDestinationUnreachable, 0, getIPPacket(quoted))
		}
		for host, port := range map[*testHost]flowtable.Port{f.hosts[0]: f.client, f.hosts[1]: f.server} {
			private := newGuestFlow(port, remoteIP).BuildUDP(5000, 53, []byte("query"))
			host.injectFrame(port, private)
			public := f.receiveOutside()
			publicIP, publicPort := parseHeader(public).SourceIP.ToAddr(), layers.UDPPort(parseHeader(public).SourcePort)
			f.sendFromOutside(buildError(newOutsideFlow(routerIP, publicIP), public))
			host.requireGuestPacket(port, buildError(newOutsideFlow(routerIP, port.Addresses[0]), private))

			host.injectFrame(port, buildError(newGuestFlow(port, remoteIP), newOutsideFlow(remoteIP, port.Addresses[0]).BuildUDP(53, 5000, nil)))
			f.requireOutside(buildError(newOutsideFlow(publicIP, remoteIP), newOutsideFlow(remoteIP, publicIP).BuildUDP(53, publicPort, nil)))

			host.injectFrame(port, buildError(newGuestFlow(port, remoteIP), newOutsideFlow(remoteIP, f.neighbor.Addresses[0]).BuildUDP(53, 5000, nil)))
			host.waitForDrops("untranslatable", 1)
		}
		unrelated := newOutsideFlow(ownAddress.Address, remoteIP).BuildUDP(1, 2, nil)
		f.sendFromOutside(buildError(newOutsideFlow(routerIP, ownAddress.Address), unrelated))
		f.hosts[1].waitForDrops("ingress_denied", 1)

		f.allowOutside(packet.ProtocolICMP, 0)
		internal := newOutsideFlow(ownAddress.Address, f.client.Addresses[0]).BuildUDP(1, 2, nil)
		f.sendFromOutside(buildError(newOutsideFlow(routerIP, ownAddress.Address), internal))
		f.hosts[1].waitForDrops("untranslatable", 2)
	})
}

func TestFragmentsReachTheirPortInAnyOrder(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		payload := bytes.Repeat([]byte("fragment"), 200)
		for index, port := range []flowtable.Port{f.client, f.server, f.neighbor} {
			host, outbound := f.hosts[index], newGuestFlow(port, remoteIP)
			for _, fragment := range splitIntoFragments(outbound.BuildUDP(5000, 53, payload), 500) {
				host.injectFrame(port, fragment)
			}
			first := f.receiveOutside()
			publicIP, publicPort := parseHeader(first).SourceIP.ToAddr(), layers.UDPPort(parseHeader(first).SourcePort)
			expected := splitIntoFragments(newOutsideFlow(publicIP, remoteIP).BuildUDP(publicPort, 53, payload), 500)
			require.Equal(t, getIPPacket(expected[0]), getIPPacket(first))
			f.requireOutside(expected[1:]...)

			public, private := newOutsideFlow(remoteIP, publicIP), newOutsideFlow(remoteIP, port.Addresses[0])
			for id := range uint16(16) { // The id selects the host that collects the fragments.
				public.ID, private.ID = id, id
				fragments := splitIntoFragments(public.BuildUDP(53, publicPort, payload), 500)
				f.sendFromOutside(slices.Concat(fragments[id%4:], fragments[:id%4])...)
				host.requireGuestPacket(port, splitIntoFragments(private.BuildUDP(53, 5000, payload), 500)...)
			}
		}
	})
}

func TestOversizedPacketsAreAnsweredAndSYNsClamped(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		f.allowOutside(packet.ProtocolTCP, allowedPort)
		inbound, outbound := newOutsideFlow(remoteIP, ownAddress.Address), newGuestFlow(f.server, remoteIP)
		inbound.Flags, outbound.Flags = layers.IPv4DontFragment, layers.IPv4DontFragment
		requireMTU := func(frame []byte, source, quotedSource netip.Addr) {
			icmp := datapathtest.GetLayer[*layers.ICMPv4](frame)
			quoted, _ := parseHeader(frame).ParseQuoted(frame)
			require.Equal(t, []any{source, uint16(1430), quotedSource}, []any{parseHeader(frame).SourceIP.ToAddr(), icmp.Seq, quoted.SourceIP.ToAddr()})
		}
		f.sendFromOutside(inbound.BuildUDP(7, 7, make([]byte, 1450)))
		requireMTU(f.receiveOutside(), ownAddress.Address, remoteIP)
		f.hosts[1].injectFrame(f.server, outbound.BuildUDP(7, 7, make([]byte, 1450)))
		requireMTU(f.hosts[1].receiveDatagram()[syntheticHeaderSize:], netip.MustParseAddr("10.0.0.1"), f.server.Addresses[0])

		options := []layers.TCPOption{{OptionType: layers.TCPOptionKindMSS, OptionData: []byte{1460 >> 8, 1460 & 0xff}}}
		f.sendFromOutside(inbound.BuildTCP(layers.TCP{SrcPort: 7, DstPort: allowedPort, SYN: true, Options: options}, nil))
		f.hosts[1].injectFrame(f.server, outbound.BuildTCP(layers.TCP{SrcPort: 8, DstPort: 8, SYN: true, Options: options}, nil))
		for _, frame := range [][]byte{f.hosts[1].receiveDatagram()[syntheticHeaderSize:], f.receiveOutside()} {
			require.Equal(t, []byte{1390 >> 8, 1390 & 0xff}, datapathtest.GetLayer[*layers.TCP](frame).Options[0].OptionData)
		}
	})
}

func TestSharedConnectionFollowsAMigration(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		source, target := f.hosts[0], f.hosts[2]
		publicPort := f.openSharedExchange(source, f.client)
		f.client.Bindings = []flowtable.Binding{source.binding, target.binding}
		f.putPorts(f.client)
		testutil.WaitUntil(t, "the target has the entry", func() bool { return len(target.ListConnections(f.client.ID, 1)) == 1 })
		listed := target.ListConnections(f.client.ID, 1)[0]
		require.Equal(t, []uint64{f.client.ID, 0, uint64(publicPort)}, []uint64{listed.InitiatorPortID, listed.ResponderPortID, uint64(listed.PublicPort)})
		f.requireSharedReply(target, f.client, publicPort)
		source.receiveDatagram()

		f.client.Bindings, f.client.PreviousBinding = []flowtable.Binding{target.binding}, source.binding
		f.putPorts(f.client)
		f.requireSharedReply(target, f.client, publicPort)
		require.Equal(t, publicPort, f.openSharedExchange(target, f.client))
	})
}

func TestSyntheticGatewayExchangesOutsideFramesWithItsPeer(t *testing.T) {
	f := &outsideFixture{fixture: startFixture(t), t: t}
	f.gateway, f.server.Outside.OneToOne = f.hosts[2], ownAddress
	f.putGateway(f.gateway.binding)
	f.putPorts(f.server)
	f.hosts[1].injectFrame(f.server, newGuestFlow(f.server, remoteIP).BuildUDP(5000, 53, nil))
	received := f.gateway.receiveDatagram()
	require.Equal(t, encodeSynthetic(syntheticOutsideID, f.gateway.table.Version(), nil), received[:syntheticHeaderSize])
	require.Equal(t, getIPPacket(newOutsideFlow(ownAddress.Address, remoteIP).BuildUDP(5000, 53, nil)), getIPPacket(received[syntheticHeaderSize:]))
	f.gateway.injectFrame(flowtable.Port{ID: syntheticOutsideID}, newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(53, 5000, nil))
	f.hosts[1].requireGuestPacket(f.server, newOutsideFlow(remoteIP, f.server.Addresses[0]).BuildUDP(53, 5000, nil))
}

func TestGatewayRestoresItsDeviceAndRoutes(t *testing.T) {
	runOutsideTest(t, func(f *outsideFixture) {
		for _, damage := range []string{"route delete 203.0.113.0/24", "link set fabric-gateway down", "link delete fabric-gateway"} {
			datapathtest.RunScript(t, "ip "+damage)
			testutil.WaitUntil(t, "the route returns after ip "+damage, func() bool {
				return bytes.Contains([]byte(datapathtest.RunScript(t, "ip route show 203.0.113.0/24")), []byte("fabric-gateway"))
			})
		}
		pool := flowtable.Pool{ID: 1, CIDR: netip.MustParsePrefix("203.0.112.0/23")}
		f.putMappings(pool.Encode())
		testutil.WaitUntil(t, "only the new pool is routed", func() bool {
			return strings.TrimSpace(datapathtest.RunScript(t, "ip route show dev fabric-gateway | cut -d ' ' -f 1")) == pool.CIDR.String()
		})
		const setForwarding = "tee /proc/sys/net/ipv4/ip_forward"
		for index, change := range []string{"echo 0 | " + setForwarding, "echo 1 | " + setForwarding, "ip route delete default"} {
			datapathtest.RunScript(t, change)
			testutil.WaitUntil(t, "the gateway's check follows "+change, func() bool {
				_, err := f.gateway.CheckGateway()
				return (err == nil) == (index == 1)
			})
		}
		f.gateway.Publish(flowtable.NewTable(gatewayHostID))
		testutil.WaitUntil(t, "the device goes with the role", func() bool {
			return !bytes.Contains([]byte(datapathtest.RunScript(t, "ip link show")), []byte("fabric-gateway"))
		})
	})
}

func TestOverloadedGatewayDropsOnlyTheHeavyTenant(t *testing.T) {
	const roundCount, heavyCount = 10, 60
	f := &outsideFixture{fixture: newFixture(t, 1), t: t}
	f.gateway, f.server.Outside.OneToOne, f.client.Outside.OneToOne = f.hosts[2], ownAddress, sharedAddress
	f.putGateway(f.gateway.binding)
	f.putPorts(f.server, f.client)
	light := newMapping(f.client)
	light.TenantID++
	f.putMappings(light.Encode())
	f.allowOutside(packet.ProtocolUDP, allowedPort)
	w, outside := f.gateway.workers[0], flowtable.Port{ID: syntheticOutsideID}
	var now time.Duration
	w.timer.readClock = func() time.Duration { return now }
	for _, isQueueStanding := range []bool{false, true} {
		for range roundCount {
			now += 5 * time.Millisecond
			w.state = w.datapath.publisher.acquire()
			w.timer.update()
			for _, address := range append(slices.Repeat([]netip.Addr{ownAddress.Address}, heavyCount), sharedAddress.Address) {
				w.gateway.handleOutsideFrame(newOutsideFlow(remoteIP, address).BuildUDP(7, allowedPort, nil), 0)
			}
			w.flushOutput()
			w.state.release()
			if !isQueueStanding {
				f.gateway.injectFrame(outside, nil)
				f.gateway.processNext(syntheticToken)
			}
			f.hosts[0].processNext(tunnelToken)
			f.hosts[0].receiveDatagram()
		}
		require.Equal(t, isQueueStanding, w.counters.current[dropOverload] > 0)
	}
}
