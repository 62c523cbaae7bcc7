package netio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// maxDumpAttemptCount bounds the retries of a listing that a concurrent change interrupted.
	maxDumpAttemptCount = 10
	// skipStatistics is RTEXT_FILTER_SKIP_STATS.
	skipStatistics = 1 << 3
)

// Links has the devices of the network namespace at one time, with only the attributes that parseLink reads.
// A listing takes about 10 µs for each device, so its callers share one.
type Links []netlink.Link

// ListLinks takes a third of the time of netlink.LinkList, which has the kernel sum each device's statistics, and decodes them all.
func ListLinks() (links Links, err error) {
	var messages [][]byte
	for attempt := 0; attempt == 0 || errors.Is(err, netlink.ErrDumpInterrupted) && attempt < maxDumpAttemptCount; attempt++ {
		request := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_DUMP)
		request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
		request.AddData(nl.NewRtAttr(unix.IFLA_EXT_MASK, nl.Uint32Attr(skipStatistics)))
		messages, err = request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	}
	if err != nil {
		return nil, fmt.Errorf("list devices: %w", err)
	}
	for _, message := range messages {
		links = append(links, parseLink(message))
	}
	return links, nil
}

// iterateAttributes yields the type and the value of each netlink attribute in encoded. Unlike the libraries, it does not allocate.
func iterateAttributes(encoded []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(encoded) >= unix.NLA_HDRLEN {
			length, kind := int(binary.NativeEndian.Uint16(encoded)), binary.NativeEndian.Uint16(encoded[2:])&nl.NLA_TYPE_MASK
			if length < unix.NLA_HDRLEN || length > len(encoded) || !yield(kind, encoded[unix.NLA_HDRLEN:length]) {
				return
			}
			encoded = encoded[min(len(encoded), (length+unix.NLA_ALIGNTO-1)&^(unix.NLA_ALIGNTO-1)):]
		}
	}
}

func parseLink(message []byte) netlink.Link {
	header := nl.DeserializeIfInfomsg(message)
	link := &netlink.GenericLink{LinkAttrs: netlink.LinkAttrs{Index: int(header.Index), RawFlags: header.Flags, NetNsID: -1}}
	for kind, value := range iterateAttributes(message[header.Len():]) {
		switch kind {
		case unix.IFLA_MTU:
			link.MTU = parseNumber(value)
		case unix.IFLA_LINK:
			link.ParentIndex = parseNumber(value)
		case unix.IFLA_MASTER:
			link.MasterIndex = parseNumber(value)
		case unix.IFLA_LINK_NETNSID:
			link.NetNsID = parseNumber(value)
		case unix.IFLA_IFNAME:
			link.Name = unix.ByteSliceToString(value)
		case unix.IFLA_IFALIAS:
			link.Alias = unix.ByteSliceToString(value)
		case unix.IFLA_PROP_LIST:
			link.AltNames = parseNestedStrings(value, unix.IFLA_ALT_IFNAME)
		case unix.IFLA_LINKINFO:
			if link.LinkType = strings.Join(parseNestedStrings(value, unix.IFLA_INFO_KIND), ""); link.LinkType == "tun" {
				link.LinkType = "tuntap" // As in package netlink.
			}
		}
	}
	return link
}

func parseNumber(value []byte) int { return int(int32(binary.NativeEndian.Uint32(value))) }

func parseNestedStrings(encoded []byte, expectedKind uint16) (values []string) {
	for kind, value := range iterateAttributes(encoded) {
		if kind == expectedKind {
			values = append(values, unix.ByteSliceToString(value))
		}
	}
	return values
}

// ListActiveNames returns the names of the devices that are up, and have a carrier and at least mtu.
func (l Links) ListActiveNames(mtu int) map[string]bool {
	names := make(map[string]bool, len(l))
	for _, link := range l {
		if attributes := link.Attrs(); attributes.RawFlags&unix.IFF_LOWER_UP != 0 && attributes.MTU >= mtu {
			names[attributes.Name] = true
		}
	}
	return names
}

// RestoreNames gives the devices that were renamed after ActivateLink their names back, and leaves them down.
func (l Links) RestoreNames() (err error) {
	for _, link := range l {
		if name := getOriginalName(link); name != link.Attrs().Name {
			err = errors.Join(err, netlink.LinkSetDown(link), netlink.LinkSetName(link, name))
		}
	}
	return err
}

// ListTAPAliases returns the alias of each TAP device, by name. A renamed device has its original name, unless that is taken.
func (l Links) ListTAPAliases() map[string]string {
	currentNames := make(map[string]bool, len(l))
	for _, link := range l {
		currentNames[link.Attrs().Name] = true
	}
	aliases := make(map[string]string)
	for _, link := range l {
		name := getOriginalName(link)
		if currentNames[name] {
			name = link.Attrs().Name
		}
		if link.Type() == "tuntap" {
			aliases[name] = link.Attrs().Alias
		}
	}
	return aliases
}

// GetTAPMTU returns the MTU of a TAP device whose alias has aliasPrefix, or 0.
func (l Links) GetTAPMTU(aliasPrefix string) int {
	for _, link := range l {
		if strings.HasPrefix(link.Attrs().Alias, aliasPrefix) {
			return link.Attrs().MTU
		}
	}
	return 0
}
