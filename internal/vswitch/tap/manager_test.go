package tap

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

const networkID = 1

type testHost struct {
	*Manager
	t            *testing.T
	currentTable atomic.Pointer[flowtable.Table]
	deviceCount  atomic.Int64
	stop         func()
}

// runWithManager calls test with a running Manager, in its own network namespace.
func runWithManager(t *testing.T, test func(host *testHost)) {
	datapathtest.RunInNamespace(t, func() {
		host := &testHost{t: t}
		host.currentTable.Store(datapathtest.PutEntries(flowtable.NewTable(1), networkID, datapathtest.NewNetwork(networkID, "10.0.0.0/24").Encode()))
		poller, err := netio.NewPoller()
		require.NoError(t, err)
		host.Manager, err = NewManager(Config{
			TunnelAddress: netip.MustParseAddrPort("127.0.0.1:6081"), Pollers: []*netio.Poller{poller}, GetTable: host.currentTable.Load,
			SetPorts:  func(ports map[uint64]*Port) { host.deviceCount.Store(int64(len(ports))) },
			UpdateMTU: func(*flowtable.Table) (int, error) { return 1430, nil },
			Logger:    testutil.NewLogger(t),
		})
		require.NoError(t, err)
		var group errgroup.Group
		ctx, cancel := context.WithCancel(t.Context())
		host.Start(ctx, &group)
		host.stop = sync.OnceFunc(func() {
			cancel()
			require.NoError(t, errors.Join(group.Wait(), host.Close()))
		})
		test(host)
		host.stop()
	})
}

func (h *testHost) putEntries(entries ...flowtable.Entry) {
	h.currentTable.Store(datapathtest.PutEntries(h.currentTable.Load(), networkID, entries...))
	h.RequestUpdate()
}

func (h *testHost) deleteEntry(entry flowtable.Entry) {
	h.currentTable.Store(datapathtest.DeleteEntry(h.currentTable.Load(), networkID, entry))
	h.RequestUpdate()
}

func (h *testHost) newLocalPortEntry(portID byte) flowtable.Entry {
	return datapathtest.NewPort(uint64(portID), netip.AddrFrom4([4]byte{10, 0, 0, 1 + portID}).String(), flowtable.Binding{HostID: 1}).Encode()
}

func (h *testHost) waitForDeviceCount(expected int) {
	h.t.Helper()
	testutil.WaitUntil(h.t, "the workers have the expected devices", func() bool { return int(h.deviceCount.Load()) == expected })
}

func (h *testHost) waitForLink(name string, isPresent bool) {
	h.t.Helper()
	testutil.WaitUntil(h.t, "device "+name+" appears or vanishes", func() bool {
		_, err := net.InterfaceByName(name)
		return (err == nil) == isPresent
	})
}

func TestDeviceCreationDoesNotWaitForDeletions(t *testing.T) {
	runWithManager(t, func(host *testHost) {
		for range maxConcurrentDeletionCount {
			host.deletionSlots <- struct{}{} // No deletion can finish.
		}
		host.putEntries(host.newLocalPortEntry(1), host.newLocalPortEntry(2))
		host.waitForDeviceCount(2)
		host.deleteEntry(host.newLocalPortEntry(1))
		host.deleteEntry(host.newLocalPortEntry(2))
		host.waitForLink("f_1", true)
		// The first port returns during the deletion of its device.
		host.putEntries(host.newLocalPortEntry(1), host.newLocalPortEntry(3))
		host.waitForLink("fp3", true)

		<-host.deletionSlots
		host.waitForDeviceCount(2)
		host.waitForLink("f_1", false)
		host.waitForLink("fp2", false)
	})
}

func TestMissingDeviceFailsReadinessUntilItCanBeOpened(t *testing.T) {
	runWithManager(t, func(host *testHost) {
		occupied, err := netio.OpenTAP("fp1")
		require.NoError(t, err)
		// This is also what a process leaves that is killed before a deletion.
		isUnused, err := netio.ClaimUnusedLink("fp1")
		require.NoError(t, err)
		require.True(t, isUnused)

		host.putEntries(host.newLocalPortEntry(1))
		testutil.WaitUntil(t, "the check fails", func() bool { return errors.Is(host.CheckDevices(), syscall.EBUSY) })
		require.NoError(t, occupied.Close())
		testutil.WaitUntil(t, "the check passes", func() bool { return host.CheckDevices() == nil })
		host.waitForLink("f_1", false)
	})
}

