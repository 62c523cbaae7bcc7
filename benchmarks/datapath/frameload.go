package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/platform/linux"
)

const (
	generatorCount = 8
	// overloadFactor keeps the queues full. Far more would only measure how the generators contend for them.
	overloadFactor = 1.2
	// checkedFlowStep selects the flows whose output is compared with their input.
	checkedFlowStep = 37
)

// A frameLoad passes frames through the gateway, between two devices of the router's namespace.
// The generators' CPUs do the kernel's work up to the gateway's queue, as those of a network card's interrupts would.
type frameLoad struct {
	site                      *gatewaySite
	inputDevice, outputDevice string
	// frames is indexed by rateFlow.
	frames      [][]byte
	isForwarded func(rateFlow, []byte) bool
}

// measureCapacity returns the median rate of forwarded frames at overloadFactor times the best rate of a ramp.
func (l *frameLoad) measureCapacity(ctx context.Context) (float64, error) {
	if err := testbed.Retry(ctx, func() error { return l.site.outside.Router.Call(l.checkForwarding) }); err != nil {
		return 0, err
	}
	bestRate := 0.0
	for offeredRate := 50e3; bestRate > offeredRate/3 || offeredRate < 200e3; offeredRate *= overloadFactor * overloadFactor {
		rate, err := l.runTrial(ctx, offeredRate, l.site.duration/2)
		if err != nil {
			return 0, err
		}
		bestRate = max(bestRate, rate)
	}
	return measureMedian(ctx, trialCount, func(ctx context.Context) (float64, error) {
		return l.runTrial(ctx, overloadFactor*bestRate, l.site.duration)
	})
}

func (l *frameLoad) checkForwarding() error {
	sender, senderErr := openPacketSocket(l.inputDevice, 0)
	defer unix.Close(sender)
	receiver, receiverErr := openPacketSocket(l.outputDevice, unix.ETH_P_ALL)
	defer unix.Close(receiver)
	err := errors.Join(senderErr, receiverErr, unix.SetsockoptTimeval(receiver, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: 1}))
	buffer := make([]byte, 2048)
	for flow := rateFlow(0); err == nil && int(flow) < len(l.frames); flow += checkedFlowStep {
		err = writeFrame(sender, l.frames[flow])
		for length := 0; err == nil && !l.isForwarded(flow, buffer[:length]); {
			if length, err = unix.Read(receiver, buffer); err != nil {
				err = fmt.Errorf("wait for the frame of flow %d on %s: %w", flow, l.outputDevice, err)
			}
		}
	}
	return err
}

// openPacketSocket returns a socket that receives the frames of etherType. 0 selects none.
func openPacketSocket(deviceName string, etherType uint16) (fd int, err error) {
	device, err := net.InterfaceByName(deviceName)
	if err != nil {
		return -1, err
	}
	if fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0); err != nil {
		return -1, err
	}
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, etherType))
	return fd, unix.Bind(fd, &unix.SockaddrLinklayer{Ifindex: device.Index, Protocol: protocol})
}

func (l *frameLoad) runTrial(ctx context.Context, offeredRate float64, duration time.Duration) (rate float64, err error) {
	sendCtx, cancel := context.WithCancel(ctx)
	var generators errgroup.Group
	for index, frames := range slices.Collect(slices.Chunk(l.frames, len(l.frames)/generatorCount)) {
		generators.Go(func() error {
			return l.site.outside.Router.Call(func() error {
				return sendFrames(sendCtx, l.site.getLoadCPUs()[index:index+1], l.inputDevice, frames, offeredRate/generatorCount)
			})
		})
	}
	time.Sleep(warmUpTime / 2)
	initialCount, initialErr := countReceivedFrames(l.site.outside.Router, l.outputDevice)
	start := time.Now()
	time.Sleep(duration)
	finalCount, finalErr := countReceivedFrames(l.site.outside.Router, l.outputDevice)
	rate = float64(finalCount-initialCount) / time.Since(start).Seconds()
	cancel()
	fmt.Fprintf(os.Stderr, "  to %s: offered %.0f, forwarded %.0f\n", l.outputDevice, offeredRate, rate)
	return rate, errors.Join(initialErr, finalErr, generators.Wait(), ctx.Err())
}

func countReceivedFrames(namespace *testbed.Namespace, device string) (count uint64, err error) {
	err = namespace.Call(func() error {
		link, err := netlink.LinkByName(device)
		if err == nil {
			count = link.Attrs().Statistics.RxPackets
		}
		return err
	})
	return count, err
}

// sendFrames cycles through frames at rate per second, on the calling thread, until ctx ends.
func sendFrames(ctx context.Context, cpus cpuSet, device string, frames [][]byte, rate float64) error {
	const burstSize = 8
	fd, err := openPacketSocket(device, 0)
	if err := errors.Join(err, cpus.pinThread()); err != nil {
		return err
	}
	defer unix.Close(fd)
	headers := make([]linux.MessageHeader, len(frames))
	for index, frame := range frames {
		headers[index].Iov = new(linux.NewVector(frame))
		headers[index].SetIovlen(1)
	}
	for credit, previous, next := 0.0, time.Now(), 0; ctx.Err() == nil; {
		now := time.Now()
		if credit, previous = min(maxBurstSize, credit+now.Sub(previous).Seconds()*rate), now; credit < burstSize {
			continue
		}
		count := min(burstSize, len(headers)-next)
		_, _, errno := unix.Syscall6(unix.SYS_SENDMMSG, uintptr(fd), uintptr(unsafe.Pointer(&headers[next])), uintptr(count), 0, 0, 0)
		if errno != 0 && errno != unix.ENOBUFS && errno != unix.EINTR {
			return fmt.Errorf("send frames on %s: %w", device, errno)
		}
		credit, next = credit-float64(count), (next+count)%len(headers)
	}
	return nil
}
