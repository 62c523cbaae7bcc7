package datapath

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestFallbackRouteKeepsGuestMTU(t *testing.T) {
	runWithTAPHost(t, func(host *testHost) {
		runScript(t, `ip address add 192.0.2.1/32 dev lo; ip link add management up type veth; ip link add uplink mtu 9000 up type veth
			ip route add default dev management metric 9; ip route add 192.0.2.0/24 dev uplink`)
		remote := datapathtest.NewPort(1, "10.0.0.2", flowtable.Binding{HostID: 2, TunnelAddress: netip.MustParseAddrPort("192.0.2.2:6081")})
		withPeer := datapathtest.PutEntries(host.table, networkID, remote.Encode())
		config := Config{TunnelAddress: netip.MustParseAddrPort("192.0.2.1:6081"), EnableTAP: true, Logger: testutil.NewLogger(t)}
		d, err := New(config)
		require.NoError(t, err)
		assertMTU := func(expected int, table *flowtable.Table, script string) {
			runScript(t, script)
			require.NoError(t, d.updateGuestMTU(table))
			assert.Equal(t, expected, d.GetGuestMTU(), script)
		}
		assertMTU(8930, withPeer, "")
		assertMTU(8930, host.table, ": the last peer leaves")
		assertMTU(8930, withPeer, "ip route add default dev uplink mtu 1500; ip route delete 192.0.2.0/24")
		assertMTU(8930, withPeer, "ip link set uplink down")
		assertMTU(8930, withPeer, "ip route add 192.0.0.0/8 dev management")
		assertMTU(8930, withPeer, "ip route add 192.0.2.0/24 dev management metric 9")
		assertMTU(1430, withPeer, "ip route add 192.0.2.0/24 dev management")
		assertMTU(8930, withPeer, "ip route flush root 192.0.0.0/8; ip link set uplink up; ip route add default dev uplink")
		assertMTU(3930, withPeer, "ip link set uplink mtu 4000")
		assertMTU(3930, withPeer, "ip route delete default dev uplink")

		require.NoError(t, d.Close())
		runScript(t, "ip tuntap add fp9 mode tap; ip link set fp9 mtu 3930 alias 'fabric-switch cluster 0000000000000000 host 9'")
		d, err = New(config)
		require.NoError(t, err)
		assertMTU(3930, withPeer, ": the switch restarts during the flap")
		require.NoError(t, d.Close())
	})
}

func TestCarrierAndMTUOfDeviceAreRestored(t *testing.T) {
	runWithTAPHost(t, func(host *testHost) {
		host.putEntries(host.newLocalPortEntry(1))
		host.waitForDeviceCount(1)
		for _, change := range []string{"carrier off", "mtu 1000"} {
			runScript(t, "ip link set fp1 "+change)
			testutil.WaitUntil(t, "the switch reverts "+change, func() bool {
				output := runScript(t, "ip link show fp1")
				return strings.Contains(output, "LOWER_UP") && !strings.Contains(output, "mtu 1000 ")
			})
		}
	})
}

func TestPersistReplacesOnlyDifferentRules(t *testing.T) {
	runWithTAPHost(t, func(*testHost) {
		persistPorts := func(lastPort uint16) string {
			require.NoError(t, netio.PortReservation{Address: netip.MustParseAddr("192.0.2.1"), FirstPort: 272, LastPort: lastPort}.Persist())
			return runScript(t, "nft --handle list table inet fabric-switch-192.0.2.1")
		}
		require.Equal(t, persistPorts(273), persistPorts(273), "the table has a new handle")
		require.Contains(t, persistPorts(279), "279")
	})
}

func TestOtherUserCannotSendFromSourcePortsOfStoppedSwitch(t *testing.T) {
	runWithTAPHost(t, func(*testHost) {
		const switchUserID, otherUserID = 1001, 1002
		runScript(t, "echo 0 >/proc/sys/net/ipv4/ip_unprivileged_port_start")
		require.NoError(t, NewSourcePortReservation(netip.MustParseAddrPort("127.0.0.2:6081"), switchUserID).Persist())
		runtime.LockOSThread() // A socket belongs to the file system user of the thread that creates it.
		defer runtime.UnlockOSThread()
		for userID, expected := range map[int]error{0: nil, switchUserID: nil, otherUserID: unix.EPERM} {
			require.NoError(t, unix.Setfsuid(userID))
			socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IP{127, 0, 0, 2}, Port: firstPrivilegedSourcePort})
			require.NoError(t, errors.Join(err, unix.Setfsuid(0)))
			_, err = socket.WriteToUDPAddrPort(nil, netip.MustParseAddrPort("127.0.0.2:9"))
			assert.ErrorIs(t, err, expected, "userID=%d", userID)
			require.NoError(t, socket.Close())
		}
	})
}
