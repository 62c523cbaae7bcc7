package services

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/daemon"
)

// The kernel terminates the guests' TCP connections, in a network namespace that has only a TUN device and a listener. A child process creates
// it within a user namespace, which needs no capability, and hands both descriptors to the switch. They keep the namespace alive.

const (
	// deviceMTU leaves the guest's maximum segment size as the only smaller limit.
	deviceMTU         = 1280
	deviceQueueLength = 4096
	// The buffers of guests' connections count against the host's memory for TCP.
	sendBufferSize, receiveBufferSize = 64 << 10, 16 << 10
	namespaceTimeout                  = 30 * time.Second
	namespaceRetryInterval            = 10 * time.Second
)

// listenerAddress is in the private namespace, where flowPrefix is on the TUN device.
var (
	listenerAddress = netip.MustParseAddrPort("10.0.0.1:8080")
	flowPrefix      = netip.MustParsePrefix("10.0.0.0/8")
)

type namespace struct {
	device   *os.File
	listener *net.TCPListener
}

// ConfigureNamespace is the body of Options.NamespaceCommand, whose standard input is parent.
func ConfigureNamespace(parent *os.File) error {
	if links, err := netlink.LinkList(); err != nil || slices.ContainsFunc(links, isLinkUp) {
		return errors.Join(errors.New("this command needs a new network namespace, which `fabric-switch run` gives it"), err)
	}
	device, err := createDevice()
	if err != nil {
		return fmt.Errorf("create TUN device: %w", err)
	}
	listener, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	err = errors.Join(
		unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferSize),
		unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize),
		unix.Bind(listener, &unix.SockaddrInet4{Addr: listenerAddress.Addr().As4(), Port: int(listenerAddress.Port())}),
		unix.Listen(listener, unix.SOMAXCONN),
	)
	if err != nil {
		return fmt.Errorf("listen on %s: %w", listenerAddress, err)
	}
	return unix.Sendmsg(int(parent.Fd()), []byte{0}, unix.UnixRights(device, listener), nil, 0)
}

// createDevice cannot use netlink.LinkAdd, which sets an owner. The user namespace maps no user.
func createDevice() (fd int, err error) {
	const name = "guests"
	request, err := unix.NewIfreq(name)
	if err != nil {
		return -1, err
	}
	if fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0); err != nil { // os.NewFile polls only non-blocking descriptors.
		return -1, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return -1, err
	}
	link, err := netlink.LinkByName(name)
	if err != nil {
		return -1, err
	}
	address := &net.IPNet{IP: listenerAddress.Addr().AsSlice(), Mask: net.CIDRMask(flowPrefix.Bits(), 32)}
	return fd, errors.Join(netlink.LinkSetMTU(link, deviceMTU), netlink.LinkSetTxQLen(link, deviceQueueLength),
		netlink.AddrAdd(link, &netlink.Addr{IPNet: address}), netlink.LinkSetUp(link))
}

func isLinkUp(link netlink.Link) bool { return link.Attrs().Flags&net.FlagUp != 0 }

// waitForNamespace returns nil if ctx ends first.
func (s *Server) waitForNamespace(ctx context.Context) *namespace {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		created, err := createNamespace(ctx, s.config.NamespaceCommand)
		if err != nil {
			err = fmt.Errorf("the metadata service and DNS over TCP need a user and a network namespace: %w", err)
		}
		if s.stack.setNamespace(created, err); err == nil {
			return created
		}
		if isFirstAttempt && ctx.Err() == nil {
			s.config.Logger.Error("cannot serve guests over TCP", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(namespaceRetryInterval):
		}
	}
}

func createNamespace(ctx context.Context, arguments []string) (*namespace, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(pair[0])
	childEnd := os.NewFile(uintptr(pair[1]), "namespace command")
	defer childEnd.Close()
	ctx, cancel := context.WithTimeout(ctx, namespaceTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Env = childEnd, []string{}
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNET, AmbientCaps: []uintptr{unix.CAP_NET_ADMIN}}
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w %s", err, strings.TrimSpace(string(output)))
	}
	return receiveNamespace(pair[0])
}

func receiveNamespace(socket int) (*namespace, error) {
	const descriptorCount = 2
	control := make([]byte, unix.CmsgSpace(4*descriptorCount))
	_, controlSize, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("receive descriptors: %w", err)
	}
	descriptors := daemon.ParseDescriptors(control[:controlSize])
	if len(descriptors) != descriptorCount {
		for _, descriptor := range descriptors {
			_ = unix.Close(descriptor)
		}
		return nil, fmt.Errorf("received %d descriptors, expected %d", len(descriptors), descriptorCount)
	}
	device, listenerFile := os.NewFile(uintptr(descriptors[0]), "TUN device"), os.NewFile(uintptr(descriptors[1]), "listener")
	defer listenerFile.Close()
	listener, err := net.FileListener(listenerFile)
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return &namespace{device, listener.(*net.TCPListener)}, nil
}
