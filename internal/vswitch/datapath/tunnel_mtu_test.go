package datapath

import (
	"testing"

	"github.com/gopacket/gopacket/layers"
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
