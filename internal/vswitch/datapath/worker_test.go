package datapath

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// processNext runs batches of a stopped single-worker host until it has received a packet and has no work left. It does not allocate.
func (h *testHost) processNext(token uint64) {
	worker, deadline := h.workers[0], time.Now().Add(testutil.Timeout)
	count := worker.counters.current[receivedPackets]
	for worker.processBatch([]uint64{token}) || worker.counters.current[receivedPackets] == count {
		if time.Now().After(deadline) {
			h.t.Fatalf("no packet arrived within %v", testutil.Timeout)
		}
	}
}

func TestForwardingDoesNotAllocate(t *testing.T) {
	const runCount = 1000
	f := newFixture(t, 1)
	datagram := encodeSynthetic(f.client.ID, 0, f.request.BuildUDP(0, allowedPort, nil))
	sourcePort := datagram[syntheticHeaderSize+packet.EthernetHeaderSize+packet.IPv4HeaderSize:]
	// AllocsPerRun rounds down, which excludes the few times that the tables double.
	require.Zero(t, testing.AllocsPerRun(runCount, func() {
		binary.BigEndian.PutUint16(sourcePort, binary.BigEndian.Uint16(sourcePort)+1)
		for range 2 { // A miss and a hit.
			f.hosts[0].sendDatagram(f.hosts[0].config.SyntheticAddress, datagram)
			f.hosts[0].processNext(syntheticToken)
			f.hosts[1].processNext(tunnelToken)
		}
	}))
	counters := f.hosts[1].GetStatistics().Counters
	require.EqualValues(t, 2*(runCount+1), counters["delivered_packets"])
	require.EqualValues(t, runCount+1, counters["cache_hits"])
}

func TestPublishWaitsOnlyForEarlierBatches(t *testing.T) {
	var p publisher
	p.setTable(flowtable.NewTable(1), func([]netio.Address) {})
	earlier, next := p.acquire(), flowtable.NewTable(1)
	isReleased := false
	observed := make(chan bool)
	go func() {
		p.setTable(next, func([]netio.Address) {})
		observed <- isReleased
	}()
	testutil.WaitUntil(t, "the table is stored", func() bool { return p.current.Load().table == next })
	later := p.acquire()
	defer later.release()
	require.Same(t, next, later.table)
	isReleased = true
	earlier.release()
	require.True(t, testutil.Receive(t, observed))
}

// FuzzDatagram checks that no tunnel or synthetic datagram passes a table that has no rules.
func FuzzDatagram(f *testing.F) {
	fixture := newFixture(f, 1)
	host := fixture.hosts[0]
	host.deleteEntry(allowRule.Encode())
	header := packet.TunnelHeader{SourcePortID: fixture.server.ID, DestinationPortID: fixture.client.ID}
	request := fixture.request.BuildUDP(1, allowedPort, nil)
	f.Add(false, encodeSynthetic(fixture.client.ID, 0, request))
	f.Add(false, encodeSynthetic(fixture.client.ID, 0, fixture.request.BuildARPRequest()))
	f.Add(true, encodeTunnel(header, fixture.reply.BuildTCP(layers.TCP{SYN: true}, nil)))
	f.Add(true, encodeTunnel(header, fixture.reply.BuildICMP(packet.ICMPDestinationUnreachable, 0, request[packet.EthernetHeaderSize:])))
	f.Fuzz(func(t *testing.T, isTunnel bool, datagram []byte) {
		host.t, fixture.hosts[1].t = t, t
		if datagram = datagram[:min(len(datagram), 9000)]; isTunnel {
			fixture.hosts[1].sendDatagram(host.config.TunnelAddress, datagram)
			host.processNext(tunnelToken)
		} else {
			host.sendDatagram(host.config.SyntheticAddress, datagram)
			host.processNext(syntheticToken)
		}
		counters := &host.workers[0].counters.current
		require.Equal(t, counters[localReplies], counters[deliveredPackets]+counters[tunneledPackets])
		require.Zero(t, host.connections.Len())
	})
}
