package netio

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

// socketBufferSize holds about 10,000 small datagrams while the process is descheduled.
// Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max limit it.
const socketBufferSize = 4 << 20

// minDatagramMemory is less than the kernel charges for any queued datagram.
const minDatagramMemory = 128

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
	// inheritedDropCount is the part of the kernel's count that belongs to earlier processes.
	inheritedDropCount uint32
	// tos is the TOS byte of the datagrams that have no control message for it.
	tos uint8
}

// ListenOptions configure new sockets.
type ListenOptions struct {
	// AllowsAbsentAddress binds an address that no device has yet.
	AllowsAbsentAddress bool
	// ReportsDevice enables Receiver.GetDeviceIndex.
	ReportsDevice bool
	// Inherited, if set, is bound to the address and becomes the first socket.
	Inherited *Socket
}

// Listen is ListenOptions.Listen with no options.
func Listen(address netip.AddrPort, count int) ([]*Socket, error) {
	return ListenOptions{}.Listen(address, count)
}

// Listen opens count sockets on address. The kernel distributes datagrams among
// them by source address. It fails if any other socket is bound to address.
func (o ListenOptions) Listen(address netip.AddrPort, count int) (sockets []*Socket, err error) {
	if o.Inherited != nil {
		sockets, err = []*Socket{o.Inherited}, o.configureSocket(o.Inherited.fd)
	}
	for len(sockets) < count && err == nil {
		var fd int
		if fd, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
			break
		}
		sockets, err = append(sockets, &Socket{fd: fd}), o.configureSocket(fd)
		// The first socket enables sharing only after bind, so that its bind is exclusive.
		if len(sockets) > 1 {
			err = cmp.Or(err, enableSharing(sockets[0].fd), enableSharing(fd))
		}
		if err == nil {
			err = unix.Bind(fd, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
		}
	}
	if err != nil {
		for _, socket := range sockets {
			_ = socket.Close()
		}
		return nil, fmt.Errorf("listen on UDP address %s: %w", address, err)
	}
	return sockets, nil
}

// InheritSocket returns the socket that an earlier process passed on as file, with an empty queue, and closes file.
// It fails unless the socket is bound to address.
func InheritSocket(file *os.File, address netip.AddrPort) (*Socket, error) {
	fd, err := takeDescriptor(file)
	if err != nil {
		return nil, err
	}
	socket := &Socket{fd: fd}
	name, _ := unix.Getsockname(fd)
	if bound, ok := name.(*unix.SockaddrInet4); !ok || (Address{bound.Addr, uint16(bound.Port)}) != NewAddress(address) {
		return nil, errors.Join(fmt.Errorf("descriptor %q is not bound to %s", file.Name(), address), socket.Close())
	}
	// The datagrams can have any age. The count bounds the loop while more arrive.
	for range socket.GetQueueState().UsedBytes / minDatagramMemory {
		if _, err := unix.Read(fd, make([]byte, 1)); err != nil {
			break
		}
	}
	socket.inheritedDropCount = socket.GetQueueState().DropCount
	return socket, nil
}

// takeDescriptor returns a non-blocking duplicate of file, and closes file.
func takeDescriptor(file *os.File) (fd int, err error) {
	// An open os.File would wake the runtime's network poller for each frame.
	defer file.Close()
	if fd, err = unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0); err != nil {
		return 0, fmt.Errorf("duplicate descriptor %q: %w", file.Name(), err)
	}
	_ = unix.SetNonblock(fd, true) // It cannot fail on an open descriptor.
	return fd, nil
}

func (o ListenOptions) configureSocket(fd int) error {
	for option, isEnabled := range map[int]bool{unix.IP_FREEBIND: o.AllowsAbsentAddress, unix.IP_PKTINFO: o.ReportsDevice} {
		value := 0
		if isEnabled {
			value = 1
		}
		if err := unix.SetsockoptInt(fd, unix.SOL_IP, option, value); err != nil {
			return fmt.Errorf("set IP socket option %d to %d: %w", option, value, err)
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
	return nil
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
