package datapath_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestBlockedTunnelIsReportedUnlessItsHostIsDown(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolTCP, 80)
	f.allowService("red", client.ProtocolICMP, 0)
	waitForStatus := func(expected ...client.BlockedTunnel) {
		testutil.WaitUntil(t, "the status has the blocked tunnels", func() bool {
			_, _ = clientGuest.Run(buildPing(serverGuest.IP)...)
			status, err := f.Client.GetStatus(t.Context())
			return err == nil && slices.Equal(expected, status.BlockedTunnels)
		})
	}
	const blockTunnel = `nft 'add table ip firewall; add chain ip firewall in { type filter hook input priority 0; }
		add rule ip firewall in udp dport 6081 drop'`
	allowed := slices.Repeat([]string{"deliver red/server"}, 3)
	require.Equal(t, allowed, f.traceRequest(serverGuest.IP))

	f.runOnHost(1, blockTunnel)
	waitForStatus(client.BlockedTunnel{Host: f.Hosts[0].Name, Peer: f.Hosts[1].Name})
	require.Equal(t, []string{allowed[0], "drop red/server tunnel_blocked", allowed[0]}, f.traceRequest(serverGuest.IP))
	require.Contains(t, f.runOnHost(0, "curl --silent --noproxy '*' http://%s/metrics", monitoringAddress), "fabric_switch_unreachable_peers 1\n")
	f.runOnHost(1, "nft delete table ip firewall")
	waitForStatus()
	require.Equal(t, allowed, f.traceRequest(serverGuest.IP))

	require.NoError(t, f.Switches[1].Signal(syscall.SIGKILL))
	require.Equal(t, []string{allowed[0], allowed[0], "unknown host_unreachable"}, f.traceRequest(serverGuest.IP))
	testutil.WaitUntil(t, "the sender reports its peer", func() bool {
		host, err := f.Client.GetHost(t.Context(), f.Hosts[0].Name)
		return err == nil && len(host.UnreachablePeers) == 1
	})
	status, err := f.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Empty(t, status.BlockedTunnels)
}
