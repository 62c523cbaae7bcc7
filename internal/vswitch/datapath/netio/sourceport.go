package netio

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

// sendSocketBufferSize, which the kernel doubles, suffices for 5,000 hosts that are down. A socket is charged with the packets
// that wait for ARP, by default 208 KiB for each such host, and a full one would refuse the packets for all other hosts.
const sendSocketBufferSize = 512 << 20

const timestampOptions = unix.SOF_TIMESTAMPING_OPT_ID | unix.SOF_TIMESTAMPING_OPT_TSONLY

// A SourcePort is a UDP port from which a switch only sends. It is safe for concurrent use.
type SourcePort struct {
	// Socket holds the port. Its datagrams are network control traffic, unless a Sender gives them a TOS with DSCP 0.
	*Socket
	address unix.Sockaddr

	mutex sync.Mutex
	// timestampID is the id that the kernel gives to the next timestamp request.
	timestampID uint32
}

// OpenSourcePort fails if another socket is bound to address. No device needs to have the address yet.
func OpenSourcePort(address netip.AddrPort) (*SourcePort, error) {
	socket, err := openSendSocket(&unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}, false)
	if err != nil {
		return nil, fmt.Errorf("listen on UDP address %s: %w", address, err)
	}
	port := &SourcePort{Socket: socket}
	port.tos = linux.NetworkControlTOS
	port.address, err = unix.Getsockname(socket.fd)
	err = cmp.Or(err, enableSharing(socket.fd), linux.SetTrafficClass(socket.fd, port.tos, linux.ControlPriority), port.resetTimestampID())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configure UDP address %s: %w", address, err), socket.Close())
	}
	return port, nil
}

// OpenSocket returns another socket of the port, with the default traffic class. The kernel counts its queued packets separately.
func (p *SourcePort) OpenSocket() (*Socket, error) {
	address := *p.address.(*unix.SockaddrInet4) // Bind writes to its argument.
	socket, err := openSendSocket(&address, true)
	if err != nil {
		return nil, fmt.Errorf("open another socket of UDP port %d: %w", address.Port, err)
	}
	return socket, nil
}

func openSendSocket(address *unix.SockaddrInet4, isShared bool) (*Socket, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// Received datagrams would use up the memory of the error queue.
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	err = cmp.Or(unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_FREEBIND, 1), unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll),
		setBufferSize(fd, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF))
	// Without CAP_NET_ADMIN, the buffer keeps that size.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, sendSocketBufferSize)
	if isShared {
		err = cmp.Or(err, enableSharing(fd))
	}
	if err = cmp.Or(err, unix.Bind(fd, address)); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &Socket{fd: fd}, nil
}

// AwaitsNeighbor sends datagram, and reports whether the kernel holds it until ARP has resolved the next hop.
// Otherwise the kernel has taken the timestamp SOF_TIMESTAMPING_TX_SCHED, which precedes the qdisc, before sendmsg returns.
func (p *SourcePort) AwaitsNeighbor(datagram []byte, destination Address) bool {
	request := make([]byte, unix.CmsgSpace(4))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&request[0]))
	header.Level, header.Type = unix.SOL_SOCKET, unix.SO_TIMESTAMPING
	header.SetLen(unix.CmsgLen(4))
	binary.NativeEndian.PutUint32(request[unix.CmsgLen(0):], unix.SOF_TIMESTAMPING_TX_SCHED)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.findTimestamp() // Those of earlier datagrams may have filled the error queue.
	if unix.Sendmsg(p.fd, datagram, request, &unix.SockaddrInet4{Addr: destination.IP, Port: int(destination.Port)}, 0) != nil {
		_ = p.resetTimestampID() // Only some errors use an id. The call has succeeded on this socket before.
		return false
	}
	isFound := p.findTimestamp()
	p.timestampID++
	return !isFound
}

// findTimestamp empties the error queue, and reports whether it had p.timestampID.
func (p *SourcePort) findTimestamp() (isFound bool) {
	var buffer [256]byte
	for {
		_, length, _, _, err := unix.Recvmsg(p.fd, buffer[:1], buffer[:], unix.MSG_ERRQUEUE)
		if err != nil {
			return isFound
		}
		messages, _ := unix.ParseSocketControlMessage(buffer[:length]) // The kernel's messages are well-formed.
		for _, message := range messages {
			if message.Header.Level == unix.SOL_IP && message.Header.Type == unix.IP_RECVERR {
				isFound = isFound || (*unix.SockExtendedErr)(unsafe.Pointer(&message.Data[0])).Data == p.timestampID
			}
		}
	}
}

// resetTimestampID relies on the kernel, which restarts the ids when SOF_TIMESTAMPING_OPT_ID is enabled.
func (p *SourcePort) resetTimestampID() error {
	p.timestampID = 0
	return cmp.Or(unix.SetsockoptInt(p.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPING, 0),
		unix.SetsockoptInt(p.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPING, timestampOptions))
}

// GetSendBacklog returns the kernel memory of the socket's datagrams that wait for ARP, in the qdisc or in the device.
func (s *Socket) GetSendBacklog() int {
	values, _ := linux.GetMemoryInfo(s.fd) // It cannot fail on an open socket.
	return int(values[unix.SK_MEMINFO_WMEM_ALLOC])
}
