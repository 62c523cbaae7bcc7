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

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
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

// A generator sends 64-byte UDP frames from one guest of a pair, and counts the frames that reach the other.
type generator struct {
	env      *environment
	socket   int
	frame    []byte
	receiver *netlink.Handle
	// senderIndex is 0 for requests, and 1 for the replies to them.
	senderIndex int
	// nextFlow is the first flow that no earlier load has used.
	nextFlow int
}

// A load cycles through flowCount flows at rate frames per second. If flowCount is 0, every frame starts a new flow.
type load struct {
	rate      float64
	flowCount int
}

func newGenerator(e *environment, guests [2]*testbed.Namespace, senderIndex int) (*generator, error) {
	g := &generator{env: e, senderIndex: senderIndex}
	flow, flowErr := newFlow(guestPorts[senderIndex], guestPorts[1-senderIndex])
	if err := errors.Join(flowErr, guests[senderIndex].Call(g.openSender), guests[1-senderIndex].Call(g.openReceiver)); err != nil {
		return nil, fmt.Errorf("start packet generator: %w", err)
	}
	g.frame = flow.BuildUDP(0, 0, make([]byte, frameSize-udpOffset-packet.UDPHeaderSize))
	return g, nil
}

func newFlow(source, destination client.Port) (datapathtest.Flow, error) {
	sourceMAC, sourceErr := net.ParseMAC(source.MAC)
	destinationMAC, destinationErr := net.ParseMAC(destination.MAC)
	if err := errors.Join(sourceErr, destinationErr); err != nil {
		return datapathtest.Flow{}, err
	}
	return datapathtest.Flow{
		SourceMAC: [6]byte(sourceMAC), DestinationMAC: [6]byte(destinationMAC),
		SourceIP: netip.MustParseAddr(source.IP), DestinationIP: netip.MustParseAddr(destination.IP),
	}, nil
}

func (g *generator) openSender() error {
	device, err := net.InterfaceByName(testbed.GuestDevice)
	if err != nil {
		return err
	}
	g.socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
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

// startSender calls send at rate per second, on the first guest's CPU, until stop is called.
func (e *environment) startSender(ctx context.Context, rate float64, send func(index int) error) (stop func() (int, error)) {
	sendCtx, cancel := context.WithCancel(ctx)
	sentCount, result := 0, make(chan error)
	go func() {
		result <- e.guests[0].Call(func() error {
			err := e.cpus.guests[0].pinThread()
			for credit, previous := 0.0, time.Now(); err == nil && sendCtx.Err() == nil; {
				now := time.Now()
				credit, previous = min(maxBurstSize, credit+now.Sub(previous).Seconds()*rate), now
				for ; err == nil && credit >= 1; credit-- {
					err = send(sentCount)
					sentCount++
				}
			}
			return err
		})
	}()
	return func() (int, error) {
		cancel()
		err := <-result
		return sentCount, errors.Join(err, ctx.Err())
	}
}

// start offers the load until stop is called.
func (g *generator) start(ctx context.Context, offered load) (stop func() (sentCount int, err error)) {
	stopSender := g.env.startSender(ctx, offered.rate, func(index int) error {
		if offered.flowCount > 0 {
			return g.sendFrame(index % offered.flowCount)
		}
		return g.sendFrame(g.nextFlow + index)
	})
	return func() (int, error) {
		sentCount, err := stopSender()
		g.nextFlow += cmp.Or(offered.flowCount, sentCount)
		return sentCount, err
	}
}

func (g *generator) sendFrame(flow int) error {
	setFlowPorts(g.frame, flow, g.senderIndex)
	return writeFrame(g.socket, g.frame)
}

// setFlowPorts gives a UDP frame the ports of a flow, and removes its checksum.
func setFlowPorts(frame []byte, flow, senderIndex int) {
	udp := frame[udpOffset:]
	binary.BigEndian.PutUint16(udp[2*senderIndex:], uint16(1024+flow%sourcePortCount))
	binary.BigEndian.PutUint16(udp[2-2*senderIndex:], uint16(firstSinkPort+flow/sourcePortCount%sinkPortCount))
	binary.BigEndian.PutUint16(udp[6:], 0)
}

func writeFrame(fd int, frame []byte) error {
	// ENOBUFS is a full queue, and counts as loss.
	if _, err := unix.Write(fd, frame); err != nil && !errors.Is(err, unix.ENOBUFS) {
		return fmt.Errorf("send frame: %w", err)
	}
	return nil
}
