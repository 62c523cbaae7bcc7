package services

import (
	"net/netip"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

func (f *fixture) findSegmentFlow(port flowtable.Port, header layers.TCP) *flow {
	header.DstPort = flowtable.DNSPort
	found, _ := f.findFlow(f.getClient(port.ID), f.buildRequest(flowtable.ServiceDNS, newGatewayFlow(port).BuildTCP(header, nil)))
	return found
}

func TestFlowsAreLimitedPerPortAndNeverShareAnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{})
		f.stack.setNamespace(new(namespace), nil)
		addresses := make(map[netip.AddrPort]bool)
		requireNewFlow := func(port flowtable.Port, header layers.TCP) {
			t.Helper()
			created := f.findSegmentFlow(port, header)
			require.NotNil(t, created)
			require.False(t, addresses[created.privateAddress])
			addresses[created.privateAddress] = true
			require.Same(t, created, f.findSegmentFlow(port, header), "a retransmission")
		}
		for sourcePort := range layers.TCPPort(maxConnectionCount) {
			requireNewFlow(redGuest, layers.TCP{SrcPort: sourcePort, SYN: true})
		}
		require.Nil(t, f.findSegmentFlow(redGuest, layers.TCP{SrcPort: 999, SYN: true}))
		requireNewFlow(blueGuest, layers.TCP{SrcPort: 1, SYN: true})
		requireNewFlow(redGuest, layers.TCP{SrcPort: 1, SYN: true, Seq: 7})

		f.findSegmentFlow(redGuest, layers.TCP{SrcPort: 2, RST: true})
		requireNewFlow(redGuest, layers.TCP{SrcPort: 999, SYN: true})

		time.Sleep(flowGracePeriod)
		synctest.Wait()
		require.Empty(t, f.stack.flows)
		require.Zero(t, f.sockets.totalCount)
		require.Empty(t, f.sockets.byTenantID)
	})
}

func TestOnlyTheTenantThatExhaustsTheSocketsIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{})
		f.stack.setNamespace(new(namespace), nil)
		openFlows := func(port flowtable.Port) (flowCount int) {
			for f.findSegmentFlow(port, layers.TCP{SrcPort: layers.TCPPort(flowCount), SYN: true}) != nil {
				flowCount++
			}
			return flowCount
		}
		for index := range scarceSocketCount/maxConnectionCount + 1 {
			port := newNamedPort(uint64(100+index), netip.AddrFrom4([4]byte{10, 0, byte(1 + index>>8), byte(index)}).String(), "")
			f.putEntries(1, port.Encode())
			openFlows(port)
		}
		require.Equal(t, minSocketCount, openFlows(redGuest))
		require.Equal(t, maxConnectionCount, openFlows(blueGuest))
	})
}

// FuzzSegment checks that whatever a guest sends reaches the namespace only as TCP from its own flow to the listener.
func FuzzSegment(f *testing.F) {
	f.Add(newGatewayFlow(redGuest).BuildTCP(layers.TCP{SYN: true, DstPort: flowtable.DNSPort}, nil))
	f.Add(newGatewayFlow(redGuest).BuildTCP(layers.TCP{ACK: true, FIN: true, DstPort: 22}, []byte("data")))
	reader, writer, err := os.Pipe()
	require.NoError(f, err)
	f.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	server := newFixture(f, Options{})
	server.stack.setNamespace(&namespace{device: writer}, nil)
	f.Fuzz(func(t *testing.T, frame []byte) {
		r, c := request{frame: frame}, &client{portID: redGuest.ID}
		if len(frame) > 4096 || r.header.Parse(frame) != nil || r.header.Protocol != packet.ProtocolTCP || r.header.IsFragment() {
			return
		}
		r.frame = frame[:r.header.End]
		if server.forwardSegment(c, &r); len(c.flows) == 0 {
			return
		}
		written := make([]byte, 8192)
		packet.SetIPv4EthernetHeader(written, flowtable.MAC{}, flowtable.MAC{})
		_, err := reader.Read(written[packet.EthernetHeaderSize:])
		require.NoError(t, err)
		var header packet.Header
		require.NoError(t, header.Parse(written))
		require.Equal(t, packet.EthernetHeaderSize+packet.IPv4HeaderSize, header.TransportOffset, "IP options")
		require.Equal(t, listenerAddress, netip.AddrPortFrom(header.DestinationIP.ToAddr(), header.DestinationPort))
		server.stack.mutex.Lock()
		defer server.stack.mutex.Unlock()
		require.Equal(t, c.flows[0].privateAddress, netip.AddrPortFrom(header.SourceIP.ToAddr(), header.SourcePort))
		server.removeFlow(c.flows[0])
	})
}
