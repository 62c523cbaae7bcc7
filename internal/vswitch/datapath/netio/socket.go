package netio

import (
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

// socketBufferSize holds about 10,000 small datagrams while the process is descheduled.
// Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max limit it.
const socketBufferSize = 4 << 20

// An Address is an IPv4 socket address. Unlike netip.AddrPort, it contains no pointer.
type Address struct {
	IP   [4]byte
	Port uint16
}

// NewAddress converts address. It returns the zero Address unless address is IPv4.
func NewAddress(address netip.AddrPort) Address {
	if !address.Addr().Is4() {
		return Address{}
	}
	return Address{address.Addr().As4(), address.Port()}
}

// IsLoopback reports whether a is in 127.0.0.0/8.
func (a Address) IsLoopback() bool { return a.IP[0] == 127 }

// A Socket is a non-blocking UDP socket.
type Socket struct {
	fd int
}

// Listen opens count sockets on address. The kernel distributes datagrams among
// them by source address. It fails if any other socket is bound to address.
func Listen(address netip.AddrPort, count int) ([]*Socket, error) {
	var sockets []*Socket
	for index := range count {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err == nil {
			sockets = append(sockets, &Socket{fd})
			err = bindSocket(fd, address, index > 0)
		}
		// The first socket enables sharing only after bind, so that its bind is exclusive.
		if err == nil && index == 0 && count > 1 {
			err = enableSharing(fd)
		}
		if err != nil {
			for _, socket := range sockets {
				_ = socket.Close()
			}
			return nil, fmt.Errorf("listen on UDP address %s: %w", address, err)
		}
	}
	return sockets, nil
}

// OpenSendSocket is like Listen for one socket that is never read.
func OpenSendSocket(address netip.AddrPort) (*Socket, error) {
	sockets, err := Listen(address, 1)
	if err != nil {
		return nil, err
	}
	// Datagrams to the socket then hold almost no memory. The call cannot fail on an open socket.
	_ = unix.SetsockoptInt(sockets[0].fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 0)
	return sockets[0], nil
}

func bindSocket(fd int, address netip.AddrPort, isShared bool) error {
	if isShared {
		if err := enableSharing(fd); err != nil {
			return err
		}
	}
	if err := setBufferSize(fd, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF); err != nil {
		return err
	}
	if err := setBufferSize(fd, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF); err != nil {
		return err
	}
	if err := unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1); err != nil {
		return fmt.Errorf("enable UDP_GRO: %w", err)
	}
	if err := unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_RECVTOS, 1); err != nil {
		return fmt.Errorf("enable IP_RECVTOS: %w", err)
	}
	return unix.Bind(fd, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
}

func enableSharing(fd int) error {
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

func setBufferSize(fd, privilegedOption, option int) error {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, privilegedOption, socketBufferSize) == nil {
		return nil
	}
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, socketBufferSize)
}

// FD returns the file descriptor, for a Poller.
func (s *Socket) FD() int { return s.fd }

// Close closes the socket. No other call may be in progress.
func (s *Socket) Close() error { return unix.Close(s.fd) }

// QueueState describes a socket's receive queue.
type QueueState struct {
	UsedBytes, CapacityBytes uint32
	// DropCount is the number of datagrams that the kernel discarded.
	DropCount uint32
}

// GetQueueState returns the state of the receive queue.
func (s *Socket) GetQueueState() QueueState {
	values, _ := linux.GetMemoryInfo(s.fd) // It cannot fail on an open socket.
	return QueueState{values[unix.SK_MEMINFO_RMEM_ALLOC], values[unix.SK_MEMINFO_RCVBUF], values[unix.SK_MEMINFO_DROPS]}
}

// SendTo sends one datagram at once. It is safe for concurrent use.
func (s *Socket) SendTo(datagram []byte, destination Address) error {
	return unix.Sendto(s.fd, datagram, 0, &unix.SockaddrInet4{Addr: destination.IP, Port: int(destination.Port)})
}
