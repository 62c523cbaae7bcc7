package netio

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// tapQueueLength is the number of frames that a guest can queue while its worker is busy.
	tapQueueLength = 1024
	// A TAP device has an alternative name of originalNamePrefix and its name, which survives a rename.
	originalNamePrefix = "fabric_"
	// addressGenerationNone is IN6_ADDR_GEN_MODE_NONE.
	addressGenerationNone = 1
)

// ActivateLink sets the alias and MTU of the named TAP device and brings it up.
// The host itself neither answers ARP nor takes an IPv6 address on it.
func ActivateLink(name, alias string, mtu int) error {
	link, err := findLink(name)
	if err != nil {
		return err
	}
	// A process that was killed after ClaimUnusedLink left its claim, which would keep guests from attaching.
	if err := DeleteLink(getClaimName(name)); err != nil {
		return err
	}
	nameErr := netlink.LinkAddAltName(link, originalNamePrefix+name)
	if errors.Is(nameErr, unix.EEXIST) {
		nameErr = nil
	}
	err = errors.Join(DisableIPv6Address(link), nameErr, netlink.LinkSetAlias(link, alias), netlink.LinkSetMTU(link, mtu),
		netlink.LinkSetTxQLen(link, tapQueueLength), netlink.LinkSetARPOff(link), LimitFrameLength(link), netlink.LinkSetUp(link))
	if err != nil {
		return fmt.Errorf("configure device %q: %w", name, err)
	}
	return nil
}

// DisableIPv6Address keeps the host from taking a link-local address on link.
func DisableIPv6Address(link netlink.Link) error {
	err := netlink.LinkSetIP6AddrGenMode(link, addressGenerationNone)
	if errors.Is(err, unix.EAFNOSUPPORT) {
		return nil // The kernel has no IPv6.
	}
	return err
}

// RestoreLink gives the device of tap its name, its carrier and at least mtu, and brings it up.
// If the name is taken, the device stays down and accepts no frame.
func RestoreLink(tap *TAP, name string, mtu int) error {
	link, err := tap.findLink()
	if err != nil {
		return fmt.Errorf("restore device %q: %w", name, err)
	}
	if link.Attrs().Name != name {
		err = errors.Join(netlink.LinkSetDown(link), netlink.LinkSetName(link, name))
	}
	if err == nil && link.Attrs().MTU < mtu {
		err = netlink.LinkSetMTU(link, mtu)
	}
	if err == nil {
		err = errors.Join(unix.IoctlSetPointerInt(tap.fd, unix.TUNSETCARRIER, 1), netlink.LinkSetUp(link))
	}
	if err != nil {
		return fmt.Errorf("restore device %q, now called %q: %w", name, link.Attrs().Name, err)
	}
	return nil
}

func (t *TAP) getCurrentName() (string, error) {
	var request unix.Ifreq
	if err := unix.IoctlIfreq(t.fd, unix.TUNGETIFF, &request); err != nil {
		return "", fmt.Errorf("get the device's current name: %w", err)
	}
	return request.Name(), nil
}

func (t *TAP) findLink() (netlink.Link, error) {
	name, err := t.getCurrentName()
	if err != nil {
		return nil, err
	}
	return findLink(name)
}

// getOriginalName returns the name that ActivateLink recorded for link, or else its current one.
func getOriginalName(link netlink.Link) string {
	for _, alternative := range link.Attrs().AltNames {
		if name, found := strings.CutPrefix(alternative, originalNamePrefix); found && link.Type() == "tuntap" {
			return name
		}
	}
	return link.Attrs().Name
}

// checkOriginalNameUnused returns errRenamed if ActivateLink recorded name for an existing device.
func checkOriginalNameUnused(name string) error {
	link, err := netlink.LinkByName(originalNamePrefix + name)
	switch {
	case isLinkNotFound(err):
		return nil
	case err == nil && getOriginalName(link) == name:
		return fmt.Errorf("%w to %q", errRenamed, link.Attrs().Name)
	default:
		return err
	}
}

