package datapath_test

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
)

func pauseAllThreads(t *testing.T, pid int) {
	require.NoError(t, unix.Kill(pid, unix.SIGSTOP))
	testutil.WaitUntil(t, "every thread has stopped", func() bool {
		threads, err := procfs.AllThreads(pid)
		require.NoError(t, err)
		for _, thread := range threads {
			if status, err := thread.Stat(); err != nil || status.State != "T" {
				return false
			}
		}
		return true
	})
}

func TestTAPQueueMemoryIsBounded(t *testing.T) {
	f := startFixture(t)
	sender, receiver := f.startGuestPair()
	fd, err := f.OpenMacvtap(sender.Namespace)
	require.NoError(t, err)
	mac, err := net.ParseMAC(sender.MAC)
	require.NoError(t, err)
	flow := datapathtest.Flow{
		SourceMAC: [6]byte(mac), SourceIP: netip.MustParseAddr(sender.IP), DestinationIP: netip.MustParseAddr(receiver.IP),
	}
	segment := flow.BuildTCP(layers.TCP{ACK: true}, make([]byte, 65_000))
	frame := datapathtest.PrependVirtioHeader(segment, 8)
	padded := datapathtest.PrependVirtioHeader(append(segment, make([]byte, 1<<20-len(frame))...), 0)

	pauseAllThreads(t, f.Switches[0].PID)
	sendFrames := func(data []byte, count int) {
		for range count {
			_, err := unix.Write(fd, data)
			require.NoError(t, err)
		}
	}
	sendFrames(padded, 20)
	assert.Less(t, getLinkStatistics(t, sender.Namespace, testbed.MacvtapDevice).TxBytes, uint64(len(frame)), "oversized frames are refused")
	sendFrames(frame, 2000)
	queuedCount := 2000 - int(getLinkStatistics(t, f.Hosts[0].Namespace, fmt.Sprintf("fp%x", sender.ID)).TxDropped)
	require.Positive(t, queuedCount)
	require.LessOrEqual(t, queuedCount*len(frame), 64<<20)
}

func getLinkStatistics(t *testing.T, namespace *testbed.Namespace, name string) *netlink.LinkStatistics {
	var link netlink.Link
	require.NoError(t, namespace.Call(func() (err error) {
		link, err = netlink.LinkByName(name)
		return err
	}))
	return link.Attrs().Statistics
}

// The benchmark measures that TCP also reaches the limit. A slow machine cannot fail this lower bound on the time.
func TestOffloadedTCPStaysWithinPortLimits(t *testing.T) {
	f := startFixture(t)
	sender, receiver := f.startGuestPair()
	f.allowService("red", client.ProtocolTCP, 80)
	clientEnd, serverEnd := sender.connectTCP(receiver, 80)
	for _, limits := range []client.PortLimits{{BitsPerSecond: 20e6}, {PacketsPerSecond: 1750}} {
		f.enforceOperations(client.Operation{Type: client.OperationPortUpdate, Tenant: "red", Name: sender.Name, Limits: &limits})
		for _, ends := range [][2]net.Conn{{clientEnd, serverEnd}, {serverEnd, clientEnd}} {
			start := time.Now()
			requireTransfer(t, ends[0], ends[1], 1e6)
			require.Greater(t, time.Since(start), 330*time.Millisecond, "400 ms less the burst, with limits %+v", limits)
		}
	}
}
