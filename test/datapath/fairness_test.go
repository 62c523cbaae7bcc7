package datapath_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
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
	var socket int
	require.NoError(t, sender.Call(func() (err error) {
		socket, err = datapathtest.OpenPacketSocket(testbed.GuestDevice, true)
		return err
	}))
	defer unix.Close(socket)
	mac, err := net.ParseMAC(sender.MAC)
	require.NoError(t, err)
	flow := datapathtest.Flow{SourceMAC: [6]byte(mac), SourceIP: netip.MustParseAddr(sender.IP), DestinationIP: netip.MustParseAddr(receiver.IP)}
	segment := flow.BuildTCP(layers.TCP{ACK: true}, make([]byte, 65_000))
	frame := datapathtest.PrependVirtioHeader(segment, 8)
	padded := datapathtest.PrependVirtioHeader(append(segment, make([]byte, 400_000)...), 1000)

	pauseAllThreads(t, f.Switches[0].PID)
	countQueued := func(data []byte, count int) (queuedCount int) {
		for range count {
			if _, err := unix.Write(socket, data); err == nil {
				queuedCount++
			} else {
				require.ErrorIs(t, err, unix.ENOBUFS)
			}
		}
		return queuedCount
	}
	require.Zero(t, countQueued(padded, 20))
	queuedSize := countQueued(frame, 2000) * len(frame)
	require.Positive(t, queuedSize)
	require.LessOrEqual(t, queuedSize, 64<<20)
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
