package tap

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// renameLink retries, because before Linux 6.2 only a device that is down can be renamed, and the switch may bring it up first.
func renameLink(t *testing.T, name, newName string) {
	link, err := netlink.LinkByName(name)
	require.NoError(t, err)
	testutil.WaitUntil(t, "the device is renamed", func() bool {
		return errors.Join(netlink.LinkSetDown(link), netlink.LinkSetName(link, newName)) == nil
	})
}

func TestRenamedDeviceOfUnboundPortIsRestored(t *testing.T) {
	runWithManager(t, func(host *testHost) {
		host.putEntries(host.newLocalPortEntry(1))
		host.waitForDeviceCount(1)
		datapathtest.RunScript(t, "ip link add link fp1 name guest type macvlan")
		host.deleteEntry(host.newLocalPortEntry(1))
		host.waitForDeviceCount(0)
		renameLink(t, "fp1", "renamed")
		host.waitForLink("fp1", true)
		host.waitForLink("guest", true)
	})
}

// A rename can fall between the restoration of a device's name and the test for a guest, or the deletion.
func TestRenamedDeviceIsNotTakenForAMissingOne(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		device, err := netio.OpenTAP("tap0")
		require.NoError(t, err)
		defer device.Close()
		require.NoError(t, netio.ActivateLink("tap0", "test", 1500))
		datapathtest.RunScript(t, "ip link add link tap0 name guest type macvlan")
		renameLink(t, "tap0", "renamed")
		isUnused, err := netio.ClaimUnusedLink("tap0")
		require.NoError(t, err)
		require.False(t, isUnused)
		require.NoError(t, netio.DeleteLink("tap0"))
		require.NotContains(t, datapathtest.RunScript(t, "ip link show"), "renamed")
	})
}

// A rename can fall between the start of the switch and its first table, when no process holds the device.
func TestDetachedRenamedDeviceIsAdopted(t *testing.T) {
	runWithManager(t, func(host *testHost) {
		// The manager would delete a device that it found at its start without a guest.
		host.putEntries(host.newLocalPortEntry(2))
		host.waitForDeviceCount(1)
		device, err := netio.OpenTAP("fp1")
		require.NoError(t, err)
		require.NoError(t, errors.Join(netio.ActivateLink("fp1", host.opener.getClusterAliasPrefix()+"1", 1500), device.Close()))
		original, err := net.InterfaceByName("fp1")
		require.NoError(t, err)
		datapathtest.RunScript(t, "ip link add link fp1 name guest type macvlan")
		renameLink(t, "fp1", "renamed")
		portIDs, _, err := (&opener{config: &host.config}).listOwnPorts(1)
		require.NoError(t, err)
		assert.ElementsMatch(t, []uint64{1, 2}, portIDs)

		host.putEntries(host.newLocalPortEntry(1))
		host.waitForDeviceCount(2)
		adopted, err := net.InterfaceByName("fp1")
		require.NoError(t, err)
		require.Equal(t, original.Index, adopted.Index)
		require.NotContains(t, datapathtest.RunScript(t, "ip link show"), "renamed")
	})
}

const macvtapScript = "ip link add link tap0 name guest address 02:00:00:00:00:02 type macvtap"

func TestFramesOfRenamedDeviceDoNotReachHost(t *testing.T) {
	requireRenamedDeviceIsCovered(t, macvtapScript)
}

func TestFramesOfRenamedBridgePortDoNotReachHost(t *testing.T) {
	requireRenamedDeviceIsCovered(t, "ip link add guest address 02:00:00:00:00:02 type bridge; ip link set tap0 master guest")
}

func TestFramesOfRenamedPortOfBridgeWithAddressDoNotReachHost(t *testing.T) {
	requireRenamedDeviceIsCovered(t, `ip link add guest address 02:00:00:00:00:02 type bridge; ip link set tap0 master guest
		ip address add 198.51.100.1/24 dev guest`)
}

