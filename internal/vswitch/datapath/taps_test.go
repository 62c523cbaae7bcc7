package datapath

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

const namespaceVariable = "FABRIC_TEST_HAS_NAMESPACE"

// runWithTAPHost repeats the test in a process with its own network namespace, where it calls test with a running Datapath.
func runWithTAPHost(t *testing.T, test func(host *testHost)) {
	if os.Getenv(namespaceVariable) == "" {
		command := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		output, err := command.CombinedOutput()
		if errors.Is(err, os.ErrPermission) {
			t.Skip("SKIPPED: a network namespace needs root")
		}
		require.NoError(t, err, "%s", output)
		return
	}
	require.NoError(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
	binding := flowtable.Binding{HostID: 1, TunnelAddress: netip.MustParseAddrPort("127.0.0.1:6081")}
	datapath, err := New(Config{TunnelAddress: binding.TunnelAddress, EnableTAP: true, Logger: testutil.NewLogger(t)})
	require.NoError(t, err)
	host := &testHost{Datapath: datapath, t: t, binding: binding, table: flowtable.NewTable(binding.HostID)}
	host.putEntries(datapathtest.NewNetwork(networkID, "10.0.0.0/24").Encode())
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- host.Run(ctx) }()
	host.WaitForDevices(ctx, testutil.Timeout)
	test(host)
	cancel()
	require.NoError(t, testutil.Receive(t, result))
}

func (h *testHost) newLocalPortEntry(portID byte) flowtable.Entry {
	return datapathtest.NewPort(uint64(portID), netip.AddrFrom4([4]byte{10, 0, 0, 1 + portID}).String(), h.binding).Encode()
}

func (h *testHost) waitForDeviceCount(expected int) {
	h.t.Helper()
	testutil.WaitUntil(h.t, "the workers have the expected devices", func() bool { return len(h.publisher.current.Load().taps) == expected })
}

func (h *testHost) waitForLink(name string, isPresent bool) {
	h.t.Helper()
	testutil.WaitUntil(h.t, "device "+name+" appears or vanishes", func() bool {
		_, err := net.InterfaceByName(name)
		return (err == nil) == isPresent
	})
}

func TestDeviceCreationDoesNotWaitForDeletions(t *testing.T) {
	runWithTAPHost(t, func(host *testHost) {
		for range maxConcurrentDeletionCount {
			host.taps.deletionSlots <- struct{}{} // No deletion can finish.
		}
		host.putEntries(host.newLocalPortEntry(1), host.newLocalPortEntry(2))
		host.waitForDeviceCount(2)
		host.deleteEntry(host.newLocalPortEntry(1))
		host.deleteEntry(host.newLocalPortEntry(2))
		host.waitForLink("f_1", true)
		// The first port returns during the deletion of its device.
		host.putEntries(host.newLocalPortEntry(1), host.newLocalPortEntry(3))
		host.waitForLink("fp3", true)

		<-host.taps.deletionSlots
		host.waitForDeviceCount(2)
		host.waitForLink("f_1", false)
		host.waitForLink("fp2", false)
	})
}

func TestMissingDeviceFailsReadinessUntilItCanBeOpened(t *testing.T) {
	runWithTAPHost(t, func(host *testHost) {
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
	runWithTAPHost(t, func(host *testHost) {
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

func TestRefusedGSOMessageIsSentAsFragments(t *testing.T) {
	runWithTAPHost(t, func(host *testHost) {
		require.NoError(t, netio.SetLinkMTU("lo", 1300))
		address := netip.MustParseAddrPort("127.0.0.1:7000")
		var err error
		host.peer, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
		require.NoError(t, err)
		sender := netio.NewSender(host.sourceSockets, func(count int) { t.Fatalf("%d datagrams were refused", count) })
		defer sender.Close()
		lengths := []int{1400, 1400, 100}
		for index, length := range lengths {
			sender.ReserveWithTOS(0, netio.NewAddress(address), ect0, length)[0] = byte(index)
		}
		sender.Flush()
		for index, length := range lengths {
			datagram := host.receiveDatagram()
			require.Len(t, datagram, length)
			require.EqualValues(t, index, datagram[0])
		}
	})
}
