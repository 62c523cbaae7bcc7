package netio

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
)

func TestGuestDevicesIncludeOnlyMastersWithoutAddressOrChain(t *testing.T) {
	links := []netlink.Link{
		&netlink.Bond{LinkAttrs: netlink.LinkAttrs{Index: 1}},
		&netlink.Bond{LinkAttrs: netlink.LinkAttrs{Index: 2, Name: "addressed"}},
		&netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Index: 3}},
		&netlink.Bond{LinkAttrs: netlink.LinkAttrs{Index: 4}},
	}
	for masterIndex := 1; masterIndex <= 3; masterIndex++ {
		links = append(links, &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Index: 10 + masterIndex, MasterIndex: masterIndex, Alias: "test"}})
	}
	actual := selectGuestDevices(links, "test", func(link netlink.Link) bool { return link.Attrs().Name != "addressed" })
	require.Equal(t, map[int]bool{1: true, 11: true, 12: true, 13: true}, actual)
}
