// Package udpbatch is the lab's UDP socket: it sends and receives in batches without allocating,
// and reports the kernel's arrival time of each datagram.
//
// The owner polls the socket, so a sender never pays for waking the lab, and a delay of the lab
// changes no recorded arrival time.
package udpbatch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/clock"
)

const (
	batchSize = 64
	// maxDatagramSize exceeds every datagram that the lab expects. Longer ones are truncated.
	maxDatagramSize = 192
	// bufferSize is capped by net.core.rmem_max.
	bufferSize = 64 << 20
)

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// socketAddress is struct sockaddr_in.
type socketAddress struct {
	family uint16
	port   [2]byte
	ip     [4]byte
	_      [8]byte
}

// timestampMessage is the control message of SO_TIMESTAMPNS.
type timestampMessage struct {
	_    unix.Cmsghdr
	time unix.Timespec
}

// segmentSizeMessage is the control message of UDP_SEGMENT.
type segmentSizeMessage struct {
	header unix.Cmsghdr
	size   uint16
}

// A batch holds the arguments of sendmmsg or recvmmsg, with one control message of type Control each.
type batch[Control any] struct {
	headers   [batchSize]messageHeader
	vectors   [batchSize]unix.Iovec
	addresses [batchSize]socketAddress
	controls  [batchSize]Control
	buffer    [batchSize * maxDatagramSize]byte
}

// A Socket is a bound IPv4 UDP socket. It is safe for one sending and one receiving goroutine.
type Socket struct {
	Address netip.AddrPort

	descriptor int
	incoming   batch[timestampMessage]
	outgoing   batch[segmentSizeMessage]
	drainTime  time.Duration // Start of the last Drain.
	// The outgoing batch holds datagramCount datagrams of byteCount bytes in messageCount messages.
	messageCount, datagramCount, byteCount int
}

// Listen binds address. Port 0 selects a free port.
func Listen(address netip.AddrPort) (*Socket, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferSize),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}))
	bound, nameErr := unix.Getsockname(descriptor)
	if err := errors.Join(err, nameErr); err != nil {
		return nil, errors.Join(fmt.Errorf("listen on UDP address %s: %w", address, err), unix.Close(descriptor))
	}
	socket := &Socket{Address: netip.AddrPortFrom(address.Addr(), uint16(bound.(*unix.SockaddrInet4).Port)), descriptor: descriptor}
	socket.outgoing.linkMessages()
	socket.incoming.linkMessages()
	return socket, nil
}

// Close releases the socket.
func (socket *Socket) Close() error { return unix.Close(socket.descriptor) }

// Queue copies a datagram into the outgoing batch, and sends the batch if it is full. Consecutive
// datagrams with equal size and destination pass through the kernel as one message (UDP GSO).
func (socket *Socket) Queue(data []byte, destination netip.AddrPort) error {
	address := socketAddress{family: unix.AF_INET, ip: destination.Addr().As4()}
	binary.BigEndian.PutUint16(address.port[:], destination.Port())
	outgoing, index := &socket.outgoing, socket.messageCount-1
	if index < 0 || outgoing.addresses[index] != address || int(outgoing.controls[index].size) != len(data) {
		index++
		outgoing.addresses[index], outgoing.vectors[index] = address, unix.Iovec{Base: &outgoing.buffer[socket.byteCount]}
		outgoing.controls[index] = segmentSizeMessage{header: unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, size: uint16(len(data))}
		outgoing.controls[index].header.SetLen(unix.CmsgLen(2))
	}
	outgoing.vectors[index].SetLen(int(outgoing.vectors[index].Len) + len(data))
	socket.byteCount += copy(outgoing.buffer[socket.byteCount:][:len(data):maxDatagramSize], data)
	socket.messageCount, socket.datagramCount = index+1, socket.datagramCount+1
	if socket.datagramCount == batchSize {
		return socket.Flush()
	}
	return nil
}

// Flush sends the outgoing batch.
func (socket *Socket) Flush() error {
	headers := socket.outgoing.headers[:socket.messageCount]
	socket.messageCount, socket.datagramCount, socket.byteCount = 0, 0, 0
	for len(headers) > 0 {
		sentCount, errno := socket.transferBatch(unix.SYS_SENDMMSG, headers, 0)
		if errno != 0 && errno != unix.EINTR {
			return os.NewSyscallError("sendmmsg", errno)
		}
		headers = headers[sentCount:]
	}
	return nil
}

// Drain calls handle for each datagram that has arrived. It does not block. data is valid only
// during the call.
func (socket *Socket) Drain(handle func(data []byte, source netip.AddrPort, arrival time.Duration)) error {
	incoming, earliestArrival := &socket.incoming, socket.drainTime
	socket.drainTime = clock.Now()
	for {
		receivedCount, errno := socket.transferBatch(unix.SYS_RECVMMSG, incoming.headers[:], unix.MSG_DONTWAIT)
		if errno == unix.EAGAIN {
			return nil
		} else if errno != 0 {
			return os.NewSyscallError("recvmmsg", errno)
		}
		unixOffset, now := clock.GetUnixOffset(), clock.Now()
		for index := range receivedCount {
			address := &incoming.addresses[index]
			source := netip.AddrPortFrom(netip.AddrFrom4(address.ip), binary.BigEndian.Uint16(address.port[:]))
			data := incoming.buffer[index*maxDatagramSize:][:incoming.headers[index].length]
			arrival := time.Duration(incoming.controls[index].time.Nano()) - unixOffset
			// Timestamps are on the wall clock. The bounds limit the error if that is stepped.
			handle(data, source, min(max(arrival, earliestArrival), now))
		}
		if receivedCount < batchSize {
			return nil
		}
	}
}

// GetDropCount returns the number of datagrams that did not fit in the receive buffer.
func (socket *Socket) GetDropCount() (uint64, error) {
	var memoryInfo [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memoryInfo))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(socket.descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memoryInfo)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0, os.NewSyscallError("getsockopt SO_MEMINFO", errno)
	}
	return uint64(memoryInfo[unix.SK_MEMINFO_DROPS]), nil
}

func (socket *Socket) transferBatch(systemCall uintptr, headers []messageHeader, flags uintptr) (int, unix.Errno) {
	count, _, errno := unix.Syscall6(systemCall, uintptr(socket.descriptor), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), flags, 0, 0)
	return max(0, int(count)), errno
}

func (b *batch[Control]) linkMessages() {
	for index := range batchSize {
		b.vectors[index].Base = &b.buffer[index*maxDatagramSize]
		b.vectors[index].SetLen(maxDatagramSize)
		b.headers[index].Msghdr = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&b.addresses[index])), Namelen: unix.SizeofSockaddrInet4,
			Iov: &b.vectors[index], Iovlen: 1, Control: (*byte)(unsafe.Pointer(&b.controls[index])),
		}
		b.headers[index].SetControllen(int(unsafe.Sizeof(b.controls[index])))
	}
}
