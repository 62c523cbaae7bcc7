package netio

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// tapQueueLength is the number of frames that a guest can queue while its worker is busy.
	tapQueueLength = 4096
	// addressGenerationNone is IN6_ADDR_GEN_MODE_NONE.
	addressGenerationNone = 1
)

// GetInterfaceMTU returns the MTU of the interface that has address.
func GetInterfaceMTU(address netip.Addr) (int, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return 0, err
	}
	ip := net.IP(address.AsSlice())
	for _, candidate := range interfaces {
		subnets, err := candidate.Addrs()
		if err != nil {
			return 0, err
		}
		for _, subnet := range subnets {
			// A loopback interface has every address of its subnets.
			if subnet, ok := subnet.(*net.IPNet); ok && (subnet.IP.Equal(ip) || candidate.Flags&net.FlagLoopback != 0 && subnet.Contains(ip)) {
				return candidate.MTU, nil
			}
		}
	}
	return 0, fmt.Errorf("no interface has address %s", address)
}

// ActivateLink sets the alias and MTU of the named TAP device and brings it up.
// The host itself neither answers ARP nor takes an IPv6 address on it.
func ActivateLink(name, alias string, mtu int) error {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return fmt.Errorf("find device %q: %w", name, err)
	}
	ipv6Err := netlink.LinkSetIP6AddrGenMode(link, addressGenerationNone)
	if errors.Is(ipv6Err, unix.EAFNOSUPPORT) {
		ipv6Err = nil // The kernel has no IPv6.
	}
	err = errors.Join(ipv6Err, netlink.LinkSetAlias(link, alias), netlink.LinkSetMTU(link, mtu),
		netlink.LinkSetTxQLen(link, tapQueueLength), netlink.LinkSetARPOff(link), netlink.LinkSetUp(link))
	if err != nil {
		return fmt.Errorf("configure device %q: %w", name, err)
	}
	return nil
}

// ListLinks returns the names of the devices that have alias.
func ListLinks(alias string) ([]string, error) {
	links, err := netlink.LinkList()
	if err != nil {
		return nil, fmt.Errorf("list devices: %w", err)
	}
	var names []string
	for _, link := range links {
		if link.Attrs().Alias == alias {
			names = append(names, link.Attrs().Name)
		}
	}
	return names, nil
}

// DeleteLink deletes the named device if it exists and has alias.
func DeleteLink(name, alias string) error {
	link, err := netlink.LinkByName(name)
	if err == nil && link.Attrs().Alias == alias {
		err = netlink.LinkDel(link)
	}
	if err != nil && !errors.As(err, new(netlink.LinkNotFoundError)) {
		return fmt.Errorf("delete device %q: %w", name, err)
	}
	return nil
}
