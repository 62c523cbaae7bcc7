package tap

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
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
	var addresses []net.HardwareAddr
	if err == nil {
		addresses, err = listUnicastAddresses(link.Attrs().Index)
	}
	if err != nil {
		return attachment, fmt.Errorf("inspect device %q: %w", getDeviceName(portID), err)
	}
	device := link.Attrs()
	hasGuest := device.MasterIndex != 0 || device.Promisc != 0 && slices.Equal(device.HardwareAddr, portMAC[:])
	hasGuest = hasGuest || slices.ContainsFunc(addresses, func(address net.HardwareAddr) bool { return slices.Equal(address, portMAC[:]) })
	if !hasGuest && len(addresses) > 0 {
		attachment.ForeignMAC = addresses[0]
	}
	attachment.HasDevice, attachment.HasGuest = true, hasGuest || attachment.ForeignMAC != nil
	return attachment, nil
}

// listUnicastAddresses sends the header of a link, by whose index the kernel filters. netlink.NeighList would dump all devices
// under a kernel-wide lock, which takes 30 ms for 1,000 ports.
func listUnicastAddresses(deviceIndex int) (addresses []net.HardwareAddr, _ error) {
	request, header := nl.NewNetlinkRequest(unix.RTM_GETNEIGH, unix.NLM_F_DUMP), nl.NewIfInfomsg(unix.AF_BRIDGE)
	header.Index = int32(deviceIndex)
	request.AddData(header)
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWNEIGH)
	for _, message := range messages {
		entry, parseErr := netlink.NeighDeserialize(message)
		if parseErr != nil {
			return nil, parseErr
		}
		if len(entry.HardwareAddr) > 0 && entry.HardwareAddr[0]&1 == 0 {
			addresses = append(addresses, entry.HardwareAddr)
		}
	}
	return addresses, err
}