func TestFramesOfOtherBridgePortReachHost(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		filter, err := netio.OpenHostFilter("test")
		require.NoError(t, err)
		defer filter.Close()
		other, err := netio.OpenTAP("other")
		require.NoError(t, err)
		defer other.Close()
		datapathtest.RunScript(t, `ip link add bridge0 up address 02:00:00:00:00:02 type bridge; ip link set other up master bridge0
			ip tuntap add tap0 mode tap; ip link set tap0 alias test master bridge0
			ip address add 192.0.2.1/32 dev lo; for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$path; done`)
		require.NoError(t, errors.Join(filter.AddDevices("tap0"), filter.CoverDevices(listLinks(t), "test")))
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: 9})
		require.NoError(t, err)
		testutil.WaitUntil(t, "the host receives the datagram", func() bool {
			writeDatagramToHost(t, other, flowtable.MAC{2, 5: 2})
			return readDatagram(socket) == nil
		})
	})
}

func writeDatagramToHost(t *testing.T, device *netio.TAP, destinationMAC flowtable.MAC) {
	flow := datapathtest.Flow{
		SourceMAC: flowtable.MAC{2, 5: 3}, DestinationMAC: destinationMAC,
		SourceIP: netip.MustParseAddr("192.0.2.2"), DestinationIP: netip.MustParseAddr("192.0.2.1"),
	}
	require.True(t, new(netio.TAPWriter).Write(device, make([]byte, packet.VirtioHeaderSize), flow.BuildUDP(9, 9, []byte("guest"))))
}

func readDatagram(socket *net.UDPConn) error {
	deadlineErr := socket.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	_, err := socket.Read(make([]byte, 100))
	return errors.Join(deadlineErr, err)
}

func TestKnownBugNewDeviceOnRenamedTAPReachesHost(t *testing.T) {
	var major, minor int
	_, err := fmt.Sscanf(datapathtest.RunScript(t, "uname -r"), "%d.%d", &major, &minor)
	require.NoError(t, err)
	if major < 6 || major == 6 && minor < 16 {
		t.Skip("SKIPPED: before Linux 6.16, the marking chain stays on a renamed device")
	}
	runWithRenamedDevice(t, "true", macvtapScript, func(socket *net.UDPConn) {
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(testutil.Timeout)))
		_, err := socket.Read(make([]byte, 100))
		testutil.ExpectKnownBug(t, "renamed-tap-reaches-host", err != nil)
	})
}

func requireRenamedDeviceIsCovered(t *testing.T, attachmentScript string) {
	runWithRenamedDevice(t, attachmentScript, "true", func(socket *net.UDPConn) {
		require.ErrorIs(t, readDatagram(socket), os.ErrDeadlineExceeded)
	})
}

// runWithRenamedDevice writes datagrams for a socket of the host to a renamed TAP device, and calls checkSocket.
// The device "guest" comes from coveredScript, which precedes CoverDevices, or from uncoveredScript, which follows it.
func runWithRenamedDevice(t *testing.T, coveredScript, uncoveredScript string, checkSocket func(*net.UDPConn)) {
	datapathtest.RunInNamespace(t, func() {
		// The switch does not know this device, so it keeps its new name.
		filter, err := netio.OpenHostFilter("test")
		require.NoError(t, err)
		defer filter.Close()
		device, err := netio.OpenTAP("tap0")
		require.NoError(t, err)
		require.NoError(t, errors.Join(filter.AddDevices("tap0"), netio.ActivateLink("tap0", "test", 1500)))
		datapathtest.RunScript(t, coveredScript+`; ip link set tap0 address 02:00:00:00:00:01
			ip address add 192.0.2.1/32 dev lo; for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$path; done`)
		require.NoError(t, filter.CoverDevices(listLinks(t), "test"))
		datapathtest.RunScript(t, uncoveredScript)
		renameLink(t, "tap0", "renamed")
		datapathtest.RunScript(t, "ip link set renamed up; ip link set guest up")
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: 9})
		require.NoError(t, err)
		for _, mac := range []flowtable.MAC{{2, 5: 1}, {2, 5: 2}} {
			writeDatagramToHost(t, device, mac)
		}
		checkSocket(socket)
	})
}

func listLinks(t *testing.T) netio.Links {
	links, err := netio.ListLinks()
	require.NoError(t, err)
	return links
}
