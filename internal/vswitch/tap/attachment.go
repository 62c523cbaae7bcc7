package tap

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// An Attachment is what the kernel shows of a port's device and its guest.
type Attachment struct {
	HasDevice, HasGuest bool
	// ForeignMAC is the address of a guest, if no guest has that of the port.
	ForeignMAC net.HardwareAddr
}

// GetAttachment changes nothing, unlike netio.ClaimUnusedLink. A macvlan or macvtap device that is up, in any network namespace,
// adds its MAC to the unicast list of the TAP device. In passthru mode it makes that device promiscuous, and gives it the MAC.
func GetAttachment(portID uint64, portMAC [6]byte) (attachment Attachment, err error) {
	link, err := netlink.LinkByName(getDeviceName(portID))
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		return attachment, nil
	}
	var entries []netlink.Neigh
	if err == nil {
		entries, err = netlink.NeighList(link.Attrs().Index, unix.AF_BRIDGE)
	}
	if err != nil {
		return attachment, fmt.Errorf("inspect device %q: %w", getDeviceName(portID), err)
	}
	device := link.Attrs()
	hasGuest := device.MasterIndex != 0 || device.Promisc != 0 && slices.Equal(device.HardwareAddr, portMAC[:])
	for _, entry := range entries {
		if slices.Equal(entry.HardwareAddr, portMAC[:]) {
			hasGuest = true
		} else if isUnicast := len(entry.HardwareAddr) > 0 && entry.HardwareAddr[0]&1 == 0; isUnicast {
			attachment.ForeignMAC = entry.HardwareAddr
		}
	}
	if hasGuest {
		attachment.ForeignMAC = nil
	}
	attachment.HasDevice, attachment.HasGuest = true, hasGuest || attachment.ForeignMAC != nil
	return attachment, nil
}
