package datapath_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// A masqueraded datagram from the tunnel port to a peer's source port would make that peer's tunnel packets its replies.
func TestMasqueradingCannotDivertTunnelPackets(t *testing.T) {
	for _, name := range []string{"container", "local user", "before the reservation"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.waitForReadiness(0, "ok") // The switch has then reserved its ports.
			container := f.addContainer(0)
			f.runOnHost(0, "echo 600 >/proc/sys/net/netfilter/nf_conntrack_udp_timeout; nft add rule nat out ip saddr 198.51.100.1 masquerade")
			socket := listenUDP(t, container, packet.GenevePort)
			switch name {
			case "local user":
				require.NoError(t, f.Hosts[0].Call(func() (err error) {
					socket, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP("198.51.100.1"), Port: packet.GenevePort})
					return err
				}))
				defer socket.Close()
			case "before the reservation":
				require.NoError(t, f.Switches[0].Kill())
				f.runOnHost(0, "nft delete table inet fabric-switch-%s", f.Hosts[0].IP)
			}
			for index := range 8 {
				// The kernel reports the drop of a local datagram as EPERM.
				_, _ = socket.WriteToUDP(nil, &net.UDPAddr{IP: net.ParseIP(f.Hosts[1].IP), Port: firstSourcePort + index})
			}
			testutil.WaitUntil(t, "the host routes the datagrams", func() bool {
				return name == "local user" || getKernelCounter(t, f.Hosts[0].Namespace, "IpForwDatagrams") >= 8
			})
			if name == "before the reservation" {
				require.NoError(t, f.StartSwitch(0))
			}
			clientGuest, serverGuest := f.startGuestPair()
			f.allowService("red", client.ProtocolICMP, 0)
			clientGuest.requirePing(serverGuest.IP)
		})
	}
}
