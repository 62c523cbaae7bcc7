package testbed

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// MacvtapDevice is the name of the device that OpenMacvtap adds.
const MacvtapDevice = "raw"

// OpenMacvtap adds a macvtap device on the TAP device of guest, and returns a descriptor that is open until Close.
// It takes frames after a virtio-net header, as from a virtual machine, and unlike a packet socket it ignores the MTU.
func (b *Testbed) OpenMacvtap(guest *Namespace) (fd int, err error) {
	// The nodes in /dev are named by interface index, which is not unique among namespaces.
	path := filepath.Join(b.Directory, "macvtap")
	err = guest.RunScript(`ip link add link %[1]s name %[2]s up type macvtap mode private
		mknod %[3]q c $(unshare --mount sh -ec 'mount -t sysfs sysfs /sys; cat /sys/class/net/%[2]s/macvtap/*/dev' | tr : ' ')`,
		GuestDevice, MacvtapDevice, path)
	if err != nil {
		return 0, err
	}
	defer os.Remove(path)
	fd, err = unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open macvtap device %s: %w", path, err)
	}
	b.AddCleanup(func() error { return unix.Close(fd) })
	return fd, nil
}
