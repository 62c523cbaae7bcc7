package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const (
	frameSize = 64
	udpOffset = packet.EthernetHeaderSize + packet.IPv4HeaderSize
	// maxBurstSize keeps the generator from catching up after a stall with one long burst.
	maxBurstSize = 32
	// sourcePortCount flows share one destination port.
	sourcePortCount = 60000
)

// A generator sends 64-byte UDP frames from the first guest, and counts the frames that reach the second.
type generator struct {
	env      *environment
	socket   int
	frame    []byte
	receiver *netlink.Handle
	// nextFlow is the first flow that no earlier load has used.
	nextFlow int
}

// A load cycles through flowCount flows at rate frames per second. If flowCount is 0, every frame starts a new flow.
type load struct {
	rate      float64
	flowCount int
}

func newGenerator(e *environment) (*generator, error) {
	sourceMAC, sourceErr := net.ParseMAC(guestPorts[0].MAC)
	destinationMAC, destinationErr := net.ParseMAC(guestPorts[1].MAC)
	g := &generator{env: e}
	if err := errors.Join(sourceErr, destinationErr, e.guests[0].Call(g.openSender), e.guests[1].Call(g.openReceiver)); err != nil {
		return nil, fmt.Errorf("start packet generator: %w", err)
	}
	addresses := packet.Addresses{
		SourceMAC: [6]byte(sourceMAC), DestinationMAC: [6]byte(destinationMAC),
		SourceIP: netip.MustParseAddr(guestPorts[0].IP).As4(), DestinationIP: netip.MustParseAddr(guestPorts[1].IP).As4(),
	}
	g.frame = addresses.AppendUDP(nil, 0, 0, make([]byte, frameSize-udpOffset-packet.UDPHeaderSize))
	binary.BigEndian.PutUint16(g.frame[udpOffset+6:], 0) // No checksum, so that the ports can change.
	return g, nil
}

func (g *generator) openSender() error {
	device, err := net.InterfaceByName(testbed.GuestDevice)
	if err != nil {
		return err
	}
	if g.socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0); err != nil {
		return err
	}
	g.env.AddCleanup(func() error { return unix.Close(g.socket) })
	return unix.Bind(g.socket, &unix.SockaddrLinklayer{Ifindex: device.Index})
}

// openReceiver binds the destination ports, so that the guest sends no ICMP errors. Nothing reads them.
func (g *generator) openReceiver() (err error) {
	for index := range sinkPortCount {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		g.env.AddCleanup(func() error { return unix.Close(socket) })
		address := &unix.SockaddrInet4{Port: firstSinkPort + index}
		if err := errors.Join(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, 0), unix.Bind(socket, address)); err != nil {
			return err
		}
	}
	if g.receiver, err = netlink.NewHandle(unix.NETLINK_ROUTE); err == nil {
		g.env.AddCleanup(func() error { g.receiver.Close(); return nil })
	}
	return err
}

func (g *generator) countReceived() (int, error) {
	link, err := g.receiver.LinkByName(testbed.GuestDevice)
	if err != nil {
		return 0, err
	}
	return int(link.Attrs().Statistics.RxPackets), nil
}

// waitUntilIdle returns when no frame has arrived for idleTime, with the number of frames and the time until the last.
func (g *generator) waitUntilIdle(idleTime time.Duration) (receivedCount int, duration time.Duration, err error) {
	initialCount, err := g.countReceived()
	for start := time.Now(); err == nil && time.Since(start) < min(duration+idleTime, time.Minute); {
		time.Sleep(time.Millisecond)
		var count int
		if count, err = g.countReceived(); count > initialCount+receivedCount {
			receivedCount, duration = count-initialCount, time.Since(start)
		}
	}
	return receivedCount, duration, err
}

// start offers the load until stop is called.
func (g *generator) start(ctx context.Context, offered load) (stop func() (sentCount int, err error)) {
	loadCtx, cancel := context.WithCancel(ctx)
	sentCount, result := 0, make(chan error)
	go func() {
		result <- g.env.guests[0].Call(func() (err error) {
			sentCount, err = g.sendFrames(loadCtx, offered)
			return err
		})
	}()
	return func() (int, error) {
		cancel()
		err := <-result
		g.nextFlow += cmp.Or(offered.flowCount, sentCount)
		return sentCount, errors.Join(err, ctx.Err())
	}
}

func (g *generator) sendFrames(ctx context.Context, offered load) (sentCount int, err error) {
	if err := g.env.cpus.guests[0].pinThread(); err != nil {
		return 0, err
	}
	for credit, previous := 0.0, time.Now(); ctx.Err() == nil; {
		now := time.Now()
		credit, previous = min(maxBurstSize, credit+now.Sub(previous).Seconds()*offered.rate), now
		for ; credit >= 1; credit-- {
			flow := g.nextFlow + sentCount
			if offered.flowCount > 0 {
				flow = sentCount % offered.flowCount
			}
			if err := g.sendFrame(flow); err != nil {
				return sentCount, err
			}
			sentCount++
		}
	}
	return sentCount, nil
}

func (g *generator) sendFrame(flow int) error {
	binary.BigEndian.PutUint16(g.frame[udpOffset:], uint16(1024+flow%sourcePortCount))
	binary.BigEndian.PutUint16(g.frame[udpOffset+2:], uint16(firstSinkPort+flow/sourcePortCount%sinkPortCount))
	// ENOBUFS is a full queue, and counts as loss.
	if _, err := unix.Write(g.socket, g.frame); err != nil && !errors.Is(err, unix.ENOBUFS) {
		return fmt.Errorf("send frame: %w", err)
	}
	return nil
}
