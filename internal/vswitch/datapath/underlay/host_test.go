package underlay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

func TestPersistReplacesOnlyDifferentRules(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		persistPorts := func(lastPort uint16) string {
			require.NoError(t, netio.PortReservation{Address: netip.MustParseAddr("192.0.2.1"), FirstPort: 272, LastPort: lastPort}.Persist())
			return datapathtest.RunScript(t, "nft --handle list table inet fabric-switch-192.0.2.1")
		}
		require.Equal(t, persistPorts(273), persistPorts(273), "the table has a new handle")
		require.Contains(t, persistPorts(279), "279")
	})
}

func TestOtherUserCannotSendFromSourcePortsOfStoppedSwitch(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		const switchUserID, otherUserID = 1001, 1002
		datapathtest.RunScript(t, "echo 0 >/proc/sys/net/ipv4/ip_unprivileged_port_start")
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

func TestUnderlayMTUIsUnknownWhileUnderlayIsDown(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		datapathtest.RunScript(t, "ip link add management type veth; ip link set management up; ip address add 198.51.100.1/24 dev management")
		for _, script := range []string{"ip route add default dev management", "ip route delete default; ip address add 192.0.2.1/32 dev lo"} {
			datapathtest.RunScript(t, script)
			_, err := new(netio.MTUTracker).GetUnderlayMTU(netip.MustParseAddr("192.0.2.1"), func() []netip.Addr {
				return []netip.Addr{netip.MustParseAddr("192.0.2.2")}
			})
			require.Error(t, err, script)
		}
	})
}

func openUnderlay(t *testing.T, address string) *Underlay {
	u, err := Open(Config{Address: netip.MustParseAddrPort(address), HasPrivilegedSourcePorts: true, WorkerCount: 1, MTU: 1500, Logger: testutil.NewLogger(t)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, u.Close()) })
	require.NoError(t, u.InitializeMTU(0))
	return u
}

func TestPathFollowsIncreaseOfTheUnderlayMTU(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		u := openUnderlay(t, "127.0.0.1:6081")
		path := u.Prober.GetPath(netio.Address{IP: [4]byte{127, 0, 0, 2}, Port: packet.GenevePort})
		testutil.WaitUntil(t, "the path has the host's MTU", func() bool { return path.GetMTU() == 1500 })
		u.Prober.Close()
		u.config.MTU = 9000
		require.NoError(t, u.UpdateMTU(nil))
		require.GreaterOrEqual(t, path.GetMTU(), 9000)
	})
}

func TestRefusedGSOMessageIsSentAsFragments(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		require.NoError(t, netio.SetLinkMTU("lo", 1300))
		address := netip.MustParseAddrPort("127.0.0.1:7000")
		peer, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
		require.NoError(t, err)
		require.NoError(t, peer.SetReadDeadline(time.Now().Add(testutil.Timeout)))
		uplink := openUplink(t, "127.0.0.1:6081")
		lengths := []int{1400, 1400, 100}
		for index, length := range lengths {
			uplink.Reserve(uplink.SelectRoute(netio.NewAddress(address), 0, 0b10, length, 0), length)[0] = byte(index)
		}
		uplink.Flush(0)
		for index, expected := range lengths {
			datagram := make([]byte, 2000)
			length, err := peer.Read(datagram)
			require.NoError(t, err)
			require.Equal(t, expected, length)
			require.EqualValues(t, index, datagram[0])
		}
	})
}

func TestRouteByNextHopIDMakesItsDevicesFeasible(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		datapathtest.RunScript(t, `echo 0 >/proc/sys/net/ipv4/nexthop_compat_mode; ip address add 192.0.2.1/32 dev lo
			for index in 11 12 13; do
				ip link add uplink$index index $index up type veth peer name peer$index index 1$index; ip link set peer$index up
				ip nexthop add id $index dev uplink$index
			done
			ip nexthop add id 1 group 11/12; ip route add 192.0.2.0/24 nhid 1; ip route add 198.51.100.0/24 nhid 13`)
		u, err := Open(Config{Address: netip.MustParseAddrPort("192.0.2.1:6081"), HasGuests: true, WorkerCount: 1, Logger: testutil.NewLogger(t)})
		require.NoError(t, err)
		var group errgroup.Group
		ctx, cancel := context.WithCancel(t.Context())
		u.FollowRoutes(ctx, &group)
		for deviceIndex, expected := range map[int]bool{11: true, 12: true, 13: false} {
			require.Equal(t, expected, u.AcceptsSource(resolvedPeer, deviceIndex), "deviceIndex=%d", deviceIndex)
		}
		datapathtest.RunScript(t, "ip nexthop replace id 1 group 12/13")
		testutil.WaitUntil(t, "the filter follows the group", func() bool { return u.AcceptsSource(resolvedPeer, 13) && !u.AcceptsSource(resolvedPeer, 11) })
		cancel()
		require.NoError(t, errors.Join(group.Wait(), u.Close()))
	})
}
