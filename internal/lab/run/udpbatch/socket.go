// Package udpbatch is the lab's UDP socket: it sends and receives in batches without allocating,
// and reports the kernel's arrival time of each datagram.
//
// The owner polls the socket, so a sender never pays for waking the lab, and a delay of the lab
// changes no recorded arrival time.
package udpbatch

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/platform/linux"
)

const (
	batchSize = 64
	// maxDatagramSize exceeds every datagram that the lab expects. Longer ones are truncated.
	maxDatagramSize = 192
	// bufferSize is capped by net.core.rmem_max.
	bufferSize = 64 << 20
)

// A batch holds the arguments of sendmmsg or recvmmsg.
type batch struct {
	headers  [batchSize]linux.MessageHeader
	vectors  [batchSize]unix.Iovec
	metadata [batchSize]linux.MessageMetadata
	buffer   [batchSize * maxDatagramSize]byte
}

// A Socket is a bound IPv4 UDP socket. It is safe for one sending and one receiving goroutine.
type Socket struct {
	Address netip.AddrPort

	descriptor int
	incoming   batch
	outgoing   batch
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
	var metadata linux.MessageMetadata
	metadata.SetAddress(destination.Addr().As4(), destination.Port())
	metadata.SetSegmentSize(len(data))
	outgoing, index := &socket.outgoing, socket.messageCount-1
	if index < 0 || outgoing.metadata[index] != metadata {
		index++
		outgoing.metadata[index], outgoing.vectors[index] = metadata, unix.Iovec{Base: &outgoing.buffer[socket.byteCount]}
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
			ip, port := incoming.metadata[index].GetAddress()
			source := netip.AddrPortFrom(netip.AddrFrom4(ip), port)
			data := incoming.buffer[index*maxDatagramSize:][:incoming.headers[index].Length]
			arrival := time.Duration(incoming.metadata[index].GetTimestamp()) - unixOffset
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
	memoryInfo, err := linux.GetMemoryInfo(socket.descriptor)
	return uint64(memoryInfo[unix.SK_MEMINFO_DROPS]), err
}

func (socket *Socket) transferBatch(systemCall uintptr, headers []linux.MessageHeader, flags uintptr) (int, unix.Errno) {
	count, _, errno := unix.Syscall6(systemCall, uintptr(socket.descriptor), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), flags, 0, 0)
	return max(0, int(count)), errno
}

func (b *batch) linkMessages() {
	for index := range batchSize {
		b.vectors[index] = linux.NewVector(b.buffer[index*maxDatagramSize:][:maxDatagramSize])
		b.headers[index] = b.metadata[index].NewHeader(b.vectors[index : index+1])
	}
}
