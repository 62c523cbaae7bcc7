package datapath

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestFallbackRouteKeepsGuestMTU(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		withoutPeer := datapathtest.PutEntries(flowtable.NewTable(1), networkID, datapathtest.NewNetwork(networkID, "10.0.0.0/24").Encode())
		datapathtest.RunScript(t, `ip address add 192.0.2.1/32 dev lo; ip link add management up type veth; ip link add uplink mtu 9000 up type veth
			ip route add default dev management metric 9; ip route add 192.0.2.0/24 dev uplink`)
		remote := datapathtest.NewPort(1, "10.0.0.2", flowtable.Binding{HostID: 2, TunnelAddress: netip.MustParseAddrPort("192.0.2.2:6081")})
		withPeer := datapathtest.PutEntries(withoutPeer, networkID, remote.Encode())
		config := Config{TunnelAddress: netip.MustParseAddrPort("192.0.2.1:6081"), EnableTAP: true, Logger: testutil.NewLogger(t)}
		d, err := New(config)
		require.NoError(t, err)
		assertMTU := func(expected int, table *flowtable.Table, script string) {
			datapathtest.RunScript(t, script)
			actual, err := d.updateGuestMTU(table)
			require.NoError(t, err)
			assert.Equal(t, expected, actual, script)
		}
		assertMTU(8930, withPeer, "")
		assertMTU(8930, withoutPeer, ": the last peer leaves")
		assertMTU(8930, withPeer, "ip route add default dev uplink mtu 1500; ip route delete 192.0.2.0/24")
		assertMTU(8930, withPeer, "ip link set uplink down")
		assertMTU(8930, withPeer, "ip route add 192.0.0.0/8 dev management")
		assertMTU(8930, withPeer, "ip route add 192.0.2.0/24 dev management metric 9")
		assertMTU(1430, withPeer, "ip route add 192.0.2.0/24 dev management")
		assertMTU(8930, withPeer, "ip route flush root 192.0.0.0/8; ip link set uplink up; ip route add default dev uplink")
		assertMTU(3930, withPeer, "ip link set uplink mtu 4000")
		assertMTU(3930, withPeer, "ip route delete default dev uplink")

		require.NoError(t, d.Close())
		datapathtest.RunScript(t, "ip tuntap add fp9 mode tap; ip link set fp9 mtu 3930 alias 'fabric-switch cluster 0000000000000000 host 9'")
		d, err = New(config)
		require.NoError(t, err)
		assertMTU(3930, withPeer, ": the switch restarts during the flap")
		require.NoError(t, d.Close())
	})
}
