package netio

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// OpenTUNQueue adds a queue to the named multi-queue TUN device, which it creates if necessary. The device disappears with its
// last queue, and so with the process. The result works like that of OpenTAP, but carries IP packets without an Ethernet header.
func OpenTUNQueue(name string) (*TAP, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open(TAPControlPath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", TAPControlPath, err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_MULTI_QUEUE)
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err == nil {
		err = setOwner(fd)
	}
	if err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("attach to TUN device %q: %w", name, err)
	}
	return &TAP{fd}, nil
}