// SetLinkMTU sets the MTU of the named device. The kernel lowers that of the devices on top of it.
func SetLinkMTU(name string, mtu int) error {
	link, err := findLink(name)
	if err != nil {
		return err
	}
	if err := netlink.LinkSetMTU(link, mtu); err != nil {
		return fmt.Errorf("set the MTU of device %q to %d: %w", name, mtu, err)
	}
	return nil
}

// GetLinkAlias returns the alias of the named device.
func GetLinkAlias(name string) (string, error) {
	link, err := findLink(name)
	if err != nil {
		return "", err
	}
	return link.Attrs().Alias, nil
}

// selectGuestDevices returns the indexes of the TAP devices whose alias has aliasPrefix, and of the macvlan and macvtap devices on them.
// It also returns their masters, such as a bond, except a bridge, which has its own chain, and one with an address, which may
// carry the host's own traffic.
func selectGuestDevices(links []netlink.Link, aliasPrefix string, lacksAddress func(netlink.Link) bool) map[int]bool {
	indexes := make(map[int]bool)
	for _, link := range links {
		if link.Type() == "tuntap" && strings.HasPrefix(link.Attrs().Alias, aliasPrefix) {
			indexes[link.Attrs().Index] = true
		}
	}
	isMaster := make(map[int]bool)
	for _, link := range links {
		// With a namespace id, ParentIndex is an index of that namespace.
		if attributes := link.Attrs(); attributes.NetNsID < 0 && indexes[attributes.ParentIndex] {
			indexes[attributes.Index] = true
		}
		if indexes[link.Attrs().Index] {
			isMaster[link.Attrs().MasterIndex] = true
		}
	}
	for _, link := range links {
		if isMaster[link.Attrs().Index] && link.Type() != "bridge" && lacksAddress(link) {
			indexes[link.Attrs().Index] = true
		}
	}
	return indexes
}

func lacksAddress(link netlink.Link) bool {
	addresses, err := netlink.AddrList(link, netlink.FAMILY_ALL)
	return err == nil && !slices.ContainsFunc(addresses, func(address netlink.Addr) bool { return address.IP.IsGlobalUnicast() })
}

// IsDetachedTAP reports whether the named TAP device exists and has no carrier, as when no process holds it.
func IsDetachedTAP(name string) bool {
	link, err := findLink(name)
	return err == nil && link.Attrs().RawFlags&unix.IFF_LOWER_UP == 0
}

// ClaimUnusedLink reports whether the named device is missing or has no device on top of it, in any network
// namespace. If so, none can be added until DeleteLink or ActivateLink.
//
// The kernel lists only the upper devices of the same namespace. But it creates a macvlan device
// in passthru mode only as the sole upper device, so that is both the test and the lock.
func ClaimUnusedLink(name string) (isUnused bool, err error) {
	link, err := findLink(name)
	if err == nil {
		attributes := netlink.NewLinkAttrs()
		attributes.Name, attributes.ParentIndex = getClaimName(name), link.Attrs().Index
		err = netlink.LinkAdd(&netlink.Macvlan{LinkAttrs: attributes, Mode: netlink.MACVLAN_MODE_PASSTHRU})
	}
	switch {
	case err == nil || isLinkNotFound(err):
		return true, nil
	case errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EBUSY):
		return false, nil
	default:
		return false, fmt.Errorf("claim device %q: %w", name, err)
	}
}

// getClaimName replaces the two-letter prefix of name, which may have the maximum length.
func getClaimName(name string) string { return "f_" + name[2:] }

// DeleteLink deletes the named device, if it exists, and the devices on top of it.
func DeleteLink(name string) error {
	link, err := findLink(name)
	if err == nil {
		err = netlink.LinkDel(link)
	}
	if err != nil && !isLinkNotFound(err) {
		return fmt.Errorf("delete device %q: %w", name, err)
	}
	return nil
}

// findLink also finds a TAP device that has been renamed since ActivateLink, which would otherwise count as deleted.
func findLink(name string) (netlink.Link, error) {
	link, err := netlink.LinkByName(name)
	if isLinkNotFound(err) {
		link, err = netlink.LinkByName(originalNamePrefix + name)
	}
	if err != nil {
		return nil, fmt.Errorf("find device %q: %w", name, err)
	}
	return link, nil
}

func isLinkNotFound(err error) bool { return errors.As(err, new(netlink.LinkNotFoundError)) }
