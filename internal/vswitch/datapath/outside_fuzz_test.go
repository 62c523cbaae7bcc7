package datapath

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// collectDeliveries runs the workers until they are idle, and returns the frames that left the fabric, by port id.
func (f *outsideFixture) collectDeliveries() map[uint64][][]byte {
	deliveries := make(map[uint64][][]byte)
	for range 6 { // The longest path has five switches.
		for _, host := range f.hosts {
			w := host.workers[0]
			initialCount := w.counters.current[deliveredPackets]
			for w.processBatch([]uint64{syntheticToken, tunnelToken}) {
			}
			for range w.counters.current[deliveredPackets] - initialCount {
				datagram := host.receiveDatagram()
				portID := binary.BigEndian.Uint64(datagram)
				deliveries[portID] = append(deliveries[portID], datagram[syntheticHeaderSize:])
			}
		}
	}
	return deliveries
}

// FuzzOutsideFrame sends any frame from the outside or from a guest. Whatever leaves the fabric must have the addresses of its way out.
func FuzzOutsideFrame(fuzzer *testing.F) {
	f := &outsideFixture{fixture: newFixture(fuzzer, 1)}
	f.gateway, f.server.Outside.OneToOne = f.hosts[2], ownAddress
	f.client.Outside.Shared = flowtable.PortBlock{PublicAddress: sharedAddress, FirstPort: 1024, LastPort: 1024}
	f.putGateway(f.gateway.binding)
	f.putMappings(flowtable.Pool{ID: 1, CIDR: netip.MustParsePrefix("203.0.113.0/24")}.Encode())
	f.putPorts(f.server, f.client)
	f.allowOutside(0, 0)
	senders := []flowtable.Port{f.client, f.server, {ID: syntheticOutsideID}}
	for index, flow := range map[uint8][2]netip.Addr{0: {f.client.Addresses[0], remoteIP}, 1: {f.server.Addresses[0], remoteIP}, 2: {remoteIP, sharedAddress.Address}} {
		forward, reverse := newOutsideFlow(flow[0], flow[1]), newOutsideFlow(flow[1], flow[0])
		forward.SourceMAC = senders[index].MAC
		fuzzer.Add(index, forward.BuildUDP(1024, 1024, nil))
		fuzzer.Add(index, forward.BuildTCP(layers.TCP{SrcPort: 1024, DstPort: 1024, SYN: true}, nil))
		fuzzer.Add(index, forward.BuildICMP(packet.ICMPDestinationUnreachable, 0, getIPPacket(reverse.BuildUDP(1024, 1024, nil))))
		for _, fragment := range splitIntoFragments(forward.BuildUDP(1024, 1024, make([]byte, 80)), 68) {
			fuzzer.Add(index, fragment)
		}
	}
	fuzzer.Add(uint8(2), newOutsideFlow(remoteIP, ownAddress.Address).BuildUDP(7, 7, make([]byte, 1500)))
	fuzzer.Fuzz(func(t *testing.T, senderIndex uint8, frame []byte) {
		for _, host := range f.hosts {
			host.t = t
		}
		f.hosts[senderIndex%3].injectFrame(senders[senderIndex%3], frame[:min(len(frame), 9000)])
		for portID, frames := range f.collectDeliveries() {
			for _, delivered := range frames {
				var header packet.Header
				if err := header.Parse(delivered); err != nil {
					require.ErrorIs(t, err, packet.ErrARP)
				} else if portID == syntheticOutsideID {
					requirePublicSource(t, &header, delivered)
				} else if header.SourcePort != 67 { // A DHCP reply may be a broadcast.
					require.Equal(t, senders[portID-1].Addresses[0], header.DestinationIP.ToAddr())
				}
			}
		}
	})
}

func requirePublicSource(t *testing.T, header *packet.Header, frame []byte) {
	require.Contains(t, []netip.Addr{ownAddress.Address, sharedAddress.Address}, header.SourceIP.ToAddr())
	tuple := header.Tuple
	if header.IsICMPError() {
		quoted, isValid := header.ParseQuoted(frame)
		require.True(t, isValid)
		tuple = quoted.Reverse()
		require.Equal(t, header.SourceIP, tuple.SourceIP)
	}
	if header.SourceIP.ToAddr() == sharedAddress.Address && header.FragmentOffset == 0 {
		require.EqualValues(t, 1024, tuple.SourcePort)
	}
}