func TestDeviceIsRestoredAfterAnotherProgramChangesIt(t *testing.T) {
	runWithManager(t, func(host *testHost) {
		host.putEntries(host.newLocalPortEntry(1))
		host.waitForDeviceCount(1)
		link, err := netlink.LinkByName("fp1")
		require.NoError(t, err)
		isRestored := func() bool {
			device, err := net.InterfaceByIndex(link.Attrs().Index)
			require.NoError(t, err)
			return device.Name == "fp1" && device.Flags&net.FlagUp != 0
		}
		require.NoError(t, netlink.LinkSetDown(link))
		testutil.WaitUntil(t, "the device is up", isRestored)
		renameLink(t, "fp1", "renamed")
		testutil.WaitUntil(t, "the device has its name", isRestored)
	})
}

func TestCarrierAndMTUOfDeviceAreRestored(t *testing.T) {
	runWithManager(t, func(host *testHost) {
		host.putEntries(host.newLocalPortEntry(1))
		host.waitForDeviceCount(1)
		for _, change := range []string{"carrier off", "mtu 1000"} {
			datapathtest.RunScript(t, "ip link set fp1 "+change)
			testutil.WaitUntil(t, "the switch reverts "+change, func() bool {
				output := datapathtest.RunScript(t, "ip link show fp1")
				return strings.Contains(output, "LOWER_UP") && !strings.Contains(output, "mtu 1000 ")
			})
		}
	})
}

func TestDeviceHasAnOwner(t *testing.T) {
	runWithManager(t, func(host *testHost) {
		host.putEntries(host.newLocalPortEntry(1))
		host.waitForDeviceCount(1)
		require.Contains(t, datapathtest.RunScript(t, "ip -details link show fp1"), " user ")
	})
}

func TestLongQueueIsDiscardedWhole(t *testing.T) {
	datapathtest.RunInNamespace(t, func() {
		device, err := netio.OpenTAP("tap0")
		require.NoError(t, err)
		defer device.Close()
		require.NoError(t, netio.ActivateLink("tap0", "test", 1500))
		datapathtest.RunScript(t, "ip link set tap0 txqueuelen 4000; ip address add 192.0.2.1/24 dev tap0")
		socket, err := net.Dial("udp4", "192.0.2.2:9")
		require.NoError(t, err)
		for range 3000 {
			_, err = socket.Write([]byte("queued"))
			require.NoError(t, err)
		}
		require.NoError(t, device.DiscardQueuedFrames())
		length, err := device.Read(make([]byte, 100))
		require.NoError(t, err)
		require.Zero(t, length)
	})
}

func TestRestartResumesOwnDevicesBeforeItConfiguresThem(t *testing.T) {
	runWithManager(t, func(host *testHost) {
		const portCount = 30 // More than one batch of the host filter.
		for portID := range byte(portCount) {
			host.putEntries(host.newLocalPortEntry(1 + portID))
		}
		host.waitForDeviceCount(portCount)
		host.stop()
		datapathtest.RunScript(t, "ip link set fp1 txqueuelen 5; ip link set fp2 alias 'fabric-switch cluster 0000000000000000 host 9'")
		restarted, err := NewManager(host.config)
		require.NoError(t, err)
		resumedIDs := restarted.resumeDevices()
		require.Len(t, resumedIDs, portCount-1)
		require.NotContains(t, resumedIDs, uint64(2))
		host.waitForDeviceCount(portCount - 1)
		require.Equal(t, portCount-1, strings.Count(datapathtest.RunScript(t, "nft list ruleset netdev"), "hook ingress"))
		require.Contains(t, datapathtest.RunScript(t, "ip link show fp1"), "qlen 5")

		restarted.reconcile()
		restarted.configureResumedDevices(resumedIDs)
		host.waitForDeviceCount(portCount)
		require.Contains(t, datapathtest.RunScript(t, "ip link show fp1"), "qlen 1024")
		require.NoError(t, restarted.Close())
	})
}
