package datapath

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
)

func TestFirstDatagramFitsTheMTUOfTheReceivingHost(t *testing.T) {
	f := startFixture(t)
	f.server.Bindings[0].TunnelMTU = 1300
	f.putEntries(f.server.Encode())
	datagram := f.request.BuildUDP(1, allowedPort, make([]byte, 1400))
	f.hosts[0].injectFrame(f.client, datagram)
	f.hosts[1].requireDelivery(f.server, splitFrame(t, datagram, 1300)...)
}

func TestOutdatedMTUOfTheReceivingHostRefusesNoPacket(t *testing.T) {
	f := startFixture(t)
	f.server.Bindings[0].TunnelMTU = 1300
	f.putEntries(f.server.Encode())
	request := f.request
	request.Flags = layers.IPv4DontFragment
	datagram := request.BuildUDP(1, allowedPort, make([]byte, 1400))
	f.hosts[0].injectFrame(f.client, datagram)
	f.hosts[1].requireDelivery(f.server, datagram)
}

// A narrowUnderlay answers the probes of up to 1,400 bytes, each after 1 ms.
type narrowUnderlay struct{ host *testHost }

func (narrowUnderlay) GetRouteMTU(netio.Address) int { return 1500 }

func (u narrowUnderlay) SendProbe(peer netio.Address, _ int, request packet.Probe) {
	time.Sleep(time.Millisecond)
	if request.Length <= 1400 {
		u.host.underlay.Prober.HandleReply(peer.IP, request)
	}
}

func TestOversizedPacketIsAnsweredAfterTheFirstMeasurement(t *testing.T) {
	// Loopback paths are not measured, so the test needs a network namespace.
	datapathtest.RunInNamespace(t, func() {
		requireLateErrors(t, 1302, 0)
		requireLateErrors(t, 1303, 1)
	})
}

func requireLateErrors(t *testing.T, payloadSize int, expectedCount uint64) {
	f := newFixture(t, 1)
	host := f.hosts[0]
	f.server.Bindings[0].TunnelAddress = netip.MustParseAddrPort("192.0.2.1:6081")
	f.putEntries(f.server.Encode())
	f.request.Flags = layers.IPv4DontFragment
	var now time.Duration
	w := host.workers[0]
	w.timer.readClock = func() time.Duration { return now }
	original := host.underlay.Prober
	synctest.Test(t, func(*testing.T) {
		host.underlay.Prober = pathmtu.NewProber(narrowUnderlay{host}, underlay.SourcePortCount)
		defer host.underlay.Prober.Close()
		w.state = host.publisher.current.Load()
		w.beginTracking()
		for _, size := range []int{1000, payloadSize, 1000} {
			input := inputFrame{data: f.request.BuildUDP(1, allowedPort, make([]byte, size))}
			input.origin.SourcePortID = f.client.ID
			w.processInput(&input)
		}
		w.processBatch(nil)
		require.EqualValues(t, 3, host.GetStatistics().Counters["tunneled_packets"])
		time.Sleep(time.Second)
	})
	host.underlay.Prober, now = original, time.Second
	w.processBatch(nil)
	require.Empty(t, w.earlyFrames)
	require.Equal(t, expectedCount, host.GetStatistics().Counters["local_replies"])
	if expectedCount > 0 {
		icmp := datapathtest.GetLayer[*layers.ICMPv4](host.receiveDatagram()[syntheticHeaderSize:])
		require.EqualValues(t, 1330, icmp.Seq, "next-hop MTU")
	}
}
